package mutation

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// MaxPatchedRecordCount is the record limit of one write.
	MaxPatchedRecordCount = 100_000
	maxPatchBatchBytes    = 128 << 20
)

// Patch changes the metadata of the records that match its Selector.
type Patch struct {
	Selector
	// Metadata is merged into each record. Increments has numbers, and none of the keys of Metadata.
	Metadata, Increments record.Metadata
}

// pendingPatch is a Patch with the result of its previous round.
type pendingPatch struct {
	*Patch
	coordinator *Coordinator
	target      Target
	// historyKey was read with the first offset.
	historyKey shardproto.HistoryKey
	// matchIDs is nil before the first round. It is right for the records that no batch from validOffset names.
	matchIDs    [][]byte
	validOffset collection.Offset
	// request holds matchBytes for matchIDs, which outlast the memory of their round.
	request    *overload.Request
	matchBytes int
}

// PatchMatches applies patch atomically, and returns the number of its matches.
func (c *Coordinator) PatchMatches(ctx context.Context, target Target, patch *Patch) (int, error) {
	codec, err := c.ReadCodec(ctx, target.Collection)
	if err != nil {
		return 0, err
	}
	pending := &pendingPatch{Patch: patch, coordinator: c, target: target, historyKey: codec.historyKey, request: overload.GetRequest(ctx)}
	if _, err := c.commitRequest(ctx, target, codec.headOffset, pending.computeWrite); err != nil {
		return 0, err
	}
	return len(pending.matchIDs), nil
}

func (p *pendingPatch) computeWrite(ctx context.Context, current *round) (write conditionalWrite, _ error) {
	reader, reference := p.coordinator.reader, p.target.Collection
	rows, err := p.readMatches(ctx, p.narrowSelector(ctx, current.ReadOffset))
	if err != nil {
		return write, err
	}
	ids := listIDs(rows)
	if len(ids) > MaxPatchedRecordCount {
		return write, errcode.Errorf(errcode.TooLarge,
			"the patch matches more than %d records; use a narrower filter", MaxPatchedRecordCount)
	}
	if err := p.retainMatches(ctx, ids, current.ReadOffset); err != nil {
		return write, err
	}
	if write.batch, err = p.encodeBatch(ctx, rows); err != nil {
		return write, err
	}
	write.key = copyKey(p.target.Key, len(p.matchIDs))
	if !current.isReserved {
		write.conflictKeys, err = listConflictKeys(ctx, reader, reference, p.Selector, p.matchIDs)
	}
	return write, err
}

// readMatches returns rows with at least the incremented keys. Its reads may see different states, because a write to a
// match after the round's offset is a conflict.
func (p *pendingPatch) readMatches(ctx context.Context, selector Selector) (table.Rows, error) {
	reader, reference := p.coordinator.reader, p.target.Collection
	rows, err := reader.ListMatches(ctx, reference, selector, MaxPatchedRecordCount+1)
	if errcode.GetCode(err) != errcode.TooLarge || selector.Include == 0 {
		return rows, err
	}
	selector.Include = 0
	if rows, err = reader.ListMatches(ctx, reference, selector, MaxPatchedRecordCount+1); err != nil || rows.CountRows() > MaxPatchedRecordCount {
		return rows, err
	}
	projection := table.Projection{MetadataKeys: map[string]bool{}, MaxBytes: maxPatchBatchBytes}
	for key := range p.Increments.IterateFields() {
		projection.MetadataKeys[string(key)] = true
	}
	projection.ReadRows = func(ctx context.Context, ids [][]byte) (table.Rows, error) {
		return reader.ListMatches(ctx, reference, Selector{IDs: ids, Include: table.IncludeMetadata}, table.NoLimit)
	}
	return projection.ReadInChunks(ctx, listIDs(rows))
}

// retainMatches makes copies of ids the matchIDs, so that those do not keep the rows of the round in memory.
func (p *pendingPatch) retainMatches(ctx context.Context, ids [][]byte, readOffset collection.Offset) error {
	idBytes := 0
	for _, id := range ids {
		idBytes += len(id)
	}
	if addedBytes := idBytes + sliceHeaderBytes*len(ids) - p.matchBytes; addedBytes > 0 {
		if err := p.request.ReserveMemory(ctx, addedBytes); err != nil {
			return err
		}
		p.matchBytes += addedBytes
	}
	arena := make([]byte, 0, idBytes)
	for index, id := range ids {
		arena = append(arena, id...)
		ids[index] = arena[len(arena)-len(id):]
	}
	p.matchIDs, p.validOffset = ids, readOffset
	return nil
}

// narrowSelector spares a later round the scan: only the previous matches and the records written since can match.
func (p *pendingPatch) narrowSelector(ctx context.Context, readOffset collection.Offset) Selector {
	selector := p.Selector
	if p.Increments != nil {
		selector.Include = table.IncludeMetadata
	}
	if selector.IDs != nil || p.matchIDs == nil || p.coordinator.mayHaveLeftHistory(ctx, p.target.Collection, p.historyKey) {
		return selector
	}
	offsets := collection.OffsetRange{Start: p.validOffset, End: readOffset}
	if changes := readChanges(ctx, p.coordinator.shards, p.target.Collection, offsets); changes != nil {
		selector.IDs = append(p.matchIDs, changes.listWrittenIDs(nil)...)
	}
	return selector
}

func (p *pendingPatch) encodeBatch(ctx context.Context, rows table.Rows) (batch []byte, err error) {
	const framingBytes, byteCost = 16, 4 * time.Nanosecond
	sizeBytes := framingBytes
	for _, id := range p.matchIDs {
		sizeBytes += framingBytes + len(id) + len(p.Metadata) + len(p.Increments)
	}
	if sizeBytes > maxPatchBatchBytes {
		return nil, errcode.Errorf(errcode.TooLarge, "the patch writes %d bytes to %d records, above the limit of %d",
			sizeBytes, len(p.matchIDs), maxPatchBatchBytes)
	}
	if err := overload.GetRequest(ctx).ReserveMemory(ctx, sizeBytes); err != nil {
		return nil, err
	}
	stepErr := overload.RunStep(ctx, time.Duration(sizeBytes+len(rows))*byteCost, func() {
		builder := record.StartBatch(make([]byte, 0, sizeBytes), record.OperationUpdate, nil)
		var sums, merged record.Metadata
		for row := range rows.IterateRows() {
			if sums, err = record.AppendSums(sums[:0], row.Metadata, p.Increments); err != nil {
				err = errcode.Errorf(errcode.InvalidArgument, "increment of record %.60q: %v", row.ID, err)
				return
			}
			merged = record.CombineMetadata(merged[:0], p.Metadata, sums)
			builder.AddRecord(&record.Record{ID: row.ID, Metadata: merged})
		}
		batch = builder.FinishBatch()
	})
	return batch, cmp.Or(stepErr, err)
}
