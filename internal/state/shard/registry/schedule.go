package registry

import "github.com/nerola/logvec/internal/statemachine"

// ScheduleState decides only when the planner proposes a job. It is not stored and differs between replicas, so no
// result of Apply may depend on it.
type ScheduleState struct {
	QueueKeys [queueKeyCount]uint64
	RetryTime statemachine.Time
	// IndexedUntil is the time up to which Config.CompactionRate has been spent.
	IndexedUntil                          statemachine.Time
	FailureCount                          uint8
	IsIndexingRequested, IsPurgeRequested bool
	// IsFlushRequested makes the tail due at once, and becomes IsPurgeRequested with its flush.
	IsFlushRequested bool
	// HasIdleExpiry says that the tail has an expiry that no request has caused. It becomes IsIndexingRequested with its flush.
	HasIdleExpiry bool
}

// queueKeyCount is the number of the planner's queues.
const queueKeyCount = 6

// schedulesPerChunk states fill whole pages of the Go heap.
const schedulesPerChunk = 1024

// scheduleIndex is the position in a scheduleTable plus one. Zero stands for the zero state.
type scheduleIndex uint32

// scheduleTable stores only the states that are not zero, so an idle collection has none. It has no pointer to scan.
type scheduleTable struct {
	chunks      [][]ScheduleState
	lastIndex   scheduleIndex
	freeIndexes []scheduleIndex
}

func (t *scheduleTable) getState(index scheduleIndex) *ScheduleState {
	return &t.chunks[(index-1)/schedulesPerChunk][(index-1)%schedulesPerChunk]
}

func (t *scheduleTable) allocateIndex() (index scheduleIndex) {
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
		return index
	}
	if int(t.lastIndex/schedulesPerChunk) == len(t.chunks) {
		t.chunks = append(t.chunks, make([]ScheduleState, schedulesPerChunk))
	}
	t.lastIndex++
	return t.lastIndex
}

// freeIndex returns the memory of a burst with its last state. It keeps one chunk for a shard with few writes.
func (t *scheduleTable) freeIndex(index scheduleIndex) {
	if t.freeIndexes = append(t.freeIndexes, index); len(t.chunks) > 1 && len(t.freeIndexes) == int(t.lastIndex) {
		*t = scheduleTable{}
	}
}

// GetSchedule returns a copy of the state.
func (c *Collection) GetSchedule() ScheduleState {
	if c.scheduleIndex == 0 {
		return ScheduleState{}
	}
	return *c.table.schedules.getState(c.scheduleIndex)
}

// SetSchedule must not run during a read.
func (c *Collection) SetSchedule(state ScheduleState) {
	schedules := &c.table.schedules
	switch {
	case state != ScheduleState{}:
		if c.scheduleIndex == 0 {
			c.scheduleIndex = schedules.allocateIndex()
		}
		*schedules.getState(c.scheduleIndex) = state
	case c.scheduleIndex != 0:
		schedules.freeIndex(c.scheduleIndex)
		c.scheduleIndex = 0
	}
}
