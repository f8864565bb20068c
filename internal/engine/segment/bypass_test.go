package segment

import (
	"bytes"
	"context"
	"slices"
	"testing"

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
