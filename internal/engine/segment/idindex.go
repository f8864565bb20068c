package segment

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// minBucketedEntryCount is the size from which a bucket table beats a binary search.
const minBucketedEntryCount = 256

// maxScannedBucketLength is exceeded by IDs that a client has chosen to collide: collection.HashRecordID has no seed.
const maxScannedBucketLength = 64

var overflowSeed = maphash.MakeSeed()

// idIndex finds rows by the high 32 bits of their ID hash. Because the entries are sorted by hash, a
// hash range is contiguous, and a join of two segments reads both sequentially.
type idIndex struct {
	entries numberArray[uint64]
	// firstEntry and lastEntry are copies, which need no verification.
	firstEntry, lastEntry uint64
	// bucketStarts[(hash - first hash) >> bucketShift] is the first entry of a bucket of 4 to 16 entries.
	bucketStarts []uint32
	bucketShift  int
	// filter is set if entries are mapped.
	filter idFilter
	// overflowEntries holds the rows of the buckets above maxScannedBucketLength, sorted by their hash with overflowSeed.
	overflowEntries []uint64
}

func makeIDEntry(hash uint64, row uint32) uint64 { return hash>>32<<32 | uint64(row) }

// openIndex reports whether entries are ascending and name valid rows.
func (x *idIndex) openIndex(entries numberArray[uint64]) bool {
	x.entries = entries
	entryCount := entries.getLength()
	if entryCount == 0 {
		return true
	}
	x.firstEntry, x.lastEntry = entries.readValue(0), entries.readValue(entryCount-1)
	if x.lastEntry < x.firstEntry {
		return false
	}
	if entryCount >= minBucketedEntryCount || entries.mappedFile != nil {
		hashSpan := x.lastEntry>>32 - x.firstEntry>>32
		x.bucketShift = max(0, bits.Len64(hashSpan)-bits.Len(uint(entryCount/8)))
		x.bucketStarts = make([]uint32, hashSpan>>x.bucketShift+2)
	}
	if entries.mappedFile != nil {
		x.filter = newIDFilter(entryCount, x.firstEntry, x.lastEntry)
	}
	var previous uint64
	for startIndex, values := range x.entries.iterateRanges(0, entryCount) {
		for index, entry := range values {
			if int(uint32(entry)) >= entryCount || entry > x.lastEntry || startIndex+index > 0 && entry <= previous {
				return false
			}
			previous = entry
			if x.filter.words != nil {
				x.filter.addHash(entry)
			}
			if x.bucketStarts != nil {
				x.bucketStarts[x.findBucket(entry)+1]++
			}
		}
	}
	for bucket := 1; bucket < len(x.bucketStarts); bucket++ {
		x.bucketStarts[bucket] += x.bucketStarts[bucket-1]
	}
	return true
}

// findBucket returns at least len(bucketStarts)-1 for a hash outside all buckets.
func (x *idIndex) findBucket(hash uint64) uint64 {
	return (hash>>32 - x.firstEntry>>32) >> x.bucketShift
}

// indexOverflowingBuckets fills overflowEntries. The IDs must have been loaded.
func (s *Indexed) indexOverflowingBuckets() {
	x := &s.ids
	for bucket := 1; bucket < len(x.bucketStarts); bucket++ {
		if start, end := int(x.bucketStarts[bucket-1]), int(x.bucketStarts[bucket]); end-start > maxScannedBucketLength {
			var buffer [IDBufferSize]byte
			for _, entry := range x.entries.readRange(nil, start, end) {
				hash := maphash.Bytes(overflowSeed, s.ReadID(buffer[:], uint32(entry)))
				x.overflowEntries = append(x.overflowEntries, makeIDEntry(hash, uint32(entry)))
			}
		}
	}
	slices.Sort(x.overflowEntries)
}

// findOverflowEntries returns the entries that may have id, whose bucket has overflowed.
func (x *idIndex) findOverflowEntries(id []byte) []uint64 {
	hash := maphash.Bytes(overflowSeed, id)
	start, _ := slices.BinarySearch(x.overflowEntries, makeIDEntry(hash, 0))
	return selectLeadingEntries(x.overflowEntries[start:], hash)
}

// entryWindow holds a copy of the entries [start, end) of one mapped idIndex.
type entryWindow struct {
	start, end int
	// readsAhead is set if the hashes of consecutive lookups ascend in small steps.
	readsAhead bool
	entries    [maxScannedBucketLength]uint64
}

// readBucket returns the entries [start, end), of which there are at most maxScannedBucketLength.
func (x *idIndex) readBucket(window *entryWindow, start, end int) []uint64 {
	if x.entries.mappedFile == nil || start == end {
		return x.entries.unverified[start:end]
	}
	if start < window.start || end > window.end {
		window.start, window.end = start, end
		if window.readsAhead {
			window.end = min(start+len(window.entries), x.entries.getLength())
		}
		x.entries.readRange(window.entries[:], window.start, window.end)
	}
	return window.entries[start-window.start : end-window.start]
}

// findEntries returns the entries whose high 32 bits equal those of hash, unless their bucket has overflowed.
func (x *idIndex) findEntries(window *entryWindow, hash uint64) (entries []uint64, hasOverflowed bool) {
	start, firstEntry := 0, makeIDEntry(hash, 0)
	if x.bucketStarts == nil {
		entries = x.entries.unverified
		start, _ = slices.BinarySearch(entries, firstEntry)
	} else {
		bucket := x.findBucket(hash)
		if bucket >= uint64(len(x.bucketStarts)-1) || !x.filter.mayContainHash(hash) {
			return nil, false
		}
		bucketStart, bucketEnd := int(x.bucketStarts[bucket]), int(x.bucketStarts[bucket+1])
		if bucketEnd-bucketStart > maxScannedBucketLength {
			return nil, true
		}
		entries = x.readBucket(window, bucketStart, bucketEnd)
		for start < len(entries) && entries[start] < firstEntry {
			start++
		}
	}
	return selectLeadingEntries(entries[start:], hash), false
}

// selectLeadingEntries returns the prefix of entries whose high 32 bits equal those of hash.
func selectLeadingEntries(entries []uint64, hash uint64) []uint64 {
	end := 0
	for end < len(entries) && entries[end]>>32 == hash>>32 {
		end++
	}
	return entries[:end]
}

// findPrefix returns the index of the first entry whose high bitCount bits are at least prefix.
func (x *idIndex) findPrefix(prefix uint64, bitCount uint8) int {
	return sort.Search(x.entries.getLength(), func(index int) bool {
		return x.entries.readValue(index)>>(64-bitCount) >= prefix
	})
}

// FindRow returns the row of id, whose collection.HashRecordID is hash. A tombstone is not found.
func (s *Indexed) FindRow(hash uint64, id []byte) (row uint32, isFound bool) {
	row, isFound = s.FindRowOrTombstone(hash, id)
	return row, isFound && int(row) < s.directory.rowCount
}

// FindRowOrTombstone is FindRow that also finds a tombstone, whose number is GetRowCount or more.
func (s *Indexed) FindRowOrTombstone(hash uint64, id []byte) (row uint32, isFound bool) {
	var window entryWindow
	entries, hasOverflowed := s.ids.findEntries(&window, hash)
	if hasOverflowed {
		entries = s.ids.findOverflowEntries(id)
	}
	for _, entry := range entries {
		var buffer [IDBufferSize]byte
		if row := uint32(entry); bytes.Equal(s.ReadID(buffer[:], row), id) {
			return row, true
		}
	}
	return 0, false
}

// maxPreloadCount lookups touch 12 KiB, which stays in the L1 cache.
const maxPreloadCount = 32

// AppendCandidates appends the indexes of those hashes that may have a row or a tombstone. Its loads are independent,
// so their cache misses overlap, unlike those of consecutive calls of FindRowOrTombstone.
func (s *Indexed) AppendCandidates(destination []uint32, hashes []uint64) []uint32 {
	x := &s.ids
	var window entryWindow
	for base := 0; base < len(hashes); base += maxPreloadCount {
		batch := hashes[base:min(base+maxPreloadCount, len(hashes))]
		s.prefetchBuckets(batch)
		for index, hash := range batch {
			if entries, hasOverflowed := x.findEntries(&window, hash); hasOverflowed || len(entries) > 0 {
				destination = append(destination, uint32(base+index))
			}
		}
	}
	return destination
}

// prefetchBuckets starts loading the first chunk of the buckets of at most maxPreloadCount hashes into the CPU cache.
func (s *Indexed) prefetchBuckets(hashes []uint64) {
	x := &s.ids
	if x.bucketStarts == nil {
		return
	}
	starts := make([]uint32, 0, maxPreloadCount)
	for _, hash := range hashes {
		if x.filter.mayContainHash(hash) {
			starts = append(starts, x.bucketStarts[min(x.findBucket(hash), uint64(len(x.bucketStarts)-2))])
		}
	}
	for _, start := range starts {
		chunk := s.file.alignExtent(extent{x.entries.position + 8*int(start), 8}, chunkSize)
		vector.Prefetch(s.file.getUnverifiedBytes(chunk))
	}
}

// IterateShadowedRows yields the rows in hashes whose ID has a row or a tombstone in newer. Its cost follows
// the smaller of the two segments.
func (s *Indexed) IterateShadowedRows(newer *Indexed, hashes collection.HashRange) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		isOlderSmaller := s.ids.entries.getLength() < newer.ids.entries.getLength()
		scanned, probed := newer, s
		if isOlderSmaller {
			scanned, probed = s, newer
		}
		scanned.joinIDs(probed, hashes, func(scannedRow, row uint32) bool {
			if isOlderSmaller {
				row = scannedRow
			}
			return int(row) >= s.directory.rowCount || yield(row)
		})
	}
}

// joinIDs yields the rows or tombstones of s and probed that have the same ID in hashes.
func (s *Indexed) joinIDs(probed *Indexed, hashes collection.HashRange, yield func(row, probedRow uint32) bool) {
	const maxReadaheadRatio = 16
	window := entryWindow{readsAhead: probed.ids.entries.getLength() <= maxReadaheadRatio*s.ids.entries.getLength()}
	var idBuffer, probedIDBuffer [IDBufferSize]byte
	start := s.ids.findPrefix(uint64(hashes.Prefix), hashes.Bits)
	for _, entries := range s.ids.entries.iterateRanges(start, s.ids.findPrefix(uint64(hashes.Prefix)+1, hashes.Bits)) {
		for _, entry := range entries {
			probedEntries, hasOverflowed := probed.ids.findEntries(&window, entry)
			if len(probedEntries) == 0 && !hasOverflowed {
				continue
			}
			id := s.ReadID(idBuffer[:], uint32(entry))
			if hasOverflowed {
				probedEntries = probed.ids.findOverflowEntries(id)
			}
			for _, probedEntry := range probedEntries {
				probedRow := uint32(probedEntry)
				if bytes.Equal(id, probed.ReadID(probedIDBuffer[:], probedRow)) && !yield(uint32(entry), probedRow) {
					return
				}
			}
		}
	}
}

// HasRowsOutside reports whether the ID hash of a row or a tombstone is not in hashes.
func (s *Indexed) HasRowsOutside(hashes collection.HashRange) bool {
	return s.ids.entries.getLength() > 0 &&
		(!hashes.ContainsHash(s.ids.firstEntry) || !hashes.ContainsHash(s.ids.lastEntry))
}

// IterateRowsOutside yields the rows whose ID hash is not in hashes.
func (s *Indexed) IterateRowsOutside(hashes collection.HashRange) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if !s.HasRowsOutside(hashes) {
			return
		}
		for _, entries := range s.ids.entries.iterateRanges(0, s.ids.entries.getLength()) {
			for _, entry := range entries {
				if row := uint32(entry); !hashes.ContainsHash(entry) && int(row) < s.directory.rowCount && !yield(row) {
					return
				}
			}
		}
	}
}

// IterateTombstones yields the deleted IDs. They are valid as long as the segment.
func (s *Indexed) IterateTombstones() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for row := s.directory.rowCount; row < s.directory.countValues(ColumnID); row++ {
			if !yield(s.ReadID(nil, uint32(row))) {
				return
			}
		}
	}
}
