package compactor

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A compactor with a slow link or a stalled disk still renews its leases, and its flushes retain the log of all collections. Another
// compactor therefore revokes them, but only if a probe shows that it is faster. If all are equally slow, each keeps its jobs.
// The rate to exceed is the one that the job's compactor reports, or else follows from the duration of a flush.
const (
	// slowFlushDuration is below the shard's, so that a compactor never revokes its own flush.
	slowFlushDuration = shardproto.SlowFlushDuration * 4 / 5
	// A compactor that loses a flush, or starts a slow one within slowYieldDuration of its own revocation, revokes nothing until it has
	// had no slow flush for slowFlushBackoff, so a flush that is slow everywhere moves to each at most once.
	slowFlushBackoff = flushTimeout
	// For slowYieldDuration after a slow flush, a compactor waits for slowYieldDelay, in which another primary can take the next one.
	slowYieldDelay, slowYieldDuration = time.Second, time.Minute
	// After a revocation, a secondary polls as often as a primary until the backoff of the revoked tasks has ended.
	takeoverPollDelay, takeoverPollDuration = 250 * time.Millisecond, 3 * time.Second
	// One part within uploadProbeTimeout is the rate of the largest pack within slowFlushDuration.
	uploadProbeTimeout = slowFlushDuration / 4
	// A probe reads its size once per shard, up to maxLogProbeRatio times, because the flushes of all shards share a compactor's link.
	maxLogProbeRatio = 4
	// A reported job moves to a compactor with minSpeedup times its rate. One part within uploadProbeTimeout shows that up to maxSlowRate.
	minSpeedup  = 2
	maxSlowRate = objectstore.PartBytes / minSpeedup / float64(uploadProbeTimeout/time.Second)
	// minProbeSequence exceeds the sequence of every blob of a flush. That of a probe is random, because no key is written twice.
	minProbeSequence = 1 << 30
)

var errFlushTakenOver = errors.New("job canceled, because another compactor has revoked a slow flush of this one")

// shortJobTracker holds the running pack jobs and delta flushes. Their size is bounded, so they are cheap to repeat.
type shortJobTracker struct {
	mutex sync.Mutex // guards the fields below
	runs  []*jobRun
	// slowFlushTime is when the last slow flush ended.
	slowFlushTime                  time.Time
	revocationTime, backoffEndTime time.Time
}

// isSlowFlush applies to a job of a shortJobTracker.
func (r *jobRun) isSlowFlush() bool {
	return r.job.Class != shardproto.ClassPackMerge && time.Since(r.startTime) >= slowFlushDuration
}

func (t *shortJobTracker) addJob(run *jobRun) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runs = append(t.runs, run)
}

func (t *shortJobTracker) removeJob(run *jobRun) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.Index(t.runs, run); index >= 0 {
		if t.runs = slices.Delete(t.runs, index, index+1); run.isSlowFlush() {
			t.slowFlushTime = time.Now()
			if run.startTime.Sub(t.revocationTime) < slowYieldDuration || run.startTime.Before(t.backoffEndTime) {
				t.backoffEndTime = time.Now().Add(slowFlushBackoff)
			}
		}
	}
}

// hasSlowFlush reports whether a slow flush is running, or has ended within interval.
func (t *shortJobTracker) hasSlowFlush(interval time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.runs, (*jobRun).isSlowFlush) || time.Since(t.slowFlushTime) < interval
}

func (t *shortJobTracker) canRevoke() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(t.runs, (*jobRun).isSlowFlush) && time.Now().After(t.backoffEndTime)
}

func (t *shortJobTracker) recordRevocation() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revocationTime = time.Now()
}

// uploadProbe holds the last measurement of a compactor's upload rate, which its pollers share.
type uploadProbe struct {
	// failureSuspension follows a failed probe for a slow flush, and reportSuspension one for a shardproto.SlowJob.
	failureSuspension, reportSuspension suspension
	mutex                               sync.Mutex // is held during a probe, and guards the fields below
	successTime                         time.Time
	successBytes                        int
}

// trackSlowFlushes returns the probe size in bytes that the revocation of each epoch requires. It is one part at shardproto.SlowFlushDuration, and
// inversely proportional to the flush's duration: at the rate of a successful probe, the largest pack would already be uploaded.
func (p *shardPoller) trackSlowFlushes(epochs []collection.FencingEpoch) (probeSizes []int) {
	now, previousTimes := time.Now(), p.slowFlushTimes
	p.slowFlushTimes = make(map[collection.FencingEpoch]time.Time, len(epochs))
	for _, epoch := range epochs {
		p.slowFlushTimes[epoch] = cmp.Or(previousTimes[epoch], now)
		flushDuration := shardproto.SlowFlushDuration + now.Sub(p.slowFlushTimes[epoch])
		probeSizes = append(probeSizes, int(objectstore.PartBytes*shardproto.SlowFlushDuration/flushDuration))
	}
	return probeSizes
}

// probeUploadRate returns the size of a recent probe of at least sizeBytes that completed within uploadProbeTimeout, or 0.
// A probe also fails if the compactor is slow to read the log of the job epoch.
func (p *shardPoller) probeUploadRate(ctx context.Context, epoch collection.FencingEpoch, sizeBytes int) int {
	probe := &p.uploadProbe
	if !probe.mutex.TryLock() {
		return 0
	}
	defer probe.mutex.Unlock()
	if time.Since(probe.successTime) < shardproto.SlowFlushDuration && probe.successBytes >= sizeBytes {
		return probe.successBytes
	}
	if probe.failureSuspension.isActive() {
		return 0
	}
	logBytes := min(p.shards.GetShardCount(), maxLogProbeRatio) * sizeBytes
	if p.readProbeLog(ctx, epoch, logBytes) != nil || p.transferProbeBlob(ctx, epoch, sizeBytes, shardproto.TransferUpload) != nil {
		probe.failureSuspension.recordFailure(uploadProbeTimeout, maxSuspension)
		return 0
	}
	probe.failureSuspension.resetBackoff()
	probe.successTime, probe.successBytes = time.Now(), sizeBytes
	return sizeBytes
}

// readProbeLog holds the shard's read slot, so it measures the rate that a flush would have.
func (p *shardPoller) readProbeLog(ctx context.Context, epoch collection.FencingEpoch, sizeBytes int) error {
	if err := p.getPackReadSlot(p.shardID).Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.getPackReadSlot(p.shardID).Release(1)
	ctx, cancel := context.WithTimeout(ctx, uploadProbeTimeout)
	defer cancel()
	return errors.Join(p.shards.ProbeJobLog(ctx, shardclient.Job{Shard: p.shardID, Epoch: epoch, Class: shardproto.ClassFlush}, sizeBytes), ctx.Err())
}

// transferProbeBlob uses the prefix of the job epoch, so that job's revocation deletes the blob, or else the orphan sweep.
func (p *shardPoller) transferProbeBlob(parent context.Context, epoch collection.FencingEpoch, sizeBytes int, kind shardproto.TransferKind) error {
	ctx, cancel := context.WithTimeout(parent, uploadProbeTimeout)
	defer cancel()
	object := collection.ObjectID{Shard: uint32(p.shardID), Epoch: epoch, Sequence: minProbeSequence + rand.Uint32N(minProbeSequence)}
	blob := objectstore.NewBlobWriter(ctx, p.config.Store, object.FormatKey())
	data := make([]byte, sizeBytes)
	_, err := blob.Write(data)
	if err = errors.Join(err, blob.Close(), ctx.Err()); err != nil || kind != shardproto.TransferDownload {
		return err
	}
	ctx, cancel = context.WithTimeout(parent, uploadProbeTimeout)
	defer cancel()
	return errors.Join(objectstore.ReadBlobRange(ctx, p.config.Store, object.FormatKey(), 0, data), ctx.Err())
}

// isFasterThan probes the path on which job is slow. It also probes an upload, because every job ends with one.
func (p *shardPoller) isFasterThan(ctx context.Context, job shardproto.SlowJob) bool {
	probe := &p.uploadProbe
	if probe.reportSuspension.isActive() || !probe.mutex.TryLock() {
		return false
	}
	defer probe.mutex.Unlock()
	sizeBytes := max(minTransferBytes, int(objectstore.PartBytes*min(1, float64(job.MaxBytesPerSecond)/maxSlowRate)))
	if job.Kind == shardproto.TransferLogRead && p.readProbeLog(ctx, job.Epoch, sizeBytes) != nil ||
		p.transferProbeBlob(ctx, job.Epoch, sizeBytes, job.Kind) != nil {
		probe.reportSuspension.recordFailure(uploadProbeTimeout, maxSuspension)
		return false
	}
	probe.reportSuspension.resetBackoff()
	return true
}

// handleRevocation leaves all short jobs to other compactors if the revoked job is slow. The job itself may be blocked on the disk.
func (r *jobRun) handleRevocation() {
	r.shortJobs.mutex.Lock()
	defer r.shortJobs.mutex.Unlock()
	// A renewal is also fenced by the job's own commit.
	isSlow := r.isReportedSlow.Load() || slices.Contains(r.shortJobs.runs, r) && r.isSlowFlush()
	if !isSlow || r.isCommitting.Load() || !r.hasOtherCompactor() {
		return
	}
	r.storeSuspension.recordFailure(maxSuspension, r.job.LeaseDuration)
	r.shortJobs.backoffEndTime = time.Now().Add(slowFlushBackoff)
	for _, run := range r.shortJobs.runs {
		run.abort(errFlushTakenOver)
	}
}

// revocation is a poller's revocation of slow flushes. backoff doubles with each, because a compactor of an earlier release
// may acquire the job again.
type revocation struct {
	time    time.Time
	backoff time.Duration
}

func (p *shardPoller) isTakingOver() bool {
	last := p.lastRevocation.Load()
	return last != nil && time.Since(last.time) < takeoverPollDuration
}

func (p *shardPoller) revokeSlowJobs(ctx context.Context, due *shardproto.DueClasses) {
	probeSizes := p.trackSlowFlushes(due.SlowFlushes)
	if p.isSuspended(shardproto.ClassFlush) || !p.shortJobs.canRevoke() {
		return
	}
	backoff := shardproto.SlowFlushDuration
	if last := p.lastRevocation.Load(); last != nil && time.Since(last.time) < 2*slowFlushBackoff {
		if time.Since(last.time) < last.backoff {
			return
		}
		backoff = min(2*last.backoff, slowFlushBackoff)
	}
	var epochs []collection.FencingEpoch
	for _, job := range due.SlowJobs {
		if p.isFasterThan(ctx, job) {
			epochs = append(epochs, job.Epoch)
		}
	}
	if len(epochs) == 0 && len(probeSizes) > 0 {
		oldestIndex := slices.Index(probeSizes, slices.Min(probeSizes))
		probedBytes := p.probeUploadRate(ctx, due.SlowFlushes[oldestIndex], probeSizes[oldestIndex])
		for index, epoch := range due.SlowFlushes {
			if probedBytes >= probeSizes[index] {
				epochs = append(epochs, epoch)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, epoch := range epochs {
		// After an error, the next poll reports the job again.
		if p.shards.RevokeJob(ctx, &shardclient.Job{Shard: p.shardID, Epoch: epoch}) == nil {
			p.shortJobs.recordRevocation()
			p.lastRevocation.Store(&revocation{time.Now(), backoff})
			p.requestPoll()
			p.config.Logger.Warn("revoked a slow job of another compactor", "shard", p.shardID, "epoch", epoch)
		}
	}
}

func (c *Compactor) hasOtherCompactor() bool {
	return c.config.IsOnlyCompactor == nil || !c.config.IsOnlyCompactor()
}
