package blobcache

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// stallDuration is many times the latency of a request.
	stallDuration = 750 * time.Millisecond
	// minProgressBytes of unfinished reads count as an answer. A saturated store is slow for every node, so a failover
	// would only load another copy (journal/decisions/saturated-store.md).
	minProgressBytes = 64 << 10
)

// progressTracker is a Store that records whether its range reads are answered.
type progressTracker struct {
	objectstore.Store

	mutex        sync.Mutex // guards the fields below
	pendingCount int
	// receivedBytes is below minProgressBytes.
	receivedBytes int
	// Reads have waited without an answer from startTime, with gaps below stallDuration. The last one ended at endTime.
	startTime, endTime time.Time
}

// ReadRange implements objectstore.Store.
func (p *progressTracker) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	p.mutex.Lock()
	if p.pendingCount == 0 && !p.isStalledLocked() {
		p.startTime = time.Now()
	}
	p.pendingCount++
	p.mutex.Unlock()
	err := p.Store.ReadRange(objectstore.WithProgressReport(ctx, p.recordProgress), key, position, destination)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount--
	if p.endTime = time.Now(); err == nil || errcode.GetCode(err) == errcode.NotFound {
		p.startTime = p.endTime
	}
	return err
}

func (p *progressTracker) recordProgress(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.receivedBytes += byteCount; p.receivedBytes >= minProgressBytes {
		p.receivedBytes, p.startTime = 0, time.Now()
	}
}

func (p *progressTracker) isStalledLocked() bool {
	if p.pendingCount > 0 {
		return time.Since(p.startTime) >= stallDuration
	}
	return p.endTime.Sub(p.startTime) >= stallDuration && time.Since(p.endTime) < stallDuration
}

// IsStoreCongested is overload.Controller.IsStoreCongested.
func (c *Cache) IsStoreCongested() bool { return c.config.Controller.IsStoreCongested() }

// IsStoreStalled reports whether the cache's recent reads of the object store have all gone unanswered.
func (c *Cache) IsStoreStalled() bool {
	c.progress.mutex.Lock()
	defer c.progress.mutex.Unlock()
	return c.progress.isStalledLocked()
}
