package shardproto

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// CollectionSpec is the immutable part of a collection.
type CollectionSpec struct {
	Reference  collection.Reference
	DatabaseID collection.DatabaseID
	Space      collection.Space
	// HasTTL is the initial WriteChecks.HasTTL.
	HasTTL bool `cbor:",omitempty"`
	// Position follows the collection's create intent, and does not follow its delete intent. It is required
	// for a collection that ExecuteDeleteIntent may delete.
	Position IntentPosition `cbor:",omitzero"`
}

// Description is the mutable part of a collection.
type Description struct {
	Exists bool
	Space  collection.Space
	// Dimension is 0 until the first vector.
	Dimension       int
	Version         collection.ManifestVersion
	HeadOffset      collection.Offset
	CompactedOffset collection.Offset
	// BacklogRecords counts the operations in the tail and in delta segments.
	BacklogRecords uint64
	// StoredBytes is the size of the tail and the segments.
	StoredBytes uint64
	// LastDimension is set only without Exists, for a hidden or recently deleted collection of any tenant with that ID.
	LastDimension int `cbor:",omitempty"`
	// IsUnknown says that the shard has no such collection either.
	IsUnknown bool `cbor:",omitempty"`
	// CanRequestIndexing is true if RequestIndexing would have an effect.
	CanRequestIndexing bool       `cbor:",omitempty"`
	HistoryKey         HistoryKey `cbor:",omitzero"`
	// HistoryID differs between clusters and between history numbers.
	HistoryID uint64 `cbor:",omitempty"`
	// ExpiryCount counts the offsets below HeadOffset that expiries have taken, from version.StateValidation.
	ExpiryCount uint32 `cbor:",omitempty"`
}

// HistoryKey is equal on all shards of one cluster in one history, and differs otherwise. Clients never learn it.
type HistoryKey [16]byte

// Usage is what a tenant stores, and the number of operations that it has ever logged.
type Usage struct{ CollectionCount, StoredBytes, RecordsWritten uint64 }

// CollectionInfo is one result of ScanCollections.
type CollectionInfo struct {
	CollectionSpec
	Dimension  int
	HeadOffset collection.Offset
	Manifest   collection.Manifest
	// IsHidden says that the collection is in the recycle bin. That of a deleted tenant has an empty tenant name.
	IsHidden bool
	Origin   Origin
}

// NewNotFoundError returns Chroma's error for a missing collection.
func NewNotFoundError(id collection.ID) error {
	return errcode.Errorf(errcode.NotFound, "Collection [%s] does not exist", id)
}

// MaxPageLength bounds the time for which a scan holds the machine's lock.
const MaxPageLength = 1024

type PageRequest struct {
	After collection.ID
	Limit int
	// RequiredID, if not nil, makes a shard that does not own it answer errcode.Moved.
	RequiredID *collection.ID `cbor:",omitempty"`
}

type PageEntry struct {
	Spec       CollectionSpec
	Dimension  int
	HeadOffset collection.Offset
	Manifest   []byte
	IsHidden   bool   `cbor:",omitempty"`
	Origin     Origin `cbor:",omitzero"`
}

// UsageReset is the request of CommandResetUsage.
type UsageReset struct {
	Tenant string
	// RecordsWritten is the expected count, so that a delayed command leaves that of a later tenant alone.
	RecordsWritten uint64
}

// IntentPosition is a point in the intents of one catalog. The zero value is none.
type IntentPosition struct {
	Catalog  statemachine.ShardID `cbor:"1,keyasint,omitempty"`
	Sequence uint64               `cbor:"2,keyasint,omitempty"`
}

// DeleteIntent is a catalog's deletion of a collection.
type DeleteIntent struct {
	ID       collection.ID
	Position IntentPosition
	// FinishedBefore is a sequence below which every intent of that catalog has been executed.
	FinishedBefore uint64
}
