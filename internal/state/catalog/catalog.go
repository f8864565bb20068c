// Package catalog maps (tenant, database, collection name) to a collection's ID, metadata and
// configuration. All entries of a tenant are in the data shard of the hash of its name, so its database
// list and its collection quota need no coordination between shards.
//
// A collection's log is in another shard. Creation and deletion therefore change the catalog and record
// an intent in one command, then change the data shard, then finish the intent (see intent.go). A
// deletion first locks its target in the data shards (see deletion.go), and usually moves it to the recycle bin
// (see bin.go).
//
// Invariants:
//   - Every operation takes effect at its catalog command or read. A client reveals a collection's ID
//     only after the data shard has it, and reports a name as absent only after the data shard has
//     deleted it, whichever client recorded the intent. The exception is a listing whose data shard accepts
//     no command, so a data shard's "not found" needs ConfirmAbsence.
//   - Only its intent creates a collection in a data shard, so a lost collection never returns empty (see loss.go).
//   - Collection and database IDs are never reused. The data shard keeps tombstones, so a delayed
//     creation cannot undo a deletion.
//   - No write that begins after a deletion's answer is acknowledged and then deleted by it.
//   - A deleted tenant incarnation is refused forever.
package catalog

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// DefaultDatabaseName is the database of the default tenant that exists from the first start.
	DefaultDatabaseName = "default_database"
	// MaxAttributeBytes bounds a collection's metadata, and its configuration.
	MaxAttributeBytes = 1 << 20
)

// Database is one incarnation of a database name.
type Database struct {
	ID   collection.DatabaseID `cbor:"1,keyasint"`
	Name string                `cbor:"2,keyasint"`
}

// Collection describes a collection.
type Collection struct {
	ID    collection.ID    `cbor:"1,keyasint"`
	Name  string           `cbor:"2,keyasint,omitempty"`
	Space collection.Space `cbor:"3,keyasint,omitempty"`
	// Dimension is read from the data shard. It is 0 until the first write.
	Dimension int `cbor:"-"`
	// Metadata and Configuration are opaque, except for TTLMarker. Equal configurations are stored once per shard.
	Metadata      []byte `cbor:"4,keyasint,omitempty"`
	Configuration []byte `cbor:"5,keyasint,omitempty"`
	// Origin is set by reads.
	Origin shardproto.Origin `cbor:"6,keyasint,omitzero"`
}

// GetFirstID returns the ID that the collection had before all its undeletes.
func (c *Collection) GetFirstID() collection.ID { return c.Origin.GetFirstID(c.ID) }

// TTLKey is the key in a collection's metadata whose value is the default lifetime of its records in seconds.
const TTLKey = "logvec:ttl_seconds"

// CreateRequest describes a new collection.
type CreateRequest struct {
	Name                    string
	Space                   collection.Space
	Metadata, Configuration []byte
	// RestrictsFilters says that the schema in Configuration disables an index. See MayRestrictFilters.
	RestrictsFilters bool
	// GetOrCreate returns an existing collection of that name unchanged, instead of errcode.AlreadyExists.
	GetOrCreate bool
	// SkipsLookup omits the read that precedes the command of GetOrCreate, for a caller that has just found no such name.
	SkipsLookup bool
	// Fence, if not nil, is the condition of the creation.
	Fence *Fence
}

// UpdateRequest changes a collection atomically. Zero fields change nothing.
type UpdateRequest struct {
	Name string
	// Metadata replaces the collection's metadata.
	Metadata []byte
	// UpdateMetadata, if not nil, computes the new metadata instead, once version.ScaleOut is active. It is called again
	// after a concurrent change, and must not add a TTL.
	UpdateMetadata func(current []byte) []byte
	// UpdateConfiguration computes the new configuration. It is called again after a concurrent change.
	UpdateConfiguration func(current []byte) ([]byte, error)
}

func validateAttributes(attributes *Collection) error {
	if max(len(attributes.Metadata), len(attributes.Configuration)) > MaxAttributeBytes {
		return errcode.Errorf(errcode.TooLarge, "collection has metadata_bytes=%d and configuration_bytes=%d; the limit for each is %d",
			len(attributes.Metadata), len(attributes.Configuration), MaxAttributeBytes)
	}
	return nil
}

func newCollectionNotFoundError(nameOrID string) error {
	return errcode.Errorf(errcode.NotFound, "Collection [%s] does not exist", nameOrID)
}

func newCollectionExistsError(name string) error {
	return errcode.Errorf(errcode.AlreadyExists, "Collection [%s] already exists", name)
}
