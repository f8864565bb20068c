package blobs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A blob stays with the shard in its key when a collection moves. The source records a grant, which counts as a
// reference (I6), and the target becomes a borrower. A borrower treats the blob like its own, but its deletion queue only
// forgets it. The lender then ends the grant. A borrower may lend the blob in turn. A shard that already has the blob
// keeps its lender, so grants form no cycle.
//
// Each shard counts the ranges of the other as dead from the move on. Both therefore leave a shared pack in time for the
// purge of a row that either deletes later.

func (o *Object) isBorrowed() bool { return o.lender != 0 }

// ExportBlob describes a referenced blob for a slot move.
func (t *Table) ExportBlob(id collection.ObjectID) shardproto.MovedBlob {
	object := t.objects[id]
	moved := shardproto.MovedBlob{ID: id, Size: object.size, CreateTime: object.createTime}
	if object.HasDeadBytes {
		moved.DeadRowTime = new(object.deadRowTime)
	}
	return moved
}

// ValidateImport refuses a transfer while the table has an unused blob that ImportBlobs must not revive: one of this
// shard that awaits its deletion, or a borrowed one that differs from the moved blob with its ID.
func (t *Table) ValidateImport(transfer *shardproto.Transfer) error {
	for _, moved := range transfer.Blobs {
		object := t.objects[moved.ID]
		if object == nil || object.referenceCount > 0 || len(object.borrowers) > 0 {
			continue
		}
		if object.isBorrowed() && object.size != moved.Size || !object.isBorrowed() && t.heldObjects[moved.ID] == nil {
			return errcode.Errorf(errcode.Fenced, "shard=%d refuses the moved blob key=%s of size=%d until it has deleted its own of size=%d",
				t.shardID, moved.ID.FormatKey(), moved.Size, object.size)
		}
	}
	return nil
}

// ImportBlobs calls addReferences once the table has every blob of transfer.
func (t *Table) ImportBlobs(transfer *shardproto.Transfer, shift shardproto.TimeShift, now statemachine.Time, addReferences func()) {
	for _, moved := range transfer.Blobs {
		object := t.objects[moved.ID]
		if object == nil {
			object = t.AddObject(moved.ID, moved.Size, shift.ConvertTime(moved.CreateTime))
			if moved.ID.Shard != uint32(t.shardID) {
				object.lender = transfer.Source
			}
		}
		object.deletionEnd = 0
		delete(t.heldObjects, moved.ID)
		t.changes.objects = append(t.changes.objects, moved.ID)
	}
	addReferences()
	for _, moved := range transfer.Blobs {
		t.ReviewObject(t.objects[moved.ID], shift.ConvertTime(*cmp.Or(moved.DeadRowTime, &transfer.Time)), now)
	}
}

// GrantBlob keeps a referenced blob until borrower no longer has it.
func (t *Table) GrantBlob(id collection.ObjectID, borrower statemachine.ShardID) {
	if object := t.objects[id]; !slices.Contains(object.borrowers, borrower) {
		object.borrowers = append(object.borrowers, borrower)
		t.lentObjects[id], t.changes.objects = object, append(t.changes.objects, id)
	}
}

// ListBorrowers returns the shards that hold a grant.
func (t *Table) ListBorrowers() (borrowers []statemachine.ShardID) {
	for _, object := range t.lentObjects {
		borrowers = append(borrowers, object.borrowers...)
	}
	slices.Sort(borrowers)
	return slices.Compact(borrowers)
}

// HasGrants reports whether any shard holds a grant.
func (t *Table) HasGrants() bool { return len(t.lentObjects) > 0 }

// ListLentBlobs returns the blobs with a grant, in the order of their keys.
func (t *Table) ListLentBlobs() []collection.ObjectID {
	return slices.SortedFunc(maps.Keys(t.lentObjects), collection.CompareObjectIDs)
}

func (t *Table) listBorrowedBlobs(lender statemachine.ShardID, query *statemachine.Query) (shardproto.BorrowedBlobs, error) {
	borrowed := shardproto.BorrowedBlobs{Borrower: t.shardID, History: query.Log.History}
	for id, object := range t.objects {
		if object.lender == lender || id.Shard == uint32(lender) {
			borrowed.Blobs = append(borrowed.Blobs, shardproto.BorrowedBlob{ID: id, Size: object.size})
		}
	}
	return borrowed, nil
}

// restoreGrants precedes StartHistory. The loss may include a grant, a commit, or the state of a shard in between.
func (t *Table) restoreGrants(borrowed shardproto.BorrowedBlobs, now statemachine.Time) (shardproto.Empty, error) {
	for _, blob := range borrowed.Blobs {
		if blob.ID.Shard != uint32(t.shardID) || borrowed.History <= t.history.Number {
			continue
		}
		if t.objects[blob.ID] == nil {
			t.AddObject(blob.ID, blob.Size, now)
		}
		t.objects[blob.ID].unreferencedTime = now
		t.changes.objects = append(t.changes.objects, blob.ID)
		delete(t.heldObjects, blob.ID)
		t.GrantBlob(blob.ID, borrowed.Borrower)
	}
	return shardproto.Empty{}, nil
}

// ListEndedGrants returns the blobs that are granted to update.Borrower, and not in update.Blobs.
func (t *Table) ListEndedGrants(update *shardproto.GrantUpdate) []collection.ObjectID {
	isBorrowed := make(map[collection.ObjectID]bool, len(update.Blobs))
	for _, blob := range update.Blobs {
		isBorrowed[blob.ID] = true
	}
	return slices.DeleteFunc(t.ListLentBlobs(), func(id collection.ObjectID) bool {
		return isBorrowed[id] || !slices.Contains(t.objects[id].borrowers, update.Borrower)
	})
}

// EndGrants ends the result of ListEndedGrants. Only the holds that cover this shard's own references keep the blobs,
// because the borrower has waited for its holds.
func (t *Table) EndGrants(update *shardproto.GrantUpdate, now statemachine.Time) {
	for _, id := range t.ListEndedGrants(update) {
		object := t.objects[id]
		isEnded := func(borrower statemachine.ShardID) bool { return borrower == update.Borrower }
		object.borrowers, t.changes.objects = slices.DeleteFunc(object.borrowers, isEnded), append(t.changes.objects, id)
		if len(object.borrowers) > 0 {
			continue
		}
		if delete(t.lentObjects, id); object.referenceCount == 0 {
			t.holdOrQueueObject(object, now)
		}
	}
}

// AdoptBlob adds the blob id with the size and the times of the borrowed blob original. A restore copies the bytes.
func (t *Table) AdoptBlob(original, id collection.ObjectID) {
	borrowed := t.objects[original]
	adopted := t.AddObject(id, borrowed.size, borrowed.createTime)
	adopted.HasDeadBytes, adopted.deadRowTime = borrowed.HasDeadBytes, borrowed.deadRowTime
}

// RemoveBorrowedBlobs follows the end of their references, holds and grants in a restore, because a shard that the new
// cluster adds can issue the same IDs. Their entries stay in the deletion queue, where they have no effect.
func (t *Table) RemoveBorrowedBlobs() {
	for id := range t.objects {
		if id.Shard != uint32(t.shardID) {
			delete(t.objects, id)
			t.changes.objects = append(t.changes.objects, id)
		}
	}
}
