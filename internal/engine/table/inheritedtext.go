package table

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
)

// A streamed segment keeps every fetched byte in memory. A compaction therefore does not fetch the large documents, URIs and metadata
// that its merges inherit from one. Their largeValue.data gives only their size, and the writer reads them one window at a time.
const (
	textWindowBytes = 16 << 20
	// Updated rows can be far apart, so a window is read by textReaderCount concurrent streams.
	textReaderCount = 32
)

func (s *openSegment) isStreamed() bool {
	_, isStreamed := s.file.(segment.StreamSource)
	return isStreamed
}

// listStreamedSegments returns nil outside a compaction.
func (v *version) listStreamedSegments() (segments []*openSegment) {
	for _, p := range v.getSegmentParts() {
		if v.borrowsVectors && p.segment.isStreamed() {
			segments = append(segments, p.segment)
		}
	}
	return segments
}

// hasStreamedMetadata reports whether the large metadata of row lies in a streamed segment, apart from its patches.
func (p *part) hasStreamedMetadata(row uint32) bool {
	source := p.segment
	if p.memtable != nil {
		source = p.memtable.findLargeValue(row, segment.ColumnMetadata).source
	}
	return source != nil && source.isStreamed()
}

// omitStreamedText removes from requests the values that are preloaded, or that streamedRows reads later.
func omitStreamedText(ctx context.Context, parts []part, requests []segment.RowRequest) error {
	for _, p := range parts {
		isRequested := func(request segment.RowRequest) bool { return request.Segment == p.segment.Indexed }
		if !p.segment.isStreamed() || !slices.ContainsFunc(requests, isRequested) {
			continue
		}
		if err := p.segment.FetchValueLocations(ctx); err != nil {
			return err
		}
		for index, request := range requests {
			for _, column := range valueColumns {
				_, isPreloaded := p.smallValues[valueKey{request.Row, column}]
				if isRequested(request) && (isPreloaded || len(p.getValue(request.Row, column)) >= minLargeValueBytes) {
					requests[index].Columns &^= column.GetMask()
				}
			}
		}
	}
	return nil
}

// inheritedText is one value of a window. row is that of the output.
type inheritedText struct {
	row    uint32
	column segment.Column
	source *openSegment
	data   []byte
}

// findStreamedText returns a value whose source is nil unless row inherits a document, URI or metadata from a streamed segment.
func (r *streamedRows) findStreamedText(row uint32, column segment.Column) largeValue {
	location := r.locations[row]
	if m := r.parts[location.partIndex].memtable; r.omitsStreamedText && m != nil && slices.Contains(valueColumns[:], column) {
		if value := m.findLargeValue(location.row, column); value.source != nil && value.source.isStreamed() {
			return value
		}
	}
	return largeValue{}
}

// readStreamedText returns a value that findStreamedText finds. Calls in ascending row order read each value once.
func (r *streamedRows) readStreamedText(row uint32, column segment.Column) (_ []byte, err error) {
	if len(r.window) == 0 || r.window[0].row != row || r.window[0].column != column {
		if r.window, err = r.readWindow(row, column); err != nil {
			return nil, err
		}
	}
	data := r.window[0].data
	r.window = r.window[1:]
	return data, nil
}

func (r *streamedRows) readWindow(row uint32, column segment.Column) (window []inheritedText, _ error) {
	for sizeBytes := 0; int(row) < len(r.locations) && sizeBytes < textWindowBytes; row++ {
		if value := r.findStreamedText(row, column); value.source != nil {
			window, sizeBytes = append(window, inheritedText{row: row, column: column, source: value.source}), sizeBytes+len(value.data)
		}
	}
	reads, ctx := errgroup.WithContext(r.ctx)
	for values := range slices.Chunk(window, (len(window)+textReaderCount-1)/textReaderCount) {
		reads.Go(func() error { return r.readTextValues(ctx, values) })
	}
	return window, reads.Wait()
}

func (r *streamedRows) readTextValues(ctx context.Context, values []inheritedText) (err error) {
	defer panics.Recover(&err)
	var stream *segment.ValueStream
	for index, value := range values {
		if stream == nil || value.source != values[index-1].source {
			if stream, err = value.source.OpenStream(ctx, value.source.file.(segment.StreamSource), textWindowBytes/textReaderCount); err != nil {
				return err
			}
		}
		id := r.compactedRows.GetValue(value.row, segment.ColumnID)
		sourceRow, isFound := value.source.FindRow(collection.HashRecordID(id), id)
		if !isFound {
			return errcode.Errorf(errcode.Internal, "id=%q is not in the segment from which it inherits column=%d", id, value.column)
		}
		data, err := stream.ReadValue(ctx, sourceRow, value.column)
		if err != nil {
			return err
		}
		if len(data) >= textWindowBytes/textReaderCount {
			values[index].data, stream = data, nil // The value keeps the stream's buffer.
		} else {
			values[index].data = bytes.Clone(data)
		}
	}
	return nil
}
