package compactor

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/retry"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// A job that completes no upload for this long is stuck, although it still renews its lease. A flush retains the shared log.
	flushTimeout = 5 * time.Minute
	mergeTimeout = 2 * time.Hour
	// cleanupTimeout bounds the revocation of a failed job, and so the duration of Close.
	cleanupTimeout = time.Second
	// renewalsPerLease lets a few renewals be lost.
	renewalsPerLease = 5
	// maxCommitRetryDelay bounds the exponential backoff of a commit, each attempt of which is a log entry.
	maxCommitRetryDelay = 100 * time.Millisecond
)

// jobRun is the state of one running job.
type jobRun struct {
	*Compactor
	job                    *shardclient.Job
	output                 shardclient.JobOutput
	startTime, stepTime    time.Time
	abort                  context.CancelCauseFunc
	isPaused, isCommitting atomic.Bool
	// releaseReadSlot frees the element of packReadSlots, if the job holds one.
	releaseReadSlot func()
	// recordProgress restarts the job's timeout.
	recordProgress                  func()
	hasUploadFailed, isReportedSlow atomic.Bool
	// ownRange, earlierBatches and reservedBytes of flushMemory are set for a large indexed flush.
	reservedBytes  int64
	ownRange       *heldRange
	earlierBatches [][]byte
	// aliasedRanges are the predecessors whose buffers earlierBatches aliases.
	aliasedRanges []*heldRange
	// exceedsCache is set for a large merge whose inputs do not fit the disk cache.
	exceedsCache bool
	isStreaming  bool
	// renewalDelay is the time.Duration from startTime until the latest confirmed renewal was sent.
	renewalDelay atomic.Int64

	cachedMutex    sync.Mutex // guards cachedSegments
	cachedSegments []collection.Segment
}

// runJob reports whether the job committed.
func (c *Compactor) runJob(parent context.Context, job *shardclient.Job, releaseReadSlot func()) bool {
	startTime, timeout := time.Now(), mergeTimeout
	if job.Class == shardproto.ClassFlush || job.Class == shardproto.ClassDrain {
		timeout = flushTimeout
	}
	ctx, abort := context.WithCancelCause(parent)
	stallTimer := time.AfterFunc(timeout, func() { abort(fmt.Errorf("the job completed no upload within timeout=%s", timeout)) })
	defer stallTimer.Stop()
	run := &jobRun{
		Compactor: c, job: job, abort: abort, startTime: startTime, stepTime: startTime,
		releaseReadSlot: releaseReadSlot, recordProgress: func() { stallTimer.Reset(timeout) },
	}
	if requiresDisk(job.Class) {
		c.goroutines.Go(func() { run.watchDisk(ctx) })
	}
	if job.Class == shardproto.ClassFlush || job.Class == shardproto.ClassPackMerge {
		c.shortJobs.addJob(run)
	}
	var renewal sync.WaitGroup
	renewal.Go(func() { run.renewLease(ctx, abort) })
	result, err := run.executeSteps(c.transfers.addJob(ctx, run))
	c.transfers.removeJob(run)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	abort(nil)
	c.shortJobs.removeJob(run)
	c.held.releaseRanges(run.aliasedRanges...)
	if run.ownRange != nil {
		c.held.removeRange(run.ownRange)
	} else if err == nil {
		job.LogMemory.Release()
	}
	c.flushMemory.Release(run.reservedBytes)
	renewal.Wait()

	c.metrics.recordJob(job, &run.output, result, err, time.Since(startTime))
	if err != nil {
		if parent.Err() == nil {
			c.config.Logger.Warn("job failed", "shard", job.Shard, "epoch", job.Epoch, "class", job.Class, "error", err)
		}
		if run.hasUploadFailed.Load() {
			run.suspendAcquisition(parent)
		}
		c.config.Cache.RemoveSegments(run.cachedSegments)
		run.abandonJob(parent, errcode.GetCode(err) == errcode.Fenced)
	}
	return err == nil
}

func (r *jobRun) reachStep(step Step) {
	r.metrics.recordStep(r.job.Class, step, time.Since(r.stepTime))
	r.stepTime = time.Now()
	if r.config.OnStep != nil {
		r.isPaused.Store(true)
		r.config.OnStep(step, r.job)
		r.isPaused.Store(false)
	}
}

func (r *jobRun) renewLease(ctx context.Context, abort context.CancelCauseFunc) {
	for clock.SleepFor(ctx, r.job.LeaseDuration/renewalsPerLease) {
		if r.isPaused.Load() {
			continue
		}
		if err := r.sendRenewal(ctx); errcode.GetCode(err) == errcode.Fenced {
			abort(err)
			r.handleRevocation()
		}
	}
}

func (r *jobRun) sendRenewal(ctx context.Context) error {
	delay := time.Since(r.startTime)
	err := r.shards.RenewJob(ctx, r.job)
	if err == nil {
		r.renewalDelay.Store(int64(delay))
	}
	return err
}

// getRemainingLease is negative once the shard has confirmed no renewal for a whole lease.
func (r *jobRun) getRemainingLease() time.Duration {
	return time.Duration(r.renewalDelay.Load()) + r.job.LeaseDuration - time.Since(r.startTime)
}

func (r *jobRun) executeSteps(ctx context.Context) (_ shardproto.CommitResult, err error) {
	defer panics.Recover(&err)
	r.reachStep(StepAcquired)
	if err := r.readInputs(ctx); err != nil {
		return shardproto.CommitResult{}, fmt.Errorf("read inputs: %w", err)
	}
	ctx = r.config.Controller.GetFlow(r.selectPacingClass()).AttachTo(ctx)
	fetcher := r.prefetchSegments(ctx)
	r.reachStep(StepRead)

	r.output.Segments = make([][]collection.Segment, len(r.job.Inputs))
	switch r.job.Class {
	case shardproto.ClassFlush, shardproto.ClassPackMerge:
		err = r.writePack(ctx, fetcher)
	case shardproto.ClassDelete:
		err = r.deleteObjects(ctx)
	case shardproto.ClassLargeMerge:
		err = r.writeLargeMerge(ctx, fetcher)
	default:
		err = r.writeDrain(ctx, fetcher)
	}
	if err != nil {
		return shardproto.CommitResult{}, err
	}
	r.reachStep(StepUploaded)

	r.isCommitting.Store(true)
	result, err := r.commitJob(ctx)
	if err == nil {
		r.reachStep(StepCommitted)
	}
	return result, err
}

// writeDrain bounds the memory of updates, whose size says nothing about the vectors that they inherit.
func (r *jobRun) writeDrain(ctx context.Context, fetcher *jobFetcher) error {
	input := &r.job.Inputs[0]
	if input.Err != nil || input.Kind != shardproto.TaskFlushIndexed && input.Kind != shardproto.TaskMerge {
		return r.writeBlobs(ctx, fetcher)
	}
	if input.Kind == shardproto.TaskMerge { // A flush has reserved its memory before it read the log.
		if err := r.reserveFlushMemory(ctx); err != nil {
			return err
		}
	}
	if r.mergeSpaceBytes > 0 && r.estimateOutputVectorBytes()-r.job.GetLogBytes() > r.mergeSpaceBytes {
		defer r.beginStreaming()()
	}
	return r.writeBlobs(ctx, fetcher)
}

// writeLargeMerge reserves the disk cache for the inputs. A merge that filled it would slow the flushes beside it.
func (r *jobRun) writeLargeMerge(ctx context.Context, fetcher *jobFetcher) error {
	inputBytes := r.sumInputBytes()
	if r.exceedsCache = inputBytes > r.mergeSpaceBytes; !r.exceedsCache {
		if err := r.mergeSpace.Acquire(ctx, inputBytes); err != nil {
			return err
		}
		defer r.mergeSpace.Release(inputBytes)
	} else {
		defer r.beginStreaming()()
	}
	return r.writeBlobs(ctx, fetcher)
}

func (r *jobRun) readInputs(ctx context.Context) error {
	defer r.releaseReadSlot()
	if err := r.shards.ReadJob(ctx, r.job); err != nil {
		return err
	}
	if r.job.Class == shardproto.ClassDrain && r.job.Inputs[0].Kind == shardproto.TaskFlushIndexed && r.job.Inputs[0].Err == nil {
		return r.readPipelinedFlush(ctx)
	}
	if r.job.Class == shardproto.ClassDrain && r.job.Inputs[0].Kind == shardproto.TaskFlushDelta {
		r.shortJobs.addJob(r)
	}
	return r.shards.ReadJobLog(ctx, r.job)
}

// commitJob repeats the commit until its outcome is known. The shard returns the first result to a repetition.
func (r *jobRun) commitJob(ctx context.Context) (shardproto.CommitResult, error) {
	backoff := retry.Backoff{Initial: maxCommitRetryDelay / 16, Max: maxCommitRetryDelay}
	for attemptIndex := 0; ; attemptIndex++ {
		r.reachStep(StepBeforeCommit)
		result, err := r.shards.CommitJob(ctx, r.job, &r.output)
		code := errcode.GetCode(err)
		if code == errcode.Overloaded {
			r.recordProgress() // The flush before this one has its own timeout.
		}
		isRetryable := code == errcode.Overloaded || code == errcode.Unavailable || code == errcode.UnknownOutcome
		if !isRetryable || !clock.SleepFor(ctx, backoff.GetDelay(attemptIndex)) {
			return result, err
		}
	}
}

// abandonJob never deletes an upload itself, because an earlier commit attempt may have succeeded. If
// these requests fail, the lease and the sweep have the same effect.
func (r *jobRun) abandonJob(parent context.Context, isFenced bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(parent), cleanupTimeout)
	defer cancel()
	err := r.shards.RevokeJob(ctx, r.job)
	if err == nil && isFenced && len(r.output.BlobSizes) > 0 {
		// The job was revoked earlier, so its prefix may have been deleted before these uploads arrived.
		objects := make([]collection.ObjectID, len(r.output.BlobSizes))
		for sequence := range objects {
			objects[sequence] = r.getObjectID(sequence)
		}
		_, err = r.shards.QueueOrphans(ctx, r.job.Shard, objects)
	}
	if err != nil {
		r.config.Logger.Debug("cleanup failed", "shard", r.job.Shard, "epoch", r.job.Epoch, "error", err)
	}
}

func (r *jobRun) getObjectID(sequence int) collection.ObjectID {
	return collection.ObjectID{Epoch: r.job.Epoch, Shard: uint32(r.job.Shard), Sequence: uint32(sequence)}
}
