package segment

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/nerola/logvec/internal/platform/wire"
)

// minSpanLength bounds the spans of a field to about half a byte per posting.
const minSpanLength = 32

// fieldIndex is a fetched field.
type fieldIndex struct {
	segment       *Indexed
	sortKeys      []uint64
	rows          []uint32
	hasCollisions bool
	// isScalar is set if a row has at most one posting.
	isScalar bool
	// spans partition the postings, and lastKeys holds the last sort key of each. They are on the heap, so a lookup reads
	// at most a few adjacent lines of sortKeys, which may have left the page cache, and none for a frequent value.
	spans    []postingSpan
	lastKeys []uint64

	rankOnce sync.Once
	ranks    *rankColumn
}

// postingSpan is one run of equal sort keys, or several runs that are shorter than minSpanLength.
type postingSpan struct {
	firstKey uint64
	end      int
}

func (s *Indexed) findField(class fieldClass, key []byte) (fieldNumber int, isFound bool) {
	var nameBuffer [32]byte
	name, fields := string(append(append(nameBuffer[:0], byte(class)), key...)), s.directory.fields
	return sort.Find(len(fields), func(index int) int { return strings.Compare(name, fields[index].name) })
}

func (s *Indexed) fetchField(ctx context.Context, fieldNumber int) (*fieldIndex, error) {
	if field := s.fields[fieldNumber].Load(); field != nil {
		return field, nil
	}
	section := &s.directory.fields[fieldNumber]
	startEpoch := StartEpoch()
	data, heapBytes, err := s.readPostings(ctx, section.postings)
	if err != nil {
		return nil, err
	}
	rowsPosition := len(data) / postingSize * 8
	field := &fieldIndex{
		segment: s, sortKeys: wire.CastFromBytes[uint64](data[:rowsPosition]), rows: wire.CastFromBytes[uint32](data[rowsPosition:]),
		hasCollisions: section.hasCollisions, isScalar: fieldClass(section.name[0]) != classElement,
	}
	if len(data) == 0 || len(data)%postingSize != 0 || int(slices.Max(field.rows)) >= s.directory.rowCount || !slices.IsSorted(field.sortKeys) {
		return nil, newCorruptionError(&s.file.entry, "malformed postings: field=%q size=%d", section.name, len(data))
	}
	field.buildSpans()
	s.VerifyUsedBlocks(startEpoch)
	if s.fields[fieldNumber].CompareAndSwap(nil, field) {
		s.fieldMemoryBytes.Add(int64(heapBytes + 16*cap(field.spans) + 8*cap(field.lastKeys)))
	}
	return s.fields[fieldNumber].Load(), nil
}

// readPostings returns a copy of heapBytes if the read bypasses the disk cache.
func (s *Indexed) readPostings(ctx context.Context, postings extent) (data []byte, heapBytes int, err error) {
	isBypassing, err := FetchOrBypass(ctx, func() error { return s.file.fetchExtents(ctx, postings) })
	if err != nil {
		return nil, 0, err
	}
	if !isBypassing || s.file.isFetched(postings) {
		return s.file.getBytes(postings), 0, nil
	}
	data, err = s.file.copyExtent(ctx, postings)
	return data, postings.position%blockSize + cap(data), err
}

func (f *fieldIndex) buildSpans() {
	spanLength := minSpanLength
	for start, end := 0, 0; start < len(f.sortKeys); start = end {
		sortKey := f.sortKeys[start]
		for end < len(f.sortKeys) && f.sortKeys[end] == sortKey {
			end++
		}
		if max(spanLength, end-start) >= minSpanLength {
			f.spans, f.lastKeys, spanLength = append(f.spans, postingSpan{firstKey: sortKey}), append(f.lastKeys, 0), 0
		}
		f.spans[len(f.spans)-1].end, f.lastKeys[len(f.spans)-1] = end, sortKey
		spanLength += end - start
	}
}

func (f *fieldIndex) getRows(start, end int) []uint32 {
	return reverifyValues(&f.segment.file, f.rows[start:end])
}

func (f *fieldIndex) getSortKey(position int) uint64 {
	return reverifyValues(&f.segment.file, f.sortKeys[position:position+1])[0]
}

// findRun returns the bounds of the postings whose sort key is sortKey.
func (f *fieldIndex) findRun(sortKey uint64) (start, end int) {
	spanIndex, _ := slices.BinarySearch(f.lastKeys, sortKey)
	if spanIndex > 0 {
		start = f.spans[spanIndex-1].end
	}
	if spanIndex == len(f.spans) || sortKey < f.spans[spanIndex].firstKey {
		return start, start
	}
	if end = f.spans[spanIndex].end; f.spans[spanIndex].firstKey == f.lastKeys[spanIndex] {
		return start, end
	}
	reverifyValues(&f.segment.file, f.sortKeys[start:end])
	for f.sortKeys[start] < sortKey {
		start++
	}
	for f.sortKeys[end-1] > sortKey {
		end--
	}
	return start, end
}
