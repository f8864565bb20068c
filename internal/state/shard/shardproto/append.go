package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// MinReservation is how long the writes of a collection wait after its reservation's holder has crashed.
const MinReservation = 500 * time.Millisecond

// PrepareRequest is the request of CommandPrepareAppend.
type PrepareRequest struct {
	Reference   collection.Reference
	Token       uint64        `cbor:",omitempty"`
	Reservation time.Duration `cbor:",omitempty"`
}

// MaxChunkBytes keeps an entry from delaying the heartbeats and commands behind it.
const MaxChunkBytes = 4 << 20

// The flags of a chunk.
const ChunkIsChecked, ChunkHasExpiry = 1, 2

// ChunkHeader describes one chunk and its whole batch. A command is a reference, uint64 UploadID, uint8 flags and
// operation, uint32 record count, dimension, batch length, first expiry if flagged, and position, and then the chunk.
type ChunkHeader struct {
	UploadID         uint64
	Position, Length int
}
