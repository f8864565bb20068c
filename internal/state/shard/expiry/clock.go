package expiry

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxUnsettledCorrection bounds a correction by clocks that are not settled. After a restart, the time without a
	// leader and a step of the clocks look alike.
	maxUnsettledCorrection = 5 * time.Minute
	// driftMargin keeps the clock behind the voters' although the leader's monotonic clock runs fast between two checks.
	driftMargin = 100 * time.Millisecond
	// minCorrection is the least difference that is worth a log entry.
	minCorrection = driftMargin / 2
)

// measurement has the readings of a shard's voters, made between two shard times.
type measurement struct {
	readings           []statemachine.ClockReading
	voterCount         int
	startTime, endTime statemachine.Time
}

// offsetRange contains the difference between Unix time and shard time, unless a majority of the clocks is wrong.
type offsetRange struct{ lowest, highest time.Duration }

func (r offsetRange) clampOffset(offset time.Duration) time.Duration {
	return max(r.lowest, min(offset, r.highest))
}

// computeRange returns the offset that a majority has reached, and the one that a majority has not passed. It returns
// false without a majority.
func (m *measurement) computeRange(needsSettled bool) (offsetRange, bool) {
	var unixTimes []time.Duration
	for _, reading := range m.readings {
		if reading.IsSettled || !needsSettled {
			unixTimes = append(unixTimes, time.Duration(reading.Time.UnixNano()))
		}
	}
	majority := m.voterCount/2 + 1
	if len(unixTimes) < majority {
		return offsetRange{}, false
	}
	slices.Sort(unixTimes)
	return offsetRange{
		lowest:  unixTimes[len(unixTimes)-majority] - time.Duration(m.endTime),
		highest: unixTimes[majority-1] - time.Duration(m.startTime),
	}, true
}

// correctClock returns the clock nearest to current that m allows, and false if m lacks a majority.
func (m *measurement) correctClock(current shardproto.WallClock) (shardproto.WallClock, bool) {
	reported, hasMajority := m.computeRange(false)
	if !hasMajority {
		return current, false
	}
	offset := current.ExpiryOffset + driftMargin
	if current == (shardproto.WallClock{}) {
		offset = reported.lowest
	} else if corrected := reported.clampOffset(offset); (corrected - offset).Abs() <= maxUnsettledCorrection {
		offset = corrected
	} else if settled, isSettled := m.computeRange(true); isSettled {
		offset = settled.clampOffset(offset)
	}
	// A TTL that starts too early ends too early, so it starts at the latest possible time.
	return shardproto.WallClock{ExpiryOffset: offset - driftMargin, WriteOffset: max(offset, reported.highest)}, true
}
