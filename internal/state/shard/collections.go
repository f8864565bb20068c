package shard

import (
	"bytes"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/deletelock"
)

const btreeDegree = 32

type tenantState struct {
	name     string
	usage    Usage
	logBytes uint64
	isDirty  bool
	// inFlightBytes belongs to admission.
	inFlightBytes atomic.Int64
}

type databaseState struct {
	id     collection.DatabaseID
	name   string
	tenant *tenantState
	// firstSlot heads the list of the database's collections, whose order differs between replicas.
	firstSlot slot
	isDeleted bool
	// index is the position in collectionTable.databases.
	index uint32
}

// slot is the index of a collection in its collectionTable. Zero is no collection.
type slot uint32

// collectionState is all that an idle collection costs, beside its encoded manifest entries. While idle it
// points to nothing but the table, so that the garbage collector takes no cache miss for it.
type collectionState struct {
	table    *collectionTable // nil in a free slot
	activity *activityState   // nil while idle
	entries  slab.Handle

	id              collection.ID
	headOffset      collection.Offset
	compactedOffset collection.Offset
	version         collection.ManifestVersion
	lastFlushTime   statemachine.Time

	// Derived from entries.
	segmentBytes uint64
	deltaSize    logSize

	// Scheduling state, which is not stored.
	queueKeys [queueCount]uint64
	retryTime statemachine.Time
	// indexedUntil is the time up to which Config.CompactionRate has been spent.
	indexedUntil statemachine.Time

	slot, previousSlot, nextSlot slot
	databaseIndex, dimension     uint32
	// trimmedFingerprint is that of the batch before the known ones. It is not stored, and 0 after a load.
	trimmedFingerprint           uint32
	space                        collection.Space
	partitionBits                uint8
	failureCount                 uint8
	isDirty, isIndexingRequested bool
	// hasOversizedMetadata is derived from entries.
	hasOversizedMetadata bool
}

// isVisible is false from the deletion of the collection or of its database. It reads the database, which costs three
// cache misses, only while one is being deleted.
func (c *collectionState) isVisible() bool {
	return c.table != nil && (len(c.table.drainingDatabases) == 0 || !c.getDatabase().isDeleted)
}

func (c *collectionState) getDatabase() *databaseState { return c.table.databases[c.databaseIndex] }

// getEncodedEntries returns bytes that are valid until the next change of the machine.
func (c *collectionState) getEncodedEntries() []byte { return c.table.entries.GetBytes(c.entries) }

func (c *collectionState) setEncodedEntries(encoded []byte) {
	c.table.entries.RemoveBytes(c.entries)
	c.entries = c.table.entries.AddBytes(encoded)
}

func (c *collectionState) getBacklog() logSize {
	return c.getTailSize(c.compactedOffset).addSize(c.deltaSize)
}

const slotsPerChunk = 256

// collectionTable stores collections in chunks, so that the garbage collector marks one object per
// slotsPerChunk collections, and both indexes are free of pointers.
type collectionTable struct {
	// chunks holds slices, because the nil check of an array pointer would miss the cache at the start of the chunk.
	chunks              [][]collectionState
	slotCount           slot
	freeSlots           []slot
	byID                map[collection.ID]slot
	ordered             *btree.BTreeG[collection.ID]
	entries             slab.Store
	databases           []*databaseState
	freeDatabaseIndexes []uint32
	// drainingDatabases are deleted, and still have collections to remove.
	drainingDatabases map[collection.DatabaseID]*databaseState
}

func (m *machine) insertDatabase(database *databaseState) {
	t := &m.collections
	if last := len(t.freeDatabaseIndexes) - 1; last >= 0 {
		database.index, t.freeDatabaseIndexes = t.freeDatabaseIndexes[last], t.freeDatabaseIndexes[:last]
	} else {
		database.index, t.databases = uint32(len(t.databases)), append(t.databases, nil)
	}
	t.databases[database.index], m.databases[database.id] = database, database
}

func (m *machine) removeDatabase(database *databaseState) {
	t := &m.collections
	t.databases[database.index], t.freeDatabaseIndexes = nil, append(t.freeDatabaseIndexes, database.index)
	delete(m.databases, database.id)
}

func (t *collectionTable) initialize() {
	t.slotCount = 1
	t.drainingDatabases = map[collection.DatabaseID]*databaseState{}
	t.byID = map[collection.ID]slot{}
	t.ordered = btree.NewG(btreeDegree, func(left, right collection.ID) bool { return bytes.Compare(left[:], right[:]) < 0 })
}

func (t *collectionTable) getSlot(index slot) *collectionState {
	return &t.chunks[index/slotsPerChunk][index%slotsPerChunk]
}

// findCollection returns nil for an unknown ID.
func (t *collectionTable) findCollection(id collection.ID) *collectionState {
	if index, exists := t.byID[id]; exists {
		return t.getSlot(index)
	}
	return nil
}

func (t *collectionTable) insertCollection(id collection.ID, database *databaseState) *collectionState {
	index := t.slotCount
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		if int(index/slotsPerChunk) == len(t.chunks) {
			t.chunks = append(t.chunks, make([]collectionState, slotsPerChunk))
		}
		t.slotCount++
	}
	c := t.getSlot(index)
	*c = collectionState{id: id, slot: index, table: t, databaseIndex: database.index, nextSlot: database.firstSlot, version: 1}
	if c.nextSlot != 0 {
		t.getSlot(c.nextSlot).previousSlot = index
	}
	database.firstSlot = index
	database.tenant.usage.CollectionCount++
	t.byID[id] = index
	t.ordered.ReplaceOrInsert(id)
	return c
}

func (t *collectionTable) removeCollection(c *collectionState) {
	if c.previousSlot != 0 {
		t.getSlot(c.previousSlot).nextSlot = c.nextSlot
	} else {
		c.getDatabase().firstSlot = c.nextSlot
	}
	if c.nextSlot != 0 {
		t.getSlot(c.nextSlot).previousSlot = c.previousSlot
	}
	c.getDatabase().tenant.usage.CollectionCount--
	delete(t.byID, c.id)
	t.ordered.Delete(c.id)
	t.freeSlots = append(t.freeSlots, c.slot)
	*c = collectionState{}
}

func (m *machine) findVisible(id collection.ID) *collectionState {
	if c := m.collections.findCollection(id); c != nil && c.isVisible() {
		return c
	}
	return nil
}

// encodedReference is a collection.Reference that aliases a message.
type encodedReference struct {
	id               collection.ID
	tenant, database []byte
}

func (m *machine) resolveReference(reference *encodedReference) (*collectionState, error) {
	c := m.findVisible(reference.id)
	if c == nil || c.getDatabase().name != string(reference.database) || c.getDatabase().tenant.name != string(reference.tenant) {
		return nil, NewNotFoundError(reference.id)
	}
	return c, nil
}

// NewNotFoundError returns Chroma's error for a missing collection.
func NewNotFoundError(id collection.ID) error {
	return errcode.Errorf(errcode.NotFound, "Collection [%s] does not exist", id)
}

func (m *machine) ensureTenant(name string) *tenantState {
	tenant := m.tenants[name]
	if tenant == nil {
		tenant = &tenantState{name: name}
		m.tenants[name] = tenant
	}
	return tenant
}

func (m *machine) createCollection(spec CollectionSpec, _ statemachine.Time) (empty, error) {
	reference := spec.Reference
	if m.collections.findCollection(reference.ID) == nil && m.tombstones.isDeleted(&spec) {
		return empty{}, NewNotFoundError(reference.ID)
	}
	if _, isDeleted := m.deletedDatabases[spec.DatabaseID]; isDeleted {
		return empty{}, errcode.Errorf(errcode.NotFound, "Database [%s] does not exist", reference.Database)
	}
	database := m.databases[spec.DatabaseID]
	if database != nil && (database.name != reference.Database || database.tenant.name != reference.Tenant) {
		return empty{}, errcode.Errorf(errcode.InvalidArgument,
			"create collection: database_id=%s is not database=%q of tenant=%q", spec.DatabaseID, reference.Database, reference.Tenant)
	}
	if c := m.collections.findCollection(reference.ID); c != nil {
		if c.getDatabase() != database {
			return empty{}, errcode.Errorf(errcode.AlreadyExists, "Collection [%s] already exists", reference.ID)
		}
		return empty{}, nil
	}
	if database == nil {
		database = &databaseState{id: spec.DatabaseID, name: reference.Database, tenant: m.ensureTenant(reference.Tenant)}
		m.insertDatabase(database)
		m.changes.databases = append(m.changes.databases, database.id)
	}
	c := m.collections.insertCollection(reference.ID, database)
	c.space = spec.Space
	m.markCollection(c)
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
func (m *machine) deleteDatabase(id collection.DatabaseID, _ statemachine.Time) (empty, error) {
	m.deletedDatabases[id] = struct{}{}
	m.locks.RemoveLock(deletelock.Target{ID: id})
	m.changes.databases = append(m.changes.databases, id)
	if database := m.databases[id]; database != nil {
		database.isDeleted = true
		m.collections.drainingDatabases[id] = database
		m.releaseDatabase(database)
	}
	return empty{}, nil
}

func (m *machine) releaseDatabase(database *databaseState) {
	if database.isDeleted && database.firstSlot == 0 {
		m.removeDatabase(database)
		delete(m.collections.drainingDatabases, database.id)
		m.changes.databases = append(m.changes.databases, database.id)
	}
}

func (m *machine) describeCollections(references []collection.Reference, _ *statemachine.Query) ([]Description, error) {
	descriptions := make([]Description, len(references))
	for index, reference := range references {
		c, err := m.resolveReference(&encodedReference{reference.ID, []byte(reference.Tenant), []byte(reference.Database)})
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

func (m *machine) getUsage(tenantName string, _ *statemachine.Query) (Usage, error) {
	if tenant := m.tenants[tenantName]; tenant != nil {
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

func (m *machine) scanCollections(request pageRequest, _ *statemachine.Query) ([]pageEntry, error) {
	var page []pageEntry
	m.collections.ordered.AscendGreaterOrEqual(request.After, func(id collection.ID) bool {
		if c := m.findVisible(id); c != nil && id != request.After {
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
