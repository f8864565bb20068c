package segment

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sort"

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
	file    *blockFile
	entries []uint64
	// firstEntry and lastEntry are copies, which need no verification.
	firstEntry, lastEntry uint64
	// bucketStarts[(hash - first hash) >> bucketShift] is the first entry of a bucket of 4 to 16 entries.
	bucketStarts []uint32
	bucketShift  int
	// overflowEntries holds the rows of the buckets above maxScannedBucketLength, sorted by their hash with overflowSeed.
	overflowEntries []uint64
}

func makeIDEntry(hash uint64, row uint32) uint64 { return hash>>32<<32 | uint64(row) }

// openIndex reports whether entries are ascending and name valid rows.
func (x *idIndex) openIndex(file *blockFile, entries []uint64) bool {
	if x.file, x.entries = file, entries; len(entries) > 0 {
		x.firstEntry, x.lastEntry = entries[0], entries[len(entries)-1]
	}
	for index, entry := range entries {
		if int(uint32(entry)) >= len(entries) || (index > 0 && entry <= entries[index-1]) {
			return false
		}
	}
	if len(entries) < minBucketedEntryCount {
		return true
	}
	firstHash := entries[0] >> 32
	hashSpan := entries[len(entries)-1]>>32 - firstHash
	x.bucketShift = max(0, bits.Len64(hashSpan)-bits.Len(uint(len(entries)/8)))
	x.bucketStarts = make([]uint32, hashSpan>>x.bucketShift+2)
	for _, entry := range entries {
		x.bucketStarts[(entry>>32-firstHash)>>x.bucketShift+1]++
	}
	for bucket := 1; bucket < len(x.bucketStarts); bucket++ {
		x.bucketStarts[bucket] += x.bucketStarts[bucket-1]
	}
	return true
}

// indexOverflowingBuckets fills overflowEntries. The IDs must have been fetched.
func (s *Indexed) indexOverflowingBuckets() {
	x := &s.ids
	for bucket := 1; bucket < len(x.bucketStarts); bucket++ {
		if entries := x.entries[x.bucketStarts[bucket-1]:x.bucketStarts[bucket]]; len(entries) > maxScannedBucketLength {
			for _, entry := range entries {
				row := uint32(entry)
				x.overflowEntries = append(x.overflowEntries, makeIDEntry(maphash.Bytes(overflowSeed, s.GetValue(row, ColumnID)), row))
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

// findEntries returns the entries whose high 32 bits equal those of hash, unless their bucket has overflowed.
func (x *idIndex) findEntries(hash uint64) (_ []uint64, hasOverflowed bool) {
	entries, firstEntry := x.entries, makeIDEntry(hash, 0)
	var start int
	if x.bucketStarts == nil {
		start, _ = slices.BinarySearch(reverifyValues(x.file, entries), firstEntry)
	} else {
		bucket := (hash>>32 - x.firstEntry>>32) >> x.bucketShift
		if bucket >= uint64(len(x.bucketStarts)-1) {
			return nil, false
		}
		if entries = entries[x.bucketStarts[bucket]:x.bucketStarts[bucket+1]]; len(entries) > maxScannedBucketLength {
			return nil, true
		}
		entries = reverifyValues(x.file, entries)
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

// selectEntries returns the entries in hashes.
func (x *idIndex) selectEntries(hashes collection.HashRange) []uint64 {
	findPrefix := func(prefix uint64) int {
		return sort.Search(len(x.entries), func(index int) bool {
			return reverifyValues(x.file, x.entries[index:index+1])[0]>>(64-hashes.Bits) >= prefix
		})
	}
	return reverifyValues(x.file, x.entries[findPrefix(uint64(hashes.Prefix)):findPrefix(uint64(hashes.Prefix)+1)])
}

// FindRow returns the row of id, whose collection.HashRecordID is hash. A tombstone is not found.
func (s *Indexed) FindRow(hash uint64, id []byte) (row uint32, isFound bool) {
	row, isFound = s.FindRowOrTombstone(hash, id)
	return row, isFound && int(row) < s.directory.rowCount
}

// FindRowOrTombstone is FindRow that also finds a tombstone, whose number is GetRowCount or more.
func (s *Indexed) FindRowOrTombstone(hash uint64, id []byte) (row uint32, isFound bool) {
	entries, hasOverflowed := s.ids.findEntries(hash)
	if hasOverflowed {
		entries = s.ids.findOverflowEntries(id)
	}
	for _, entry := range entries {
		if row := uint32(entry); bytes.Equal(s.GetValue(row, ColumnID), id) {
			return row, true
		}
	}
	return 0, false
}

// maxPreloadCount lookups touch 8 KiB, which stays in the L1 cache.
const maxPreloadCount = 64

// AppendCandidates appends the indexes of those hashes that may have a row or a tombstone. Its loads are independent,
// so their cache misses overlap, unlike those of consecutive calls of FindRowOrTombstone.
func (s *Indexed) AppendCandidates(destination []uint32, hashes []uint64) []uint32 {
	x := &s.ids
	if len(x.entries) == 0 {
		return destination
	}
	firstHash, lastIndex := x.entries[0]>>32, len(x.entries)-1
	var starts [maxPreloadCount]uint64
	for base := 0; base < len(hashes); base += maxPreloadCount {
		chunk := hashes[base:min(base+maxPreloadCount, len(hashes))]
		if x.bucketStarts != nil {
			for index, hash := range chunk {
				starts[index] = uint64(x.bucketStarts[min((hash>>32-firstHash)>>x.bucketShift, uint64(len(x.bucketStarts)-1))])
			}
			for index, start := range starts[:len(chunk)] {
				starts[index] = x.entries[min(int(start), lastIndex)] ^ x.entries[min(int(start)+7, lastIndex)]
			}
		}
		for index, hash := range chunk {
			if entries, hasOverflowed := x.findEntries(hash); hasOverflowed || len(entries) > 0 {
				destination = append(destination, uint32(base+index))
			}
		}
	}
	return destination
}

// IterateShadowedRows yields the rows in hashes whose ID has a row or a tombstone in newer. Its cost follows
// the smaller of the two segments.
func (s *Indexed) IterateShadowedRows(newer *Indexed, hashes collection.HashRange) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		isOlderSmaller := len(s.ids.entries) < len(newer.ids.entries)
		scanned, probed := newer, s
		if isOlderSmaller {
			scanned, probed = s, newer
		}
		for _, scannedEntry := range scanned.ids.selectEntries(hashes) {
			probedEntries, hasOverflowed := probed.ids.findEntries(scannedEntry)
			if hasOverflowed {
				probedEntries = probed.ids.findOverflowEntries(scanned.GetValue(uint32(scannedEntry), ColumnID))
			}
			for _, probedEntry := range probedEntries {
				row, newerRow := uint32(probedEntry), uint32(scannedEntry)
				if isOlderSmaller {
					row, newerRow = newerRow, row
				}
				if int(row) < s.directory.rowCount && s.hasEqualID(row, newer, newerRow) && !yield(row) {
					return
				}
			}
		}
	}
}

// hasEqualID compares two rows whose hashes are equal. Damage would make equal IDs differ, so only that result is verified.
func (s *Indexed) hasEqualID(row uint32, other *Indexed, otherRow uint32) bool {
	id := s.getUnverifiedID(row)
	return len(id) > 0 && bytes.Equal(id, other.getUnverifiedID(otherRow)) || bytes.Equal(s.GetValue(row, ColumnID), other.GetValue(otherRow, ColumnID))
}

func (s *Indexed) getUnverifiedID(row uint32) []byte {
	ends := s.locateEnds(row, ColumnID)
	location, _ := s.decodeEnds(row, ColumnID, s.file.body[ends.position:][:ends.length])
	return s.file.body[location.position:][:location.length]
}

// HasRowsOutside reports whether the ID hash of a row or a tombstone is not in hashes.
func (s *Indexed) HasRowsOutside(hashes collection.HashRange) bool {
	return len(s.ids.entries) > 0 && (!hashes.ContainsHash(s.ids.firstEntry) || !hashes.ContainsHash(s.ids.lastEntry))
}

// IterateRowsOutside yields the rows whose ID hash is not in hashes.
func (s *Indexed) IterateRowsOutside(hashes collection.HashRange) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if !s.HasRowsOutside(hashes) {
			return
		}
		for _, entry := range reverifyValues(&s.file, s.ids.entries) {
			if row := uint32(entry); !hashes.ContainsHash(entry) && int(row) < s.directory.rowCount && !yield(row) {
				return
			}
		}
	}
}

// IterateTombstones yields the deleted IDs. They alias the segment.
func (s *Indexed) IterateTombstones() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for row := s.directory.rowCount; row < s.directory.countValues(ColumnID); row++ {
			if !yield(s.GetValue(uint32(row), ColumnID)) {
				return
			}
		}
	}
}
