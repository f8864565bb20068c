package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// ErrNoExcerpt reports a search that needs the loaded segments: no covering index serves it, or it would read too much.
var ErrNoExcerpt = errors.New("the search cannot be answered from excerpts of the segments")

// ExcerptBuilder copies a few rows and tombstones of a large segment into a small one, an excerpt. It reads only the
// directory, parts of the covering index, and those rows. It is not safe for concurrent use, and its caller needs
// pagefault.Recover.
type ExcerptBuilder struct {
	// segment has only its directory.
	segment             *Indexed
	quantizer           []byte
	keyFences, idFences []uint64
	// rows holds the added rows and tombstones by their numbers.
	rows       map[uint32]*excerptRow
	valueBytes int
}

type excerptRow struct {
	values          [columnCount][]byte
	insertionOffset collection.Offset
}

// OpenExcerptBuilder returns a builder without rows, usually after one request. source must outlive it.
func OpenExcerptBuilder(ctx context.Context, entry *collection.Segment, source Source) (*ExcerptBuilder, error) {
	fenceBytes := 8 * (int(entry.RowCount)/keyFenceInterval + int(entry.RowCount+entry.TombstoneCount)/idFenceInterval)
	s, err := openEnvelope(ctx, entry, source, fenceBytes+blockSize)
	if err != nil {
		return nil, err
	}
	b := &ExcerptBuilder{segment: s, rows: map[uint32]*excerptRow{}}
	readExtent := func(e extent) ([]byte, error) { return b.readExtent(ctx, e) }
	if err := s.readDirectory(readExtent); err != nil || s.directory.covering.entryCount == 0 {
		return b, err
	}
	c := &s.directory.covering
	entryBytes, quantizerSize := c.entryCount*c.entrySize, s.directory.getQuantizerSize()
	summary, err := readExtent(extent{c.position + entryBytes, c.length - entryBytes})
	if err != nil {
		return nil, err
	}
	fences, keyFenceCount := wire.CastFromBytes[uint64](bytes.Clone(summary[quantizerSize:])), countFences(c.entryCount, keyFenceInterval)
	b.quantizer, b.keyFences, b.idFences = bytes.Clone(summary[:quantizerSize]), fences[:keyFenceCount], fences[keyFenceCount:]
	return b, nil
}

func (b *ExcerptBuilder) requestExtent(e extent) ValueRequest {
	return ValueRequest{Segment: b.segment, Column: columnPlainRecord, location: e}
}

func (b *ExcerptBuilder) readExtent(ctx context.Context, e extent) (data []byte, err error) {
	err = b.visitValues(ctx, []ValueRequest{b.requestExtent(e)}, func(_ int, value []byte) { data = bytes.Clone(value) })
	return data, err
}

func (b *ExcerptBuilder) visitValues(ctx context.Context, requests []ValueRequest, visit func(int, []byte)) error {
	r := acquireColumnReader(false)
	defer r.releaseReader()
	return r.VisitValues(ctx, requests, visit)
}

// FindCoveredTerm is Indexed.FindCoveredTerm.
func (b *ExcerptBuilder) FindCoveredTerm(node *filter.Filter) *filter.Filter {
	return b.segment.FindCoveredTerm(node)
}

// FindPostedCandidates is FindCandidates for the only value of an equality without a covering index. It has no bounds on
// the distances. It fetches the IDs and the positions of all values, so AddRows then takes one round.
func (b *ExcerptBuilder) FindPostedCandidates(ctx context.Context, term *filter.Filter) (candidates []Candidate, _ error) {
	s, d, class := b.segment, &b.segment.directory, classifyScalar(term.Values[0])
	fieldNumber, isFound := s.findField(class, term.Key)
	if !isFound && (d.hasAllFields || d.rowCount == 0) {
		return nil, nil
	} else if !isFound {
		return nil, ErrNoExcerpt
	}
	postings, idPosition := d.fields[fieldNumber].postings, d.columns[ColumnID].values.position
	lookupSections := extent{idPosition, max(0, d.idIndex.getEnd()-idPosition)}
	if err := s.file.fetchExtents(ctx, postings, lookupSections, d.columns[ColumnDocument].ends, d.columns[ColumnMetadata].ends); err != nil {
		return nil, err
	}
	idEntries, err := b.readExtent(ctx, d.idIndex)
	if err != nil {
		return nil, err
	}
	b.idFences = appendIDFences(nil, wire.CastFromBytes[uint64](idEntries))
	rows, err := b.readPostedRows(ctx, postings, computeSortKey(class, term.Values[0]))
	if err != nil {
		return nil, err
	}
	err = s.visitColumn(ctx, rows, ColumnID, func(index int, id []byte) {
		locator := wire.AppendUint64(wire.AppendUint32(nil, 0), makeIDEntry(collection.HashRecordID(id), rows[index]))
		candidates = append(candidates, Candidate{locator, math.Inf(-1), math.NaN()})
	})
	return candidates, err
}

func (b *ExcerptBuilder) readPostedRows(ctx context.Context, postings extent, sortKey uint64) ([]uint32, error) {
	data, err := b.readExtent(ctx, postings)
	if err != nil {
		return nil, err
	}
	postingCount := len(data) / postingSize
	sortKeys := wire.CastFromBytes[uint64](data[:8*postingCount])
	start, _ := slices.BinarySearch(sortKeys, sortKey)
	end := start + sort.Search(postingCount-start, func(offset int) bool { return sortKeys[start+offset] > sortKey })
	rows := wire.CastFromBytes[uint32](data[8*postingCount:][:4*postingCount])[start:end]
	if len(rows) > 0 && int(slices.Max(rows)) >= b.segment.directory.rowCount {
		return nil, b.segment.newValueError(slices.Max(rows), ColumnID)
	}
	return rows, nil
}

// findFencedRange returns a range of the entryCount sorted entries that includes all from first to last.
func findFencedRange(fences []uint64, interval, entryCount int, first, last uint64) (start, end int) {
	firstFence, _ := slices.BinarySearch(fences, first)
	endFence := sort.Search(len(fences), func(index int) bool { return fences[index] > last })
	return max(firstFence-1, 0) * interval, min(endFence*interval, entryCount)
}

// Candidate is a row that may have the value of a search.
type Candidate struct {
	RowLocator
	// These are the results of index.FlatScorer.BoundDistance.
	MinDistance, EstimatedDistance float64
}

func (b *ExcerptBuilder) findEntries(value record.Value) (sortKey uint64, start, end int) {
	sortKey = computeSortKey(classifyScalar(value), value)
	start, end = findFencedRange(b.keyFences, keyFenceInterval, b.segment.directory.covering.entryCount, sortKey, sortKey)
	return sortKey, start, end
}

// EstimateCandidateCount returns the number of entries that FindCandidates reads.
func (b *ExcerptBuilder) EstimateCandidateCount(value record.Value) int {
	_, start, end := b.findEntries(value)
	return end - start
}

// FindCandidates returns a superset of the rows whose covered key has value.
func (b *ExcerptBuilder) FindCandidates(ctx context.Context, value record.Value, query []float32) ([]Candidate, error) {
	d := &b.segment.directory
	sortKey, start, end := b.findEntries(value)
	if len(query) != d.dimension {
		return nil, ErrNoExcerpt
	}
	scorer, recordSize := index.NewFlatScorer(d.space, b.quantizer, query), index.GetFlatRecordSize(d.dimension)
	if scorer == nil {
		return nil, ErrNoExcerpt
	}
	requests := make([]ValueRequest, end-start)
	for index := range requests {
		requests[index] = b.segment.coveringEntries.requestRecord(uint32(start + index))
	}
	var candidates []Candidate
	err := b.visitValues(ctx, requests, func(_ int, entry []byte) {
		if locator := RowLocator(entry[recordSize:]); locator.hasSortKey(sortKey) {
			minDistance, estimatedDistance := scorer.BoundDistance(entry[:recordSize])
			candidates = append(candidates, Candidate{slices.Clone(locator), minDistance, estimatedDistance})
		}
	})
	return candidates, err
}

// AddRows adds the rows of locators, and every row and tombstone whose ID has one of prefixes. That takes one round of
// requests, and two more if a prefix finds a further row. It must follow FindCandidates or FindPostedCandidates.
func (b *ExcerptBuilder) AddRows(ctx context.Context, locators []RowLocator, prefixes []HashPrefix) error {
	d := &b.segment.directory
	prefixes = slices.Compact(slices.Sorted(slices.Values(prefixes)))
	var requests []ValueRequest
	for _, prefix := range prefixes {
		first := uint64(prefix) << 32
		start, end := findFencedRange(b.idFences, idFenceInterval, d.countValues(ColumnID), first, first|(1<<32-1))
		if end-start > 2*idFenceInterval { // A client has chosen IDs that collide.
			return ErrNoExcerpt
		}
		requests = append(requests, b.requestExtent(extent{d.idIndex.position + 8*start, 8 * (end - start)}))
	}
	var foundRows []uint32
	for _, locator := range locators {
		var err error
		if len(locator) < entryKeyBytes {
			foundRows = append(foundRows, locator.getRow())
		} else if requests, err = b.appendRowRequests(requests, locator); err != nil {
			return err
		}
	}
	if err := b.readValues(ctx, requests, func(requestIndex int, entries []byte) {
		for encoded := range slices.Chunk(entries, 8) {
			if entry := binary.LittleEndian.Uint64(encoded); HashPrefix(entry>>32) == prefixes[requestIndex] {
				foundRows = append(foundRows, uint32(entry))
			}
		}
	}); err != nil {
		return err
	}
	return b.addRowsByNumber(ctx, foundRows)
}

func (b *ExcerptBuilder) appendRowRequests(requests []ValueRequest, locator RowLocator) ([]ValueRequest, error) {
	s, row, ends := b.segment, locator.getRow(), locator[entryKeyBytes:]
	if b.rows[row] != nil {
		return requests, nil
	}
	b.rows[row] = &excerptRow{insertionOffset: locator.getInsertionOffset()}
	for column := range columnCount {
		size := 0
		if column != ColumnVector {
			size = s.directory.getLocatorSize(column)
		}
		location, isValid := s.decodeEnds(row, column, ends[:size])
		if !isValid || int(row) >= s.directory.rowCount {
			return nil, s.newValueError(row, column)
		}
		requests, ends = append(requests, ValueRequest{Segment: s, Row: row, Column: column, location: location}), ends[size:]
	}
	return requests, nil
}

func (b *ExcerptBuilder) addRowsByNumber(ctx context.Context, rows []uint32) error {
	s := b.segment
	var requests []ValueRequest
	for _, row := range rows {
		if int(row) >= s.directory.countValues(ColumnID) {
			return s.newValueError(row, ColumnID)
		}
		if b.rows[row] != nil {
			continue
		}
		b.rows[row] = new(excerptRow)
		for column := range ColumnInsertionOffset + 1 {
			if int(row) < s.directory.rowCount || column == ColumnID {
				requests = append(requests, ValueRequest{Segment: s, Row: row, Column: column})
			}
		}
	}
	if err := new(Reader).LocateValues(ctx, requests); err != nil {
		return err
	}
	return b.readValues(ctx, requests, nil)
}

// readValues stores the values of located requests in b.rows, and passes those from requestExtent to visitExtent.
func (b *ExcerptBuilder) readValues(ctx context.Context, requests []ValueRequest, visitExtent func(int, []byte)) error {
	for index := range requests {
		if requests[index].Column != columnPlainRecord {
			b.valueBytes += requests[index].location.length
		}
	}
	if b.valueBytes > maxSmallSize || len(b.rows) >= index.MinIndexedRowCount {
		return ErrNoExcerpt
	}
	return b.visitValues(ctx, requests, func(index int, value []byte) {
		switch request := &requests[index]; request.Column {
		case columnPlainRecord:
			visitExtent(index, value)
		case ColumnInsertionOffset:
			b.rows[request.Row].insertionOffset = collection.Offset(binary.LittleEndian.Uint64(value))
		default:
			b.rows[request.Row].values[request.Column] = bytes.Clone(value)
		}
	})
}

// excerptRows is the RowReader of an excerpt.
type excerptRows []*excerptRow

func (r excerptRows) GetRowCount() int                                { return len(r) }
func (r excerptRows) GetInsertionOffset(row uint32) collection.Offset { return r[row].insertionOffset }
func (r excerptRows) GetValue(row uint32, column Column) []byte       { return r[row].values[column] }

// EncodeExcerpt returns a small segment with the added rows, without their write offsets. Its entry has the offsets, the
// hash range and the location of the large one.
func (b *ExcerptBuilder) EncodeExcerpt(ctx context.Context) (collection.Segment, []byte, error) {
	d, source := &b.segment.directory, &b.segment.file.entry
	var rows excerptRows
	var tombstones [][]byte
	for _, row := range slices.Sorted(maps.Keys(b.rows)) {
		if int(row) < d.rowCount {
			rows = append(rows, b.rows[row])
		} else {
			tombstones = append(tombstones, b.rows[row].values[ColumnID])
		}
	}
	var output bytes.Buffer
	entry, err := WriteIndexed(ctx, &output, &Contents{Space: d.space, Dimension: d.dimension, Offsets: d.offsets, Rows: rows, Tombstones: tombstones})
	if entry.Object, entry.Position, entry.Hashes = source.Object, source.Position, source.Hashes; err == nil && !IsSmall(&entry) {
		err = ErrNoExcerpt
	}
	return entry, output.Bytes(), err
}
