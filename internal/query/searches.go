package query

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/fusion"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

// A request that has searched for minLeasingDuration leases its offset in the partitions. A shorter one is cheap to repeat, and
// its lease would keep the rows and segments that a flush replaces.
const minLeasingDuration = 250 * time.Millisecond

// maxStepGap is how long a partition stays in memory after a step with a lease, which its eviction would drop. The partition
// does not learn of the request's end, so this is far shorter than the lease.
const maxStepGap = time.Second

// RunSearches returns one list for each of searches, which is not empty, from one snapshot. The distances are the scores.
func (s *Service) RunSearches(ctx context.Context, reference collection.Reference, searches []plan.Search, result *Result) error {
	_, err := s.readRows(ctx, &operation{Plan: plan.Plan{Searches: searches}, key: view.Key{Collection: reference}}, result)
	return err
}

// readCollection answers op from the table of state, or else from all partitions at its barrier.
func (e *executor) readCollection(ctx context.Context, root *view.View, state *view.State, op *operation) (answer, error) {
	if state.Table != nil {
		return e.readAtToken(ctx, []*view.View{root}, table.Group{state.Table}, op)
	}
	return e.coordinateOperation(ctx, op, *state)
}

func (e *executor) runSearches(ctx context.Context, root *view.View, state view.State, op *operation, startTime time.Time) (answered answer, err error) {
	if state.Table != nil {
		var release func()
		if state.Table, release, err = state.Table.AcquireSnapshot(); err != nil {
			return answer{}, root.ConvertTableError(err)
		}
		defer release()
	}
	metered := e.startMeteredRead(ctx, op)
	defer metered.finishRead()
	runner := fusion.Runner{Meter: &metered.Meter, MaxResultBytes: MaxResultBytes, IsLarge: state.Table == nil || state.Table.GetMemoryBytes() >= minSharedScanBytes}
	var answerMutex sync.Mutex // guards answered
	runner.RunPlan = func(ctx context.Context, read plan.Plan) (plan.Output, error) {
		step := operation{Plan: read, key: op.key, isHedge: op.isHedge, isOnSnapshot: state.Table != nil}
		if state.Table == nil {
			step.maxUnreservedBytes, step.leasesOffset = op.maxUnreservedBytes, time.Since(startTime) >= minLeasingDuration
		}
		stepAnswer, err := e.readCollection(ctx, root, &state, &step)
		answerMutex.Lock()
		defer answerMutex.Unlock()
		answered.tier, answered.heldRowCount = max(answered.tier, stepAnswer.tier), max(answered.heldRowCount, stepAnswer.heldRowCount)
		return stepAnswer.Output, err
	}
	if answered.Output, err = runner.RunSearches(ctx, op.Searches); err == nil {
		err = metered.admitResult(answered.GetSizeBytes())
	}
	return answered, err
}
