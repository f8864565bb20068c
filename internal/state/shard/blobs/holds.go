package blobs

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A hold is a reference (I6) to every blob that a manifest referred to at any time between OpenHold and
// SealHold. A backup or an export reads the shard's state between the two. A held blob stays in
// Table.objects, so the orphan sweep ignores it, and enters the deletion queue with its last hold's release.

type holdRecord struct {
	ID                 shardproto.HoldID
	OpenTime, SealTime statemachine.Time
	IsSealed           bool
}

// isHeld applies to a blob that lost its last manifest reference at object.unreferencedTime.
func (t *Table) isHeld(object *Object) bool {
	return slices.ContainsFunc(t.holds, func(hold holdRecord) bool {
		return hold.OpenTime <= object.unreferencedTime && (!hold.IsSealed || object.createTime <= hold.SealTime)
	})
}

// retireObject moves a blob that no manifest refers to into the held set or into the deletion queue.
// A blob with a grant waits for the end of that.
func (t *Table) retireObject(object *Object, now statemachine.Time) {
	if object.unreferencedTime = now; len(object.borrowers) > 0 {
		t.changes.objects = append(t.changes.objects, object.ID)
	} else {
		t.holdOrQueueObject(object, now)
	}
}

func (t *Table) holdOrQueueObject(object *Object, now statemachine.Time) {
	if t.isHeld(object) {
		object.deletionEnd = 0
		t.heldObjects[object.ID] = object
		t.changes.objects = append(t.changes.objects, object.ID)
	} else {
		t.queueDeletion(deletionEntry{Scope: scopeBlob, Object: object.ID}, now)
	}
}

func (t *Table) findHold(id shardproto.HoldID) int {
	return slices.IndexFunc(t.holds, func(hold holdRecord) bool { return hold.ID == id })
}

func (t *Table) openHold(id shardproto.HoldID, command *statemachine.Command) (statemachine.RaftIndex, error) {
	if t.findHold(id) < 0 {
		t.holds, t.changes.areHoldsDirty = append(t.holds, holdRecord{ID: id, OpenTime: command.Time}), true
	}
	return command.Location.Index, nil
}

func (t *Table) sealHold(id shardproto.HoldID, now statemachine.Time) (shardproto.Empty, error) {
	index := t.findHold(id)
	if index < 0 {
		return shardproto.Empty{}, errcode.Errorf(errcode.Fenced, "hold_id=%d of shard=%d was released", id, t.shardID)
	}
	if hold := &t.holds[index]; !hold.IsSealed {
		hold.SealTime, hold.IsSealed, t.changes.areHoldsDirty = now, true, true
	}
	return shardproto.Empty{}, nil
}

func (t *Table) releaseHolds(ids []shardproto.HoldID, now statemachine.Time) (shardproto.Empty, error) {
	t.holds = slices.DeleteFunc(t.holds, func(hold holdRecord) bool { return slices.Contains(ids, hold.ID) })
	t.changes.areHoldsDirty = true
	released := slices.DeleteFunc(slices.Collect(maps.Values(t.heldObjects)), t.isHeld)
	slices.SortFunc(released, func(left, right *Object) int {
		return collection.CompareObjectIDs(left.ID, right.ID)
	})
	for _, object := range released {
		delete(t.heldObjects, object.ID)
		t.changes.objects = append(t.changes.objects, object.ID)
		t.queueDeletion(deletionEntry{Scope: scopeBlob, Object: object.ID}, now)
	}
	return shardproto.Empty{}, nil
}

func (t *Table) listHolds(_ shardproto.Empty, query *statemachine.Query) (shardproto.Holds, error) {
	holds := shardproto.Holds{Ages: map[shardproto.HoldID]time.Duration{}, History: t.history.Number}
	for _, hold := range t.holds {
		holds.IDs, holds.Ages[hold.ID] = append(holds.IDs, hold.ID), time.Duration(query.Time-hold.OpenTime)
	}
	for _, object := range t.heldObjects {
		holds.HeldBytes += object.size
	}
	return holds, nil
}

// ReleaseAllHolds queues for deletion every blob that only holds refer to.
func (t *Table) ReleaseAllHolds(now statemachine.Time) {
	t.holds = nil
	_, _ = t.releaseHolds(nil, now) // It cannot fail.
}

// FindNewestHoldTime returns when the newest hold was opened, and false if there is no hold.
func (t *Table) FindNewestHoldTime() (openTime statemachine.Time, exists bool) {
	for _, hold := range t.holds {
		openTime = max(openTime, hold.OpenTime)
	}
	return openTime, len(t.holds) > 0
}
