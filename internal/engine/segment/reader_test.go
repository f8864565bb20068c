package segment

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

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

// makeDocumentRecords returns records that exceed MaxWholeLookupBytes. It defines a fixture: do not change its output.
func makeDocumentRecords() recordList {
	records := makeRecords(1100)
	for row := range records {
		records[row].Document = bytes.Repeat(fmt.Appendf(nil, "<%08d>", row), 100)
	}
	return records
}

func TestChunkChecksumFixture(t *testing.T) {
	const path = "testdata/v2-chunks.segment.gz"
	records := makeDocumentRecords()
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
	s, err := OpenSource(t.Context(), &entry, newMappedSource(t, reader.PeekRemaining()))
	requireNoError(t, err)
	checkContents(t, s, records)
	// A read would hide a mismatch behind the block's checksum.
	for position := 0; position < MaxWholeLookupBytes; position += chunkSize {
		if !s.file.verifyChunks(position, s.file.body[position:][:chunkSize]) {
			t.Fatalf("the chunk at position=%d does not match its stored checksum", position)
		}
	}
}

// Each damaged byte of a value must be detected. One outside its chunks, or its blocks in format 1, is not verified.
func TestReadVerifiesOnlyTheUnitsOfItsValue(t *testing.T) {
	const row = 507 // Its document crosses a block boundary.
	records := makeDocumentRecords()
	for active, unitSize := range map[version.Version]int{version.Base: blockSize, version.SegmentSections: chunkSize} {
		entry, data := writeSegmentAtVersion(t, records, active)
		source := newMappedSource(t, data)
		s, err := OpenSource(t.Context(), &entry, source)
		requireNoError(t, err)
		value := extent{bytes.Index(data, records[row].Document) - 1, len(records[row].Document) + 1}
		verified := s.file.alignExtent(value, unitSize)
		for position := verified.position - chunkSize; position < verified.getEnd()+chunkSize; position += 7 {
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

func TestDamagedChunkChecksumsChangeNoValue(t *testing.T) {
	records := makeDocumentRecords()
	entry, data := writeTestSegment(t, records)
	source := newMappedSource(t, data)
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	clear(s.file.getUnverifiedBytes(s.file.storedChecksums))
	checkContents(t, s, records)
}

func TestChunksOfAnotherSegmentWithTheSameLayoutAreRefused(t *testing.T) {
	const row = 500
	records, otherRecords := makeDocumentRecords(), makeDocumentRecords()
	otherRecords[row].Document[0] = '!'
	entry, data := writeTestSegment(t, records)
	_, otherData := writeTestSegment(t, otherRecords)
	source := newMappedSource(t, data)
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	copy(source.data, otherData)
	if document, err := readValue(t.Context(), s, row, ColumnDocument); !bytes.Equal(document, records[row].Document) {
		t.Errorf("document=%.20q error=%v, expected %.20q", document, err, records[row].Document)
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
