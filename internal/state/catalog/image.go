package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Image is a catalog checkpoint, loaded outside a cluster so that a restore can edit it.
type Image struct {
	// Machine loads the keys, and writes the edits.
	statemachine.Machine
	machine *machine
	// now is the shard time of the checkpoint, and deletedAt the Unix time of the deletions that the edits repeat.
	now       statemachine.Time
	deletedAt int64
}

// NewImage returns an empty Image of a checkpoint with the shard time now, in a backup that ended at endTime.
func NewImage(now statemachine.Time, endTime time.Time) *Image {
	m := newMachine()
	return &Image{Machine: m, machine: m, now: now, deletedAt: endTime.Unix()}
}

// GetCollectionName returns an empty name if the catalog lacks id.
func (i *Image) GetCollectionName(id collection.ID) string {
	if stored := i.machine.findEntryByID(id); stored != nil {
		return stored.name
	}
	return ""
}

// ListCollections returns the collections of a tenant by the name of their database, without those in the recycle bin.
func (i *Image) ListCollections(incarnation uint64) (collectionsByDatabase map[string][]Collection, err error) {
	collectionsByDatabase = map[string][]Collection{}
	state := i.machine.tenants[incarnation]
	if state == nil {
		return collectionsByDatabase, nil
	}
	for _, database := range state.databases.Values() {
		collections := make([]Collection, database.entries.Len())
		for index, handle := range database.entries.Items() {
			if collections[index], err = i.machine.getEntry(handle).detachEntry().readCollection(nil); err != nil {
				return nil, err
			}
		}
		collectionsByDatabase[database.Name] = collections
	}
	return collectionsByDatabase, nil
}

// Deletions reports what the other checkpoints of a backup have deleted.
type Deletions interface {
	// IsTenantDeleted is also true for a tenant that IsTenantRecycled.
	IsTenantDeleted(incarnation uint64) bool
	IsTenantRecycled(incarnation uint64) bool
	// IsDatabaseDeleted and IsCollectionDeleted report permanent deletions.
	IsDatabaseDeleted(id collection.DatabaseID) bool
	IsCollectionDeleted(spec *shardproto.CollectionSpec) bool
	IsDatabaseHidden(id collection.DatabaseID) bool
	// IsCollectionHidden is false for a collection that is hidden only with its database.
	IsCollectionHidden(id collection.ID) bool
	HasCollection(id collection.ID) bool
	// FollowsAcceptedLoss is true if a collection that its data shard lacks may be lost, instead of new.
	FollowsAcceptedLoss() bool
	// GetFinishedBefore returns the highest DeleteIntent.FinishedBefore that any data shard has from catalogID.
	GetFinishedBefore(catalogID statemachine.ShardID) uint64
}

// ListDeletedTenants returns the names of the deleted tenants that still have a database outside the bin in
// this checkpoint.
func (i *Image) ListDeletedTenants(deletions Deletions) (names []string) {
	for _, database := range i.machine.databases {
		if deletions.IsTenantDeleted(database.incarnation) && i.machine.bin.byDatabaseID[database.ID] == nil {
			names = append(names, database.tenantName)
		}
	}
	return names
}

// ListDatabasesOfDeletedTenants returns the IDs of the databases in the bins of deleted tenants.
func (i *Image) ListDatabasesOfDeletedTenants(deletions Deletions) (ids []collection.DatabaseID) {
	for id, recycled := range i.machine.bin.byDatabaseID {
		if deletions.IsTenantDeleted(recycled.Incarnation) {
			ids = append(ids, id)
		}
	}
	return ids
}

// ApplyDeletions repeats deletions that followed this checkpoint, and returns the remaining collections, with those
// in the bin. The caller creates them in the data shards. The restored cluster finishes the intents of deletions.
func (i *Image) ApplyDeletions(shardID statemachine.ShardID, deletions Deletions) (specs []shardproto.ForkSpec) {
	m := i.machine
	m.locks.RemoveAllLocks()
	if m.history > 0 {
		m.history = 0 // The restored cluster has accepted no loss.
		m.markDirty(keyHistory, [identifierLength]byte{})
	}
	i.removeCreationIntents()
	position := shardproto.IntentPosition{Catalog: shardID, Sequence: uint64(m.nextIntent)}
	// A later checkpoint of a data shard refuses the sequences that it has seen finished.
	m.raiseNextIntent(intentSequence(deletions.GetFinishedBefore(shardID)))
	ids := make([]collection.ID, 0, m.entries.GetLength())
	for handle := range m.entries.IterateValues() {
		ids = append(ids, m.getID(handle))
	}
	for _, id := range ids {
		if stored := m.findEntryByID(id); !stored.database.isDeleted && deletions.IsCollectionHidden(id) {
			m.recycleCollection(stored, i.deletedAt, i.now)
		}
	}
	for _, database := range slices.Collect(maps.Values(m.databases)) {
		i.applyDatabaseDeletion(database, deletions)
	}
	for _, id := range ids {
		stored := m.findEntryByID(id)
		if stored == nil {
			continue
		}
		database, recycled, origin := stored.database, m.bin.byDatabaseID[stored.database.ID], m.lineages[id]
		spec := shardproto.ForkSpec{StaysHidden: recycled != nil, Origin: origin.Origin, CollectionSpec: shardproto.CollectionSpec{
			Reference:  collection.Reference{Tenant: database.tenantName, Database: database.Name, ID: id},
			DatabaseID: database.ID, Space: stored.space, Position: position, HasTTL: stored.mayHaveTTL(),
		}}
		// An earlier state of the source is an earlier state of a restored collection, but was never that of a fork.
		if origin.IsRestored && deletions.HasCollection(origin.Source) {
			spec.Source = origin.Source
		}
		mayBeLost := deletions.FollowsAcceptedLoss() && spec.Source == collection.ID{}
		lacksRecords := (spec.Source != origin.Source || mayBeLost) && !deletions.HasCollection(id)
		switch {
		case database.isDeleted && recycled == nil:
		case !lacksRecords && !deletions.IsCollectionDeleted(&spec.CollectionSpec):
			specs = append(specs, spec)
		case recycled != nil && recycled.isCollection():
			m.purgeBinEntry(recycled)
		default:
			m.removeEntry(stored)
		}
	}
	return specs
}

// removeCreationIntents leaves creations and forks to the caller of ApplyDeletions, and undoes unfinished restores.
// A create intent can outlast its collection's deletion, of which an earlier data shard checkpoint has no tombstone.
func (i *Image) removeCreationIntents() {
	m := i.machine
	for _, unfinished := range m.intents.Values() {
		switch {
		case unfinished.Kind == intentCreateCollection || unfinished.Kind == intentForkCollection:
			m.removeIntent(unfinished)
		case unfinished.Kind == intentRestoreDatabase:
			m.abortRestore(unfinished)
		case len(unfinished.Forks) > 0:
			unfinished.Forks = nil
			m.markDirty(keyIntent, encodeKeyNumber(unfinished.Sequence))
		}
	}
}

func (i *Image) applyDatabaseDeletion(database *databaseState, deletions Deletions) {
	m, isTenantRecycled := i.machine, deletions.IsTenantRecycled(database.incarnation)
	isPermanent := deletions.IsTenantDeleted(database.incarnation) && !isTenantRecycled ||
		deletions.IsDatabaseDeleted(database.ID)
	switch recycled := m.bin.byDatabaseID[database.ID]; {
	case isPermanent && recycled != nil:
		m.purgeBinEntry(recycled)
	case database.isDeleted:
	case isPermanent:
		m.deleteDatabasePermanently(database)
	case isTenantRecycled:
		m.recycleDatabase(database, 0, i.now)
	case deletions.IsDatabaseHidden(database.ID):
		m.recycleDatabase(database, i.deletedAt, i.now)
	}
}
