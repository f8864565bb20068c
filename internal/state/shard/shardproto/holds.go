package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// HoldID identifies a hold. The caller never reuses one.
type HoldID uint64

// Holds describes the holds of one shard.
type Holds struct {
	IDs []HoldID
	// Ages is the shard time since each hold was opened.
	Ages map[HoldID]time.Duration
	// HeldBytes is the size of the blobs that only holds refer to.
	HeldBytes uint64
	// History is the latest that the shard has started.
	History statemachine.HistoryNumber `cbor:",omitempty"`
}
