package shard

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A batch above maxChunkBytes is logged as an upload: one command per chunk, each sent after the previous one
// was applied. The last chunk appends the whole batch, so it alone decides the outcome and the order of the
// write. An upload retains its chunks in the log until the batch is flushed, or until it expires unfinished.
// See journal/decisions/large-writes.md.
const (
	// maxChunkBytes keeps an entry from delaying the heartbeats and commands behind it.
	maxChunkBytes = 4 << 20
	// uploadTimeout outlasts the reply to one chunk and the command of the next.
	uploadTimeout = statemachine.Time(2 * statemachine.RequestTimeout)
	// uploadPositionFlag marks the location of a tailBatch whose bytes are the chunks of an upload.
	uploadPositionFlag = 1 << 31
)

// uploadTable holds the uploads in the order of their first chunks. Readers alias uploads, so it is copied on every change.
type uploadTable struct {
	uploads []upload
	changes *changeSet
}

// upload is stored.
type upload struct {
	ID         uint64
	Collection collection.ID
	// ChunkTime is the time of the latest chunk.
	ChunkTime statemachine.Time
	Chunks    []statemachine.PayloadLocation
	// Location is that of the tailBatch, and EndOffset follows the batch. Both are zero until the last chunk.
	Location  statemachine.PayloadLocation
	EndOffset collection.Offset
}

func (u *upload) isFinished() bool { return u.EndOffset != 0 }

func (u *upload) isExpired(now statemachine.Time) bool {
	return !u.isFinished() && now-u.ChunkTime > uploadTimeout
}

// chunkHeader describes one chunk and its whole batch. A command is a reference, uint64 uploadID, the boolean
// isChecked, uint8 operation, uint32 record count, dimension, batch length and position, and then the chunk.
type chunkHeader struct {
	uploadID         uint64
	position, length int
}

// appendInChunks is proposeAppend for a batch above maxChunkBytes.
func (c *Client) appendInChunks(ctx context.Context, kind statemachine.Kind, reference collection.Reference, encodedBatch, suffix []byte) ([]byte, error) {
	batch, _, err := record.ReadBatch(encodedBatch)
	if err != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "append: %v", err)
	}
	header := append(wire.AppendBool(wire.AppendUint64(appendReference(nil, reference), rand.Uint64()), kind == commandAppendChecked), byte(batch.Operation))
	for _, value := range [...]int{batch.RecordCount, batch.Dimension, len(encodedBatch)} {
		header = wire.AppendUint32(header, uint32(value))
	}
	body, address := wire.GrowBytes(header, 4+maxChunkBytes+len(suffix)), getAddress(c.SelectShard(reference.ID), commandAppendChunk)
	if kind == commandAppendConditional {
		address.Kind = commandAppendConditionalChunk
	}
	for position := 0; ; position += maxChunkBytes {
		end := min(position+maxChunkBytes, len(encodedBatch))
		if end == len(encodedBatch) {
			address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
		}
		reply, err := c.log.Propose(ctx, address, append(append(wire.AppendUint32(body, uint32(position)), encodedBatch[position:end]...), suffix...))
		switch {
		case end == len(encodedBatch):
			return reply, err
		case errcode.GetCode(err) == errcode.UnknownOutcome:
			return nil, errcode.Errorf(errcode.Unavailable, "shard=%d confirmed only %d of the write's %d bytes before the request's deadline",
				address.Shard, position, len(encodedBatch))
		case err != nil:
			return nil, err
		}
	}
}

// decodeChunk returns an appendCommand without its target.
func decodeChunk(body []byte) (appendCommand, encodedReference, error) {
	reader := wire.NewReader(body)
	reference := readReference(&reader)
	decoded := appendCommand{chunk: &chunkHeader{uploadID: reader.ReadUint64()}, isChecked: reader.ReadBool()}
	decoded.batch = record.Batch{Operation: record.Operation(reader.ReadUint8()), RecordCount: int(reader.ReadUint32()), Dimension: int(reader.ReadUint32())}
	decoded.batchLength, decoded.chunk.position = int(reader.ReadUint32()), int(reader.ReadUint32())
	decoded.chunk.length = reader.Len()
	if reader.Err() != nil || reader.Len() == 0 || decoded.chunk.position+reader.Len() > decoded.batchLength || decoded.batch.GetOffsetCount() == 0 {
		return appendCommand{}, reference, errcode.Errorf(errcode.InvalidArgument, "append: malformed chunk command of %d bytes", len(body))
	}
	return decoded, reference, nil
}

// isFinal reports whether the command appends its batch.
func (a *appendCommand) isFinal() bool {
	return a.chunk == nil || a.chunk.position+a.chunk.length == a.batchLength
}

// addChunk records the chunk of command. For the last one, it returns the location of the batch.
func (t *uploadTable) addChunk(command *statemachine.Command, decoded *appendCommand) (statemachine.PayloadLocation, error) {
	chunk, c := decoded.chunk, decoded.target
	index := slices.IndexFunc(t.uploads, func(u upload) bool { return u.ID == chunk.uploadID && u.Collection == c.id && !u.isFinished() })
	changed, receivedBytes := upload{ID: chunk.uploadID, Collection: c.id}, 0
	if index >= 0 {
		changed = t.uploads[index]
	}
	for _, earlier := range changed.Chunks {
		receivedBytes += int(earlier.Length)
	}
	if receivedBytes != chunk.position {
		return statemachine.PayloadLocation{}, errcode.Errorf(errcode.Unavailable,
			"append: upload_id=%d has received_bytes=%d, but the chunk has position=%d", chunk.uploadID, receivedBytes, chunk.position)
	}
	location := command.Location
	location.Position, location.Length = location.Position+uint32(len(command.Body)-chunk.length), uint32(chunk.length)
	changed.Chunks, changed.ChunkTime = append(slices.Clip(changed.Chunks), location), command.Time
	if decoded.isFinal() {
		changed.Location = statemachine.PayloadLocation{Index: location.Index, Position: location.Position | uploadPositionFlag, Length: uint32(decoded.batchLength)}
		changed.EndOffset = c.headOffset + decoded.batch.GetOffsetCount()
	}
	if t.uploads, t.changes.areUploadsDirty = slices.Clone(t.uploads), true; index >= 0 {
		t.uploads[index] = changed
	} else {
		t.uploads = append(t.uploads, changed)
	}
	return changed.Location, nil
}

func (t *uploadTable) removeUploads(shouldRemove func(upload) bool) {
	if slices.ContainsFunc(t.uploads, shouldRemove) {
		t.uploads, t.changes.areUploadsDirty = slices.DeleteFunc(slices.Clone(t.uploads), shouldRemove), true
	}
}

// removeFlushedUploads releases the chunks below the compacted offset. Readers then use the manifest.
func (t *uploadTable) removeFlushedUploads(c *collectionState) {
	t.removeUploads(func(u upload) bool {
		isFlushed := u.Collection == c.id && u.isFinished() && u.EndOffset <= c.compactedOffset
		if isFlushed {
			c.activity.firstReadableOffset = max(c.activity.firstReadableOffset, u.EndOffset)
		}
		return isFlushed
	})
}

// uploadReader reads the location of any tailBatch.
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
		return nil, errcode.Errorf(errcode.Truncated, "the chunks of the batch at raft_index=%d were released", location.Index)
	}
	destination = wire.GrowBytes(destination, int(location.Length))
	for _, chunk := range r.uploads[index].Chunks {
		if destination, err = r.payloads.AppendPayload(destination, chunk); err != nil {
			return nil, err
		}
	}
	return destination, nil
}
