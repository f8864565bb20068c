package blobcache

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/stages"
)

// sharedFetchTimeout bounds a fetch, which outlives a canceled caller because others may have joined it.
// A later deadline of the caller extends the fetch, but its result is then not cached, because of deletionMemory.
const sharedFetchTimeout = 30 * time.Second

// maxDeferredStoreBytes of fetched ranges may wait for the disk. Further ones are not cached.
const maxDeferredStoreBytes = 64 << 20

// maxStoreWait covers an ordinary write, so that the caller of ReadRange can usually mark the range with SetSecondary.
const maxStoreWait = 2 * time.Millisecond

// ReadRange returns a range that passed verify, from the disk or else the object store. Concurrent callers
// share one fetch and its result, which must not be modified.
func (c *Cache) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	defer stages.BeginSpan(ctx, stages.Load).End()
	key := rangeKey{object, position, length}
	if data := c.readCachedRange(key, verify); data != nil {
		c.reads.WithLabelValues("disk").Inc()
		return data, nil
	}
	results := c.rangeFetches.DoChan(formatFileName(key), func() (any, error) {
		c.reads.WithLabelValues("object_store").Inc()
		startTime := time.Now()
		callerDeadline, _ := ctx.Deadline()
		fetchContext, cancel := context.WithTimeout(c.ctx, max(sharedFetchTimeout, time.Until(callerDeadline)))
		defer cancel()
		defer c.startRead(ctx, max(length, overload.MinReadBytes))()
		data, err := c.fetcher.fetchRange(fetchContext, key)
		if err == nil {
			err = verify(data)
		}
		if err == nil && time.Since(startTime) <= sharedFetchTimeout {
			c.storeFetchedRange(key, data)
		}
		return data, err
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return nil, result.Err
		}
		data, _ := result.Val.([]byte)
		return data, nil
	case <-ctx.Done():
		return nil, createCanceledError(ctx, key)
	}
}

// storeFetchedRange waits for the disk for at most maxStoreWait. A write to a full cache also erases what it evicts, which
// can take most of a second on a busy file system (journal/decisions/cold-bursts.md).
func (c *Cache) storeFetchedRange(key rangeKey, data []byte) {
	done := make(chan struct{})
	c.mutex.Lock()
	isStarted := c.ctx.Err() == nil && c.deferredStores.TryAcquire(key.length)
	if isStarted {
		c.goroutines.Go(func() {
			defer close(done)
			defer c.deferredStores.Release(key.length)
			c.storeRanges(key.object, []span{key.getSpan()}, key.position, data)
		})
	}
	c.mutex.Unlock()
	if isStarted {
		select {
		case <-done:
		case <-time.After(maxStoreWait):
		}
	}
}

func createCanceledError(ctx context.Context, key rangeKey) error {
	return fmt.Errorf("%w: %w", errcode.Errorf(errcode.Unavailable, "read of key=%s did not finish", key.object.FormatKey()), ctx.Err())
}

func (c *Cache) readCachedRange(key rangeKey, verify func([]byte) error) []byte {
	c.mutex.Lock()
	state, isPresent := c.packs[key.object][key.getSpan()]
	if isPresent {
		c.packs[key.object][key.getSpan()] = rangeState{sequence: state.sequence, isUsed: true}
	}
	c.mutex.Unlock()
	if !isPresent {
		return nil
	}
	file, err := os.Open(c.formatPackPath(key.object) + rangeDataSuffix)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	data := make([]byte, key.length)
	if _, err := file.ReadAt(data, key.position); err != nil || verify(data) != nil {
		return nil
	}
	return data
}

// FetchRun reads neighbouring small segments with one GET of background priority, and caches those that pass verify.
func (c *Cache) FetchRun(ctx context.Context, run collection.SegmentRun, verify func(*collection.Segment, []byte) error) error {
	key := rangeKey{run[0].Object, int64(run[0].Position), int64(run.GetLength())}
	end, err := c.startDownload(ctx, key.length)
	if err != nil {
		return createCanceledError(ctx, key)
	}
	defer end()
	ctx, cancel := context.WithTimeout(ctx, sharedFetchTimeout)
	defer cancel()
	return c.downloadRange(ctx, key, priorityBackground, nil, func(data []byte) error {
		spans := make([]span, 0, len(run))
		for index := range run {
			if verify(&run[index], run.GetSegmentBytes(data, index)) == nil {
				spans = append(spans, makeSegmentKey(&run[index]).getSpan())
			}
		}
		c.storeRanges(key.object, spans, key.position, data)
		return nil
	})
}
