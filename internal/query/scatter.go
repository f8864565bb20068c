package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// A coordinator runs scatterCapacity searches of several slices. Partitions then rarely refuse one for a full
	// scan queue, which under overload would discard the work of all other partitions
	// (journal/measurements/full-load.md).
	scatterCapacity = 256
	// maxScatterQueueLength holds a tenant's 1,000 searches per second until a silent node has been replaced.
	maxScatterQueueLength = 1536
	// assignmentTimeout covers a measurement, a heartbeat and a plan.
	assignmentTimeout      = 3 * time.Second
	assignmentPollInterval = 20 * time.Millisecond
)

func newScatterLimiter(scheduler *overload.Scheduler) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: "searches of partitioned collections", Capacity: scatterCapacity,
		MaxQueueLength: maxScatterQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// scatter is one query's connection to all partitions, at one offset.
type scatter struct {
	forwarder     *forwarder
	distances     *distanceHistory
	state         view.State
	routes        []routing.Route
	partitionBits uint8
	// token is that of every call.
	token mutation.ReadToken
	// assignment may be nil.
	assignment *pool.Assignment
	// tier is the slowest tier of any answer so far.
	tier Tier
	// heldRowCount is the largest sum over the answers of one round.
	heldRowCount int
	// isHedge gives every call the limits of a hedge. The calls are still hedged and fail over, because the node
	// that delays the first coordinator's read can be the first for some partitions.
	isHedge bool
	// isLockHeld and leasesOffset are those of every call.
	isLockHeld, leasesOffset bool
}

// nodeAnswer is the answer of one node for partitionCount partitions.
type nodeAnswer struct {
	answer
	partitionCount int
}

// coordinateOperation answers op from all partitions, at the barrier of state.
func (e *executor) coordinateOperation(ctx context.Context, op *operation, state view.State) (answer, error) {
	release, err := e.admitScatter(ctx, op, state.PartitionBits)
	if err != nil {
		return answer{}, err
	}
	defer release()
	return e.readPartitions(ctx, op, state)
}

func (e *executor) createScatter(op *operation, state view.State) *scatter {
	return &scatter{
		forwarder: e.forwarder, distances: &e.distances, state: state, partitionBits: state.PartitionBits, isHedge: op.isHedge,
		token: op.token, isLockHeld: op.isLockHeld, leasesOffset: op.leasesOffset,
		routes: e.router.RoutePartitions(op.key.Collection.ID, state.PartitionBits), assignment: e.router.GetMap().Collections[op.key.Collection.ID],
	}
}

// admitScatter waits until op may call the nodes of its partitions.
func (e *executor) admitScatter(ctx context.Context, op *operation, partitionBits uint8) (release func(), _ error) {
	e.metrics.scatterCount.Inc()
	e.waitForAssignment(ctx, op.key, partitionBits)
	if assignment := e.router.GetMap().Collections[op.key.Collection.ID]; op.Vectors == nil || assignment != nil && len(assignment.Slices) == 1 {
		return func() {}, nil
	}
	return e.scatterLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, 1)
}

func (e *executor) readPartitions(ctx context.Context, op *operation, state view.State) (answer, error) {
	partitions := e.createScatter(op, state)
	return partitions.createAnswer(partitions.runPlan(ctx, op))
}

// waitForAssignment keeps the first query of a collection that the placement map lacks from loading all partitions on
// this node. The query continues without an assignment if the system shard does not provide one.
func (e *executor) waitForAssignment(ctx context.Context, key view.Key, partitionBits uint8) {
	if e.config.GetMap == nil || e.router.IsAssigned(key.Collection.ID) || e.views.IsWarm(key, partitionBits) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, assignmentTimeout)
	defer cancel()
	for !e.router.IsAssigned(key.Collection.ID) && clock.SleepFor(ctx, assignmentPollInterval) {
	}
}

func (s *scatter) createAnswer(output plan.Output, err error) (answer, error) {
	merged := answer{tier: s.tier, heldRowCount: s.heldRowCount, Output: output}
	if sizeBytes := merged.GetSizeBytes(); err == nil && sizeBytes > MaxResultBytes {
		err = errcode.Errorf(errcode.TooLarge, "result of %d bytes exceeds the limit of %d", sizeBytes, MaxResultBytes)
	}
	if err != nil {
		return answer{}, err
	}
	return merged, nil
}

// mergeOutputs is the merge of op as a metered step. It returns gatherErr, the error of answers, unless that is nil.
func mergeOutputs(ctx context.Context, op *operation, answers []nodeAnswer, skipCount int, gatherErr error) (merged plan.Output, err error) {
	if gatherErr != nil {
		return plan.Output{}, gatherErr
	}
	outputs := make([]plan.Output, len(answers))
	for index := range answers {
		outputs[index] = answers[index].Output
	}
	duration, memoryBytes := plan.EstimateMergeCost(outputs)
	if err := overload.GetRequest(ctx).ReserveMemory(ctx, memoryBytes); err != nil {
		return plan.Output{}, err
	}
	stepErr := overload.RunStep(ctx, duration, func() { merged, err = op.MergeOutputs(outputs, skipCount) })
	return merged, cmp.Or(stepErr, err)
}

// mergeAnswers returns the lists of mergeOutputs.
func mergeAnswers(ctx context.Context, op *operation, answers []nodeAnswer, skipCount int, gatherErr error) ([]table.Rows, error) {
	merged, err := mergeOutputs(ctx, op, answers, skipCount, gatherErr)
	return merged.Lists, err
}

// gatherAnswers runs op on every partition that can have one of its rows, and fails if any of them fails.
func (s *scatter) gatherAnswers(ctx context.Context, op *operation) ([]nodeAnswer, error) {
	hasIDs := make([]bool, len(s.routes))
	for _, id := range op.IDs {
		hasIDs[s.findPrefix(collection.HashRecordID(id))] = true
	}
	prefixes := make([]uint32, 0, len(s.routes))
	for prefix := range uint32(len(s.routes)) {
		if op.IDs == nil || hasIDs[prefix] {
			prefixes = append(prefixes, prefix)
		}
	}
	defer s.forwarder.metrics.observeStage(stageRound, op, time.Now())
	answers, err := s.askNodes(ctx, op, prefixes, methodExecute, nil)
	if err != nil {
		return nil, err
	}
	s.forwarder.metrics.roundCount.Inc()
	s.forwarder.metrics.partitionCallCount.Add(float64(len(answers)))
	heldRowCount := 0
	for index := range answers {
		answered := &answers[index]
		heldRowCount += answered.heldRowCount
		if listCount := len(answered.Lists); listCount != op.GetListCount() {
			return nil, errcode.Errorf(errcode.Internal, "a node returned %d lists, expected %d", listCount, op.GetListCount())
		}
		s.tier = max(s.tier, answered.tier)
	}
	s.heldRowCount = max(s.heldRowCount, heldRowCount)
	return answers, nil
}

// encodeOperation returns op with the IDs and the new records of partitions only.
func (s *scatter) encodeOperation(op operation, node *routing.Node, prefixes []uint32) (body *[]byte, err error) {
	op.IDs = slices.DeleteFunc(slices.Clone(op.IDs), func(id []byte) bool {
		_, isIncluded := slices.BinarySearch(prefixes, uint32(s.findPrefix(collection.HashRecordID(id))))
		return !isIncluded
	})
	if op.token, op.isLockHeld, op.leasesOffset = s.token, s.isLockHeld, s.leasesOffset; op.isLimitShared {
		op.shareLimit(len(prefixes), s.partitionBits)
	}
	if op.snapshot, err = s.state.SelectPartitions(node.Address, prefixes); err != nil {
		return nil, err
	}
	return encodePooledOperation(&op), nil
}

func (s *scatter) findPrefix(hash uint64) uint64 { return hash >> (64 - s.partitionBits) }
