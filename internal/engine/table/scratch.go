package table

import (
	"sync"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
)

// scratch holds the temporary memory of one call. Its slices are empty when it is acquired.
type scratch struct {
	foldMeter       overload.Meter
	selectionSearch selectionSearch
	// findNearest is nil, or the method of selectionSearch.
	findNearest  findNearestFunc
	words        bumpAllocator[uint64]
	rows         bumpAllocator[uint32]
	selections   []rowSet
	hashes       []uint64
	terms        bumpAllocator[filterTerm]
	postings     []segment.PostingRange
	bytes        bumpAllocator[byte]
	reader       rowReader
	replacedRows []replacedRow
	operations   []stagedOperation
	successors   []int
	metadata     []byte
	cursors      []cursor
	locations    []rowLocation
	searchParts  []index.Part
	results      []index.Result
	// deferredSearchParts has the search parts that stand for deferred vectors, by their index.
	deferredSearchParts map[int]deferredSearchPart
	// meter is set by selectRows, and may be nil.
	meter *overload.Meter
	// allowsSuperset lets a filter select rows whose value only has the same sort key in a segment's postings.
	allowsSuperset bool
	// defersDeadRows lets a selection of all rows of a segment set rowSet.isDead instead of building a bitmap.
	defersDeadRows bool
	// These hold the lists that a resultEncoder has measured.
	resultLocations []rowLocation
	searchResults   []index.Result
	resultListEnds  []int
}

// maxRetainedValueBytes covers the metadata that a group of overwrites typically inherits.
const maxRetainedValueBytes = 4 << 20

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

// resetSlice empties values, and drops its references.
func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}

func (s *scratch) releaseScratch() {
	s.words.usedCount, s.rows.usedCount, s.successors = 0, 0, s.successors[:0]
	s.selections, s.meter, s.replacedRows = resetSlice(s.selections), nil, resetSlice(s.replacedRows)
	s.reader.reset()
	s.bytes.usedCount = 0
	if len(s.bytes.buffer) > maxRetainedValueBytes {
		s.bytes.buffer = nil
	}
	s.operations, s.cursors, s.searchParts = resetSlice(s.operations), resetSlice(s.cursors), resetSlice(s.searchParts)
	s.hashes, s.locations, s.results = s.hashes[:0], s.locations[:0], s.results[:0]
	s.resultLocations, s.searchResults, s.resultListEnds = s.resultLocations[:0], s.searchResults[:0], s.resultListEnds[:0]
	if cap(s.metadata) > maxArenaBlockSize {
		s.metadata = nil
	}
	s.allowsSuperset, s.defersDeadRows, s.deferredSearchParts = false, false, nil
	s.foldMeter.Context, s.selectionSearch = nil, selectionSearch{}
	scratchPool.Put(s)
}

// releasePlan frees all filterTerms.
func (s *scratch) releasePlan() {
	clear(s.terms.buffer[:s.terms.usedCount])
	s.terms.usedCount, s.postings = 0, resetSlice(s.postings)
}

type allocationMark struct{ wordCount, rowCount int }

func (s *scratch) markAllocations() allocationMark {
	return allocationMark{s.words.usedCount, s.rows.usedCount}
}

// freeAllocations frees the words and rows that were allocated after mark.
func (s *scratch) freeAllocations(mark allocationMark) {
	s.words.usedCount, s.rows.usedCount = mark.wordCount, mark.rowCount
}

// bumpAllocator returns slices that stay valid until the scratch is released.
type bumpAllocator[T any] struct {
	buffer    []T
	usedCount int
}

// allocateSlice returns a non-nil slice with undefined contents.
func (a *bumpAllocator[T]) allocateSlice(length int) []T {
	if a.buffer == nil || a.usedCount+length > len(a.buffer) {
		a.buffer, a.usedCount = make([]T, max(16, 2*(a.usedCount+length))), 0
	}
	a.usedCount += length
	return a.buffer[a.usedCount-length : a.usedCount : a.usedCount]
}
