package index

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

func TestUnreadablePageInAWorkerFailsOnlyItsSearch(t *testing.T) {
	data := newDataset("uniform", 2*minSharedCost, 128, 0)
	serialized := data.serializeIndex(t, collection.SpaceL2)
	file, createErr := os.Create(filepath.Join(t.TempDir(), "index"))
	_, writeErr := file.Write(serialized)
	mapped, mapErr := unix.Mmap(int(file.Fd()), 0, len(serialized), unix.PROT_READ, unix.MAP_SHARED)
	opened, openErr := Open(mapped)
	if err := errors.Join(createErr, writeErr, mapErr, openErr); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = errors.Join(unix.Munmap(mapped), file.Close()) }()
	defer pagefault.RegisterRegion(mapped, func() {})()
	searcher := NewSearcher(SearcherConfig{WorkerCount: 2})
	defer searcher.Close()
	// This goroutine does not recover, so a fault outside the workers ends the test.
	runSearch := func() ([]Result, error) {
		return searcher.Search(t.Context(), Query{Space: collection.SpaceL2, Vector: data.getVector(uint32(data.rowCount - 1)), Count: 1}, []Part{{Index: opened, Fetch: data.fetchVectors}}, nil)
	}
	expected, searchErr := runSearch()
	if err := errors.Join(searchErr, file.Truncate(int64(len(serialized)/16))); err != nil {
		t.Fatal(err)
	}
	if _, err := runSearch(); !errors.Is(err, pagefault.ErrUnreadable) {
		t.Fatalf("error = %v, expected an unreadable page", err)
	}
	_, writeErr = file.WriteAt(serialized, 0)
	if results, err := runSearch(); !slices.Equal(results, expected) {
		t.Fatalf("results = %v after the repair, expected %v; error = %v", results, expected, errors.Join(writeErr, err))
	}
}
