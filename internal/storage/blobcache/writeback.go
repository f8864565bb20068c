package blobcache

import (
	"os"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// The kernel writes seconds of dirty pages in one burst, and the syncs of a log on the same disk wait behind it. The
// cache therefore writes its pages itself, in short steps (journal/decisions/cache-fill.md). If it falls behind, the kernel takes over.
const (
	// writebackDelay is below the kernel's 30 s. Most segments of a bulk load are removed sooner, and never reach the disk.
	writebackDelay = 10 * time.Second
	// writebackStepBytes take 2 ms at 270 MB/s, which is the most that a sync waits for them.
	writebackStepBytes = 512 << 10
	// minWritebackBytes leaves the ranges of single cold queries to the kernel, which merges them.
	minWritebackBytes    = 64 << 10
	writebackQueueLength = 1 << 14
)

type writebackRequest struct {
	path    string
	span    span
	dueTime time.Time
}

func (c *Cache) queueWriteback(path string, written span) {
	if written.length >= minWritebackBytes {
		select {
		case c.writebacks <- writebackRequest{path, written, time.Now().Add(writebackDelay)}:
		default:
		}
	}
}

func (c *Cache) runWriteback() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case request := <-c.writebacks:
			if clock.SleepUntil(c.ctx, request.dueTime) {
				c.writeBackFile(request.path, request.span)
			}
		}
	}
}

func (c *Cache) writeBackFile(path string, written span) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	for position, end := written.position, written.position+written.length; position < end && c.ctx.Err() == nil; position += writebackStepBytes {
		writeBackRange(file, position, min(writebackStepBytes, end-position))
	}
}
