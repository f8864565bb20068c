package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// The segment feed lists every change of a shard's manifests, and every deleted blob, so that disk caches
// follow a shard without scanning it. It is a concatenation of records:
//
//	uint8 FeedSegments, 16 bytes of collection ID, uint8 partition bits, then the added and the removed
//	      manifest entries, each list length-prefixed
//	uint8 FeedDeletedBlob, uvarint epoch, uvarint sequence
const (
	FeedSegments = iota + 1
	FeedDeletedBlob
)

// FeedPosition is a byte position in a shard's segment feed. It is the same on every replica, and is valid
// until a majority restarts.
type FeedPosition uint64

type FeedReply struct {
	Records     []byte
	EndPosition FeedPosition
	HasGap      bool
	MergeDelay  time.Duration
}

type SegmentPage struct {
	Records []byte
	LastID  collection.ID
	IsLast  bool
	// LentBlobs, in the last page, may have segments that other shards list.
	LentBlobs []collection.ObjectID `cbor:",omitempty"`
}
