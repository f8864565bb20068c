package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// MaxConditionFilterBytes bounds AppendCondition.Filter.
const MaxConditionFilterBytes = 1 << 10

// MinReservation is how long the writes of a collection wait after its reservation's holder has crashed.
const MinReservation = 500 * time.Millisecond

// AppendCondition is the precondition of AppendIfUnchanged. It ends a command: Filter, its uint32 length, and two
// uint64.
type AppendCondition struct {
	// Token identifies the sender's reservation, if it has one.
	Token      uint64
	HeadOffset collection.Offset
	// Filter, if not empty, selected the IDs of a delete, and makes the appends that commute with it count as no change.
	// It has no regular expression, and its sender has no reservation.
	Filter []byte
}

type PrepareRequest struct {
	Reference   collection.Reference
	Token       uint64        `cbor:",omitempty"`
	Reservation time.Duration `cbor:",omitempty"`
}

// MaxChunkBytes keeps an entry from delaying the heartbeats and commands behind it.
const MaxChunkBytes = 4 << 20

// ChunkHeader describes one chunk and its whole batch. A command is a reference, uint64 UploadID, the boolean
// IsChecked, uint8 operation, uint32 record count, dimension, batch length and position, and then the chunk.
type ChunkHeader struct {
	UploadID         uint64
	Position, Length int
}
