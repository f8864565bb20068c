package compactor

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// maxSuspension is three polls of a secondary, and half of the time in which compaction resumes after an outage.
	maxSuspension = 15 * time.Second
	// An upload that fails after minStallDuration has used its retries or timeouts.
	minStallDuration = 5 * time.Second
	// An upload that is smaller than a stalled one by exemptSizeRatio can still complete within its retries.
	exemptSizeRatio = 4
)

var errUploadsStalled = errors.New("upload canceled, because another upload timed out and the compactor's uploads make no progress")

// suspension keeps a compactor from acquiring jobs that it would fail, so that another one takes them.
type suspension struct {
	mutex   sync.Mutex // guards the fields below
	endTime time.Time
	// backoff is the duration of the last suspension, or 0 after a success.
	backoff time.Duration
}

func (s *suspension) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.endTime)
}

func (s *suspension) resetBackoff() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backoff = 0
}

// recordFailure starts or extends the suspension. Three leases suffice: a secondary takes a job that is overdue by two, and
// polls at least once in each.
func (s *suspension) recordFailure(minBackoff, leaseDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := time.Until(s.endTime)
	if remaining <= 0 {
		s.backoff *= 4
	}
	s.backoff = min(max(s.backoff, minBackoff), 3*leaseDuration, maxSuspension)
	s.endTime = time.Now().Add(max(s.backoff, remaining))
}

// uploadTracker holds the progress of all uploads of a compactor.
type uploadTracker struct {
	completedBytes atomic.Int64
	// flushUploads maps the context of each running or queued upload of a flush to its flushUpload.
	flushUploads sync.Map
}

type flushUpload struct {
	sizeBytes int
	cancel    context.CancelCauseFunc
}

// cancelFlushUploads releases the tails whose uploads would otherwise time out one after another, like that of stalledBytes.
func (t *uploadTracker) cancelFlushUploads(stalledBytes int) {
	for _, value := range t.flushUploads.Range {
		if upload, _ := value.(flushUpload); upload.sizeBytes > stalledBytes/exemptSizeRatio {
			upload.cancel(errUploadsStalled)
		}
	}
}

// uploadObserver is the store through which a job uploads.
type uploadObserver struct {
	objectstore.Store
	run *jobRun
}

// PutObject implements objectstore.Store.
func (o uploadObserver) PutObject(ctx context.Context, key string, data []byte) error {
	tracker := &o.run.uploads
	uploadContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if class := o.run.job.Class; class == shardproto.ClassFlush || class == shardproto.ClassDrain {
		tracker.flushUploads.Store(uploadContext, flushUpload{len(data), cancel})
		defer tracker.flushUploads.Delete(uploadContext)
	}
	startTime, initialBytes := time.Now(), tracker.completedBytes.Load()
	finishTransfer := o.run.transfers.startTransfer(o.run, shardproto.TransferUpload, len(data))
	// An undetected rollback issues the job's epoch, and so its keys, a second time.
	err := o.Store.PutObject(objectstore.WithoutOverwrite(uploadContext), key, data)
	finishTransfer()
	if err == nil {
		tracker.completedBytes.Add(int64(len(data)))
		o.run.recordProgress()
		o.run.storeSuspension.resetBackoff()
	} else if errors.Is(err, objectstore.ErrOtherContent) {
		o.run.config.Logger.Error("another job had the same epoch, so the shard was rolled back and has lost writes; verify the backups",
			"shard", o.run.job.Shard, "epoch", o.run.job.Epoch, "key", key)
	} else if ctx.Err() == nil {
		o.run.hasUploadFailed.Store(true)
		if time.Since(startTime) >= minStallDuration && tracker.completedBytes.Load()-initialBytes < int64(len(data)) {
			if o.run.hasOtherCompactor() {
				o.run.storeSuspension.recordFailure(maxSuspension, o.run.job.LeaseDuration)
			}
			tracker.cancelFlushUploads(len(data))
		}
	}
	return err
}

// suspendAcquisition stops the acquisition of jobs that upload for a backoff, and of all jobs until the object store answers.
func (r *jobRun) suspendAcquisition(ctx context.Context) {
	r.storeSuspension.recordFailure(failureDelay, r.job.LeaseDuration)
	if !r.isProbingStore.CompareAndSwap(false, true) {
		return
	}
	c, probe := r.Compactor, r.getObjectID(0)
	c.goroutines.Go(func() {
		defer c.isProbingStore.Store(false)
		// No object has the key of a blob. The key varies, so that one unavailable stripe does not stop all jobs.
		for ; ; probe.Sequence++ {
			_, err := c.config.Store.GetObject(ctx, probe.FormatKey())
			if err == nil || errcode.GetCode(err) == errcode.NotFound || !clock.SleepFor(ctx, failureDelay) {
				return
			}
			if probe.Sequence == 0 {
				c.config.Logger.Warn("acquiring no jobs until the object store answers", "error", err)
			}
		}
	})
}
