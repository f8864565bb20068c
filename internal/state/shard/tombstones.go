package shard

// A creation may be delayed for any time, so a deleted collection leaves a tombstone. The catalog numbers its
// intents, and that order lets a tombstone expire without a clock:
//
//   - A creation carries a sequence S: the collection's create intent is below S, and any delete intent is not.
//   - A deletion carries its intent's sequence, and a sequence F below which every intent has been executed.
//   - If S <= F the creation was executed, so an absent collection has been deleted. If S > F, its tombstone
//     has a sequence above F. Tombstones below F are therefore not needed.

import (
	"bytes"
	"cmp"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxExpiredTombstones bounds the work of one deletion.
const maxExpiredTombstones = 64

// IntentPosition is a point in the intents of one catalog. The zero value is none.
type IntentPosition struct {
	Catalog  statemachine.ShardID `cbor:"1,keyasint,omitempty"`
	Sequence uint64               `cbor:"2,keyasint,omitempty"`
}

// DeleteIntent is a catalog's deletion of a collection.
type DeleteIntent struct {
	ID       collection.ID
	Position IntentPosition
	// FinishedBefore is a sequence below which every intent of that catalog has been executed.
	FinishedBefore uint64
}

type tombstone struct {
	IntentPosition
	id collection.ID
}

type tombstoneTable struct {
	positions map[collection.ID]IntentPosition
	ordered   *btree.BTreeG[tombstone]
	// finishedBefore is the highest FinishedBefore of each catalog.
	finishedBefore map[statemachine.ShardID]uint64
}

func newTombstoneTable() tombstoneTable {
	return tombstoneTable{
		positions: map[collection.ID]IntentPosition{}, finishedBefore: map[statemachine.ShardID]uint64{},
		ordered: btree.NewG(btreeDegree, func(left, right tombstone) bool {
			return cmp.Or(cmp.Compare(left.Catalog, right.Catalog), cmp.Compare(left.Sequence, right.Sequence), bytes.Compare(left.id[:], right.id[:])) < 0
		}),
	}
}

func (t *tombstoneTable) addTombstone(id collection.ID, position IntentPosition) {
	if _, exists := t.positions[id]; !exists {
		t.positions[id] = position
		t.ordered.ReplaceOrInsert(tombstone{position, id})
	}
}

// isDeleted must be called only for a collection that the shard does not have.
func (t *tombstoneTable) isDeleted(spec *CollectionSpec) bool {
	_, hasTombstone := t.positions[spec.Reference.ID]
	return hasTombstone || (spec.Position.Catalog != 0 && spec.Position.Sequence <= t.finishedBefore[spec.Position.Catalog])
}

func (m *machine) deleteCollection(id collection.ID, now statemachine.Time) (empty, error) {
	return m.executeDeleteIntent(DeleteIntent{ID: id}, now)
}

func (m *machine) executeDeleteIntent(intent DeleteIntent, now statemachine.Time) (empty, error) {
	if c := m.collections.findCollection(intent.ID); c != nil {
		m.removeCollection(c, now)
	}
	m.tombstones.addTombstone(intent.ID, intent.Position)
	m.locks.RemoveLock(deletelock.Target{ID: intent.ID})
	m.changes.removedCollections = append(m.changes.removedCollections, intent.ID)
	if intent.Position.Catalog != 0 {
		m.expireTombstones(intent.Position.Catalog, intent.FinishedBefore)
	}
	return empty{}, nil
}

func (r *registry) expireTombstones(catalog statemachine.ShardID, finishedBefore uint64) {
	t := &r.tombstones
	t.finishedBefore[catalog] = max(t.finishedBefore[catalog], finishedBefore)
	r.changes.catalogs = append(r.changes.catalogs, catalog)
	var expired []tombstone
	first, end := IntentPosition{Catalog: catalog}, IntentPosition{catalog, t.finishedBefore[catalog]}
	t.ordered.AscendRange(tombstone{IntentPosition: first}, tombstone{IntentPosition: end}, func(oldest tombstone) bool {
		expired = append(expired, oldest)
		return len(expired) < maxExpiredTombstones
	})
	for _, removed := range expired {
		t.ordered.Delete(removed)
		delete(t.positions, removed.id)
		r.changes.removedCollections = append(r.changes.removedCollections, removed.id)
	}
}
