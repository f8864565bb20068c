package segment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// recordList is a RowReader whose insertion offsets are twice the row numbers.
type recordList []record.Record

func (l recordList) GetRowCount() int { return len(l) }
func (l recordList) GetInsertionOffset(row uint32) collection.Offset {
	return 2 * collection.Offset(row)
}

func (l recordList) GetValue(row uint32, column Column) []byte {
	stored := &l[row]
	return [...][]byte{
		ColumnVector: wire.CastToBytes(stored.Vector), ColumnDocument: stored.Document, ColumnURI: stored.URI,
		ColumnMetadata: stored.Metadata, ColumnID: stored.ID,
	}[column]
}

var (
	testOffsets    = collection.OffsetRange{Start: 7, End: 1 << 20}
	testTombstones = [][]byte{[]byte("deleted-1"), []byte("deleted-2")}
)

// makeRecords defines the contents of the fixtures in testdata: do not change its output.
func makeRecords(rowCount int) recordList {
	records := make(recordList, rowCount)
	for row := range records {
		records[row] = record.Record{ID: fmt.Append(nil, row), Vector: []float32{float32(row), -0.5}}
		switch row % 4 {
		case 0:
			records[row].Document, records[row].URI = []byte("text"), []byte{}
		case 1:
			records[row].Document = []byte{}
			records[row].Metadata = record.AppendMetadata(nil, []record.Field{
				{Key: []byte("n"), Value: record.AppendIntValue(nil, int64(row-500))},
				{Key: []byte("s"), Value: record.AppendStringValue(nil, fmt.Append(nil, row%3))},
				{Key: []byte("a"), Value: record.AppendArrayValue(nil, []record.Value{record.AppendFloatValue(nil, float64(row%5))})},
			})
		}
	}
	return records
}

var testLeaves = []*filter.Filter{
	filter.NewRange([]byte("n"), filter.Less, record.AppendIntValue(nil, -7)),
	filter.NewRange([]byte("n"), filter.GreaterOrEqual, record.AppendFloatValue(nil, 5)),
	filter.NewEquals([]byte("s"), record.AppendStringValue(nil, []byte("1"))),
	filter.NewArrayContains([]byte("a"), record.AppendIntValue(nil, 3)),
	filter.NewEquals([]byte("absent"), record.AppendBoolValue(nil, true)),
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCorruption(t *testing.T, err error, description string) {
	t.Helper()
	if errcode.GetCode(err) != errcode.Corruption {
		t.Fatalf("%s: error=%v, expected a corruption error", description, err)
	}
}

func writeTestSegment(t testing.TB, records recordList) (collection.Segment, []byte) {
	t.Helper()
	return writeSegmentAtVersion(t, records, version.Binary)
}

func writeSegmentAtVersion(t testing.TB, records recordList, active version.Version) (collection.Segment, []byte) {
	t.Helper()
	var output bytes.Buffer
	entry, err := WriteIndexed(t.Context(), &output, &Contents{
		ClusterVersion: active, ChecksumSalt: 0x9e3779b9, IndexesText: active >= version.TextSections,
		Space: collection.SpaceCosine, Dimension: 2, Offsets: testOffsets, Rows: records, Tombstones: testTombstones,
	})
	requireNoError(t, err)
	return entry, output.Bytes()
}

func makeTestBatches() []byte {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for _, operand := range makeRecords(3) {
		builder.AddRecord(&operand)
	}
	builder = record.StartBatch(builder.FinishBatch(), record.OperationDeleteWhere, filter.AppendFilter(nil, testLeaves[0]))
	return builder.FinishBatch()
}

// readValue returns a copy of one value.
func readValue(ctx context.Context, s *Indexed, row uint32, column Column) (value []byte, _ error) {
	err := s.visitColumn(ctx, []uint32{row}, column, func(_ int, stored []byte) { value = bytes.Clone(stored) })
	return value, err
}

// checkContents compares every value, lookup and posting list of s with records.
func checkContents(t *testing.T, s *Indexed, records recordList) {
	t.Helper()
	if s.GetRowCount() != len(records) || s.GetDimension() != 2 || s.GetSpace() != collection.SpaceCosine {
		t.Fatalf("row_count=%d dimension=%d space=%d, expected %d, 2 and cosine", s.GetRowCount(), s.GetDimension(), s.GetSpace(), len(records))
	}
	for row := range uint32(len(records)) {
		for column := range columnCount {
			value, err := readValue(t.Context(), s, row, column)
			requireNoError(t, err)
			expected := records.GetValue(row, column)
			if !bytes.Equal(value, expected) || (value == nil) != (expected == nil) {
				t.Fatalf("row=%d column=%d: value=%#v, expected %#v", row, column, value, expected)
			}
		}
		found, isFound := s.FindRow(collection.HashRecordID(records[row].ID), records[row].ID)
		if !isFound || found != row || s.GetInsertionOffset(row) != records.GetInsertionOffset(row) {
			t.Fatalf("row=%d: found row=%d is_found=%v insertion_offset=%d", row, found, isFound, s.GetInsertionOffset(row))
		}
	}
	if tombstones := slices.Collect(s.IterateTombstones()); !slices.EqualFunc(tombstones, testTombstones, bytes.Equal) {
		t.Fatalf("tombstones=%q, expected %q", tombstones, testTombstones)
	}
	if _, isFound := s.FindRow(collection.HashRecordID(testTombstones[0]), testTombstones[0]); isFound {
		t.Fatal("FindRow returned a tombstone")
	}
	for _, leaf := range testLeaves {
		if isIndexed := checkPostings(t, s, records, leaf); isIndexed != (len(records) >= minPostingsRowCount) {
			t.Fatalf("key=%s: is_indexed=%v with row_count=%d", leaf.Key, isIndexed, len(records))
		}
	}
}

func concatenateRows(ranges []PostingRange) (rows []uint32) {
	for _, postings := range ranges {
		rows = postings.AppendRows(rows)
	}
	return rows
}

func checkPostings(t *testing.T, s *Indexed, records recordList, leaf *filter.Filter) (isIndexed bool) {
	t.Helper()
	lists, isIndexed, err := s.AppendPostings(t.Context(), nil, leaf, false)
	requireNoError(t, err)
	var expected []uint32
	for row := range records {
		if leaf.MatchRecord(records[row].Metadata, nil) {
			expected = append(expected, uint32(row))
		}
	}
	if rows := slices.Sorted(slices.Values(concatenateRows(lists))); isIndexed && !slices.Equal(rows, expected) {
		t.Fatalf("key=%s: postings have %d rows that differ from the expected %d", leaf.Key, len(rows), len(expected))
	}
	return isIndexed
}

// testSource copies from stored on a fetch. The first copy of the byte at damagedPosition is wrong.
type testSource struct {
	mutex           sync.Mutex
	stored, data    []byte
	isFetched       []bool
	damagedPosition int64
}

func newTestSource(stored []byte, damagedPosition int) *testSource {
	return &testSource{stored: stored, data: make([]byte, len(stored)), isFetched: make([]bool, len(stored)), damagedPosition: int64(damagedPosition)}
}

func (s *testSource) GetBytes() []byte { return s.data }

func (s *testSource) HasRange(position, length int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The body is fetched and discarded in whole blocks.
	for index := position / blockSize * blockSize; index < position+length; index += blockSize {
		if !s.isFetched[index] {
			return false
		}
	}
	return true
}

func (s *testSource) DownloadRange(_ context.Context, position int64, destination []byte) error {
	copy(destination, s.stored[position:])
	return nil
}

func (s *testSource) FetchRange(_ context.Context, position, length int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := position; index < position+length; index++ {
		if !s.isFetched[index] {
			s.data[index], s.isFetched[index] = s.stored[index], true
		}
		if index == s.damagedPosition {
			s.data[index], s.damagedPosition = ^s.data[index], -1
		}
	}
	return nil
}

func (s *testSource) DiscardRange(position, length int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.isFetched[position : position+length])
}

func TestIndexedRoundTrip(t *testing.T) {
	for _, rowCount := range []int{0, 1, 300, minPostingsRowCount, 9000} {
		records := makeRecords(rowCount)
		entry, data := writeTestSegment(t, records)
		requireNoError(t, Verify(&entry, data))
		whole, err := OpenBytes(&entry, data)
		requireNoError(t, err)
		checkContents(t, whole, records)
		lazy, err := OpenSource(t.Context(), &entry, newTestSource(data, -1))
		requireNoError(t, err)
		checkContents(t, lazy, records)
		if _, repeated := writeTestSegment(t, records); !bytes.Equal(data, repeated) {
			t.Errorf("row_count=%d: two writes differ", rowCount)
		}
	}
}

func TestOneRowHasSmallOverhead(t *testing.T) {
	if entry, _ := writeTestSegment(t, makeRecords(1)); entry.Length > 160 {
		t.Errorf("length=%d for one row and two tombstones, expected at most 160", entry.Length)
	}
}

func TestEnvelopeAtBlockBoundaries(t *testing.T) {
	for _, boundary := range []int{2, blockSize, writeBufferSize, 2 * writeBufferSize} {
		for bodySize := boundary - 1; bodySize <= boundary+1; bodySize++ {
			var output bytes.Buffer
			writer := acquireEnvelopeWriter(&output)
			writer.writeBytes(bytes.Repeat([]byte{7}, bodySize))
			entry, err := writer.finishSegment(collection.Segment{Kind: collection.SegmentDelta})
			requireNoError(t, err)
			requireNoError(t, Verify(&entry, output.Bytes()))
			if body, _, _ := splitEnvelope(&entry, output.Bytes()); len(body) != bodySize {
				t.Errorf("body_size=%d, expected %d", len(body), bodySize)
			}
		}
	}
}

func TestVerifyDetectsEveryDamagedByte(t *testing.T) {
	entry, data := writeTestSegment(t, makeRecords(5))
	for position := range data {
		data[position] ^= 1
		requireCorruption(t, Verify(&entry, data), fmt.Sprint("damaged position=", position))
		data[position] ^= 1
		requireCorruption(t, Verify(&entry, data[:position]), fmt.Sprint("truncated size=", position))
	}
	entry.Kind = collection.SegmentDelta
	requireCorruption(t, Verify(&entry, data), "wrong kind")
}

// readEverything uses every reading function, and returns the first error.
func readEverything(ctx context.Context, s *Indexed) error {
	for _, leaf := range testLeaves {
		lists, _, err := s.AppendPostings(ctx, nil, leaf, false)
		if err != nil {
			return err
		}
		for _, row := range concatenateRows(lists) {
			s.GetInsertionOffset(row)
		}
	}
	if err := s.FetchColumns(ctx, AllColumns); err != nil || s.GetRowCount() == 0 {
		return err
	}
	rows := slices.AppendSeq(slices.Collect(s.IterateShadowedRows(s, collection.HashRange{})), s.IterateRowsOutside(collection.HashRange{Bits: 1}))
	for _, row := range rows {
		for column := range columnCount {
			value, err := readValue(ctx, s, row, column)
			if err != nil {
				return err
			}
			s.FindRow(collection.HashRecordID(value), value)
		}
	}
	_, _, err := s.OpenVectors(ctx)
	return err
}

func TestSourceDamage(t *testing.T) {
	records := makeRecords(5000)
	entry, data := writeTestSegment(t, records)
	for position := len(data) - 1; position >= 0; position -= blockSize {
		s, err := OpenSource(t.Context(), &entry, newTestSource(data, position))
		requireNoError(t, err)
		requireNoError(t, readEverything(t.Context(), s))
		if position < 4*blockSize {
			checkContents(t, s, records)
		}

		damaged := bytes.Clone(data)
		damaged[position] ^= 1
		if s, err = OpenSource(t.Context(), &entry, newTestSource(damaged, -1)); err == nil {
			err = readEverything(t.Context(), s)
		}
		requireCorruption(t, err, fmt.Sprint("stored damage at position=", position))
	}
}

func TestInfrequentFieldsBeyondTheLimitHaveOnlyEqualityPostings(t *testing.T) {
	records := makeRecords(minPostingsRowCount)
	value := record.AppendFloatValue(nil, 1)
	for row := range records {
		fields := []record.Field{
			{Key: fmt.Appendf(nil, "%04d", min(row, 1000)), Value: value},
			{Key: fmt.Appendf(nil, "array%d", row), Value: record.AppendArrayValue(nil, []record.Value{value})},
		}
		records[row].Metadata = record.AppendMetadata(nil, fields)
	}
	for _, active := range []version.Version{version.TextSections - 1, version.TextSections} {
		entry, data := writeSegmentAtVersion(t, records, active)
		s, err := OpenBytes(&entry, data)
		requireNoError(t, err)
		hasOverflow := active == version.TextSections
		for key, hasOwnField := range map[string]bool{"0000": true, "0254": true, "0255": false, "1000": true, "absent": false} {
			if checkPostings(t, s, records, filter.NewEquals([]byte(key), value)) != (hasOwnField || hasOverflow) ||
				checkPostings(t, s, records, filter.NewRange([]byte(key), filter.LessOrEqual, value)) != hasOwnField {
				t.Errorf("version=%d, key=%s: expected has_own_field=%t", active, key, hasOwnField)
			}
		}
		if checkPostings(t, s, records, filter.NewArrayContains([]byte("array7"), value)) != hasOverflow {
			t.Errorf("version=%d: expected is_indexed=%t for an array", active, hasOverflow)
		}
	}
}

func TestLongArraysHaveNoPostings(t *testing.T) {
	records, value := makeRecords(minPostingsRowCount), record.AppendBoolValue(nil, true)
	metadata := record.AppendMetadata(nil, []record.Field{
		{Key: []byte("short"), Value: record.AppendArrayValue(nil, []record.Value{value})},
		{Key: []byte("long"), Value: record.AppendArrayValue(nil, slices.Repeat([]record.Value{value}, 1+maxPassPostingCount/len(records)))},
	})
	for row := range records {
		records[row].Metadata = metadata
	}
	entry, data := writeTestSegment(t, records)
	s, err := OpenBytes(&entry, data)
	requireNoError(t, err)
	for _, key := range []string{"short", "long"} {
		if isIndexed := checkPostings(t, s, records, filter.NewArrayContains([]byte(key), value)); isIndexed != (key == "short") {
			t.Errorf("%s: is_indexed=%v", key, isIndexed)
		}
	}
}

func TestPostingsSeparateValuesWithOneSortKey(t *testing.T) {
	for _, distinctCount := range []int{1, 5} {
		records := makeRecords(minPostingsRowCount)
		for row := range records {
			value := record.AppendIntValue(nil, 1<<62+int64(row%distinctCount))
			records[row].Metadata = record.AppendMetadata(nil, []record.Field{{Key: []byte("n"), Value: value}})
		}
		entry, data := writeTestSegment(t, records)
		s, err := OpenBytes(&entry, data)
		requireNoError(t, err)
		for difference := range int64(4) {
			operand := record.AppendIntValue(nil, 1<<62-1+difference)
			checkPostings(t, s, records, filter.NewEquals([]byte("n"), operand))
			checkPostings(t, s, records, filter.NewRange([]byte("n"), filter.Greater, operand))
		}
	}
}

func TestDeltaMustMatchItsEntry(t *testing.T) {
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, makeTestBatches())
	requireNoError(t, err)
	if expected := (collection.OffsetRange{Start: 7, End: 11}); entry.Offsets != expected {
		t.Fatalf("offsets=%v, expected %v", entry.Offsets, expected)
	}
	entry.Offsets.End++
	_, err = ReadDelta(&entry, output.Bytes())
	requireCorruption(t, err, "wrong end offset")
	_, err = WriteDelta(&output, 7, makeTestBatches()[:20])
	requireCorruption(t, err, "truncated batch")
}

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestWriteReportsOutputFailure(t *testing.T) {
	output := failingWriter{errors.New("injected write failure")}
	if _, err := WriteIndexed(t.Context(), output, &Contents{Dimension: 2, Offsets: testOffsets, Rows: makeRecords(3)}); !errors.Is(err, output.err) {
		t.Errorf("error=%v, expected %v", err, output.err)
	}
}
