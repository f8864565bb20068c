// Package registry holds a shard's tenants, databases and collections, with their tails, manifests and tombstones.
package registry

import (
	"cmp"
	"iter"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
	"github.com/nerola/logvec/internal/statemachine"
)

// Registry holds a shard's tenants, databases and collections, and what has been deleted. It knows no job and no blob.
type Registry struct {
	// GetHistoryKey and GetHistoryID must be set before the first read.
	GetHistoryKey func() shardproto.HistoryKey
	GetHistoryID  func() uint64

	collections collectionTable
	tenants     *slab.Table[string, Tenant]
	databases   *slab.Table[collection.DatabaseID, Database]
	tombstones  tombstoneTable
	// The tombstones of databases never expire, because a create may be delayed for any time.
	deletedDatabases  map[collection.DatabaseID]struct{}
	hiddenDatabases   map[collection.DatabaseID]*Database
	removedDimensions removedDimensions
	// origins has the undeleted collections.
	origins map[collection.ID]shardproto.Origin
	// slots decides which collections the shard answers for. The registry only reads it.
	slots *slots.Table
	// Locks holds the collections, databases and tenants whose deletion may be committed.
	Locks deletelock.Table
	// LogBytes is the size of all tails.
	logBytes uint64
	history  compactedHistory
	changes  changeSet
	// lastMarked is the latest argument of MarkCollection, or nil. Its slot may be free.
	lastMarked *Collection
	// With many shards, nearly every collection has its own Tenant and Database.
	tenantBlocks               slab.Blocks[Tenant]
	databaseBlocks             slab.Blocks[Database]
	tenantNames, databaseNames slab.StringBlocks
}

// New returns an empty registry.
func New(ownedSlots *slots.Table) *Registry {
	r := &Registry{
		slots: ownedSlots, hiddenDatabases: map[collection.DatabaseID]*Database{},
		origins:    map[collection.ID]shardproto.Origin{},
		tenants:    slab.NewTable(func(tenant *Tenant) string { return tenant.Name }),
		databases:  slab.NewTable(func(database *Database) collection.DatabaseID { return database.ID }),
		tombstones: newTombstoneTable(), deletedDatabases: map[collection.DatabaseID]struct{}{},
	}
	r.collections.initialize(r.databases)
	return r
}

func (r *Registry) newDatabase(id collection.DatabaseID, tenantName, name string) *Database {
	database := r.databaseBlocks.AllocateValue()
	*database = Database{ID: id, name: r.databaseNames.CopyString(name), Tenant: r.ensureTenant(tenantName)}
	return database
}

func (r *Registry) ensureDatabase(spec shardproto.DatabaseSpec) *Database {
	database := r.databases.FindValue(spec.ID)
	if database == nil {
		database = r.newDatabase(spec.ID, spec.Tenant, spec.Name)
		r.insertDatabase(database)
		r.changes.databases = append(r.changes.databases, spec.ID)
	}
	return database
}

func (r *Registry) insertDatabase(database *Database) {
	database.index = r.databases.AddValue(database)
	database.Tenant.databaseCount++
}

func (r *Registry) removeDatabase(database *Database) {
	r.databases.DeleteKey(database.ID)
	database.Tenant.databaseCount--
	delete(r.hiddenDatabases, database.ID)
	delete(database.Tenant.hiddenDatabases, database.ID)
}

// FindCollection also returns a collection of a deleted database. It returns nil for an unknown ID.
func (r *Registry) FindCollection(id collection.ID) *Collection {
	return r.collections.findCollection(id)
}

// GetSlot returns the collection at index, which is not visible if the slot is free.
func (r *Registry) GetSlot(index Slot) *Collection { return r.collections.getSlot(index) }

// GetCollectionCount includes the collections of deleted databases.
func (r *Registry) GetCollectionCount() int { return r.collections.byID.GetLength() }

// GetLogBytes returns the size of all tails.
func (r *Registry) GetLogBytes() uint64 { return r.logBytes }

// ListCollections returns every collection in ID order, also those of deleted databases.
func (r *Registry) ListCollections() []*Collection {
	listed := make([]*Collection, 0, r.collections.ordered.Len())
	r.collections.ordered.Ascend(func(id collection.ID) bool {
		listed = append(listed, r.FindCollection(id))
		return true
	})
	return listed
}

// ListDeletedCollections returns at most maxCount collections of deleted databases.
func (r *Registry) ListDeletedCollections(maxCount int) (ids []collection.ID) {
	for _, database := range r.collections.drainingDatabases {
		for c := range r.iterateDatabase(database) {
			if len(ids) == maxCount {
				return ids
			}
			if !r.slots.IsFrozen(c.ID) {
				ids = append(ids, c.ID)
			}
		}
	}
	return ids
}

func (r *Registry) iterateDatabase(database *Database) iter.Seq[*Collection] {
	return func(yield func(*Collection) bool) {
		for index := database.firstSlot; index != 0 && yield(r.GetSlot(index)); {
			index = r.GetSlot(index).nextSlot
		}
	}
}

// IterateTenant yields the collections of a tenant, also those of deleted databases, in an unspecified order.
func (r *Registry) IterateTenant(tenantName string) iter.Seq[*Collection] {
	return func(yield func(*Collection) bool) {
		tenant := r.tenants.FindValue(tenantName)
		if tenant == nil {
			return
		}
		for database := range r.databases.IterateValues() {
			if database.Tenant != tenant {
				continue
			}
			for c := range r.iterateDatabase(database) {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// IsCollectionDeleted reports whether a tombstone would refuse the creation of spec.
func (r *Registry) IsCollectionDeleted(spec *shardproto.CollectionSpec) bool {
	return r.FindCollection(spec.Reference.ID) == nil && r.tombstones.isDeleted(spec)
}

// IsDatabaseDeleted reports whether the shard has a tombstone for id.
func (r *Registry) IsDatabaseDeleted(id collection.DatabaseID) bool {
	_, isDeleted := r.deletedDatabases[id]
	return isDeleted
}

// RemoveCollection frees the slot of c. The caller has removed its manifest entries and its queue keys.
func (r *Registry) RemoveCollection(c *Collection) {
	database := c.GetDatabase()
	r.changes.removedCollections = append(r.changes.removedCollections, c.ID)
	r.setOrigin(c.ID, shardproto.Origin{})
	r.countBatches(c, -1, c.GetTail())
	database.isDeleted = database.isDeleted || c.hasOwnDatabase()
	if r.slots.CheckWritable(c.ID) == nil { // A collection that moves to another shard can get its dimension there.
		r.removedDimensions.addCollection(c)
	}
	r.collections.removeCollection(c)
	r.releaseDatabase(database)
}

// FindVisible returns nil for an unknown ID and for a collection whose database is deleted.
func (r *Registry) FindVisible(id collection.ID) *Collection {
	if c := r.collections.findCollection(id); c != nil && c.IsVisible() {
		return c
	}
	return nil
}

func (r *Registry) ResolveReference(reference *shardproto.EncodedReference) (*Collection, error) {
	r.slots.CountRequest(reference.ID)
	c := r.FindVisible(reference.ID)
	if c == nil || c.IsHidden() || c.GetDatabase().name != string(reference.Database) ||
		c.GetDatabase().Tenant.Name != string(reference.Tenant) {
		return nil, cmp.Or(r.slots.CheckOwned(reference.ID), shardproto.NewNotFoundError(reference.ID))
	}
	return c, nil
}

// ResolveWritable is ResolveReference for a command, which must not change a frozen slot.
func (r *Registry) ResolveWritable(reference *shardproto.EncodedReference) (*Collection, error) {
	if r.slots.IsFrozen(reference.ID) {
		return nil, r.slots.CheckWritable(reference.ID)
	}
	return r.ResolveReference(reference)
}

func (r *Registry) ensureTenant(name string) *Tenant {
	tenant := r.tenants.FindValue(name)
	if tenant == nil {
		tenant = r.tenantBlocks.AllocateValue()
		tenant.Name = r.tenantNames.CopyString(name)
		r.tenants.AddValue(tenant)
	}
	return tenant
}

func (r *Registry) CreateCollection(spec shardproto.CollectionSpec, _ statemachine.Time) (shardproto.Empty, error) {
	reference := spec.Reference
	if err := r.slots.CheckWritable(reference.ID); err != nil {
		return shardproto.Empty{}, err
	}
	if r.IsCollectionDeleted(&spec) || r.IsDatabaseHidden(collection.DatabaseID(reference.ID)) {
		return shardproto.Empty{}, shardproto.NewNotFoundError(reference.ID)
	}
	database := r.databases.FindValue(spec.DatabaseID)
	// After a rollback, the shard can have the deletion of a tenant without that of its database.
	if r.IsDatabaseDeleted(spec.DatabaseID) || database != nil && (database.isHidden || database.Tenant.Name == deletedTenantName) {
		return shardproto.Empty{}, errcode.Errorf(errcode.NotFound, "Database [%s] does not exist", reference.Database)
	}
	if database != nil && (database.name != reference.Database || database.Tenant.Name != reference.Tenant) {
		return shardproto.Empty{}, errcode.Errorf(
			errcode.InvalidArgument,
			"create collection: database_id=%s is not database=%q of tenant=%q",
			spec.DatabaseID,
			reference.Database,
			reference.Tenant,
		)
	}
	if c := r.collections.findCollection(reference.ID); c != nil {
		if c.GetDatabase() != database {
			return shardproto.Empty{}, errcode.Errorf(errcode.AlreadyExists, "Collection [%s] already exists", reference.ID)
		}
		return shardproto.Empty{}, nil
	}
	c := r.collections.insertCollection(reference.ID, r.ensureDatabase(spec.GetDatabaseSpec()))
	c.Stored.Space, c.Stored.HasTTL = spec.Space, spec.HasTTL
	r.MarkCollection(c)
	return shardproto.Empty{}, nil
}

// deleteDatabase makes the collections of a database invisible in constant time. Maintenance removes them.
func (r *Registry) deleteDatabase(id collection.DatabaseID, _ statemachine.Time) (shardproto.Empty, error) {
	r.deletedDatabases[id] = struct{}{}
	r.Locks.RemoveLock(deletelock.Target{ID: id})
	r.changes.databases = append(r.changes.databases, id)
	if database := r.databases.FindValue(id); database != nil {
		database.isDeleted = true
		r.collections.drainingDatabases[id] = database
		r.releaseDatabase(database)
	}
	return shardproto.Empty{}, nil
}

func (r *Registry) releaseDatabase(database *Database) {
	if database.isDeleted && database.firstSlot == 0 {
		r.removeDatabase(database)
		delete(r.collections.drainingDatabases, database.ID)
		r.changes.databases = append(r.changes.databases, database.ID)
	}
}

func (r *Registry) describeCollections(
	references []collection.Reference,
	query *statemachine.Query,
) ([]shardproto.Description, error) {
	descriptions := make([]shardproto.Description, len(references))
	historyKey, historyID := r.GetHistoryKey(), r.GetHistoryID()
	for index, reference := range references {
		c, err := r.ResolveReference(
			&shardproto.EncodedReference{
				ID:       reference.ID,
				Tenant:   []byte(reference.Tenant),
				Database: []byte(reference.Database),
			},
		)
		if errcode.GetCode(err) == errcode.Moved {
			return nil, err
		}
		if err == nil {
			descriptions[index] = shardproto.Description{
				Exists: true, Space: c.Stored.Space, Dimension: int(c.Stored.Dimension), Version: c.Stored.Version,
				HeadOffset: c.Stored.HeadOffset, CompactedOffset: c.Stored.CompactedOffset, BacklogRecords: c.GetBacklog().Records,
				StoredBytes:        c.getCountedBytes() + c.GetTailSize(c.Stored.CompactedOffset).Bytes,
				CanRequestIndexing: c.Derived.DeltaSize.Records > 0 && !c.GetSchedule().IsIndexingRequested,
				HistoryKey:         historyKey,
				HistoryID:          historyID,
				ExpiryCount:        c.Stored.ExpiryCount,
			}
		} else {
			dimension, isKnown := r.findLastDimension(reference.ID)
			descriptions[index] = shardproto.Description{LastDimension: dimension, IsUnknown: !isKnown}
		}
	}
	return descriptions, nil
}

func (r *Registry) GetUsage(tenantName string, _ *statemachine.Query) (shardproto.NameUsage, error) {
	if tenant := r.tenants.FindValue(tenantName); tenant != nil {
		return shardproto.NameUsage{Usage: tenant.usage, IncarnationCounts: slices.Clone(tenant.incarnationCounts)}, nil
	}
	return shardproto.NameUsage{}, nil
}

func (r *Registry) scanCollections(
	request shardproto.PageRequest,
	_ *statemachine.Query,
) ([]shardproto.PageEntry, error) {
	if request.RequiredID != nil {
		if err := r.slots.CheckOwned(*request.RequiredID); err != nil {
			return nil, err
		}
	}
	var page []shardproto.PageEntry
	r.collections.ordered.AscendGreaterOrEqual(request.After, func(id collection.ID) bool {
		if c := r.FindVisible(id); c != nil && id != request.After {
			page = append(page, shardproto.PageEntry{
				Spec: c.GetSpec(), IsHidden: c.IsHidden(), Origin: r.origins[id],
				Dimension: int(c.Stored.Dimension), HeadOffset: c.Stored.HeadOffset, Manifest: c.AppendManifest(nil),
			})
		}
		return len(page) < min(request.Limit, shardproto.MaxPageLength)
	})
	return page, nil
}

// VisitIDsFrom calls visit for the collection IDs from firstID on, in order, until it returns false.
func (r *Registry) VisitIDsFrom(firstID collection.ID, visit func(collection.ID) bool) {
	r.collections.ordered.AscendGreaterOrEqual(firstID, visit)
}

func (r *Registry) getStoredBytes(tenantNames []string, query *statemachine.Query) ([]uint64, error) {
	byteCounts := make([]uint64, len(tenantNames))
	for index, tenantName := range tenantNames {
		usage, _ := r.GetUsage(tenantName, query) // It cannot fail.
		byteCounts[index] = usage.StoredBytes
	}
	return byteCounts, nil
}
