package segment

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// mappedSource is a completely fetched Source whose bytes count as those of a mapped file.
type mappedSource struct {
	*testSource
	discardCount int
}

func newMappedSource(t testing.TB, data []byte) *mappedSource {
	source := &mappedSource{testSource: newTestSource(data, -1)}
	requireNoError(t, source.FetchRange(t.Context(), 0, int64(len(data))))
	t.Cleanup(pagefault.RegisterRegion(source.data, func() {}))
	return source
}

func (s *mappedSource) DiscardRange(position, length int64) {
	s.discardCount++
	s.testSource.DiscardRange(position, length)
}

// makeDocumentRecords returns enough records for value checksums. It defines a fixture: do not change its output.
func makeDocumentRecords() recordList {
	records := makeRecords(index.MinIndexedRowCount)
	for row := range 1000 {
		records[row].Document = bytes.Repeat(fmt.Appendf(nil, "<%08d>", row), 100)
	}
	return records
}

func openCompressedFixture(t *testing.T, path string, records recordList) (*Indexed, *mappedSource) {
	if _, err := os.Stat(path); err != nil && *shouldWriteFixtures {
		entry, data := writeTestSegment(t, records)
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(append(collection.AppendSegment(nil, &entry), data...))
		requireNoError(t, errors.Join(err, writer.Close()))
		requireNoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
	}
	compressed, err := os.ReadFile(path)
	requireNoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	fixture, err := io.ReadAll(decompressor)
	requireNoError(t, err)
	reader := wire.NewReader(fixture)
	entry := collection.ReadSegment(&reader)
	source := newMappedSource(t, reader.PeekRemaining())
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	return s, source
}

func TestValueChecksumFixture(t *testing.T) {
	records := makeDocumentRecords()
	s, source := openCompressedFixture(t, "testdata/v2-checksums.segment.gz", records)
	checkContents(t, s, records)
	if !s.directory.hasValueChecksums || source.discardCount > 0 {
		t.Errorf("has_value_checksums=%t discard_count=%d, expected true and 0",
			s.directory.hasValueChecksums, source.discardCount)
	}
}

// Each damaged byte of a value must be detected. One outside the value, or its blocks in format 1, is not verified.
func TestReadVerifiesOnlyTheUnitsOfItsValue(t *testing.T) {
	const row = 32 // Its document crosses a block boundary.
	records := makeDocumentRecords()
	for active, unitSize := range map[version.Version]int{version.Base: blockSize, version.SegmentSections: 1} {
		entry, data := writeSegmentAtVersion(t, records, active)
		source := newMappedSource(t, data)
		s, err := OpenSource(t.Context(), &entry, source)
		requireNoError(t, err)
		value := extent{bytes.Index(data, records[row].Document) - 1, len(records[row].Document) + 1}
		value.length += s.directory.getChecksumSize(ColumnDocument)
		verified := s.file.alignExtent(value, unitSize)
		step := 1 + unitSize/128
		for position := verified.position - chunkSize; position < verified.getEnd()+chunkSize; position += step {
			source.data[position] ^= 1
			source.discardCount = 0
			document, err := readValue(t.Context(), s, row, ColumnDocument)
			isVerified := verified.position <= position && position < verified.getEnd()
			if err != nil || !bytes.Equal(document, records[row].Document) || (source.discardCount > 0) != isVerified {
				t.Fatalf("cluster_version=%d position=%d: discard_count=%d for verified=%v, document=%.20q, error=%v",
					active, position, source.discardCount, verified, document, err)
			}
			source.data[position] = data[position]
		}
	}
}

func TestIntactValuesOfAnotherSegmentOrRowAreRefused(t *testing.T) {
	const row = 500
	records, otherRecords := makeDocumentRecords(), makeDocumentRecords()
	otherRecords[row].Vector[0]++
	entry, data := writeTestSegment(t, records)
	var other bytes.Buffer
	_, err := WriteIndexed(t.Context(), &other, &Contents{
		ClusterVersion: version.Binary, ChecksumSalt: 1, Dimension: 2, Offsets: testOffsets, Rows: otherRecords,
	})
	requireNoError(t, err)
	for name, replacement := range map[string][]byte{"segment": other.Bytes(), "row": data[8+checksumSize:]} {
		source := newMappedSource(t, data)
		s, err := OpenSource(t.Context(), &entry, source)
		requireNoError(t, err)
		copy(source.data, replacement)
		vector, err := readValue(t.Context(), s, row, ColumnVector)
		if expected := records.GetValue(row, ColumnVector); !bytes.Equal(vector, expected) {
			t.Errorf("another %s: vector=%x error=%v, expected %x", name, vector, err, expected)
		}
	}
}

func TestValuesDoNotAliasAMappedFile(t *testing.T) {
	records := makeDocumentRecords()
	entry, data := writeTestSegment(t, records)
	source := newMappedSource(t, data)
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	id := s.ReadID(nil, 9)
	requireNoError(t, s.visitColumn(t.Context(), []uint32{9}, ColumnDocument, func(_ int, document []byte) {
		clear(source.data)
		if !bytes.Equal(document, records[9].Document) || !bytes.Equal(id, records[9].ID) {
			t.Errorf("id=%q document=%.20q changed with the file", id, document)
		}
	}))
}
