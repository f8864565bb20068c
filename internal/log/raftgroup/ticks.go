package raftgroup

import "time"

// Raft counts time in ticks, from 1. A stalled node loses ticks.
const (
	TickInterval   = 50 * time.Millisecond
	HeartbeatTicks = 2
	// ElectionTicks is the silence after which a follower forgets its leader.
	ElectionTicks = 12
)

// IsRecent reports whether eventTick is within the election timeout before currentTick. 0 means never.
func IsRecent(eventTick, currentTick int64) bool {
	return eventTick != 0 && currentTick-eventTick < ElectionTicks
}
