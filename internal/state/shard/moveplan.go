package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// The writes of a move's slots wait while its copy is replicated, so these limits bound that wait.
const (
	// A move takes further slots up to targetMoveBytes, and to targetMoveCollections, which change their query node.
	targetMoveBytes       = 512 << 10
	targetMoveCollections = 256
	// A slot whose tails exceed the mover's limit is flushed first. After maxFlushWait it moves with up to
	// maxMoveTailBytes. Under a bulk load it waits until that ends.
	maxMoveTailBytes = 2 << 20
	maxFlushWait     = statemachine.Time(5 * time.Second)
	// maxJobWait is how long a slot waits for the drains and merges of its large collections, which a move cancels.
	maxJobWait = statemachine.Time(30 * time.Second)

	// A transaction commits only if the log has the writes since its read. So a move also copies the flushed batches
	// of the last maxFlushedBatchAge, up to 1/flushedBytesDivisor of its size limit.
	maxFlushedBatchAge  = statemachine.Time(10 * time.Second)
	flushedBytesDivisor = 4

	// These estimate the encoded sizes.
	movedCollectionBytes = 256
	movedKeyBytes        = 64

	// orderLifetime covers several polls of the system shard's leader.
	orderLifetime = statemachine.Time(3 * time.Second)
)

// orderState is the leader's current shardproto.MoveOrder. It is not replicated, and only reads use it.
type orderState struct {
	mutex   sync.Mutex // guards the fields below
	order   shardproto.MoveOrder
	endTime statemachine.Time
	// waitStartTime is when waitingSlot first could not move, or nil.
	waitStartTime *statemachine.Time
	waitingSlot   collection.HashSlot
	// flushIndex follows the tails that keep waitingSlot from moving.
	flushIndex statemachine.RaftIndex
}

func (o *orderState) cancelOrder() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endTime, o.waitStartTime = 0, nil
}

func (o *orderState) hasOrder(now statemachine.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return now < o.endTime && o.order.Slots.GetLength() > 0
}

func (o *orderState) getFlushIndex() statemachine.RaftIndex {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.flushIndex
}

func (m *Machine) readSlots(poll shardproto.SlotPoll, query *statemachine.Query) (shardproto.SlotStatus, error) {
	if o := &m.moveOrder; poll.Order != nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.order, o.endTime = *poll.Order, query.Time+orderLifetime
	}
	status := m.slots.GetStatus(query.Time)
	status.History, status.NeedsReconciliation = m.blobs.GetHistory(), m.needsReconciliation(query.Log)
	return status, nil
}

func (m *Machine) planMove(request shardproto.MovePlanRequest, query *statemachine.Query) (shardproto.MovePlan, error) {
	plan, o := m.slots.GetMovePlan(), &m.moveOrder
	plan.Borrowers, plan.HasUnusedDatabases = m.blobs.ListBorrowers(), m.hasUnusedDatabases()
	// A shard that may have lost entries must not repeat their sequences and epochs.
	if plan.Move != nil || !o.hasOrder(query.Time) || query.Log.HasRollback || m.getPendingHistory(query) != 0 {
		return plan, nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	table, err := m.slots.SelectTable(o.order.FoundingShardCount)
	if err != nil {
		return plan, err
	}
	// Slots leave from the end, so that the remaining ones stay adjacent.
	for _, run := range slices.Backward(slices.Collect(table.IterateRuns(o.order.Slots))) {
		if run.Owner != m.shardID {
			continue
		}
		next := o.order
		next.Slots, plan.ByteCount = m.selectMovableSlotsLocked(run.GetRange(), table.GetAllSlots().GetLength(), request.MaxBytes, query.Time)
		if plan.HasOrder = true; next.Slots.GetLength() > 0 {
			plan.Next = &next
		}
		break
	}
	return plan, nil
}

// slotLoad describes what a move of one slot would copy and cancel.
type slotLoad struct {
	collectionCount, stateBytes, tailBytes int
	lastTailIndex                          statemachine.RaftIndex
	hasLargeJob                            bool
}

func (m *Machine) measureSlot(slot collection.HashSlot, slotCount int) (load slotLoad) {
	for _, c := range m.registry.ListCollectionsInSlots(slottable.Range{Start: slot, End: slot + 1}, slotCount) {
		load.collectionCount++
		load.stateBytes += movedCollectionBytes + len(c.GetEncodedEntries()) + movedKeyBytes*m.writeKeys.CountKeys(c.ID)
		if tail, _ := c.FindBatches(c.Stored.CompactedOffset); len(tail) > 0 {
			load.tailBytes += int(registry.SumBatchBytes(tail))
			load.lastTailIndex = max(load.lastTailIndex, tail[len(tail)-1].Location.Index)
		}
		isMerging := slices.ContainsFunc(c.GetTasks(), func(task *shardproto.Task) bool { return !task.IsFlush() })
		load.hasLargeJob = load.hasLargeJob || isMerging && c.Derived.SegmentBytes >= uint64(m.config.LargeBytes)
	}
	return load
}

// selectMovableSlotsLocked returns the last slots of candidates that fit into one move. That is none while the last
// one waits for a flush or a merge.
func (m *Machine) selectMovableSlotsLocked(
	candidates slottable.Range, slotCount, maxBytes int, now statemachine.Time,
) (_ slottable.Range, byteCount int) {
	o, selected := &m.moveOrder, slottable.Range{Start: candidates.End - 1, End: candidates.End}
	if o.waitStartTime == nil || o.waitingSlot != selected.Start {
		o.waitStartTime, o.waitingSlot = &now, selected.Start
	}
	load, waitTime := m.measureSlot(selected.Start, slotCount), now-*o.waitStartTime
	if load.tailBytes > maxMoveTailBytes || load.tailBytes > maxBytes && waitTime < maxFlushWait {
		o.flushIndex = load.lastTailIndex + 1
		return slottable.Range{}, 0
	}
	if load.hasLargeJob && waitTime < maxJobWait {
		return slottable.Range{}, 0
	}
	byteCount, collectionCount := load.stateBytes+load.tailBytes, load.collectionCount
	maxBytes = min(maxBytes, targetMoveBytes)
	for ; selected.Start > candidates.Start; selected.Start-- {
		load = m.measureSlot(selected.Start-1, slotCount)
		slotBytes := load.stateBytes + load.tailBytes
		if byteCount+slotBytes > maxBytes || collectionCount+load.collectionCount > targetMoveCollections || load.hasLargeJob {
			break
		}
		byteCount, collectionCount = byteCount+slotBytes, collectionCount+load.collectionCount
	}
	return selected, byteCount
}

// selectFlushedBatches returns the number of flushed batches to copy for each collection. Those that have any share maxBytes equally.
func (m *Machine) selectFlushedBatches(slots slottable.Range, slotCount, maxBytes int, query *statemachine.Query) map[collection.ID]int {
	minTime := query.Time - maxFlushedBatchAge
	flushed := slices.DeleteFunc(m.registry.ListCollectionsInSlots(slots, slotCount), func(c *registry.Collection) bool {
		return c.CountRecentFlushedBatches(query.Log, minTime, maxBytes) == 0
	})
	counts := map[collection.ID]int{}
	for _, c := range flushed {
		counts[c.ID] = c.CountRecentFlushedBatches(query.Log, minTime, maxBytes/len(flushed))
	}
	return counts
}
