package segment

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

func TestBypassReadsPostingsOfASegmentOnTheHeap(t *testing.T) {
	records := makeRecords(minPostingsRowCount)
	entry, data := writeTestSegment(t, records)
	s, err := OpenBytes(&entry, data)
	requireNoError(t, err)
	ctx := &BypassContext{Context: t.Context()}
	if isBypassing, err := fetchUnlessFull(ctx, func() error { return blobcache.ErrFull }); !isBypassing {
		t.Fatalf("is_bypassing=false error=%v with a full cache, expected true", err)
	}
	for _, leaf := range testLeaves {
		requireNoError(t, s.FetchPostings(ctx, leaf))
		checkPostings(t, s, records, leaf)
	}
}

// downloadingSource has no space once isFull is set. It then reports every second block as present, so each of those
// that was not fetched is a damaged copy.
type downloadingSource struct {
	Source
	downloaded []byte
	isFull     *bool
}

func (s downloadingSource) HasRange(position, length int64) bool {
	return *s.isFull && position/blockSize%2 == 0 || s.Source.HasRange(position, length)
}

func (s downloadingSource) FetchRange(ctx context.Context, position, length int64) error {
	if *s.isFull {
		return blobcache.ErrFull
	}
	return s.Source.FetchRange(ctx, position, length)
}

func (s downloadingSource) DownloadRange(_ context.Context, position int64, destination []byte) error {
	copy(destination, s.downloaded[position:])
	return nil
}

func TestReaderVerifiesCachedAndDownloadedBlocks(t *testing.T) {
	records := makeDocumentRecords()
	entry, data := writeTestSegment(t, records)
	source := downloadingSource{Source: newTestSource(data, -1), downloaded: slices.Clone(data), isFull: new(bool)}
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	*source.isFull = true
	var requests []ValueRequest
	for row := range uint32(len(records)) {
		for column := range columnCount {
			requests = append(requests, ValueRequest{Segment: s, Row: row, Column: column})
		}
	}
	readValues := func() error {
		var reader Reader
		if err := reader.LocateValues(t.Context(), requests); err != nil {
			return err
		}
		return reader.VisitValues(t.Context(), requests, func(index int, value []byte) {
			request := requests[index]
			if expected := records.GetValue(request.Row, request.Column); !bytes.Equal(value, expected) {
				t.Fatalf("row=%d column=%d: value=%q, expected %q", request.Row, request.Column, value, expected)
			}
		})
	}
	requireNoError(t, readValues())
	source.downloaded[s.directory.columns[ColumnVector].values.length/2] ^= 1
	requireCorruption(t, readValues(), "damaged download")
}

func TestTextSectionsAreReadInRangesIfTheDiskCacheIsFull(t *testing.T) {
	entry, data := writeTestSegment(t, makeTextRecords())
	local, err := OpenBytes(&entry, data)
	requireNoError(t, err)
	remote, err := OpenSource(t.Context(), &entry, newTestSource(data, -1))
	requireNoError(t, err)
	ctx, initialBytes := &BypassContext{Context: t.Context()}, remote.GetMemoryBytes()
	_, _ = fetchUnlessFull(ctx, func() error { return blobcache.ErrFull }) // It returns no error for a full cache.
	makeQuery := func(words string) *text.Query {
		query := &text.Query{MeanLength: 70, Analyzer: text.AnalyzerCaseFold}
		for term := range text.AnalyzerCaseFold.IterateTerms([]byte(words)) {
			query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
		}
		return query
	}
	var manyWords []byte
	for row := range 300 {
		manyWords = fmt.Appendf(manyWords, "%05d ", row)
	}
	sparseQuery := &text.Query{SparseKey: "terms", Terms: []text.WeightedTerm{{Term: 3, Weight: 2}, {Term: 8, Weight: 1}, {Term: 9, Weight: 1}}}
	readSections := func(s *Indexed, query *text.Query) (text.Statistics, map[int]float32) {
		bitmap := slices.Repeat([]uint64{1<<64 - 1}, (s.GetRowCount()+63)/64)
		bitmap[len(bitmap)-1] = 1<<(s.GetRowCount()%64) - 1
		requireNoError(t, s.ExcludeRowsWithout(ctx, bitmap, []byte("word3")))
		blocks, err := s.FetchTermBlocks(ctx, query.GetIndexKey())
		requireNoError(t, err)
		if blocks[0].Remote != nil {
			blocks, err = text.DownloadTerms(ctx, blocks, query.Terms)
			requireNoError(t, err)
		}
		block := &blocks[0]
		scorer, statistics, scores := text.AcquireScorer(query, nil), text.Statistics{TermRowCounts: make([]int, len(query.Terms))}, map[int]float32{}
		defer scorer.ReleaseScorer()
		requireNoError(t, scorer.AddStatistics(&statistics, block, bitmap))
		requireNoError(t, scorer.ScoreBlock(block, bitmap, math.MaxFloat32, func(row int, score float32) { scores[row] = score }))
		return statistics, scores
	}
	for queryIndex, query := range []*text.Query{makeQuery("absent word3 00010 padding"), makeQuery(string(manyWords)), sparseQuery} {
		expectedStatistics, expectedScores := readSections(local, query)
		if statistics, scores := readSections(remote, query); len(scores) == 0 || !maps.Equal(scores, expectedScores) || !reflect.DeepEqual(statistics, expectedStatistics) {
			t.Errorf("query_index=%d: %d scores of row_count=%d differ from %d of %d", queryIndex, len(scores), statistics.RowCount, len(expectedScores), expectedStatistics.RowCount)
		}
	}
	if addedBytes := remote.GetMemoryBytes() - initialBytes; addedBytes > 0 {
		t.Errorf("the segment retains added_bytes=%d, expected 0", addedBytes)
	}
}
