package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"sort"

	"github.com/tidwall/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// binEntry is a deleted collection or database that can be restored. It is stored, and never modified.
type binEntry struct {
	// DatabaseID is the deleted database that has the entry's collections. A deleted collection is in a database of
	// its own, which has the collection's ID.
	DatabaseID  collection.DatabaseID `cbor:"1,keyasint"`
	Incarnation uint64                `cbor:"2,keyasint"`
	// Parent is the binID of the database that lists a deleted collection, and zero for a deleted database.
	Parent collection.DatabaseID `cbor:"3,keyasint,omitzero"`
	// Order grows with each deletion within one Parent.
	Order uint64 `cbor:"4,keyasint"`
	// ListedID and Name are those at the deletion. A tenant's restore changes DatabaseID, and keeps them.
	ListedID [identifierLength]byte `cbor:"5,keyasint"`
	Name     string                 `cbor:"6,keyasint"`
	// DeletedAt, in Unix seconds, is only reported. DeleteTime decides the expiry.
	DeletedAt  int64             `cbor:"7,keyasint,omitempty"`
	DeleteTime statemachine.Time `cbor:"8,keyasint,omitempty"`
	// BelongsToTenant marks a database that was deleted with its tenant. It expires with the tenant's own entry.
	BelongsToTenant bool `cbor:"9,keyasint,omitempty"`
	// BinID is the binID of a deleted database.
	BinID collection.DatabaseID `cbor:"10,keyasint,omitzero"`
}

func (e *binEntry) isCollection() bool { return e.Parent != collection.DatabaseID{} }

// isListedBefore orders the entries of one Parent from the newest to the oldest.
func isListedBefore(left, right *binEntry) bool {
	return cmp.Or(
		cmp.Compare(left.Incarnation, right.Incarnation), bytes.Compare(left.Parent[:], right.Parent[:]),
		cmp.Compare(right.Order, left.Order),
	) < 0
}

func isExpiredBefore(left, right *binEntry) bool {
	return cmp.Or(
		cmp.Compare(left.DeleteTime, right.DeleteTime), bytes.Compare(left.DatabaseID[:], right.DatabaseID[:]),
	) < 0
}

type listedKey struct {
	incarnation uint64
	id          [identifierLength]byte
}

// binIndex holds the bin entries of all tenants of a catalog.
type binIndex struct {
	byDatabaseID map[collection.DatabaseID]*binEntry
	byListedID   map[listedKey]*binEntry
	listing      *btree.BTreeG[*binEntry]
	expiryQueue  *btree.BTreeG[*binEntry]
}

func newBinIndex() binIndex {
	options := btree.Options{NoLocks: true}
	return binIndex{
		byDatabaseID: map[collection.DatabaseID]*binEntry{},
		byListedID:   map[listedKey]*binEntry{},
		listing:      btree.NewBTreeGOptions(isListedBefore, options),
		expiryQueue:  btree.NewBTreeGOptions(isExpiredBefore, options),
	}
}

func (b *binIndex) insertEntry(inserted *binEntry) {
	b.byDatabaseID[inserted.DatabaseID] = inserted
	b.byListedID[listedKey{inserted.Incarnation, inserted.ListedID}] = inserted
	b.listing.Set(inserted)
	if !inserted.BelongsToTenant {
		b.expiryQueue.Set(inserted)
	}
}

func (b *binIndex) removeEntry(removed *binEntry) {
	delete(b.byDatabaseID, removed.DatabaseID)
	delete(b.byListedID, listedKey{removed.Incarnation, removed.ListedID})
	b.listing.Delete(removed)
	b.expiryQueue.Delete(removed)
}

// findOffset returns the number of entries before those of parent.
func (b *binIndex) findOffset(incarnation uint64, parent collection.DatabaseID) int {
	first := &binEntry{Incarnation: incarnation, Parent: parent, Order: math.MaxUint64}
	return sort.Search(b.listing.Len(), func(offset int) bool {
		listed, _ := b.listing.GetAt(offset)
		return !isListedBefore(listed, first)
	})
}

func (b *binIndex) countTenantEntries(incarnation uint64) int {
	return b.findOffset(incarnation+1, collection.DatabaseID{}) - b.findOffset(incarnation, collection.DatabaseID{})
}

// iterateTenantEntries yields the entries of the tenant of first, from the position of first on.
func (b *binIndex) iterateTenantEntries(first *binEntry) iter.Seq[*binEntry] {
	return func(yield func(*binEntry) bool) {
		b.listing.Ascend(first, func(listed *binEntry) bool {
			return listed.Incarnation == first.Incarnation && yield(listed)
		})
	}
}

// findFirstEntry returns the tenant's first entry from parent on, or nil.
func (b *binIndex) findFirstEntry(incarnation uint64, parent collection.DatabaseID) *binEntry {
	for first := range b.iterateTenantEntries(&binEntry{Incarnation: incarnation, Parent: parent, Order: math.MaxUint64}) {
		return first
	}
	return nil
}

// findNewestEntry returns nil if parent has no entry.
func (b *binIndex) findNewestEntry(incarnation uint64, parent collection.DatabaseID) *binEntry {
	if first := b.findFirstEntry(incarnation, parent); first != nil && first.Parent == parent {
		return first
	}
	return nil
}
