package segment

import (
	"runtime"
	"slices"
	"time"
)

const (
	// A memory access that takes minDiskReadTime has read its page from the disk. Timing one costs a twentieth of
	// asking the kernel.
	minDiskReadTime = 40 * time.Microsecond
	// For pagedOutDuration after a disk read, readers of the file ask the kernel instead. A page fault keeps its processor
	// from all other goroutines, so a few of them stall the node for as long as its disk is busy.
	pagedOutDuration = 10 * time.Second
	// suspectedDuration applies instead until the kernel confirms a disk read, because a preempted access is slow too.
	suspectedDuration = 50 * time.Millisecond
)

// pageReader makes fetched values resident. Once one of them turns out to have left the page cache, it
// requests all others at once, so that they cost one disk latency instead of one page fault each.
type pageReader struct {
	// accessTime is zero until the first access has been timed.
	accessTime time.Time
	isPagedOut bool
	requested  []fileExtent
	// lastIndexes locates the last element of requested for each file.
	lastIndexes map[*blockFile]int
}

type fileExtent struct {
	loader PageLoader
	extent
}

func (r *pageReader) addExtent(file *blockFile, e extent) {
	loader, isLoader := file.source.(PageLoader)
	if !isLoader || e.length == 0 {
		return
	}
	if r.accessTime.IsZero() {
		r.accessTime = time.Now()
	}
	if endTime := file.pagedOutEndTime.Load(); !r.isPagedOut && endTime != nil && r.accessTime.Before(*endTime) {
		if r.accessTime = time.Now(); loader.HasResidentPages(int64(e.position), int64(e.length)) {
			return
		}
		r.isPagedOut = true
		file.pagedOutEndTime.Store(new(r.accessTime.Add(pagedOutDuration)))
	}
	if r.isPagedOut {
		r.requestExtent(file, fileExtent{loader, e})
		return
	}
	runtime.KeepAlive(file.body[e.position] + file.body[e.position+e.length-1])
	duration := time.Since(r.accessTime)
	if r.accessTime, r.isPagedOut = r.accessTime.Add(duration), duration >= minDiskReadTime; r.isPagedOut {
		file.pagedOutEndTime.Store(new(r.accessTime.Add(suspectedDuration)))
	}
}

// requestExtent extends the file's previous request if that adds no other page, so a large result takes few system calls.
func (r *pageReader) requestExtent(file *blockFile, e fileExtent) {
	const pageBytes = 4 << 10
	if index, exists := r.lastIndexes[file]; exists {
		if last := &r.requested[index]; e.position >= last.position && e.position < last.position+last.length+pageBytes {
			last.length = max(last.length, e.position+e.length-last.position)
			return
		}
	} else if r.lastIndexes == nil {
		r.lastIndexes = map[*blockFile]int{}
	}
	r.lastIndexes[file], r.requested = len(r.requested), append(r.requested, e)
}

// waitForPages returns once the requested values are resident.
func (r *pageReader) waitForPages() {
	clear(r.lastIndexes)
	r.requested = slices.DeleteFunc(r.requested, func(e fileExtent) bool { return !e.loader.RequestPages(int64(e.position), int64(e.length)) })
	for _, e := range r.requested {
		e.loader.LoadPages(int64(e.position), int64(e.length))
	}
	r.requested, r.accessTime, r.isPagedOut = r.requested[:0], time.Time{}, false
}
