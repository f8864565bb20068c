package registry

import (
	"bytes"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const BtreeDegree = 32

type Tenant struct {
	Name  string
	usage shardproto.Usage
	// incarnationCounts divides usage.RecordsWritten.
	incarnationCounts shardproto.IncarnationCounts
	LogBytes          uint64
	// LogBatchCount is the number of batches in the tails that LogBytes measures.
	LogBatchCount int
	isDirty       bool
	databaseCount int32
	// hiddenDatabases is nil for most tenants.
	hiddenDatabases map[collection.DatabaseID]struct{}
	// InFlightBytes belongs to admission.
	InFlightBytes atomic.Int64
}

type Database struct {
	ID     collection.DatabaseID
	name   string
	Tenant *Tenant
	// firstSlot heads the list of the database's collections, whose order differs between replicas.
	firstSlot           Slot
	collectionCount     uint32
	isDeleted, isHidden bool
	// index is the position in Registry.databases.
	index uint32
	// hideTime is when the user deleted a hidden database.
	hideTime statemachine.Time
}

// Slot is the index of a collection in its collectionTable. Zero is no collection.
type Slot uint32

// Collection is all that an idle collection costs, beside its encoded manifest entries. While idle it
// points to nothing but the table, so that the garbage collector takes no cache miss for it.
type Collection struct {
	table    *collectionTable // nil in a free slot
	Activity *Activity        // nil while idle

	ID      collection.ID
	Stored  StoredState
	Derived DerivedState

	Slot, previousSlot, nextSlot Slot
	scheduleIndex                scheduleIndex
}

// StoredState is the part of a collection that its checkpoint key determines. It is equal on all replicas, and a
// change requires MarkCollection.
type StoredState struct {
	Entries                  slab.Handle
	HeadOffset               collection.Offset
	CompactedOffset          collection.Offset
	Version                  collection.ManifestVersion
	LastFlushTime            statemachine.Time
	databaseIndex, Dimension uint32
	// NextExpiry, if not 0, is when expired records must be removed next.
	NextExpiry collection.ExpirySecond
	// ExpiryCount is shardproto.Description.ExpiryCount.
	ExpiryCount   uint32
	Space         collection.Space
	PartitionBits uint8
	// SharesRanges says that another collection may refer to the same byte ranges, since a fork.
	SharesRanges bool
	// HasTTL is shardproto.WriteChecks.HasTTL.
	HasTTL bool
	// IndexesText is set permanently by shardproto.CommandRequestTextIndex.
	IndexesText bool
	// NeedsCaseFoldedText is set permanently, with IndexesText, by shardproto.CommandRequestCaseFoldedText.
	NeedsCaseFoldedText bool
}

// DerivedState caches functions of the manifest entries and of the log.
type DerivedState struct {
	SegmentBytes uint64
	DeltaSize    collection.LogSize
	// trimmedFingerprint is that of the batch before the known ones, or 0 if a restore or 49a45f1 compacted it.
	trimmedFingerprint   uint32
	HasOversizedMetadata bool
	hasFeedTombstones    bool
	// isDirty says that the checkpoint key is stale. It uses the padding of this struct.
	isDirty bool
}

// IsVisible says that jobs see the collection, as they do a hidden one. It is false from the permanent deletion of the
// collection or of its database. It reads the database, which costs three cache misses, only while one is
// being deleted.
func (c *Collection) IsVisible() bool {
	return c.table != nil && (len(c.table.drainingDatabases) == 0 || !c.GetDatabase().isDeleted)
}

func (c *Collection) GetDatabase() *Database {
	return c.table.databases.GetValue(c.Stored.databaseIndex)
}

// GetSpec returns the immutable part of c, without Position.
func (c *Collection) GetSpec() shardproto.CollectionSpec {
	database := c.GetDatabase()
	reference := collection.Reference{Tenant: database.Tenant.Name, Database: database.name, ID: c.ID}
	return shardproto.CollectionSpec{Reference: reference, DatabaseID: database.ID, Space: c.Stored.Space}
}

// GetEncodedEntries returns bytes that are valid until the next change of the machine.
func (c *Collection) GetEncodedEntries() []byte {
	return c.table.entries.GetBytes(c.Stored.Entries)
}

func (c *Collection) setEncodedEntries(encoded []byte) {
	c.table.entries.RemoveBytes(c.Stored.Entries)
	c.Stored.Entries = c.table.entries.AddBytes(encoded)
}

func (c *Collection) GetBacklog() collection.LogSize {
	return c.GetTailSize(c.Stored.CompactedOffset).AddSize(c.Derived.DeltaSize)
}

// slotsPerChunk collections fill whole pages of the Go heap.
const slotsPerChunk = 512

// collectionTable stores collections in chunks, so that the garbage collector marks one object per
// slotsPerChunk collections, and both indexes are free of pointers.
type collectionTable struct {
	// chunks holds slices, because the nil check of an array pointer would miss the cache at the start of the chunk.
	chunks    [][]Collection
	slotCount Slot
	freeSlots []Slot
	byID      slab.Index[collection.ID, Slot]
	byHash    hashIndex
	active    activeIndex
	schedules scheduleTable
	ordered   *btree.BTreeG[collection.ID]
	entries   slab.Store
	databases *slab.Table[collection.DatabaseID, Database]
	// drainingDatabases are deleted, and still have collections to remove.
	drainingDatabases map[collection.DatabaseID]*Database
}

func (t *collectionTable) initialize(databases *slab.Table[collection.DatabaseID, Database]) {
	t.slotCount, t.databases = 1, databases
	t.drainingDatabases = map[collection.DatabaseID]*Database{}
	t.byID = slab.NewIndex(func(index Slot) collection.ID { return t.getSlot(index).ID })
	t.ordered = btree.NewG(
		BtreeDegree,
		func(left, right collection.ID) bool { return bytes.Compare(left[:], right[:]) < 0 },
	)
}

func (t *collectionTable) getSlot(index Slot) *Collection {
	return &t.chunks[index/slotsPerChunk][index%slotsPerChunk]
}

// FindCollection returns nil for an unknown ID.
func (t *collectionTable) findCollection(id collection.ID) *Collection {
	if c := t.active.byID[id]; c != nil {
		return c
	}
	if index, exists := t.byID.FindValue(id); exists {
		return t.getSlot(index)
	}
	return nil
}

func (t *collectionTable) insertCollection(id collection.ID, database *Database) *Collection {
	index := t.slotCount
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		if int(index/slotsPerChunk) == len(t.chunks) {
			t.chunks = append(t.chunks, make([]Collection, slotsPerChunk))
		}
		t.slotCount++
	}
	c := t.getSlot(index)
	*c = Collection{ID: id, Slot: index, table: t}
	c.Stored.Version = 1
	t.linkCollection(c, database)
	t.byID.StoreValue(index)
	t.byHash.addCollection(id, index)
	t.ordered.ReplaceOrInsert(id)
	return c
}

// linkCollection adds c to the list and the counts of database.
func (t *collectionTable) linkCollection(c *Collection, database *Database) {
	c.Stored.databaseIndex, c.previousSlot, c.nextSlot = database.index, 0, database.firstSlot
	if c.nextSlot != 0 {
		t.getSlot(c.nextSlot).previousSlot = c.Slot
	}
	database.firstSlot = c.Slot
	database.collectionCount++
	if !database.isHidden {
		database.Tenant.usage.CollectionCount++
	}
}

func (t *collectionTable) unlinkCollection(c *Collection) {
	database := c.GetDatabase()
	if c.previousSlot != 0 {
		t.getSlot(c.previousSlot).nextSlot = c.nextSlot
	} else {
		database.firstSlot = c.nextSlot
	}
	if c.nextSlot != 0 {
		t.getSlot(c.nextSlot).previousSlot = c.previousSlot
	}
	database.collectionCount--
	if !database.isHidden {
		database.Tenant.usage.CollectionCount--
	}
}

func (t *collectionTable) removeCollection(c *Collection) {
	t.unlinkCollection(c)
	t.byID.DeleteKey(c.ID)
	t.byHash.removeCollection(c)
	t.active.removeCollection(c.ID)
	t.ordered.Delete(c.ID)
	c.SetSchedule(ScheduleState{})
	t.freeSlots = append(t.freeSlots, c.Slot)
	*c = Collection{}
}
