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
	if isBypassing, err := FetchOrBypass(ctx, func() error { return blobcache.ErrFull }); !isBypassing {
		t.Fatalf("is_bypassing=false error=%v with a full cache, expected true", err)
	}
	for _, leaf := range testLeaves {
		requireNoError(t, s.FetchPostings(ctx, leaf))
		checkPostings(t, s, records, leaf)
	}
}

// downloadingSource is a cachedSource that reports every range as present, so each unfetched one is a damaged copy.
type downloadingSource struct {
	Source
	PageLoader
	downloaded []byte
}

func (downloadingSource) RequestPages(int64, int64) bool { return true }
func (downloadingSource) LoadPages(int64, int64)         {}
func (downloadingSource) CanFetchAll() bool              { return false }

func (s downloadingSource) DownloadRange(_ context.Context, position int64, destination []byte) error {
	copy(destination, s.downloaded[position:])
	return nil
}

func TestValueReaderVerifiesCachedAndDownloadedBlocks(t *testing.T) {
	records := makeRecords(minPostingsRowCount)
	entry, data := writeTestSegment(t, records)
	source := downloadingSource{Source: newTestSource(data, -1), downloaded: slices.Clone(data)}
	s, err := OpenSource(t.Context(), &entry, source)
	requireNoError(t, err)
	var requests []ValueRequest
	for row := range uint32(len(records)) {
		for column := range columnCount {
			requests = append(requests, ValueRequest{s, row, column})
		}
	}
	readValues := func() error {
		reader, err := OpenValueReader(t.Context(), requests)
		if err != nil {
			return err
		}
		for _, request := range requests {
			value, err := reader.ReadValue(t.Context())
			if err != nil {
				return err
			}
			if expected := records.GetValue(request.Row, request.Column); !bytes.Equal(value, expected) {
				t.Fatalf("row=%d column=%d: value=%q, expected %q", request.Row, request.Column, value, expected)
			}
		}
		return nil
	}
	requireNoError(t, readValues())
	source.downloaded[s.locateVector(minPostingsRowCount/2).position] ^= 1
	requireCorruption(t, readValues(), "damaged download")
}
