package segment

import (
	"context"
	"slices"
	"unsafe"
)

// maxSkippedBytes is the gap up to which reading on costs less than the first byte of another request.
const maxSkippedBytes = 2 << 20

// MaxReadPaddingBytes is what the alignment to blocks adds to a range at most.
const MaxReadPaddingBytes = 2 * blockSize

// StreamSource is a Source that can also read a range without keeping it.
type StreamSource interface {
	ReadRange(ctx context.Context, position int64, destination []byte) error
}

// ValueStream reads the values of a segment through one buffer, so it needs no room for their columns. Its readahead
// doubles while rows are read in ascending order. It is not safe for concurrent use.
type ValueStream struct {
	segment           *Indexed
	source            StreamSource
	maxReadaheadBytes int
	// buffer holds whole verified blocks, from position in the body.
	buffer   []byte
	position int
}

// OpenStream fetches the sections that locate values. source must hold the same bytes as the segment's Source.
func (s *Indexed) OpenStream(ctx context.Context, source StreamSource, maxReadaheadBytes int) (*ValueStream, error) {
	return &ValueStream{segment: s, source: source, maxReadaheadBytes: maxReadaheadBytes}, s.FetchValueLocations(ctx)
}

// FetchValueLocations gives every result of GetValue its true length, but not its contents.
func (s *Indexed) FetchValueLocations(ctx context.Context) error {
	var ends [columnCount]extent
	for column := range ends {
		ends[column] = s.directory.columns[column].ends
	}
	return s.file.fetchExtents(ctx, ends[:]...)
}

// ReadValue has the result of Indexed.GetValue, which is valid until the next call.
func (v *ValueStream) ReadValue(ctx context.Context, row uint32, column Column) ([]byte, error) {
	location, isValid := v.segment.locateValue(row, column)
	if !isValid {
		return nil, v.segment.newValueError(row, column)
	}
	if location.length == 0 {
		return nil, nil
	}
	if location.position < v.position || location.position+location.length > v.position+len(v.buffer) {
		if err := v.fillBuffer(ctx, location, v.segment.directory.columns[column].values); err != nil {
			v.buffer = v.buffer[:0]
			return nil, err
		}
	}
	return column.removePresenceByte(v.buffer[location.position-v.position:][:location.length]), nil
}

// fillBuffer reads the blocks of value, and following blocks of its section.
func (v *ValueStream) fillBuffer(ctx context.Context, value, section extent) error {
	file, readaheadBytes := &v.segment.file, 0
	if gapBytes := value.position - v.position - len(v.buffer); value.position >= v.position && gapBytes <= maxSkippedBytes {
		readaheadBytes = min(2*max(len(v.buffer), gapBytes), v.maxReadaheadBytes)
	}
	end := min(value.position+max(value.length, readaheadBytes), section.position+section.length)
	blocks := blockRange{file, value.position / blockSize, countBlocks(end)}
	window := blocks.getExtent()
	v.position, v.buffer = window.position, slices.Grow(v.buffer[:0], window.length)[:window.length]
	err := v.source.ReadRange(ctx, int64(window.position), v.buffer)
	for start := 0; start < window.length && err == nil; start += blockSize {
		err = verifyBlock(&file.entry, v.buffer[start:min(start+blockSize, window.length)], file.trailer, blocks.start+start/blockSize)
	}
	return err
}

// FindVectorRow returns the row for which GetValue has returned vector, or false if vector does not alias the segment.
func (s *Indexed) FindVectorRow(vector []byte) (uint32, bool) {
	section := s.directory.columns[ColumnVector].values
	position := uintptr(unsafe.Pointer(unsafe.SliceData(vector))) - uintptr(unsafe.Pointer(unsafe.SliceData(s.file.body))) - uintptr(section.position)
	if position >= uintptr(section.length) {
		return 0, false
	}
	return uint32(position / uintptr(4*s.directory.dimension)), true
}

// ReadVectors returns the verified vectors of the rows [firstRow, endRow) without keeping them. The result aliases buffer if
// that exceeds their size by MaxReadPaddingBytes.
func (s *Indexed) ReadVectors(ctx context.Context, source StreamSource, firstRow, endRow uint32, buffer []byte) ([]byte, error) {
	vectors, stream := s.locateVector(firstRow), ValueStream{segment: s, source: source, buffer: buffer}
	vectors.length *= int(endRow - firstRow)
	if err := stream.fillBuffer(ctx, vectors, vectors); err != nil {
		return nil, err
	}
	return stream.buffer[vectors.position-stream.position:][:vectors.length], nil
}
