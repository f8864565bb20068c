package waltest

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// byteRange is the bytes [start, end) of a file.
type byteRange struct{ start, end int64 }

// writebackTable models a failed fdatasync as Linux handles it: the dirty pages become clean and stay readable, and no
// later sync writes them unless they are written again. The maps are keyed by path.
type writebackTable struct {
	mutex                     sync.Mutex
	dirtyRanges, failedRanges map[string][]byteRange
	// durableContents is what the disk had at the last failed sync.
	durableContents map[string][]byte
}

func newWritebackTable() *writebackTable {
	return &writebackTable{dirtyRanges: map[string][]byteRange{}, failedRanges: map[string][]byteRange{}, durableContents: map[string][]byte{}}
}

func (t *writebackTable) recordWrite(path string, written byteRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dirtyRanges[path] = append(t.dirtyRanges[path], written)
}

func (t *writebackTable) recordFailedSync(path string, durableContents []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failedRanges[path], t.durableContents[path] = append(t.failedRanges[path], t.dirtyRanges[path]...), durableContents
	delete(t.dirtyRanges, path)
}

func (t *writebackTable) recordSync(path string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.failedRanges[path]) > 0 {
		for _, written := range t.dirtyRanges[path] {
			t.failedRanges[path] = subtractRange(t.failedRanges[path], written)
		}
	}
	delete(t.dirtyRanges, path)
}

func subtractRange(ranges []byteRange, removed byteRange) (remaining []byteRange) {
	for _, r := range ranges {
		remaining = append(remaining, byteRange{r.start, min(r.end, removed.start)}, byteRange{max(r.start, removed.end), r.end})
	}
	return slices.DeleteFunc(remaining, func(r byteRange) bool { return r.start >= r.end })
}

// revertFailedRanges gives the bytes of clone that have never reached the disk their previous content, or zeros.
func (t *writebackTable) revertFailedRanges(clone *vfs.MemFS) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for path, ranges := range t.failedRanges {
		info, err := clone.Stat(path)
		if err != nil {
			continue // deleted, or its name was not synced
		}
		sizeBytes := info.Size()
		file, _ := clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // a memory file does not fail
		contents := make([]byte, sizeBytes)
		copy(contents, t.durableContents[path])
		for _, r := range ranges {
			if end := min(r.end, sizeBytes); r.start < end {
				_, _ = file.WriteAt(contents[r.start:end], r.start)
			}
		}
		_, _ = file.Sync(), file.Close()
	}
}
