package shardproto

import (
	"cmp"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// CommandReleaseDatabases takes a []collection.DatabaseID. The hidden ones among them no longer count for their tenant's name.
const CommandReleaseDatabases statemachine.Kind = 52

// ForkSpec is an element of CommandForkCollections, whose result counts the forks that were already deleted.
type ForkSpec struct {
	CollectionSpec
	// Source is in the same hash slot. It may be hidden.
	Source collection.ID
	// StaysHidden creates the fork in a hidden database, with the deletion time of Source.
	StaysHidden bool `cbor:",omitempty"`
	// Origin is zero unless the fork replaces Source.
	Origin Origin `cbor:",omitzero"`
}

// Origin identifies an undeleted collection across its IDs. The catalog and the data shard both store it, so that
// either can find the other's version after a rollback.
type Origin struct {
	FirstID       collection.ID `cbor:"1,keyasint,omitzero"`
	UndeleteCount uint32        `cbor:"2,keyasint,omitempty"`
}

// GetFirstID returns id for a collection that was never undeleted.
func (o Origin) GetFirstID(id collection.ID) collection.ID { return cmp.Or(o.FirstID, id) }

// CountUndelete returns the Origin of the fork that replaces the collection id.
func (o Origin) CountUndelete(id collection.ID) Origin {
	return Origin{FirstID: o.GetFirstID(id), UndeleteCount: o.UndeleteCount + 1}
}

// DatabaseSpec is the request of CommandHideDatabase.
type DatabaseSpec struct {
	ID           collection.DatabaseID
	Tenant, Name string
}

// GetDatabaseSpec returns the database of the collection.
func (s *CollectionSpec) GetDatabaseSpec() DatabaseSpec {
	return DatabaseSpec{ID: s.DatabaseID, Tenant: s.Reference.Tenant, Name: s.Reference.Database}
}
