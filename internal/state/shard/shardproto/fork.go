package shardproto

import "github.com/nerola/logvec/internal/model/collection"

// ForkSpec is an element of CommandForkCollections, whose result counts the forks that were already deleted.
type ForkSpec struct {
	CollectionSpec
	// Source is in the same hash slot. It may be hidden.
	Source collection.ID
	// StaysHidden creates the fork in a hidden database, with the deletion time of Source.
	StaysHidden bool `cbor:",omitempty"`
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
