package compactor

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
)

// suspension keeps a compactor from acquiring jobs that it would fail, so that another one takes them.
type suspension struct {
	isActive atomic.Bool
	// failureCount counts the suspensions since the last success.
	failureCount atomic.Int32
}

// waitAfterFailure grows to three leases: a secondary takes a job that is overdue by two, and polls once in each.
func (s *suspension) waitAfterFailure(ctx context.Context, leaseDuration time.Duration) {
	clock.SleepFor(ctx, min(failureDelay<<(2*min(s.failureCount.Add(1)-1, 8)), 3*leaseDuration))
}

// uploadObserver is the store through which a job uploads.
type uploadObserver struct {
	objectstore.Store
	run *jobRun
}

// PutObject implements objectstore.Store.
func (o uploadObserver) PutObject(ctx context.Context, key string, data []byte) error {
	err := o.Store.PutObject(ctx, key, data)
	if err == nil {
		o.run.recordProgress()
		o.run.storeSuspension.failureCount.Store(0)
	} else if ctx.Err() == nil {
		o.run.hasUploadFailed.Store(true)
	}
	return err
}

// suspendAcquisition stops the acquisition of all jobs for a backoff, and then until the object store answers.
func (r *jobRun) suspendAcquisition(ctx context.Context) {
	if !r.storeSuspension.isActive.CompareAndSwap(false, true) {
		return
	}
	c, leaseDuration, probe := r.Compactor, r.job.LeaseDuration, r.getObjectID(0)
	c.goroutines.Go(func() {
		defer c.storeSuspension.isActive.Store(false)
		c.storeSuspension.waitAfterFailure(ctx, leaseDuration)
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
