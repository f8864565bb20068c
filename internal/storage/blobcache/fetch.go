package blobcache

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// maxRunBytes is the size of a bulk request.
	maxRunBytes  = 4 << 20
	maxRunBlocks = maxRunBytes / blockBytes
	// shortRunBlocks transfer in 3 ms, an eighth of the time to first byte. A request reads across a gap of
	// that size, and is hedged if it is no longer.
	shortRunBlocks = 16
	// bulkRequestLimit bounds the buffers of readers' bulk requests to 128 MiB. Short requests have their
	// own limit, so that a query that needs one row does not wait behind a load.
	bulkRequestLimit = 32
	// downloadConcurrency is the number of requests of one background download.
	downloadConcurrency = overload.ReadWindowBytes / maxRunBytes
)

var runBufferPool = sync.Pool{New: func() any { return new([maxRunBytes]byte) }}

func acquireRunBuffer() []byte {
	buffer, _ := runBufferPool.Get().(*[maxRunBytes]byte)
	return buffer[:]
}

func releaseRunBuffer(buffer []byte) { runBufferPool.Put((*[maxRunBytes]byte)(buffer[:maxRunBytes])) }

// blockRun is the missing blocks that one request fetches.
type blockRun struct {
	ranges []blockRange
	// isPreemptible is set while a background request is in flight. It may be paced, so a reader takes over the
	// blocks that it needs instead of waiting. mapping.mutex guards it.
	isPreemptible bool
	// done is closed when the request ends.
	done chan struct{}
}

func (r *blockRun) getBounds() blockRange {
	return blockRange{r.ranges[0].first, r.ranges[len(r.ranges)-1].end}
}

// addBlock returns false if block needs another request.
func (r *blockRun) addBlock(block int64) bool {
	switch bounds := r.getBounds(); {
	case block-bounds.first >= maxRunBlocks || block-bounds.end > shortRunBlocks:
		return false
	case block == bounds.end:
		r.ranges[len(r.ranges)-1].end++
	default:
		r.ranges = append(r.ranges, blockRange{block, block + 1})
	}
	return true
}

// FetchRange makes a range of GetBytes valid, in one round of parallel requests. It is cheap if the range is present.
func (m *mapping) FetchRange(ctx context.Context, position, length int64) error {
	if position < 0 || length < 0 || length > int64(len(m.data))-position {
		return errcode.Errorf(errcode.Corruption, "position=%d and length=%d exceed the segment's size=%d", position, length, len(m.data))
	}
	return m.fetchRange(ctx, position, length, priorityForeground)
}

func (m *mapping) fetchRange(ctx context.Context, position, length int64, priority priority) error {
	for !m.HasRange(position, length) {
		if err := m.fetchBlocks(ctx, blockRange{position / blockBytes, countBlocks(position + length)}, priority); err != nil {
			return err
		}
	}
	return nil
}

// FetchAll fetches the whole segment with background priority. It returns ErrFull if that would take the space that readers need.
func (m *mapping) FetchAll(ctx context.Context) error {
	return m.fetchAll(ctx, downloadConcurrency)
}

func (m *mapping) fetchAll(ctx context.Context, concurrency int) error {
	if !m.CanFetchAll() {
		return ErrFull
	}
	return m.fetchSpans(ctx, []span{{0, int64(len(m.data))}}, concurrency)
}

// fetchSpans fetches with background priority.
func (m *mapping) fetchSpans(ctx context.Context, spans []span, concurrency int) error {
	requests, requestContext := errgroup.WithContext(ctx)
	requests.SetLimit(concurrency)
	for _, fetched := range spans {
		for position, end := fetched.position, fetched.position+fetched.length; position < end && requestContext.Err() == nil; position += maxRunBytes {
			length := min(maxRunBytes, end-position)
			if m.HasRange(position, length) {
				continue
			}
			requests.Go(func() error {
				endDownload, err := m.cache.startDownload(requestContext, length)
				if err != nil {
					return createCanceledError(requestContext, m.shared.key)
				}
				defer endDownload()
				return m.fetchRange(requestContext, position, length, priorityBackground)
			})
		}
	}
	if err := requests.Wait(); err != nil || ctx.Err() == nil {
		return err
	}
	return createCanceledError(ctx, m.shared.key)
}

// fetchBlocks fetches the missing blocks that no other caller is fetching, and waits for the others' requests.
func (m *mapping) fetchBlocks(ctx context.Context, blocks blockRange, priority priority) error {
	defer stages.BeginSpan(ctx, stages.Load).End()
	ownRuns, otherRuns := m.claimBlocks(blocks, priority == priorityBackground || overload.GetFlow(ctx).IsPaced())
	var requests errgroup.Group
	for _, run := range ownRuns {
		requests.Go(func() error { return m.fetchRun(ctx, run, priority) })
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	for _, run := range otherRuns {
		select {
		case <-run.done:
		case <-ctx.Done():
			return createCanceledError(ctx, m.shared.key)
		}
	}
	return nil
}

func (m *mapping) claimBlocks(blocks blockRange, isPreemptible bool) (ownRuns, otherRuns []*blockRun) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for block := blocks.first; block < blocks.end; block++ {
		if run := m.fetches[block]; run != nil && (!run.isPreemptible || isPreemptible) {
			otherRuns = append(otherRuns, run)
		} else if !m.presentBlocks.hasBlock(block) {
			if len(ownRuns) == 0 || !ownRuns[len(ownRuns)-1].addBlock(block) {
				ownRuns = append(ownRuns, &blockRun{ranges: []blockRange{{block, block + 1}}, isPreemptible: isPreemptible, done: make(chan struct{})})
			}
			m.fetches[block] = ownRuns[len(ownRuns)-1]
		}
	}
	return ownRuns, otherRuns
}

// endPreemption returns the blocks that no reader has taken over from run.
func (m *mapping) endPreemption(run *blockRun) (kept []blockRange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run.isPreemptible = false
	for bounds := run.getBounds(); bounds.first < bounds.end; bounds.first++ {
		switch block := bounds.first; {
		case m.fetches[block] != run:
		case len(kept) > 0 && kept[len(kept)-1].end == block:
			kept[len(kept)-1].end++
		default:
			kept = append(kept, blockRange{block, block + 1})
		}
	}
	return kept
}

func (m *mapping) releaseBlocks(run *blockRun) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, blocks := range run.ranges {
		for block := blocks.first; block < blocks.end; block++ {
			if m.fetches[block] == run {
				delete(m.fetches, block)
			}
		}
	}
	close(run.done)
}

func (m *mapping) fetchRun(ctx context.Context, run *blockRun, priority priority) error {
	defer m.releaseBlocks(run)
	key, bounds := m.shared.key, m.getSpan(run.getBounds())
	fetched := rangeKey{key.object, key.position + bounds.position, bounds.length}
	return m.cache.downloadRange(ctx, fetched, priority, nil, func(data []byte) error {
		for _, blocks := range m.endPreemption(run) {
			stored := m.getSpan(blocks)
			blockData := data[stored.position-bounds.position:][:stored.length]
			err := m.storeRange(blockData, stored.position)
			if err != nil && priority == priorityForeground {
				diskErr := err
				err = m.storeInMemory(ctx, blockData, stored.position, diskErr)
				m.cache.recordStoreError(diskErr, err != nil)
			}
			if err != nil {
				return err
			}
			m.presentBlocks.addRange(blocks)
		}
		if m.file != nil {
			m.cache.queueWriteback(m.file.Name(), bounds)
		}
		return nil
	})
}

// downloadRange passes the bytes of key to store, which must not retain them. A bulk request reads them into data,
// unless that is nil.
func (c *Cache) downloadRange(
	ctx context.Context, key rangeKey, priority priority, data []byte, store func([]byte) error,
) error {
	if priority == priorityForeground {
		if key.length <= shortRunBlocks*blockBytes {
			defer c.startRead(ctx, 0)() // A download does not pause for single rows, because it ends the need for them.
			data, err := c.fetcher.fetchRange(ctx, key)
			if err != nil {
				return err
			}
			return store(data)
		}
		defer c.startRead(ctx, key.length)()
		if c.bulkRequests.Acquire(ctx, 1) != nil {
			return createCanceledError(ctx, key)
		}
		defer c.bulkRequests.Release(1)
	}
	// Many short runs are in flight at once, and would each hold a whole buffer.
	if data == nil && key.length > maxRunBytes/4 && key.length <= maxRunBytes {
		data = acquireRunBuffer()[:key.length]
		defer releaseRunBuffer(data)
	} else if data == nil {
		data = make([]byte, key.length)
	}
	if err := objectstore.ReadBlobRange(ctx, c.config.Store, key.object.FormatKey(), key.position, data); err != nil {
		return err
	}
	return store(data)
}

// storeRange uses a system call, not the mapping, so that a full disk is an error and not a signal.
func (m *mapping) storeRange(data []byte, position int64) error {
	if m.file == nil {
		copy(m.data[position:], data)
		return nil
	}
	if err := m.reserveBytes(int64(len(data))); err != nil {
		return err
	}
	if _, err := m.file.WriteAt(data, position); err != nil {
		m.releaseBytes(int64(len(data)))
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	for blockData := range slices.Chunk(data, blockBytes) {
		if m.anonymousBlocks.hasBlock(position / blockBytes) {
			copy(m.data[position:], blockData)
		}
		position += blockBytes
	}
	return nil
}
