package blobcache

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
)

// sharedFetchTimeout bounds a fetch, which outlives a canceled caller because others may have joined it.
const sharedFetchTimeout = 30 * time.Second

// ReadRange returns a range that passed verify, from the disk or else the object store. Concurrent callers
// share one fetch and its result, which must not be modified.
func (c *Cache) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	key := rangeKey{object, position, length}
	if data := c.readCachedRange(key, verify); data != nil {
		c.reads.WithLabelValues("disk").Inc()
		return data, nil
	}
	results := c.rangeFetches.DoChan(formatFileName(key), func() (any, error) {
		c.reads.WithLabelValues("object_store").Inc()
		fetchContext, cancel := context.WithTimeout(c.ctx, sharedFetchTimeout)
		defer cancel()
		data, err := c.fetcher.fetchRange(fetchContext, key)
		if err == nil {
			err = verify(data)
		}
		if err == nil {
			c.storeRanges(object, []span{key.getSpan()}, position, data)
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

// FetchRun reads neighbouring small segments with one GET, and caches those that pass verify. The caller limits its concurrency.
func (c *Cache) FetchRun(ctx context.Context, run collection.SegmentRun, verify func(*collection.Segment, []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, sharedFetchTimeout)
	defer cancel()
	var data []byte
	// Many short runs are in flight at once, and would each hold a whole buffer.
	if run.GetLength() > maxRunBlocks*blockBytes/4 {
		buffer, _ := runBufferPool.Get().(*[maxRunBlocks * blockBytes]byte)
		defer runBufferPool.Put(buffer)
		data = buffer[:0]
	}
	data = slices.Grow(data, int(run.GetLength()))[:run.GetLength()]
	object, position := run[0].Object, int64(run[0].Position)
	if err := objectstore.ReadBlobRange(ctx, c.config.Store, object.FormatKey(), position, data); err != nil {
		return err
	}
	spans := make([]span, 0, len(run))
	for index := range run {
		if verify(&run[index], run.GetSegmentBytes(data, index)) == nil {
			spans = append(spans, makeSegmentKey(&run[index]).getSpan())
		}
	}
	c.storeRanges(object, spans, position, data)
	return nil
}
