package segment

import (
	"bytes"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// makeTextRecords returns records that get every optional section. It defines a fixture: do not change its output.
func makeTextRecords() recordList {
	records := makeRecords(signatureGroupRowCount + 100)
	padding := strings.Repeat(" padding", 64)
	for row := range records {
		records[row].Document = fmt.Appendf(nil, "Ticket INV-%05d of Café can't word%d%s", row, row%7, padding)
		sparse := record.SparseVector{Indices: []uint32{uint32(row % 5), 9}, Values: []float32{0.5, float32(row % 3)}}
		records[row].Metadata = record.AppendMetadata(nil, []record.Field{
			{Key: []byte("terms"), Value: record.AppendSparseValue(nil, &sparse)},
			{Key: []byte("padding"), Value: record.AppendStringValue(nil, []byte(padding))},
			{Key: fmt.Append(nil, "set", row%300), Value: record.AppendBoolValue(nil, true)},
		})
	}
	return records
}

// A change to the analyzer or to the layout of a block fails here, unless it comes with another name or section type.
func TestTextSectionFixture(t *testing.T) {
	records := makeTextRecords()
	s, _ := openCompressedFixture(t, "testdata/v2-text.segment.gz", records)
	for _, sparseKey := range []string{"", "terms"} {
		var builder text.Builder
		for row := range records {
			if sparseKey == "" {
				requireNoError(t, builder.AddDocument(nil, records[row].Document))
			} else {
				builder.AddSparseVector(records[row].Metadata.FindValue([]byte(sparseKey)))
			}
		}
		header, data := builder.FinishBlock()
		blocks, err := s.FetchTermBlocks(t.Context(), text.IndexKey{SparseKey: sparseKey})
		requireNoError(t, err)
		if isUsable := sparseKey != "" || text.AnalyzerLowerCase.GetName() == "1/15.0.0"; isUsable != (len(blocks) == 1) {
			t.Fatalf("sparse_key=%q, analyzer=%s: block_count=%d", sparseKey, text.AnalyzerLowerCase.GetName(), len(blocks))
		}
		for _, block := range blocks {
			if block.Header != header || !bytes.Equal(block.Source.ReadBytes(new([]byte), 0, len(data)), data) {
				t.Errorf("sparse_key=%q: the stored block differs from a new one", sparseKey)
			}
		}
	}
	for _, row := range []int{1234, len(records) - 1} {
		bitmap := slices.Repeat([]uint64{1<<64 - 1}, (len(records)+63)/64)
		requireNoError(t, s.ExcludeRowsWithout(t.Context(), bitmap, fmt.Appendf(nil, "inv-%05d", row)))
		if rowCount := countSetBits(bitmap); bitmap[row/64]>>(row%64)&1 == 0 || rowCount > len(records)/100 {
			t.Errorf("the signatures leave %d rows, expected row=%d and few others", rowCount, row)
		}
	}
	if !checkPostings(t, s, records, filter.NewEquals([]byte("set299"), record.AppendBoolValue(nil, true))) {
		t.Error("the overflow postings are not used")
	}
}

func TestPreloadLoadsOnlyTheOptionalSectionsThatReadsHaveUsed(t *testing.T) {
	earlier, _ := openCompressedFixture(t, "testdata/v2-text.segment.gz", nil)
	later, _ := openCompressedFixture(t, "testdata/v2-text.segment.gz", nil)
	_, err := earlier.FetchTermBlocks(t.Context(), text.IndexKey{SparseKey: "terms"})
	requireNoError(t, err)
	requireNoError(t, later.Prefetch(t.Context()))
	requireNoError(t, later.PreloadFields(t.Context(), earlier))
	for _, section := range later.directory.optionalSections {
		if isLoaded := section.loaded.Load() != nil; isLoaded != (section.kind == sectionSparsePostings) {
			t.Errorf("section_type=%d: is_loaded=%t", section.kind, isLoaded)
		}
	}
}

func countSetBits(bitmap []uint64) (count int) {
	for _, word := range bitmap {
		count += bits.OnesCount64(word)
	}
	return count
}

func TestStoredTermBlocksCoverAllRows(t *testing.T) {
	records := makeRecords(text.MaxBlockRowCount + 3)
	for row := range records {
		records[row].Document = fmt.Appendf(nil, "%064d word%d", row, row%3)
	}
	entry, data := writeTestSegment(t, records)
	s, err := OpenSource(t.Context(), &entry, newMappedSource(t, data))
	requireNoError(t, err)
	blocks, err := s.FetchTermBlocks(t.Context(), text.IndexKey{Analyzer: text.AnalyzerCaseFold})
	requireNoError(t, err)
	query := text.Query{Terms: []text.WeightedTerm{{Term: slices.Collect(text.AnalyzerCaseFold.IterateTerms([]byte("word2")))[0]}}}
	scorer, statistics := text.AcquireScorer(&query, nil), text.Statistics{TermRowCounts: []int{0}}
	defer scorer.ReleaseScorer()
	requireNoError(t, scorer.AddStatistics(&statistics, &blocks[1], []uint64{0b011}))
	if expected := (text.Statistics{RowCount: 2, TokenCount: 4, TermRowCounts: []int{1}}); !reflect.DeepEqual(statistics, expected) {
		t.Errorf("statistics of the second block=%+v, expected %+v", statistics, expected)
	}
}

// The signature of a document has every literal that a matching pattern requires.
func FuzzSignaturesKeepMatches(f *testing.F) {
	f.Add("ticket INV-0042", `(?i)inv-00(42)+`)
	f.Add("300 \u212aelvin", `(?i)kelvin`)
	f.Add("Me\u017fsage", `(?i)MESSAGE`)
	f.Add("kelvin", `(?i)\x{212a}elvin`)
	f.Add("ПРИВЕТ мир", `(?i)привет МИР`)
	f.Add("color", `(abcd)?(efgh){0,2}colou?r|other`)
	f.Fuzz(func(t *testing.T, document, pattern string) {
		leaf, err := filter.NewDocumentRegex([]byte(pattern))
		if err != nil || !utf8.ValidString(document) || !leaf.MatchRecord(nil, []byte(document)) {
			return
		}
		var output bytes.Buffer
		w := indexedWriter{output: acquireEnvelopeWriter(&output), contents: &Contents{Rows: recordList{{Document: []byte(document)}}}}
		defer w.output.releaseWriter()
		w.directory.rowCount, w.directory.columns[ColumnDocument].values.length = 1, 1000
		w.writeOptionalSection(sectionDocumentSignatures, func() []byte { return w.writeSignatures(t.Context()) })
		requireNoError(t, getError(w.output.finishSegment(collection.Segment{})))
		s, bitmap := &Indexed{file: blockFile{body: output.Bytes()}, directory: w.directory}, []uint64{1}
		for _, literal := range leaf.GetRequiredLiterals() {
			if requireNoError(t, s.ExcludeRowsWithout(t.Context(), bitmap, literal)); bitmap[0] == 0 {
				t.Fatalf("literal=%q excludes the matching document", literal)
			}
		}
	})
}

func FuzzDecodeTermBlocks(f *testing.F) {
	f.Add([]byte{2, 1, 6, 1, 2})
	f.Fuzz(func(t *testing.T, headers []byte) {
		s := &Indexed{directory: directory{rowCount: 2}}
		blocks, err := s.decodeTermBlocks(new(wire.NewReader(headers)), extent{length: 64}, &sectionBytes{unverified: make([]byte, 64)})
		if err != nil {
			requireCorruption(t, err, "mutated headers")
		}
		for _, block := range blocks {
			block.Source.ReadBytes(nil, 0, block.GetSizeBytes()) // This panics for a block outside its section.
		}
	})
}
