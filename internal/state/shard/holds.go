package shard

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// A hold is a reference (I6) to every blob that a manifest referred to at any time between OpenHold and
// SealHold. A backup or an export reads the shard's state between the two. A held blob stays in
// objectTable.objects, so the orphan sweep ignores it, and enters the deletion queue with its last hold's release.

// HoldID identifies a hold. The caller never reuses one.
type HoldID uint64

type holdRecord struct {
	ID                 HoldID
	OpenTime, SealTime statemachine.Time
	IsSealed           bool
}

// IsHoldKey reports whether a checkpoint key stores the holds, which are not part of a backup.
func IsHoldKey(key []byte) bool { return bytes.Equal(key, []byte{keyHolds}) }

// isHeld applies to a blob that lost its last manifest reference at object.unreferencedTime.
func (t *objectTable) isHeld(object *objectState) bool {
	return slices.ContainsFunc(t.holds, func(hold holdRecord) bool {
		return hold.OpenTime <= object.unreferencedTime && (!hold.IsSealed || object.createTime <= hold.SealTime)
	})
}

// retireObject moves a blob that no manifest refers to into the held set or into the deletion queue.
func (t *objectTable) retireObject(object *objectState, now statemachine.Time) {
	if object.unreferencedTime = now; t.isHeld(object) {
		t.heldObjects[object.id] = object
		t.changes.objects = append(t.changes.objects, object.id)
	} else {
		t.queueDeletion(deletionEntry{Scope: scopeBlob, Object: object.id}, now)
	}
}

func (t *objectTable) findHold(id HoldID) int {
	return slices.IndexFunc(t.holds, func(hold holdRecord) bool { return hold.ID == id })
}

func (t *objectTable) openHold(id HoldID, command *statemachine.Command) statemachine.RaftIndex {
	if t.findHold(id) < 0 {
		t.holds, t.changes.areHoldsDirty = append(t.holds, holdRecord{ID: id, OpenTime: command.Time}), true
	}
	return command.Location.Index
}

func (t *objectTable) sealHold(id HoldID, now statemachine.Time) (empty, error) {
	index := t.findHold(id)
	if index < 0 {
		return empty{}, errcode.Errorf(errcode.Fenced, "hold_id=%d of shard=%d was released", id, t.shardID)
	}
	if hold := &t.holds[index]; !hold.IsSealed {
		hold.SealTime, hold.IsSealed, t.changes.areHoldsDirty = now, true, true
	}
	return empty{}, nil
}

func (t *objectTable) releaseHolds(ids []HoldID, now statemachine.Time) (empty, error) {
	t.holds = slices.DeleteFunc(t.holds, func(hold holdRecord) bool { return slices.Contains(ids, hold.ID) })
	t.changes.areHoldsDirty = true
	released := slices.DeleteFunc(slices.Collect(maps.Values(t.heldObjects)), t.isHeld)
	slices.SortFunc(released, func(left, right *objectState) int {
		return cmp.Or(cmp.Compare(left.id.Epoch, right.id.Epoch), cmp.Compare(left.id.Sequence, right.id.Sequence))
	})
	for _, object := range released {
		delete(t.heldObjects, object.id)
		t.changes.objects = append(t.changes.objects, object.id)
		t.queueDeletion(deletionEntry{Scope: scopeBlob, Object: object.id}, now)
	}
	return empty{}, nil
}

// Holds describes the holds of one shard.
type Holds struct {
	IDs []HoldID
	// Ages is the shard time since each hold was opened. A leader of an earlier release omits it.
	Ages map[HoldID]time.Duration
	// HeldBytes is the size of the blobs that only holds refer to.
	HeldBytes uint64
}

func (t *objectTable) listHolds(_ empty, query *statemachine.Query) (Holds, error) {
	holds := Holds{Ages: map[HoldID]time.Duration{}}
	for _, hold := range t.holds {
		holds.IDs, holds.Ages[hold.ID] = append(holds.IDs, hold.ID), time.Duration(query.Time-hold.OpenTime)
	}
	for _, object := range t.heldObjects {
		holds.HeldBytes += object.size
	}
	return holds, nil
}

// OpenHold is idempotent. The hold covers the state of any replica that has applied the returned index.
func (c *Client) OpenHold(ctx context.Context, shardID statemachine.ShardID, id HoldID) (statemachine.RaftIndex, error) {
	return callControl[statemachine.RaftIndex](ctx, c.log.Propose, shardID, commandOpenHold, id)
}

// SealHold excludes the blobs of later commits from the hold. It returns errcode.Fenced if the hold was released.
func (c *Client) SealHold(ctx context.Context, shardID statemachine.ShardID, id HoldID) error {
	_, err := callControl[empty](ctx, c.log.Propose, shardID, commandSealHold, id)
	return err
}

// ReleaseHolds queues for deletion the blobs that only these holds refer to. It ignores an unknown ID.
func (c *Client) ReleaseHolds(ctx context.Context, shardID statemachine.ShardID, ids ...HoldID) error {
	_, err := callControl[empty](ctx, c.log.Propose, shardID, commandReleaseHolds, ids)
	return err
}

// ListHolds is a linearizable read.
func (c *Client) ListHolds(ctx context.Context, shardID statemachine.ShardID) (Holds, error) {
	return callControl[Holds](ctx, c.log.Read, shardID, readHolds, empty{})
}
