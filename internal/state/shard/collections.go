package shard

import (
	"bytes"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/statemachine"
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
	// trimmedFingerprint is that of the batch before the known ones, or 0 if a restore or 49a45f1 compacted it.
	trimmedFingerprint                             uint32
	space                                          collection.Space
	partitionBits                                  uint8
	failureCount                                   uint8
	isDirty, isIndexingRequested, isPurgeRequested bool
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
	active              activeIndex
	ordered             *btree.BTreeG[collection.ID]
	entries             slab.Store
	databases           []*databaseState
	freeDatabaseIndexes []uint32
	// drainingDatabases are deleted, and still have collections to remove.
	drainingDatabases map[collection.DatabaseID]*databaseState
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
	if c := t.active.byID[id]; c != nil {
		return c
	}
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
	t.active.removeCollection(c.id)
	t.ordered.Delete(c.id)
	t.freeSlots = append(t.freeSlots, c.slot)
	*c = collectionState{}
}
