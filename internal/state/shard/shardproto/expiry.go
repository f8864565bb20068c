package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// The commands and reads of expiry.
const (
	// CommandExpireRecords is sent with a collection ID. Admit completes it, or answers errcode.AlreadyExists if no
	// record is due.
	CommandExpireRecords statemachine.Kind = iota + 44
	// CommandSetWallClock takes a ClockUpdate.
	CommandSetWallClock
	// CommandEnableTTL takes a collection.Reference, and sets WriteChecks.HasTTL permanently.
	CommandEnableTTL

	// CommandPostponeExpiry takes a Postponement.
	CommandPostponeExpiry statemachine.Kind = 48

	// ReadWriteChecks takes a collection.Reference.
	ReadWriteChecks statemachine.Kind = 41
	// ReadExpiryStatus takes no argument.
	ReadExpiryStatus statemachine.Kind = 42
	// ReadAnnounceClock takes the ClockUpdate that the leader is about to propose, and keeps it in that leader's memory.
	ReadAnnounceClock statemachine.Kind = 44
	// ReadDueExpiries takes a tenant's name, and returns IDs of its collections whose expiry no request has logged.
	ReadDueExpiries statemachine.Kind = 45
)

// WallClock holds the differences between Unix time and shard time. The zero value is an unset clock.
type WallClock struct {
	// ExpiryOffset gives a time that has certainly passed. WriteOffset gives the start of a TTL, which is never earlier.
	ExpiryOffset, WriteOffset time.Duration
	// IsUnconfirmed says that WriteOffset is unknown.
	IsUnconfirmed bool `cbor:",omitempty"`
}

// ClockUpdate is admitted only by the Leadership of the ExpiryStatus from which Clock was computed.
type ClockUpdate struct {
	Clock      WallClock
	Leadership uint64
}

// WriteChecks says what must precede a checked append, after errcode.CheckRequired.
type WriteChecks struct {
	HasOversizedMetadata bool
	// HasTTL says that the collection's metadata in the catalog may have a TTL.
	HasTTL bool
	// IsExpiryDue requires CommandExpireRecords. That also waits until IsClockVerified.
	IsExpiryDue, IsClockVerified bool
	// UnixSeconds is the start of a TTL, if IsClockVerified. It is 0 if WallClock.IsUnconfirmed.
	UnixSeconds float64
	// ExpiredSeconds is a Unix time that has passed, or 0. The sender applies record.ReplaceExpiredRecords with it.
	ExpiredSeconds float64 `cbor:",omitempty"`
}

// ExpiryStatus is the leader's input to the maintenance of the clock and of idle collections.
type ExpiryStatus struct {
	ShardTime statemachine.Time
	// Leadership is a random number of the leadership whose shard time that is.
	Leadership uint64
	Clock      WallClock
	// IsEntryDue requires CommandSetWallClock even if the clock is right.
	IsEntryDue bool
	// OverdueIDs lists collections whose expired records no request has removed.
	OverdueIDs []collection.ID
}

// Postponement states the earliest expiry time, or 0 for none, among the records of a collection at Head.
type Postponement struct {
	Reference  collection.Reference
	Head       LogMark
	NextExpiry collection.ExpirySecond
}
