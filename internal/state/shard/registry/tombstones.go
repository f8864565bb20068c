package registry

import (
	"bytes"
	"cmp"
	"maps"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxExpiredTombstones bounds the work of one deletion.
const maxExpiredTombstones = 64

type tombstone struct {
	shardproto.IntentPosition
	id collection.ID
}

type tombstoneTable struct {
	positions map[collection.ID]shardproto.IntentPosition
	ordered   *btree.BTreeG[tombstone]
	// finishedBefore is the highest FinishedBefore of each catalog.
	finishedBefore map[statemachine.ShardID]uint64
}

func newTombstoneTable() tombstoneTable {
	return tombstoneTable{
		positions: map[collection.ID]shardproto.IntentPosition{}, finishedBefore: map[statemachine.ShardID]uint64{},
		ordered: btree.NewG(BtreeDegree, func(left, right tombstone) bool {
			return cmp.Or(
				cmp.Compare(left.Catalog, right.Catalog),
				cmp.Compare(left.Sequence, right.Sequence),
				bytes.Compare(left.id[:], right.id[:]),
			) < 0
		}),
	}
}

func (t *tombstoneTable) addTombstone(id collection.ID, position shardproto.IntentPosition) {
	if _, exists := t.positions[id]; !exists {
		t.positions[id] = position
		t.ordered.ReplaceOrInsert(tombstone{position, id})
	}
}

// isDeleted must be called only for a collection that the shard does not have.
func (t *tombstoneTable) isDeleted(spec *shardproto.CollectionSpec) bool {
	_, hasTombstone := t.positions[spec.Reference.ID]
	return hasTombstone ||
		(spec.Position.Catalog != 0 && spec.Position.Sequence <= t.finishedBefore[spec.Position.Catalog])
}

// GetFinishedBefore returns the highest DeleteIntent.FinishedBefore of catalogID.
func (r *Registry) GetFinishedBefore(catalogID statemachine.ShardID) uint64 {
	return r.tombstones.finishedBefore[catalogID]
}

func (r *Registry) readFinishedBefore(shardproto.Empty, *statemachine.Query) (map[statemachine.ShardID]uint64, error) {
	return maps.Clone(r.tombstones.finishedBefore), nil
}

// RecordDeletion adds the tombstone of a collection that the registry does not have, and releases its deletion lock.
func (r *Registry) RecordDeletion(intent shardproto.DeleteIntent) {
	r.tombstones.addTombstone(intent.ID, intent.Position)
	r.Locks.RemoveLock(deletelock.Target{ID: intent.ID})
	r.changes.removedCollections = append(r.changes.removedCollections, intent.ID)
	if intent.Position.Catalog != 0 {
		r.expireTombstones(intent.Position.Catalog, intent.FinishedBefore)
	}
}

func (r *Registry) expireTombstones(catalog statemachine.ShardID, finishedBefore uint64) {
	t := &r.tombstones
	t.finishedBefore[catalog] = max(t.finishedBefore[catalog], finishedBefore)
	r.changes.catalogs = append(r.changes.catalogs, catalog)
	var expired []tombstone
	first, end := shardproto.IntentPosition{
		Catalog: catalog,
	}, shardproto.IntentPosition{
		Catalog:  catalog,
		Sequence: t.finishedBefore[catalog],
	}
	t.ordered.AscendRange(tombstone{IntentPosition: first}, tombstone{IntentPosition: end}, func(oldest tombstone) bool {
		expired = append(expired, oldest)
		return len(expired) < maxExpiredTombstones
	})
	for _, removed := range expired {
		r.removeTombstone(removed)
	}
}

func (r *Registry) removeTombstone(removed tombstone) {
	r.tombstones.ordered.Delete(removed)
	delete(r.tombstones.positions, removed.id)
	r.changes.removedCollections = append(r.changes.removedCollections, removed.id)
}
