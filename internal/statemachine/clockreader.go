package statemachine

import (
	"context"
	"time"
)

// ClockTrust is the evidence for a ClockReading.
type ClockTrust uint8

const (
	// ClockUnconfirmed may come from a brief step of the clock.
	ClockUnconfirmed ClockTrust = iota
	// ClockConfirmed has bounds that include the object store's time.
	ClockConfirmed
	// ClockSettled comes from a setting that has lasted for longer than a brief step.
	ClockSettled
)

// ClockReading has the bounds of the Unix time according to one voter.
type ClockReading struct {
	Earliest, Latest time.Duration
	Trust            ClockTrust
}

// ClockReader is the Client that Service.RunLeader receives.
type ClockReader interface {
	// ReadClocks returns the readings of the voters of shard that answered in time. voterCount includes the others.
	// Earliest holds at the end of the call, and Latest at its start.
	ReadClocks(ctx context.Context, shard ShardID) (readings []ClockReading, voterCount int)
}
