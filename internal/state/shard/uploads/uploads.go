// Package uploads tracks the batches that are logged in chunks.
package uploads

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// A batch above MaxChunkBytes is logged as an upload: one command per chunk, each sent after the previous one
// was applied. The last chunk appends the whole batch, so it alone decides the outcome and the order of the
// write. An upload retains its chunks in the log until the batch is flushed, or until it expires unfinished.
// See journal/decisions/large-writes.md.
const (
	// UploadTimeout outlasts the reply to one chunk and the command of the next.
	UploadTimeout = statemachine.Time(2 * statemachine.RequestTimeout)
	// uploadPositionFlag marks the location of a Batch whose bytes are the chunks of an upload.
	uploadPositionFlag = 1 << 31
)

// Table holds the uploads in the order of their first chunks. Readers alias uploads, so it is copied on every change.
type Table struct {
	list    []upload
	isDirty bool
}

// upload is stored.
type upload struct {
	ID         uint64
	Collection collection.ID
	// ChunkTime is the time of the latest chunk.
	ChunkTime statemachine.Time
	Chunks    []statemachine.PayloadLocation
	// Location is that of the Batch, and EndOffset follows the batch. Both are zero until the last chunk.
	Location  statemachine.PayloadLocation
	EndOffset collection.Offset
}

func (u *upload) isFinished() bool { return u.EndOffset != 0 }

func (u *upload) isExpired(now statemachine.Time) bool {
	return !u.isFinished() && now-u.ChunkTime > UploadTimeout
}

// AddChunk records the chunk of command. For the last one, it returns the location of the batch.
func (t *Table) AddChunk(
	command *statemachine.Command,
	decoded *registry.Append,
) (statemachine.PayloadLocation, error) {
	chunk, c := decoded.Chunk, decoded.Target
	index := slices.IndexFunc(
		t.list,
		func(u upload) bool { return u.ID == chunk.UploadID && u.Collection == c.ID && !u.isFinished() },
	)
	changed, receivedBytes := upload{ID: chunk.UploadID, Collection: c.ID}, 0
	if index >= 0 {
		changed = t.list[index]
	}
	for _, earlier := range changed.Chunks {
		receivedBytes += int(earlier.Length)
	}
	if receivedBytes != chunk.Position {
		return statemachine.PayloadLocation{}, errcode.Errorf(
			errcode.Unavailable,
			"append: upload_id=%d has received_bytes=%d, but the chunk has position=%d",
			chunk.UploadID,
			receivedBytes,
			chunk.Position,
		)
	}
	location := command.Location
	location.Position, location.Length = location.Position+uint32(len(command.Body)-chunk.Length), uint32(chunk.Length)
	changed.Chunks, changed.ChunkTime = append(slices.Clip(changed.Chunks), location), command.Time
	if decoded.IsFinal() {
		changed.Location = statemachine.PayloadLocation{
			Index:    location.Index,
			Position: location.Position | uploadPositionFlag,
			Length:   uint32(decoded.BatchLength),
		}
		changed.EndOffset = c.Stored.HeadOffset + decoded.Batch.GetOffsetCount()
	}
	if t.list, t.isDirty = slices.Clone(t.list), true; index >= 0 {
		t.list[index] = changed
	} else {
		t.list = append(t.list, changed)
	}
	return changed.Location, nil
}

// CopyFinishedUploads makes fork retain the chunks of the tail of source.
func (t *Table) CopyFinishedUploads(source, fork collection.ID) {
	for index, copied := range slices.Backward(t.list) {
		if copied.Collection == source && copied.isFinished() {
			copied.Collection = fork
			t.list, t.isDirty = slices.Insert(slices.Clip(t.list), index+1, copied), true
		}
	}
}

func (t *Table) removeUploads(shouldRemove func(upload) bool) {
	if slices.ContainsFunc(t.list, shouldRemove) {
		t.list, t.isDirty = slices.DeleteFunc(slices.Clone(t.list), shouldRemove), true
	}
}

// RemoveFlushedUploads releases the chunks below the compacted offset. Readers then use the manifest.
func (t *Table) RemoveFlushedUploads(c *registry.Collection) {
	t.removeUploads(func(u upload) bool {
		isFlushed := u.Collection == c.ID && u.isFinished() && u.EndOffset <= c.Stored.CompactedOffset
		if isFlushed {
			c.Activity.FirstReadableOffset = max(c.Activity.FirstReadableOffset, u.EndOffset)
		}
		return isFlushed
	})
}

// uploadReader reads the location of any Batch.
type uploadReader struct {
	payloads statemachine.PayloadReader
	uploads  []upload
}

// AppendPayload implements statemachine.PayloadReader.
func (r uploadReader) AppendPayload(destination []byte, location statemachine.PayloadLocation) (_ []byte, err error) {
	if location.Position&uploadPositionFlag == 0 {
		return r.payloads.AppendPayload(destination, location)
	}
	index := slices.IndexFunc(r.uploads, func(u upload) bool { return u.Location == location })
	if index < 0 {
		return nil, errcode.Errorf(
			errcode.Truncated,
			"the chunks of the batch at raft_index=%d were released",
			location.Index,
		)
	}
	destination = wire.GrowBytes(destination, int(location.Length))
	for _, chunk := range r.uploads[index].Chunks {
		if destination, err = r.payloads.AppendPayload(destination, chunk); err != nil {
			return nil, err
		}
	}
	return destination, nil
}

// HasExpiredUpload reports whether RemoveExpiredUploads would have an effect.
func (t *Table) HasExpiredUpload(now statemachine.Time) bool {
	return slices.ContainsFunc(t.list, func(u upload) bool { return u.isExpired(now) })
}

// RemoveExpiredUploads releases the unfinished uploads whose last chunk is older than UploadTimeout.
func (t *Table) RemoveExpiredUploads(now statemachine.Time) {
	t.removeUploads(func(u upload) bool { return u.isExpired(now) })
}

// RemoveUnfinishedUploads releases every upload that lacks its last chunk.
func (t *Table) RemoveUnfinishedUploads() {
	t.removeUploads(func(u upload) bool { return !u.isFinished() })
}

// RemoveCollection releases every upload of a collection.
func (t *Table) RemoveCollection(id collection.ID) {
	t.removeUploads(func(u upload) bool { return u.Collection == id })
}

// FindOldestIndex returns the Raft index of the oldest chunk, and false if there is no upload.
func (t *Table) FindOldestIndex() (statemachine.RaftIndex, bool) {
	if len(t.list) == 0 {
		return 0, false
	}
	return t.list[0].Chunks[0].Index, true
}

// Snapshot is an immutable list of uploads, which stays valid after the machine's lock is released.
type Snapshot []upload

// GetSnapshot returns the current uploads.
func (t *Table) GetSnapshot() Snapshot { return t.list }

// WrapReader returns a reader that also assembles the batches of these uploads.
func (s Snapshot) WrapReader(payloads statemachine.PayloadReader) statemachine.PayloadReader {
	return uploadReader{payloads, s}
}

// WriteChanges writes the uploads if they have changed.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	if t.isDirty {
		t.isDirty = false
		writer.SetKey([]byte{checkpoint.KeyUploads}, checkpoint.EncodeRecord(t.list))
	}
}

func (t *Table) loadUploads(_, value []byte) error {
	err := wire.Unmarshal(value, &t.list)
	if err == nil && slices.ContainsFunc(t.list, func(u upload) bool { return len(u.Chunks) == 0 }) {
		return checkpoint.ErrInconsistentKey
	}
	return err
}

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	table.AddLoader(checkpoint.KeyUploads, version.Base, 0, t.loadUploads)
}

// MarkAllKeysChanged makes the next WriteChanges write every key.
func (t *Table) MarkAllKeysChanged() { t.isDirty = true }
