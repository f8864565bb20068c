package table

import (
	"context"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
)

// streamBufferBytes is the readahead of one compaction. Its inputs share it in proportion to their sizes.
const streamBufferBytes = 64 << 20

// streamedRows is the segment.RowReader of a compaction. It streams from the files that are a segment.StreamSource.
// A failed read cancels ctx, which fails the compaction.
type streamedRows struct {
	*compactedRows
	ctx   context.Context
	abort context.CancelCauseFunc
	// streams is parallel to parts. It has nil for a part whose values are fetched.
	streams []*segment.ValueStream
	// window holds the next results of readStreamedText.
	window       []inheritedText
	vectorWindow vectorWindow
}

// openRowReader is needed even if no part is streamed, because a row can inherit from a segment that is not a part.
func openRowReader(ctx context.Context, abort context.CancelCauseFunc, rows *compactedRows) (_ *streamedRows, err error) {
	sources, totalBytes := map[int]segment.StreamSource{}, uint64(0)
	for partIndex, input := range rows.parts {
		if input.segment == nil {
			continue
		}
		if source, isStreamed := input.segment.file.(segment.StreamSource); isStreamed {
			sources[partIndex], totalBytes = source, totalBytes+input.segment.entry.Length
		}
	}
	streams := make([]*segment.ValueStream, len(rows.parts))
	for partIndex, source := range sources {
		input := rows.parts[partIndex].segment
		readaheadBytes := int(streamBufferBytes * float64(input.entry.Length) / float64(totalBytes))
		if streams[partIndex], err = input.OpenStream(ctx, source, readaheadBytes); err != nil {
			return nil, err
		}
	}
	return &streamedRows{compactedRows: rows, ctx: ctx, abort: abort, streams: streams}, nil
}

// getMetadata is segment.Contents.GetMetadata.
func (r *streamedRows) getMetadata(row uint32) record.PatchedMetadata {
	if value := r.findStreamedText(row, segment.ColumnMetadata); value.source != nil {
		return record.PatchedMetadata{Base: r.GetValue(row, segment.ColumnMetadata), Patches: value.patches}
	}
	location := r.locations[row]
	if p := &r.parts[location.partIndex]; p.memtable != nil && p.getMetadataSize(location.row) >= minLargeValueBytes {
		return p.getLargeMetadata(location.row)
	}
	return record.PatchedMetadata{Base: r.GetValue(row, segment.ColumnMetadata)}
}

// GetValue returns metadata that is inherited from a streamed segment without its patches, which getMetadata adds.
func (r *streamedRows) GetValue(row uint32, column segment.Column) []byte {
	location := r.locations[row]
	stream, isInherited := r.streams[location.partIndex], r.findStreamedText(row, column).source != nil
	if column == segment.ColumnVector {
		source, _ := r.findStreamedVector(row)
		isInherited = source != nil
	}
	if stream == nil && !isInherited || column == segment.ColumnID {
		return r.compactedRows.GetValue(row, column)
	}
	if r.ctx.Err() != nil {
		return nil
	}
	var value []byte
	var err error
	switch {
	case !isInherited:
		value, err = stream.ReadValue(r.ctx, location.row, column)
	case column == segment.ColumnVector:
		value, err = r.readStreamedVector(row)
	default:
		value, err = r.readStreamedText(row, column)
	}
	if err != nil {
		r.abort(err)
	}
	return value
}
