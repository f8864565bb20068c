package blobs

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/statemachine"
)

type objectRecord struct {
	Size                    uint64
	CreateTime, DeadRowTime statemachine.Time
	HasDeadBytes            bool
	// UnreferencedTime is set only while holds or grants are the only references.
	UnreferencedTime *statemachine.Time     `cbor:",omitempty"`
	Lender           statemachine.ShardID   `cbor:",omitempty"`
	Borrowers        []statemachine.ShardID `cbor:",omitempty"`
	DeletionEnd      uint64                 `cbor:",omitempty"`
}

// changeSet lists what changed since the last checkpoint. Duplicates are harmless.
type changeSet struct {
	isHeaderDirty bool
	areHoldsDirty bool
	objects       []collection.ObjectID
	deletions     []uint64
}

// WriteChanges writes the changed keys, sets the table's field of header, and reports whether header must be written.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter, header *checkpoint.Header) (isHeaderDirty bool) {
	changes := t.changes
	t.changes = changeSet{}
	if changes.areHoldsDirty {
		writer.SetKey([]byte{checkpoint.KeyHolds}, checkpoint.EncodeRecord(t.holds))
	}
	for _, id := range changes.objects {
		key := binary.BigEndian.AppendUint32(checkpoint.MakeNumberKey(checkpoint.KeyObject, uint64(id.Epoch)), id.Sequence)
		if id.Shard != uint32(t.shardID) {
			key[0] = checkpoint.KeyBorrowedObject
			key = binary.BigEndian.AppendUint32(key, id.Shard)
		}
		if object := t.objects[id]; object != nil {
			stored := objectRecord{
				Size:         object.size,
				CreateTime:   object.createTime,
				DeadRowTime:  object.deadRowTime,
				HasDeadBytes: object.HasDeadBytes,
				Lender:       object.lender, Borrowers: object.borrowers, DeletionEnd: object.deletionEnd,
			}
			if t.heldObjects[id] != nil || len(object.borrowers) > 0 && object.referenceCount == 0 {
				stored.UnreferencedTime = &object.unreferencedTime
			}
			writer.SetKey(key, checkpoint.EncodeRecord(stored))
		} else {
			writer.DeleteKey(key)
		}
	}
	for _, sequence := range changes.deletions {
		if sequence >= t.deletions.firstSequence {
			writer.SetKey(
				checkpoint.MakeNumberKey(checkpoint.KeyDeletion, sequence),
				checkpoint.EncodeRecord(t.deletions.entries[sequence-t.deletions.firstSequence]),
			)
		} else {
			writer.DeleteKey(checkpoint.MakeNumberKey(checkpoint.KeyDeletion, sequence))
		}
	}
	header.FirstDeletionSequence, header.History = t.deletions.firstSequence, t.history
	return changes.isHeaderDirty
}

// LoadHeader restores the field that WriteChanges sets.
func (t *Table) LoadHeader(header *checkpoint.Header) {
	t.deletions.firstSequence, t.history = header.FirstDeletionSequence, header.History
}

// borrowedIdentifierLength is that of an epoch, a sequence and a shard.
const borrowedIdentifierLength = 16

func (t *Table) loadObject(identifier, value []byte) error {
	var stored objectRecord
	err := wire.Unmarshal(value, &stored)
	id := collection.ObjectID{
		Epoch: collection.FencingEpoch(binary.BigEndian.Uint64(identifier)),
		Shard: uint32(t.shardID), Sequence: binary.BigEndian.Uint32(identifier[8:]),
	}
	if stored.Lender != 0 && len(identifier) == borrowedIdentifierLength {
		id.Shard = binary.BigEndian.Uint32(identifier[12:])
	}
	object := &Object{
		lender: stored.Lender, borrowers: stored.Borrowers, deletionEnd: stored.DeletionEnd,
		ID: id, size: stored.Size, createTime: stored.CreateTime,
		deadRowTime: stored.DeadRowTime, HasDeadBytes: stored.HasDeadBytes,
	}
	t.objects[id] = object
	if stored.UnreferencedTime != nil {
		object.unreferencedTime = *stored.UnreferencedTime
	}
	if len(object.borrowers) > 0 {
		t.lentObjects[id] = object
	} else if stored.UnreferencedTime != nil {
		t.heldObjects[id] = object
	}
	return err
}

func (t *Table) loadDeletion(identifier, value []byte) error {
	if binary.BigEndian.Uint64(identifier) != t.deletions.getEndSequence() {
		return checkpoint.ErrInconsistentKey
	}
	var entry deletionEntry
	if err := wire.Unmarshal(value, &entry); err != nil {
		return err
	}
	isOwnBlob := entry.Scope == scopeBlob && entry.Object.Shard == uint32(t.shardID)
	if object := t.objects[entry.Object]; isOwnBlob && (object == nil || object.referenceCount > 0) {
		return checkpoint.ErrInconsistentKey
	}
	t.deletions.entries = append(t.deletions.entries, entry)
	return nil
}

// FinishLoad fills the rewrite queue. It follows the AddReference calls of all loaded manifests.
func (t *Table) FinishLoad() {
	t.changes.isHeaderDirty, t.changes.areHoldsDirty = true, true
	for _, object := range t.objects {
		t.updateRewriteQueue(object)
	}
}

// MarkAllKeysChanged makes the next WriteChanges write every key.
func (t *Table) MarkAllKeysChanged() {
	t.changes.isHeaderDirty, t.changes.areHoldsDirty = true, true
	t.changes.objects = slices.AppendSeq(t.changes.objects, maps.Keys(t.objects))
	for sequence := t.deletions.firstSequence; sequence < t.deletions.getEndSequence(); sequence++ {
		t.changes.deletions = append(t.changes.deletions, sequence)
	}
}
