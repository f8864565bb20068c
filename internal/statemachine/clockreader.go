package statemachine

import (
	"context"
	"time"
)

// ClockReading is a result of clock.StepFilter.ReadTime on one voter.
type ClockReading struct {
	Time      time.Time
	IsSettled bool
}

// ClockReader is the Client that Service.RunLeader receives.
type ClockReader interface {
	// ReadClocks returns the readings, made during the call, of the voters of shard that answered in time. voterCount
	// includes the others.
	ReadClocks(ctx context.Context, shard ShardID) (readings []ClockReading, voterCount int)
}
