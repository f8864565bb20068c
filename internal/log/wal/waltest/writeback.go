package waltest

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// byteRange is the bytes [start, end) of a file.
type byteRange struct{ start, end int64 }

// writebackTable models a failed fdatasync as Linux handles it: the dirty pages become clean and stay readable, and no
// later sync writes them unless they are written again. Both maps are keyed by path.
type writebackTable struct {
	mutex                     sync.Mutex
	dirtyRanges, failedRanges map[string][]byteRange
}

func newWritebackTable() *writebackTable {
	return &writebackTable{dirtyRanges: map[string][]byteRange{}, failedRanges: map[string][]byteRange{}}
}

func (t *writebackTable) recordWrite(path string, written byteRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dirtyRanges[path] = append(t.dirtyRanges[path], written)
}

func (t *writebackTable) recordSync(path string, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasFailed {
		t.failedRanges[path] = append(t.failedRanges[path], t.dirtyRanges[path]...)
	} else if len(t.failedRanges[path]) > 0 {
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

// zeroFailedRanges durably overwrites the bytes of clone that have never reached the disk.
func (t *writebackTable) zeroFailedRanges(clone *vfs.MemFS) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for path, ranges := range t.failedRanges {
		info, err := clone.Stat(path)
		if err != nil {
			continue // deleted, or its name was not synced
		}
		sizeBytes := info.Size()
		file, _ := clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // a memory file does not fail
		for _, r := range ranges {
			if end := min(r.end, sizeBytes); r.start < end {
				_, _ = file.WriteAt(make([]byte, end-r.start), r.start)
			}
		}
		_, _ = file.Sync(), file.Close()
	}
}
