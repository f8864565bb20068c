package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// Both take a CursorHold, and return a FeedStatus.
const (
	CommandHoldCursor statemachine.Kind = 47
	ReadCursorHold    statemachine.Kind = 43
)

// FeedID is a random number other than 0. It identifies a period in which a collection's offsets were not reused.
type FeedID uint64

// CursorHold asks a shard to keep the deletions of a collection from Offset on.
type CursorHold struct {
	Reference collection.Reference
	// FeedID is 0 for a new cursor, whose Offset is the head.
	FeedID FeedID
	Offset collection.Offset
	// NewFeedID and Policy belong to the command.
	NewFeedID FeedID     `cbor:",omitempty"`
	Policy    FeedPolicy `cbor:",omitzero"`
}

// FeedPolicy is the leader's configuration, which replicas apply from the log.
type FeedPolicy struct {
	// CursorAge is the duration of a hold. No hold keeps a deletion for longer than MaxLag.
	CursorAge, MaxLag time.Duration
}

// FeedStatus answers a CursorHold whose deletions are all retained.
type FeedStatus struct {
	FeedID     FeedID
	HeadOffset collection.Offset
	// IsHeld is false if the hold needs the command, with Policy.
	IsHeld bool
	Policy FeedPolicy
}

// FeedState is the stored state of a collection whose change feed is in use.
type FeedState struct {
	ID     FeedID     `cbor:"1,keyasint"`
	Policy FeedPolicy `cbor:"2,keyasint"`
	// RetainedOffset never decreases. No job has dropped a tombstone at or after it.
	RetainedOffset collection.Offset `cbor:"3,keyasint"`
	// Periods is in ascending time, and the first has a HeadOffset of at most RetainedOffset.
	Periods []FeedPeriod `cbor:"4,keyasint"`
}

// FeedPeriod combines the holds from StartTime on.
type FeedPeriod struct {
	StartTime statemachine.Time `cbor:"1,keyasint"`
	// HeadOffset is that at StartTime, and HeldOffset the lowest of the holds.
	HeadOffset collection.Offset `cbor:"2,keyasint"`
	HeldOffset collection.Offset `cbor:"3,keyasint"`
}

// TombstoneRetention makes a job keep a collection's tombstones from Offset on. None of them is older than Time.
type TombstoneRetention struct {
	ID     collection.ID     `cbor:"1,keyasint"`
	Offset collection.Offset `cbor:"2,keyasint"`
	Time   statemachine.Time `cbor:"3,keyasint"`
}

// TombstoneRetentions has an element for each collection of a job whose change feed is in use.
type TombstoneRetentions []TombstoneRetention

// FindRetention returns nil if the job keeps no tombstone of the collection id at offset 0.
func (r TombstoneRetentions) FindRetention(id collection.ID) *TombstoneRetention {
	for index := range r {
		if r[index].ID == id {
			return &r[index]
		}
	}
	return nil
}
