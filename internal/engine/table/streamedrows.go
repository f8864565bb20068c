package table

import (
	"context"

	"github.com/nerola/logvec/internal/engine/segment"
)

// streamBufferBytes is the readahead of one compaction. Its inputs share it in proportion to their sizes.
const streamBufferBytes = 64 << 20

// streamedRows is the segment.RowReader of a compaction with inputs whose files are a segment.StreamSource.
// A failed read cancels ctx, which fails the compaction.
type streamedRows struct {
	*compactedRows
	ctx   context.Context
	abort context.CancelCauseFunc
	// streams is parallel to parts. It has nil for a part whose values are fetched.
	streams []*segment.ValueStream
}

// openRowReader returns rows itself if no part is streamed.
func openRowReader(ctx context.Context, abort context.CancelCauseFunc, rows *compactedRows) (_ segment.RowReader, err error) {
	sources, totalBytes := map[int]segment.StreamSource{}, uint64(0)
	for partIndex, input := range rows.parts {
		if input.segment == nil {
			continue
		}
		if source, isStreamed := input.segment.file.(segment.StreamSource); isStreamed {
			sources[partIndex], totalBytes = source, totalBytes+input.segment.entry.Length
		}
	}
	if len(sources) == 0 {
		return rows, nil
	}
	streams := make([]*segment.ValueStream, len(rows.parts))
	for partIndex, source := range sources {
		input := rows.parts[partIndex].segment
		readaheadBytes := int(streamBufferBytes * float64(input.entry.Length) / float64(totalBytes))
		if streams[partIndex], err = input.OpenStream(ctx, source, readaheadBytes); err != nil {
			return nil, err
		}
	}
	return &streamedRows{rows, ctx, abort, streams}, nil
}

func (r *streamedRows) GetValue(row uint32, column segment.Column) []byte {
	location := r.locations[row]
	stream := r.streams[location.partIndex]
	if stream == nil || column == segment.ColumnID {
		return r.compactedRows.GetValue(row, column)
	}
	if r.ctx.Err() != nil {
		return nil
	}
	value, err := stream.ReadValue(r.ctx, location.row, column)
	if err != nil {
		r.abort(err)
	}
	return value
}
