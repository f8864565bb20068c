package segment

import (
	"encoding/binary"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
)

// sectionCoveringIndex has an entry for each posting of one field, in the order of the postings, so a search among the
// rows of one value reads one range. Its parameter is the name of that field.
// See journal/decisions/covering-index.md.
//
//	entries      the flat record of the row (see index.FlatCodes)
//	             uint32 foldSortKey, uint64 entry of the ID index, uint64 insertion offset
//	             per column from ColumnDocument to ColumnID: the start and the end of the value, as in its column ends
//	             uint32 CRC-32C, like that of a value
//	quantizer    index.FlatCodes.Quantizer
//	key fences   uint64: the sort key of every keyFenceInterval-th entry
//	ID fences    uint64: every idFenceInterval-th entry of the ID index
//
// sectionSeededCoveringIndex replaces it from version.ScaleOut. Its quantizer has a rotation seed.
const sectionCoveringIndex, sectionSeededCoveringIndex sectionType = 6, 8

const (
	keyFenceInterval, idFenceInterval = 64, 512
	// entryKeyBytes is the size of the three integers that follow the flat record.
	entryKeyBytes = 4 + 8 + 8
)

// coveringSection has a zero entryCount in a segment without sectionCoveringIndex.
type coveringSection struct {
	extent
	kind                               sectionType
	fieldName                          string
	fieldNumber, entryCount, entrySize int
}

// getLocatorSize returns the size of the part of an entry that locates the value of column.
func (d *directory) getLocatorSize(column Column) int {
	return 2 * getEndSize(d.columns[column].values.length)
}

// resolveCoveringSection derives the other fields of d.covering from its fieldName. It returns the size of the section, or
// -1 if the segment cannot have it.
func (d *directory) resolveCoveringSection() (sizeBytes int) {
	c := &d.covering
	c.fieldNumber = slices.IndexFunc(d.fields, func(field fieldSection) bool { return field.name == c.fieldName })
	if c.fieldNumber < 0 || !d.hasValueChecksums || fieldClass(c.fieldName[0]) > classText {
		return -1
	}
	c.entryCount = d.fields[c.fieldNumber].postings.length / postingSize
	c.entrySize = index.GetFlatRecordSize(d.dimension) + entryKeyBytes + checksumSize
	for column := ColumnDocument; column <= ColumnID; column++ {
		c.entrySize += d.getLocatorSize(column)
	}
	return c.entryCount*c.entrySize + d.getQuantizerSize() +
		8*countFences(c.entryCount, keyFenceInterval) + 8*countFences(d.countValues(ColumnID), idFenceInterval)
}

func (d *directory) getQuantizerSize() int {
	return index.GetQuantizerSize(d.dimension, d.covering.kind == sectionSeededCoveringIndex)
}

func countFences(entryCount, interval int) int { return (entryCount + interval - 1) / interval }

// FindCoveredTerm returns an equality on the key of the covering index that every match of node satisfies, or nil.
func (s *Indexed) FindCoveredTerm(node *filter.Filter) (term *filter.Filter) {
	c := &s.directory.covering
	if c.entryCount == 0 {
		return nil
	}
	hasOtherClass := func(value record.Value) bool { return classifyScalar(value) != fieldClass(c.fieldName[0]) }
	node.VisitImpliedEqualities(func(leaf *filter.Filter) bool {
		if string(leaf.Key) == c.fieldName[1:] && !slices.ContainsFunc(leaf.Values, hasOtherClass) {
			term = leaf
		}
		return term == nil
	})
	return term
}

// LocateFlatRecords returns the entries of the ascending rows, which match term, a result of FindCoveredTerm. It fills
// positions, which has the length of rows. The result is zero if the postings of term are not loaded.
func (s *Indexed) LocateFlatRecords(term *filter.Filter, rows, positions []uint32) index.FlatRecords {
	// maxPostingsPerRow postings cost as much as one record at a random position.
	const maxPostingsPerRow = 256
	c := &s.directory.covering
	field, locatedCount, postingCount := s.fields[c.fieldNumber].Load(), 0, 0
	if field == nil {
		return index.FlatRecords{}
	}
	sortKeys := make([]uint64, 0, 8)
	for _, value := range term.Values {
		sortKeys = append(sortKeys, computeSortKey(classifyScalar(value), value))
	}
	slices.Sort(sortKeys)
	for _, sortKey := range slices.Compact(sortKeys) {
		start, end := field.findRun(sortKey)
		if postingCount += end - start; postingCount > maxPostingsPerRow*len(rows) {
			return index.FlatRecords{}
		}
		locatedCount += PostingRange{field, start, end}.locateRows(rows, positions)
	}
	if locatedCount != len(rows) {
		return index.FlatRecords{}
	}
	return index.FlatRecords{File: s.coveringEntries, Positions: positions}
}

// locateRows sets positions[i] to the position of the posting of rows[i] in the run r, and returns the number that it has set.
func (r PostingRange) locateRows(rows, positions []uint32) (locatedCount int) {
	nextIndex := 0
	for start, postedRows := range r.field.rows.iterateRanges(r.start, r.end) {
		for offset, row := range postedRows {
			if nextIndex < len(rows) && rows[nextIndex] < row {
				skippedCount, _ := slices.BinarySearch(rows[nextIndex:], row)
				nextIndex += skippedCount
			}
			if nextIndex < len(rows) && rows[nextIndex] == row {
				positions[nextIndex] = uint32(start + offset)
				nextIndex, locatedCount = nextIndex+1, locatedCount+1
			}
		}
	}
	return locatedCount
}

// foldSortKey keeps the sort keys of small integers distinct, whose low halves are zero.
func foldSortKey(sortKey uint64) uint32 { return uint32(sortKey * 0x9e3779b97f4a7c15 >> 32) }

// RowLocator is the part of an entry of the covering index that follows the flat record, without the checksum.
// One from FindPostedCandidates ends before the insertion offset.
type RowLocator []byte

func (l RowLocator) hasSortKey(sortKey uint64) bool {
	return binary.LittleEndian.Uint32(l) == foldSortKey(sortKey)
}
func (l RowLocator) getRow() uint32 { return binary.LittleEndian.Uint32(l[4:]) }

// GetHashPrefix returns that of the row's ID.
func (l RowLocator) GetHashPrefix() HashPrefix { return HashPrefix(binary.LittleEndian.Uint32(l[8:])) }

func (l RowLocator) getInsertionOffset() collection.Offset {
	return collection.Offset(binary.LittleEndian.Uint64(l[12:]))
}

// HashPrefix is the high half of a collection.HashRecordID.
type HashPrefix uint32

// ComputeHashPrefix returns the HashPrefix of id.
func ComputeHashPrefix(id []byte) HashPrefix { return HashPrefix(collection.HashRecordID(id) >> 32) }
