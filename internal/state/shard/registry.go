package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// registry holds a shard's tenants, databases and collections, and what has been deleted. It knows no job and no blob.
type registry struct {
	collections collectionTable
	tenants     map[string]*tenantState
	databases   map[collection.DatabaseID]*databaseState
	tombstones  tombstoneTable
	// The tombstones of databases never expire, because a create may be delayed for any time.
	deletedDatabases map[collection.DatabaseID]struct{}
	// locks holds the collections, databases and tenants whose deletion may be committed.
	locks deletelock.Table
	// logBytes is the size of all tails.
	logBytes uint64
	changes  *changeSet
	// With many shards, nearly every collection has its own tenantState and databaseState.
	tenantBlocks               slab.Blocks[tenantState]
	databaseBlocks             slab.Blocks[databaseState]
	tenantNames, databaseNames slab.StringBlocks
}

func newRegistry(changes *changeSet) *registry {
	r := &registry{
		tenants: map[string]*tenantState{}, databases: map[collection.DatabaseID]*databaseState{},
		tombstones: newTombstoneTable(), deletedDatabases: map[collection.DatabaseID]struct{}{}, changes: changes,
	}
	r.collections.initialize()
	return r
}

func (r *registry) newDatabase(id collection.DatabaseID, tenantName, name string) *databaseState {
	database := r.databaseBlocks.AllocateValue()
	*database = databaseState{id: id, name: r.databaseNames.CopyString(name), tenant: r.ensureTenant(tenantName)}
	return database
}

func (r *registry) insertDatabase(database *databaseState) {
	t := &r.collections
	if last := len(t.freeDatabaseIndexes) - 1; last >= 0 {
		database.index, t.freeDatabaseIndexes = t.freeDatabaseIndexes[last], t.freeDatabaseIndexes[:last]
	} else {
		database.index, t.databases = uint32(len(t.databases)), append(t.databases, nil)
	}
	t.databases[database.index], r.databases[database.id] = database, database
}

func (r *registry) removeDatabase(database *databaseState) {
	t := &r.collections
	t.databases[database.index], t.freeDatabaseIndexes = nil, append(t.freeDatabaseIndexes, database.index)
	delete(r.databases, database.id)
}

func (r *registry) findVisible(id collection.ID) *collectionState {
	if c := r.collections.findCollection(id); c != nil && c.isVisible() {
		return c
	}
	return nil
}

// encodedReference is a collection.Reference that aliases a message.
type encodedReference struct {
	id               collection.ID
	tenant, database []byte
}

func (r *registry) resolveReference(reference *encodedReference) (*collectionState, error) {
	c := r.findVisible(reference.id)
	if c == nil || c.getDatabase().name != string(reference.database) || c.getDatabase().tenant.name != string(reference.tenant) {
		return nil, NewNotFoundError(reference.id)
	}
	return c, nil
}

// NewNotFoundError returns Chroma's error for a missing collection.
func NewNotFoundError(id collection.ID) error {
	return errcode.Errorf(errcode.NotFound, "Collection [%s] does not exist", id)
}

func (r *registry) ensureTenant(name string) *tenantState {
	tenant := r.tenants[name]
	if tenant == nil {
		tenant = r.tenantBlocks.AllocateValue()
		tenant.name = r.tenantNames.CopyString(name)
		r.tenants[tenant.name] = tenant
	}
	return tenant
}

func (r *registry) createCollection(spec CollectionSpec, _ statemachine.Time) (empty, error) {
	reference := spec.Reference
	if r.collections.findCollection(reference.ID) == nil && r.tombstones.isDeleted(&spec) {
		return empty{}, NewNotFoundError(reference.ID)
	}
	if _, isDeleted := r.deletedDatabases[spec.DatabaseID]; isDeleted {
		return empty{}, errcode.Errorf(errcode.NotFound, "Database [%s] does not exist", reference.Database)
	}
	database := r.databases[spec.DatabaseID]
	if database != nil && (database.name != reference.Database || database.tenant.name != reference.Tenant) {
		return empty{}, errcode.Errorf(errcode.InvalidArgument,
			"create collection: database_id=%s is not database=%q of tenant=%q", spec.DatabaseID, reference.Database, reference.Tenant)
	}
	if c := r.collections.findCollection(reference.ID); c != nil {
		if c.getDatabase() != database {
			return empty{}, errcode.Errorf(errcode.AlreadyExists, "Collection [%s] already exists", reference.ID)
		}
		return empty{}, nil
	}
	if database == nil {
		database = r.newDatabase(spec.DatabaseID, reference.Tenant, reference.Database)
		r.insertDatabase(database)
		r.changes.databases = append(r.changes.databases, database.id)
	}
	c := r.collections.insertCollection(reference.ID, database)
	c.space = spec.Space
	r.markCollection(c)
	return empty{}, nil
}

// removeCollection releases the tail and the segments. Running jobs find the collection missing when they commit.
func (m *machine) removeCollection(c *collectionState, now statemachine.Time) {
	database := c.getDatabase()
	m.addLogBytes(c, -int64(c.getTailSize(c.compactedOffset).bytes))
	m.removeUploads(func(u upload) bool { return u.Collection == c.id })
	m.replaceEntries(c, c.getEntries(), nil, now)
	for queue := range queueCount {
		m.setQueueKey(c, queue, notQueued)
	}
	m.collections.removeCollection(c)
	m.releaseDatabase(database)
}

// deleteDatabase hides the collections of a database in constant time. Maintenance removes them.
func (r *registry) deleteDatabase(id collection.DatabaseID, _ statemachine.Time) (empty, error) {
	r.deletedDatabases[id] = struct{}{}
	r.locks.RemoveLock(deletelock.Target{ID: id})
	r.changes.databases = append(r.changes.databases, id)
	if database := r.databases[id]; database != nil {
		database.isDeleted = true
		r.collections.drainingDatabases[id] = database
		r.releaseDatabase(database)
	}
	return empty{}, nil
}

func (r *registry) releaseDatabase(database *databaseState) {
	if database.isDeleted && database.firstSlot == 0 {
		r.removeDatabase(database)
		delete(r.collections.drainingDatabases, database.id)
		r.changes.databases = append(r.changes.databases, database.id)
	}
}

func (r *registry) describeCollections(references []collection.Reference, _ *statemachine.Query) ([]Description, error) {
	descriptions := make([]Description, len(references))
	for index, reference := range references {
		c, err := r.resolveReference(&encodedReference{reference.ID, []byte(reference.Tenant), []byte(reference.Database)})
		if err == nil {
			descriptions[index] = Description{
				Exists: true, Space: c.space, Dimension: int(c.dimension), Version: c.version,
				HeadOffset: c.headOffset, CompactedOffset: c.compactedOffset, BacklogRecords: c.getBacklog().records,
				StoredBytes:        c.segmentBytes + c.getTailSize(c.compactedOffset).bytes,
				CanRequestIndexing: c.deltaSize.records > 0 && !c.isIndexingRequested,
			}
		}
	}
	return descriptions, nil
}

func (r *registry) getUsage(tenantName string, _ *statemachine.Query) (Usage, error) {
	if tenant := r.tenants[tenantName]; tenant != nil {
		return tenant.usage, nil
	}
	return Usage{}, nil
}

// maxPageLength bounds the time for which a scan holds the machine's lock.
const maxPageLength = 1024

type pageRequest struct {
	After collection.ID
	Limit int
}

type pageEntry struct {
	Spec       CollectionSpec
	Dimension  int
	HeadOffset collection.Offset
	Manifest   []byte
}

func (r *registry) scanCollections(request pageRequest, _ *statemachine.Query) ([]pageEntry, error) {
	var page []pageEntry
	r.collections.ordered.AscendGreaterOrEqual(request.After, func(id collection.ID) bool {
		if c := r.findVisible(id); c != nil && id != request.After {
			reference := collection.Reference{Tenant: c.getDatabase().tenant.name, Database: c.getDatabase().name, ID: id}
			page = append(page, pageEntry{
				Spec:      CollectionSpec{Reference: reference, DatabaseID: c.getDatabase().id, Space: c.space},
				Dimension: int(c.dimension), HeadOffset: c.headOffset, Manifest: c.appendManifest(nil),
			})
		}
		return len(page) < min(request.Limit, maxPageLength)
	})
	return page, nil
}
