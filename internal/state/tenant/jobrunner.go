package tenant

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/statemachine"
)

// jobRunner runs the background work of the system shard's leader, at most one job per incarnation.
type jobRunner struct {
	client              statemachine.Client
	data                DataOperations
	runningIncarnations sync.Map
	jobs                errgroup.Group
	// slots is first in, first out, so the jobs' operations run round-robin.
	slots *semaphore.Weighted
}

func newJobRunner(client statemachine.Client, data DataOperations) *jobRunner {
	runner := &jobRunner{client: client, data: data, slots: semaphore.NewWeighted(deletionConcurrency)}
	runner.jobs.SetLimit(deletionBatchSize)
	return runner
}

// startJob does nothing while incarnation has a running job.
func (r *jobRunner) startJob(incarnation uint64, runJob func()) {
	_, isRunning := r.runningIncarnations.LoadOrStore(incarnation, nil)
	if isRunning {
		return
	}
	r.jobs.Go(func() error {
		defer r.runningIncarnations.Delete(incarnation)
		runJob()
		return nil
	})
}

func (r *jobRunner) waitForJobs() { _ = r.jobs.Wait() }

// repeatOperation calls operation until it returns anything but ErrDataRemains, or ctx ends.
func (r *jobRunner) repeatOperation(ctx context.Context, operation func() error) error {
	err := ErrDataRemains
	for errors.Is(err, ErrDataRemains) && r.slots.Acquire(ctx, 1) == nil {
		err = operation()
		r.slots.Release(1)
	}
	return err
}
