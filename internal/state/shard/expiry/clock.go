package expiry

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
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

// computeBounds returns the offset between Unix time and shard time that a majority has reached, and the one that a
// majority has not passed. It uses the readings with at least minTrust.
func (m *measurement) computeBounds(minTrust statemachine.ClockTrust) (lowest, highest time.Duration, hasMajority bool) {
	var earliestTimes, latestTimes []time.Duration
	for _, reading := range m.readings {
		if reading.Trust >= minTrust {
			reading = m.includeSettledClock(reading)
			earliestTimes, latestTimes = append(earliestTimes, reading.Earliest), append(latestTimes, reading.Latest)
		}
	}
	majority := m.voterCount/2 + 1
	if len(earliestTimes) < majority {
		return 0, 0, false
	}
	slices.Sort(earliestTimes)
	slices.Sort(latestTimes)
	return earliestTimes[len(earliestTimes)-majority] - time.Duration(m.endTime), latestTimes[majority-1] - time.Duration(m.startTime), true
}

// includeSettledClock extends reading to the range of the settled clocks, which ignore a step that all others follow.
func (m *measurement) includeSettledClock(reading statemachine.ClockReading) statemachine.ClockReading {
	var earliestTimes, latestTimes []time.Duration
	for _, other := range m.readings {
		if other.Trust == statemachine.ClockSettled {
			earliestTimes, latestTimes = append(earliestTimes, other.Earliest), append(latestTimes, other.Latest)
		}
	}
	if len(earliestTimes) > 0 {
		reading.Earliest, reading.Latest = min(reading.Earliest, slices.Max(earliestTimes)), max(reading.Latest, slices.Min(latestTimes))
	}
	return reading
}

// correctClock returns the clock nearest to current that m allows, and false if m lacks a majority. Without a majority
// of confirmed readings, expiry continues by shard time, which never runs ahead. An unset clock then expires nothing.
func (m *measurement) correctClock(current shardproto.WallClock) (shardproto.WallClock, bool) {
	if len(m.readings) <= m.voterCount/2 {
		return current, false
	}
	lowest, highest, isConfirmed := m.computeBounds(statemachine.ClockConfirmed)
	if current.IsUnconfirmed = !isConfirmed; !isConfirmed {
		return current, true
	}
	offset := max(current.ExpiryOffset+driftMargin, lowest)
	if _, settledHighest, isSettled := m.computeBounds(statemachine.ClockSettled); isSettled {
		offset = min(offset, settledHighest)
	}
	// A TTL that starts too early ends too early, so it starts at the latest possible time.
	return shardproto.WallClock{ExpiryOffset: offset - driftMargin, WriteOffset: max(offset, highest)}, true
}
