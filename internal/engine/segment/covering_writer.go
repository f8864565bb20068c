package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// A value gains from a covering index if it has at least minCoveredRunLength rows, and at most one in
	// minRowsPerCoveredRow of the segment's. A search for a more frequent one scans the 1-bit codes.
	minCoveredRunLength, minRowsPerCoveredRow = 4, 64
	// From minOwnerCoveredRowCount rows, the values of a key with rankOwner may have fewer rows, because a search of a
	// collection that is not loaded has to open a segment without a covering index.
	minOwnerCoveredRowCount = 1 << 14
)

// keyRank estimates from its name how often queries filter on a key, because a compactor sees no query.
type keyRank uint8

const (
	rankOther keyRank = iota
	rankIdentifier
	rankScope
	rankOwner
)

func rankKey(key string) keyRank {
	key = strings.ToLower(key)
	stem, isIdentifier := strings.CutSuffix(key, "id")
	stem = strings.TrimRight(strings.TrimSuffix(strings.TrimSuffix(stem, "uu"), "name"), "_-. ")
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(stem, suffix) }
	switch {
	case slices.ContainsFunc([]string{"user", "owner", "customer"}, hasSuffix):
		return rankOwner
	case slices.ContainsFunc([]string{"agent", "tenant", "account", "org", "organization", "workspace", "namespace", "project"}, hasSuffix):
		return rankScope
	case isIdentifier:
		return rankIdentifier
	}
	return rankOther
}

// coveringBuilder collects the parts of sectionCoveringIndex while the other sections are written.
type coveringBuilder struct {
	// These describe the best field so far. postings is empty if there is none.
	fieldName  string
	rank       keyRank
	valueCount int
	postings   []posting

	codes            index.FlatCodes
	insertionOffsets []uint64
	// columnEnds holds a zero and then the ends section of each column.
	columnEnds [columnCount][]byte
}

// newCoveringBuilder returns nil if the segment cannot have a covering index.
func newCoveringBuilder(contents *Contents) *coveringBuilder {
	if !contents.allowsCoveringIndex() || contents.Rows.GetRowCount() < index.MinIndexedRowCount {
		return nil
	}
	return new(coveringBuilder)
}

func (b *coveringBuilder) hasField() bool { return b != nil && len(b.postings) > 0 }

func (b *coveringBuilder) setColumnEnds(column Column, ends []uint64, endSize int) {
	encoded := make([]byte, endSize*len(ends)+8)
	for row, end := range ends {
		binary.LittleEndian.PutUint64(encoded[endSize*(row+1):], end)
	}
	b.columnEnds[column] = encoded
}

// offerField selects a field if half of the rowCount rows gain from it. Among those it prefers the highest keyRank, then
// strings, and then the most values.
func (b *coveringBuilder) offerField(name string, sorted []posting, rowCount int) {
	if b == nil || fieldClass(name[0]) > classText || strings.HasPrefix(name[1:], "#") {
		return
	}
	rank, minRunLength, coveredCount, valueCount := rankKey(name[1:]), minCoveredRunLength, 0, 0
	if rank == rankOther && fieldClass(name[0]) == classNumber {
		return // Filters on times, scores and sizes are ranges.
	}
	if rank == rankOwner && rowCount >= minOwnerCoveredRowCount {
		minRunLength = 1
	}
	for start, end := 0, 0; start < len(sorted); start = end {
		for end < len(sorted) && sorted[end].sortKey == sorted[start].sortKey {
			end++
		}
		if runLength := end - start; minRunLength <= runLength && runLength*minRowsPerCoveredRow <= rowCount {
			coveredCount, valueCount = coveredCount+runLength, valueCount+1
		}
	}
	if 2*coveredCount >= rowCount &&
		(!b.hasField() || cmp.Or(cmp.Compare(rank, b.rank), cmp.Compare(name[0], b.fieldName[0]), valueCount-b.valueCount) > 0) {
		b.fieldName, b.rank, b.valueCount, b.postings = name, rank, valueCount, append(b.postings[:0], sorted...)
	}
}

// writeCoveringIndex follows writeIDIndex, whose entries are in w.integers.
func (w *indexedWriter) writeCoveringIndex(ctx context.Context) error {
	b, d := w.covering, &w.directory
	idEntries := make([]uint64, len(w.integers))
	for _, entry := range w.integers {
		idEntries[uint32(entry)] = entry
	}
	d.covering = coveringSection{extent: extent{position: w.output.bodySize}, kind: sectionCoveringIndex, fieldName: b.fieldName}
	if w.hasSeededCodes() {
		d.covering.kind = sectionSeededCoveringIndex
	}
	d.covering.length = d.resolveCoveringSection()
	recordSize, fences := index.GetFlatRecordSize(d.dimension), []uint64(nil)
	var entry []byte
	for postings := range slices.Chunk(b.postings, keyFenceInterval) {
		if err := overload.YieldProcessor(ctx); err != nil {
			return err
		}
		fences = append(fences, postings[0].sortKey)
		for _, current := range postings {
			vector.Prefetch(b.codes.Records[int(current.row)*recordSize:][:recordSize])
		}
		for _, current := range postings {
			entry = append(entry[:0], b.codes.Records[int(current.row)*recordSize:][:recordSize]...)
			entry = wire.AppendUint64(wire.AppendUint32(entry, foldSortKey(current.sortKey)), idEntries[current.row])
			entry = wire.AppendUint64(entry, b.insertionOffsets[current.row])
			for column := ColumnDocument; column <= ColumnID; column++ {
				size := d.getLocatorSize(column)
				entry = append(entry, b.columnEnds[column][int(current.row)*size/2:][:size]...)
			}
			checksum := wire.UpdateChecksum(getInitialChecksum(d.checksumSalt, w.output.bodySize), entry)
			entry = binary.LittleEndian.AppendUint32(entry, checksum)
			w.output.writeBytes(entry)
		}
	}
	w.output.writeBytes(b.codes.Quantizer)
	w.output.writeBytes(wire.CastToBytes(appendIDFences(fences, w.integers)))
	return nil
}

func appendIDFences(fences, idEntries []uint64) []uint64 {
	for entries := range slices.Chunk(idEntries, idFenceInterval) {
		fences = append(fences, entries[0])
	}
	return fences
}
