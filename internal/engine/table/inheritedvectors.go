package table

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/panics"
)

// A compaction does not fetch the vectors that its merges inherit from a streamed segment. Its memtables hold only their
// addresses, and the writer reads them one window at a time.
const (
	vectorWindowBytes = 8 << 20
	// A request reads at most maxVectorRunBytes, and skips at most maxVectorGapBytes between two inherited vectors.
	maxVectorRunBytes, maxVectorGapBytes = 1 << 20, 32 << 10
)

// vectorWindow holds the inherited vectors of the output rows from firstRow.
type vectorWindow struct {
	firstRow uint32
	// vectors aliases buffer. It has nil for a row that inherits no streamed vector.
	vectors [][]byte
	buffer  []byte
}

// vectorRun is one request: the rows from firstRow to endRow of source.
type vectorRun struct {
	source           *openSegment
	firstRow, endRow uint32
	// sourceRows and windowIndexes are parallel, and name the inherited vectors.
	sourceRows, windowIndexes []uint32
}

// findStreamedVector returns nil unless row inherits its vector from a streamed segment.
func (r *streamedRows) findStreamedVector(row uint32) (source *openSegment, sourceRow uint32) {
	location := r.locations[row]
	if m := r.parts[location.partIndex].memtable; m != nil {
		for _, source := range r.streamedSegments {
			if sourceRow, isFound := source.FindVectorRow(m.getValue(location.row, segment.ColumnVector)); isFound {
				return source, sourceRow
			}
		}
	}
	return nil, 0
}

// readStreamedVector returns a vector that findStreamedVector finds. It is valid until the next call.
func (r *streamedRows) readStreamedVector(row uint32) ([]byte, error) {
	window := &r.vectorWindow
	if row < window.firstRow || int(row-window.firstRow) >= len(window.vectors) {
		if err := r.fillVectorWindow(row); err != nil {
			window.vectors = nil
			return nil, err
		}
	}
	return window.vectors[row-window.firstRow], nil
}

// planVectorRuns returns the requests for the output rows from firstRow to endRow, and the size of their buffers.
func (r *streamedRows) planVectorRuns(firstRow uint32, vectorBytes int) (runs []*vectorRun, endRow uint32, bufferBytes int) {
	lastRuns := map[*openSegment]*vectorRun{}
	for endRow = firstRow; int(endRow) < len(r.locations) && bufferBytes < vectorWindowBytes; endRow++ {
		source, sourceRow := r.findStreamedVector(endRow)
		if source == nil {
			continue
		}
		run := lastRuns[source]
		if run == nil || sourceRow < run.endRow || int(sourceRow-run.endRow)*vectorBytes > maxVectorGapBytes ||
			int(sourceRow+1-run.firstRow)*vectorBytes > maxVectorRunBytes {
			run = &vectorRun{source: source, firstRow: sourceRow, endRow: sourceRow}
			runs, lastRuns[source], bufferBytes = append(runs, run), run, bufferBytes+segment.MaxReadPaddingBytes
		}
		bufferBytes += int(sourceRow+1-run.endRow) * vectorBytes
		run.endRow, run.sourceRows, run.windowIndexes = sourceRow+1, append(run.sourceRows, sourceRow), append(run.windowIndexes, endRow-firstRow)
	}
	return runs, endRow, bufferBytes
}

func (r *streamedRows) fillVectorWindow(firstRow uint32) error {
	window, vectorBytes := &r.vectorWindow, len(r.compactedRows.GetValue(firstRow, segment.ColumnVector))
	runs, endRow, bufferBytes := r.planVectorRuns(firstRow, vectorBytes)
	window.firstRow, window.vectors, window.buffer = firstRow, make([][]byte, endRow-firstRow), slices.Grow(window.buffer, bufferBytes)
	reads, ctx := errgroup.WithContext(r.ctx)
	reads.SetLimit(textReaderCount)
	remaining := window.buffer[:bufferBytes]
	for _, run := range runs {
		runBytes := int(run.endRow-run.firstRow)*vectorBytes + segment.MaxReadPaddingBytes
		buffer := remaining[:runBytes:runBytes]
		remaining = remaining[runBytes:]
		reads.Go(func() error { return window.readRun(ctx, run, vectorBytes, buffer) })
	}
	return reads.Wait()
}

func (w *vectorWindow) readRun(ctx context.Context, run *vectorRun, vectorBytes int, buffer []byte) (err error) {
	defer panics.Recover(&err)
	data, err := run.source.ReadVectors(ctx, run.source.file.(segment.StreamSource), run.firstRow, run.endRow, buffer)
	if err != nil {
		return err
	}
	for index, sourceRow := range run.sourceRows {
		w.vectors[run.windowIndexes[index]] = data[int(sourceRow-run.firstRow)*vectorBytes:][:vectorBytes]
	}
	return nil
}
