package segment

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/wire"
)

// minSpanLength bounds the spans of a field to about half a byte per posting.
const minSpanLength = 32

// fieldIndex is a fetched field.
type fieldIndex struct {
	segment       *Indexed
	sortKeys      numberArray[uint64]
	rows          numberArray[uint32]
	hasCollisions bool
	// isScalar is set if a row has at most one posting.
	isScalar bool
	// spans partition the postings, and lastKeys holds the last sort key of each. They are on the heap, so a lookup reads
	// at most a few adjacent lines of sortKeys, which may have left the page cache, and none for a frequent value.
	spans    []postingSpan
	lastKeys []uint64
	// runCount is the number of distinct sort keys.
	runCount int

	rankOnce sync.Once
	hasRanks atomic.Bool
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
	if s.file.source != nil {
		release, err := acquireSlot(ctx, s.fieldLoaderSlots[fieldNumber])
		if err != nil {
			return nil, err
		}
		defer release()
		if field := s.fields[fieldNumber].Load(); field != nil {
			return field, nil
		}
	}
	section := &s.directory.fields[fieldNumber]
	field := &fieldIndex{
		segment: s, hasCollisions: section.hasCollisions, isScalar: fieldClass(section.name[0]) < classElement,
	}
	heapBytes, err := field.loadPostings(ctx, section.postings)
	if err != nil {
		return nil, err
	}
	size := section.postings.length
	if size == 0 || size%postingSize != 0 || !field.hasValidRows() || !field.buildSpans() {
		return nil, newCorruptionError(&s.file.entry, "malformed postings: field=%q size=%d", section.name, size)
	}
	if s.fields[fieldNumber].CompareAndSwap(nil, field) {
		s.fieldMemoryBytes.Add(int64(heapBytes + field.measureSpans()))
	}
	return s.fields[fieldNumber].Load(), nil
}

// PreloadFields loads the postings, the rank columns and the optional sections that reads have used in earlier, a segment of the same collection.
// A query would otherwise wait for that.
func (s *Indexed) PreloadFields(ctx context.Context, earlier *Indexed) error {
	for earlierNumber, section := range earlier.directory.fields {
		used := earlier.fields[earlierNumber].Load()
		if used == nil {
			continue
		}
		fieldNumber, isFound := s.findField(fieldClass(section.name[0]), []byte(section.name[1:]))
		if !isFound || !s.file.hasExtent(s.directory.fields[fieldNumber].postings) {
			continue
		}
		field, err := s.fetchField(ctx, fieldNumber)
		if err != nil {
			return err
		}
		if used.hasRanks.Load() {
			field.getRanks()
		}
	}
	return s.preloadOptionalSections(ctx, earlier)
}

// loadPostings sets sortKeys and rows. They take heapBytes if the disk cache is full.
func (f *fieldIndex) loadPostings(ctx context.Context, section extent) (heapBytes int, err error) {
	loaded, err := f.segment.file.loadBytes(ctx, section)
	if err == nil && loaded == nil {
		loaded, heapBytes = new(sectionBytes), section.length
		loaded.unverified, err = f.segment.file.downloadSection(ctx, section)
	}
	if keyBytes := section.length / postingSize * 8; err == nil {
		f.sortKeys = numberArray[uint64]{wire.CastFromBytes[uint64](loaded.unverified[:keyBytes]), loaded.mappedFile, loaded.position}
		f.rows = numberArray[uint32]{wire.CastFromBytes[uint32](loaded.unverified[keyBytes:]), loaded.mappedFile, loaded.position + keyBytes}
	}
	return heapBytes, err
}

func (f *fieldIndex) hasValidRows() bool {
	for _, rows := range f.rows.iterateRanges(0, f.rows.getLength()) {
		if int(slices.Max(rows)) >= f.segment.directory.rowCount {
			return false
		}
	}
	return true
}

// buildSpans returns false unless the sort keys ascend.
func (f *fieldIndex) buildSpans() bool {
	spanLength, runStart, runKey := minSpanLength, 0, f.sortKeys.readValue(0)
	endRun := func(end int) {
		if max(spanLength, end-runStart) >= minSpanLength {
			f.spans, f.lastKeys, spanLength = append(f.spans, postingSpan{firstKey: runKey}), append(f.lastKeys, 0), 0
		}
		f.spans[len(f.spans)-1].end, f.lastKeys[len(f.spans)-1] = end, runKey
		spanLength, runStart, f.runCount = spanLength+end-runStart, end, f.runCount+1
	}
	for start, sortKeys := range f.sortKeys.iterateRanges(0, f.sortKeys.getLength()) {
		for index, sortKey := range sortKeys {
			if sortKey < runKey {
				return false
			}
			if sortKey > runKey {
				endRun(start + index)
				runKey = sortKey
			}
		}
	}
	endRun(f.sortKeys.getLength())
	return true
}

func (f *fieldIndex) measureSpans() int { return 16*cap(f.spans) + 8*cap(f.lastKeys) }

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
	var buffer [2 * minSpanLength]uint64
	for _, key := range f.sortKeys.readRange(buffer[:], start, end) {
		if key < sortKey {
			start++
		} else if key > sortKey {
			end--
		}
	}
	return start, end
}
