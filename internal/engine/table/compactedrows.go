package table

import (
	"context"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A compaction reads ahead from minReadaheadRowCount rows, while it reads rows in ascending order.
	minReadaheadRowCount, maxReadaheadRowCount = 256, 1 << 15
	// maxSkippedBytes is the gap up to which a download that continues costs less than the first byte of another.
	maxSkippedBytes = 2 << 20
)

// compactedRows is the segment.RowReader of a compaction. A failed read cancels ctx, which fails the compaction.
type compactedRows struct {
	ctx       context.Context
	abort     context.CancelCauseFunc
	hasFailed bool
	parts     []part
	locations []rowLocation
	// tombstoneOffsets continues the write offsets of locations.
	tombstoneOffsets []collection.Offset
	// reader has one column of the output rows from firstRow on.
	reader   rowReader
	firstRow int
	// lastValueBytes is the size of the last value from reader.
	lastValueBytes int
	metadataBuffer []byte
}

func (r *compactedRows) GetRowCount() int { return len(r.locations) }

func (r *compactedRows) GetInsertionOffset(row uint32) collection.Offset {
	location := r.locations[row]
	return r.parts[location.partIndex].getInsertionOffset(location.row)
}

// getWriteOffset is segment.Contents.GetWriteOffset.
func (r *compactedRows) getWriteOffset(row uint32) collection.Offset {
	if int(row) >= len(r.locations) {
		return r.tombstoneOffsets[int(row)-len(r.locations)]
	}
	location := r.locations[row]
	return r.parts[location.partIndex].getWriteOffset(location.row)
}

// GetValue returns metadata without its patches, which getMetadata adds.
func (r *compactedRows) GetValue(row uint32, column segment.Column) []byte {
	const rowsPerYield = 64
	if row%rowsPerYield == rowsPerYield-1 {
		overload.GetTimeSlice(r.ctx).YieldIfDue()
	}
	location := r.locations[row]
	if p := &r.parts[location.partIndex]; p.selectFileColumns(location.row, column.GetMask()) == 0 {
		return p.getValue(location.row, column)
	}
	if r.hasFailed {
		return nil
	}
	value, err := r.readValue(int(row), column)
	if err != nil {
		r.abort(err)
		r.hasFailed = true
	}
	r.lastValueBytes = len(value)
	return value
}

func (r *compactedRows) readValue(row int, column segment.Column) ([]byte, error) {
	reader := &r.reader
	if reader.columns != column.GetMask() || row < r.firstRow+reader.nextRow-1 || row >= r.firstRow+len(reader.rows) {
		endRow := min(row+r.chooseReadahead(row, column), len(r.locations))
		reader.setLocations(r.parts, r.locations[row:endRow])
		r.firstRow = row
		if err := reader.locateRows(r.ctx, column.GetMask()); err != nil {
			return nil, err
		}
	}
	for r.firstRow+reader.nextRow <= row {
		if _, err := reader.readNextRow(r.ctx); err != nil {
			return nil, err
		}
	}
	return reader.current.values[column], nil
}

// chooseReadahead returns the number of rows to read from row on. The writer reads every column in order, but the
// build of a vector index also takes samples.
func (r *compactedRows) chooseReadahead(row int, column segment.Column) int {
	if column != segment.ColumnVector {
		return maxReadaheadRowCount
	}
	previousEnd := r.firstRow + len(r.reader.rows)
	if r.reader.columns != column.GetMask() || row < previousEnd {
		return minReadaheadRowCount
	}
	maxSkippedCount := 0
	if r.reader.values.HasDownloaded() {
		maxSkippedCount = maxSkippedBytes / max(1, r.lastValueBytes)
	}
	for _, skipped := range r.locations[previousEnd:row] {
		if r.parts[skipped.partIndex].selectFileColumns(skipped.row, column.GetMask()) != 0 {
			maxSkippedCount--
		}
		if maxSkippedCount < 0 {
			return 1
		}
	}
	return min(2*(row-r.firstRow), maxReadaheadRowCount)
}

// getMetadata is segment.Contents.GetMetadata.
func (r *compactedRows) getMetadata(row uint32) record.PatchedMetadata {
	location := r.locations[row]
	base, patches := r.GetValue(row, segment.ColumnMetadata), r.parts[location.partIndex].getPatches(location.row)
	if len(patches) != 1 || len(base)+len(patches[0]) > maxCopiedBytes {
		return record.PatchedMetadata{Base: base, Patches: patches}
	}
	// This merge allocates nothing, unlike an iteration over patched fields.
	merged := record.MergeRecord(&record.Record{Metadata: base}, &record.Record{Metadata: patches[0]}, r.metadataBuffer)
	if merged.Metadata != nil {
		r.metadataBuffer = merged.Metadata
	}
	return record.PatchedMetadata{Base: merged.Metadata}
}
