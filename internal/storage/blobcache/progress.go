package blobcache

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// stallDuration is many times the latency of a request.
const stallDuration = 750 * time.Millisecond

// progressTracker is a Store that records whether its range reads are answered.
type progressTracker struct {
	objectstore.Store

	mutex        sync.Mutex // guards the fields below
	pendingCount int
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
	err := p.Store.ReadRange(ctx, key, position, destination)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount--
	if p.endTime = time.Now(); err == nil || errcode.GetCode(err) == errcode.NotFound {
		p.startTime = p.endTime
	}
	return err
}

func (p *progressTracker) isStalledLocked() bool {
	if p.pendingCount > 0 {
		return time.Since(p.startTime) >= stallDuration
	}
	return p.endTime.Sub(p.startTime) >= stallDuration && time.Since(p.endTime) < stallDuration
}

// IsStoreStalled reports whether the cache's recent reads of the object store have all gone unanswered.
func (c *Cache) IsStoreStalled() bool {
	c.progress.mutex.Lock()
	defer c.progress.mutex.Unlock()
	return c.progress.isStalledLocked()
}
