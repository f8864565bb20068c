package segment

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

var shouldWriteFixtures = flag.Bool("write-fixtures", false, "add the missing fixtures of the current format version to testdata")

// readFixtures returns the fixture name of every format version. A fixture is a manifest entry, as
// collection.AppendSegment writes it, and then the segment. Existing fixtures are never rewritten.
func readFixtures(t *testing.T, name string, currentEntry collection.Segment, currentData []byte) (entries []collection.Segment, segments [][]byte) {
	t.Helper()
	formatVersion := getFormat(currentData)
	for version := baseFormat; version <= formatVersion; version++ {
		path := filepath.Join("testdata", fmt.Sprintf("v%d-%s.segment", version, name))
		if _, err := os.Stat(path); err != nil && *shouldWriteFixtures && version == formatVersion {
			requireNoError(t, os.WriteFile(path, append(collection.AppendSegment(nil, &currentEntry), currentData...), 0o600))
		}
		fixture, err := os.ReadFile(path)
		requireNoError(t, err)
		reader := wire.NewReader(fixture)
		entry := collection.ReadSegment(&reader)
		requireNoError(t, Verify(&entry, reader.PeekRemaining()))
		entries, segments = append(entries, entry), append(segments, reader.PeekRemaining())
	}
	return entries, segments
}

func TestIndexedFixtures(t *testing.T) {
	for name, rowCount := range map[string]int{"small": 5, "postings": 1024} {
		records := makeRecords(rowCount)
		entry, data := writeTestSegment(t, records)
		entries, segments := readFixtures(t, name, entry, data)
		for index := range entries {
			s, err := OpenBytes(&entries[index], segments[index])
			requireNoError(t, err)
			checkContents(t, s, records)
		}
	}
}

func TestDeltaFixtures(t *testing.T) {
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, makeTestBatches())
	requireNoError(t, err)
	entries, segments := readFixtures(t, "delta", entry, output.Bytes())
	for index := range entries {
		batches, err := ReadDelta(&entries[index], segments[index])
		requireNoError(t, err)
		if !bytes.Equal(batches, makeTestBatches()) {
			t.Errorf("version=%d: batches=%x, expected %x", index+1, batches, makeTestBatches())
		}
	}
}

// FuzzOpenBytes bypasses the checksums, so that the decoder sees every mutation.
func FuzzOpenBytes(f *testing.F) {
	for _, rowCount := range []int{0, 6, minPostingsRowCount} {
		for _, active := range []version.Version{version.Base, version.Binary} {
			_, data := writeSegmentAtVersion(f, makeRecords(rowCount), active)
			f.Add(data)
		}
	}
	for _, kind := range []sectionType{sectionValueChecksums, 100} {
		_, data := writeSegmentWithSection(f, kind)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := OpenBytes(&collection.Segment{Length: uint64(len(data)), Offsets: testOffsets}, data)
		if err == nil {
			err = readEverything(t.Context(), s)
		}
		if err != nil && errcode.GetCode(err) != errcode.NewerFormat {
			requireCorruption(t, err, "mutated segment")
		}
	})
}

func FuzzReadDelta(f *testing.F) {
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, makeTestBatches())
	requireNoError(f, err)
	f.Add(output.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		mutatedEntry := entry
		mutatedEntry.Length = uint64(len(data))
		for _, err := range []error{Verify(&mutatedEntry, data), getError(ReadDelta(&mutatedEntry, data))} {
			code := errcode.GetCode(err)
			if code != errcode.OK && code != errcode.Corruption && code != errcode.NewerFormat {
				t.Fatalf("error=%v, expected none, Corruption or NewerFormat", err)
			}
		}
	})
}

func getError[T any](_ T, err error) error { return err }

// wrapBody returns an indexed segment with valid checksums.
func wrapBody(t testing.TB, body []byte, format byte) (collection.Segment, []byte) {
	var output bytes.Buffer
	writer := acquireEnvelopeWriter(&output)
	defer writer.releaseWriter()
	writer.format = format
	writer.writeBytes(body)
	entry, err := writer.finishSegment(collection.Segment{Kind: collection.SegmentIndexed, Offsets: testOffsets})
	requireNoError(t, err)
	return entry, output.Bytes()
}

// writeSegmentWithSection returns makeRecords(5) with one empty typed section that has parameters.
func writeSegmentWithSection(t testing.TB, kind sectionType) (collection.Segment, []byte) {
	entry, data := writeSegmentAtVersion(t, makeRecords(5), version.Base)
	body, _, err := splitEnvelope(&entry, data)
	requireNoError(t, err)
	sections, end := []byte{1, byte(kind), 0, 0, 2, 7, 7}, len(body)-directorySizeBytes
	directorySize := binary.LittleEndian.Uint32(body[end:]) + uint32(len(sections))
	return wrapBody(t, wire.AppendUint32(slices.Concat(body[:end], sections), directorySize), sectionFormat)
}

func TestClusterVersionSelectsTheFormat(t *testing.T) {
	for active, fixture := range map[version.Version]string{
		version.SegmentSections - 1: "v1-postings.segment", version.SegmentSections: "v2-postings.segment",
	} {
		expected, err := os.ReadFile(filepath.Join("testdata", fixture))
		requireNoError(t, err)
		if _, data := writeSegmentAtVersion(t, makeRecords(1024), active); !bytes.HasSuffix(expected, data) {
			t.Errorf("cluster_version=%d: the segment differs from %s", active, fixture)
		}
	}
}

func TestUnknownOptionalSectionIsSkipped(t *testing.T) {
	entry, data := writeSegmentWithSection(t, 100)
	s, err := OpenBytes(&entry, data)
	requireNoError(t, err)
	checkContents(t, s, makeRecords(5))
}

func TestUnknownFormatOrRequiredSectionIsANewerFormat(t *testing.T) {
	sectionEntry, sectionData := writeSegmentWithSection(t, 101)
	formatEntry, formatData := wrapBody(t, []byte("unknown"), newestFormat+1)
	batches := makeTestBatches()
	batches[4] = 4
	deltaEntry, deltaData := wrapBody(t, append(make([]byte, deltaHeaderSize), batches...), baseFormat)
	for index, err := range []error{
		getError(ReadDelta(&deltaEntry, deltaData)),
		getError(OpenBytes(&sectionEntry, sectionData)),
		getError(OpenSource(t.Context(), &sectionEntry, newTestSource(sectionData, -1))),
		Verify(&formatEntry, formatData),
		getError(OpenSource(t.Context(), &formatEntry, newTestSource(formatData, -1))),
	} {
		if errcode.GetCode(err) != errcode.NewerFormat {
			t.Errorf("case_index=%d: error=%v, expected errcode.NewerFormat", index, err)
		}
	}
}

// FuzzOpenMappedSource gives each mutated body valid checksums, and reads it like a file of the disk cache.
func FuzzOpenMappedSource(f *testing.F) {
	for _, rowCount := range []int{0, 6, minPostingsRowCount, index.MinIndexedRowCount} {
		entry, data := writeTestSegment(f, makeRecords(rowCount))
		body, _, _ := splitEnvelope(&entry, data)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		entry, data := wrapBody(t, body, sectionFormat)
		s, err := OpenSource(t.Context(), &entry, newMappedSource(t, data))
		if err == nil {
			err = readEverything(t.Context(), s)
		}
		if err != nil && errcode.GetCode(err) != errcode.NewerFormat {
			requireCorruption(t, err, "mutated segment")
		}
	})
}

// readFixture is readFixtures for a segment of one format.
func readFixture(t *testing.T, name string, currentEntry collection.Segment, currentData []byte) (collection.Segment, []byte) {
	path := filepath.Join("testdata", name)
	if _, err := os.Stat(path); err != nil && *shouldWriteFixtures {
		requireNoError(t, os.WriteFile(path, append(collection.AppendSegment(nil, &currentEntry), currentData...), 0o600))
	}
	fixture, err := os.ReadFile(path)
	requireNoError(t, err)
	reader := wire.NewReader(fixture)
	entry := collection.ReadSegment(&reader)
	requireNoError(t, Verify(&entry, reader.PeekRemaining()))
	return entry, reader.PeekRemaining()
}

// fixedRows has two rows of dimension 1.
type fixedRows struct{}

func (fixedRows) GetRowCount() int                                { return 2 }
func (fixedRows) GetInsertionOffset(row uint32) collection.Offset { return collection.Offset(row) }

func (fixedRows) GetValue(row uint32, column Column) []byte {
	return map[Column][]byte{ColumnID: {'a' + byte(row)}, ColumnVector: make([]byte, 4)}[column]
}

func TestWriteOffsetsAreStoredFromTheirVersion(t *testing.T) {
	const endOffset = 70_000
	writeOffsets := []collection.Offset{endOffset - 2, 100, 356}
	for active, expected := range map[version.Version][]collection.Offset{
		version.ConditionalWrites - 1: {endOffset - 1, endOffset - 1, endOffset - 1}, version.ConditionalWrites: writeOffsets,
	} {
		var output bytes.Buffer
		entry, err := WriteIndexed(t.Context(), &output, &Contents{
			ClusterVersion: active, Dimension: 1, Offsets: collection.OffsetRange{Start: 100, End: endOffset},
			Rows: fixedRows{}, Tombstones: [][]byte{{'z'}},
			GetWriteOffset: func(row uint32) collection.Offset { return writeOffsets[row] },
		})
		requireNoError(t, err)
		checkOffsets := func(entry collection.Segment, data []byte) {
			s, err := OpenSource(t.Context(), &entry, newMappedSource(t, data))
			requireNoError(t, err)
			for row, offset := range expected {
				if actual := s.GetWriteOffset(uint32(row)); actual != offset {
					t.Errorf("cluster_version=%d row=%d: write_offset=%d, expected %d", active, row, actual, offset)
				}
			}
		}
		if checkOffsets(entry, output.Bytes()); active == version.ConditionalWrites {
			checkOffsets(readFixture(t, "v2-write-offsets.segment", entry, output.Bytes()))
		}
	}
}

func TestTransactionFixture(t *testing.T) {
	operands := []record.Record{
		{ID: []byte("a"), Vector: []float32{1}, Operation: record.OperationAdd},
		{ID: []byte("b"), Operation: record.OperationDelete},
	}
	builder := record.StartBatch(nil, record.OperationTransaction, nil)
	for index := range operands {
		builder.AddRecord(&operands[index])
	}
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, builder.FinishBatch())
	requireNoError(t, err)
	entry, data := readFixture(t, "v1-transaction.segment", entry, output.Bytes())
	batches, err := ReadDelta(&entry, data)
	requireNoError(t, err)
	batch, _, err := record.ReadBatch(batches)
	requireNoError(t, err)
	var decoded []record.Record
	for _, operand := range batch.IterateRecords() {
		decoded = append(decoded, operand)
	}
	if !reflect.DeepEqual(decoded, operands) {
		t.Errorf("records=%+v, expected %+v", decoded, operands)
	}
}

func TestExpiryFixture(t *testing.T) {
	const expiryTime = 1_800_000_000
	builder := record.StartBatch(nil, record.OperationAdd, nil)
	builder.AddRecord(&record.Record{ID: []byte("a"), Vector: []float32{1}})
	expected, err := record.ActivateExpiry(builder.FinishBatch(), record.TTL{DefaultTime: record.AppendFloatValue(nil, expiryTime-0.5)})
	requireNoError(t, err)
	var output bytes.Buffer
	written, err := WriteDelta(&output, 7, expected)
	requireNoError(t, err)
	entry, data := readFixture(t, "v1-expiry.segment", written, output.Bytes())
	if batches, err := ReadDelta(&entry, data); !bytes.Equal(batches, expected) || entry != written || entry.FirstExpiry != expiryTime {
		t.Errorf("entry=%+v batches=%x error=%v, expected %+v and %x", entry, batches, err, written, expected)
	}
}
