package catalog

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// skippedIntentCount exceeds the intents that a catalog records during one backup.
const skippedIntentCount = 1 << 32

// Image is a catalog checkpoint, loaded outside a cluster so that a restore can edit it.
type Image struct {
	// Machine loads the keys, and writes the edits.
	statemachine.Machine
	machine *machine
}

// NewImage returns an empty Image.
func NewImage() *Image {
	m := newMachine()
	return &Image{Machine: m, machine: m}
}

// GetCollectionName returns an empty name if the catalog lacks id.
func (i *Image) GetCollectionName(id collection.ID) string {
	if stored := i.machine.findEntryByID(id); stored != nil {
		return stored.name
	}
	return ""
}

// Deletions reports what the other checkpoints of a backup have deleted.
type Deletions interface {
	IsTenantDeleted(incarnation uint64) bool
	IsDatabaseDeleted(id collection.DatabaseID) bool
	IsCollectionDeleted(spec *shardproto.CollectionSpec) bool
}

// ListDeletedTenants returns the names of the deleted tenants that still have a database in this checkpoint.
func (i *Image) ListDeletedTenants(deletions Deletions) (names []string) {
	for _, database := range i.machine.databases {
		if deletions.IsTenantDeleted(database.incarnation) {
			names = append(names, database.tenantName)
		}
	}
	return names
}

// ApplyDeletions repeats deletions that followed this checkpoint, and returns the remaining collections.
// The caller creates those in the data shards. The restored cluster finishes the intents of deletions.
func (i *Image) ApplyDeletions(shardID statemachine.ShardID, deletions Deletions) (specs []shardproto.CollectionSpec) {
	m := i.machine
	m.locks.RemoveAllLocks()
	// A create intent can outlast its collection's deletion, of which an earlier data shard checkpoint has no tombstone.
	var creations []intentSequence
	m.intents.Scan(func(sequence intentSequence, unfinished *intent) bool {
		if unfinished.Kind == intentCreateCollection {
			creations = append(creations, sequence)
		}
		return true
	})
	m.finishIntents(creations)
	position := shardproto.IntentPosition{Catalog: shardID, Sequence: uint64(m.nextIntent)}
	// A later checkpoint of a data shard refuses the sequences that it has seen finished.
	m.nextIntent += skippedIntentCount
	m.markDirty(keyHeader, [identifierLength]byte{})
	for _, database := range slices.Collect(maps.Values(m.databases)) {
		if !database.isDeleted && (deletions.IsTenantDeleted(database.incarnation) || deletions.IsDatabaseDeleted(database.ID)) {
			m.deleteDatabase(database)
		}
	}
	for id := range m.entries {
		stored := m.findEntryByID(id)
		database := stored.database
		spec := shardproto.CollectionSpec{
			Reference:  collection.Reference{Tenant: database.tenantName, Database: database.Name, ID: id},
			DatabaseID: database.ID, Space: stored.space, Position: position,
		}
		switch {
		case database.isDeleted:
		case deletions.IsCollectionDeleted(&spec):
			m.removeEntry(stored)
		default:
			specs = append(specs, spec)
		}
	}
	return specs
}
