package segment

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// The disk cache evicts no block of an open file, and one read may need more blocks than the cache holds. Once the
// cache is full, that read downloads the remaining blocks to the heap, one window at a time.

// bypassWindowBytes bounds the blocks that a ValueReader holds, except for those of its last value.
const bypassWindowBytes = 16 << 20

// cachedSource is a Source whose FetchRange can return blobcache.ErrFull.
type cachedSource interface {
	PageLoader
	CanFetchAll() bool
	DownloadRange(ctx context.Context, position int64, destination []byte) error
}

var _ cachedSource = (*blobcache.File)(nil)

// BypassContext is the context of one read that continues without the disk cache once that is full.
type BypassContext struct {
	context.Context
	// root, if not nil, holds isBypassing.
	root        *BypassContext
	isBypassing atomic.Bool
	// reservedBytes is the memory that the read has reserved for windows. Only the goroutine of its Meter uses it.
	reservedBytes int
}

// Value implements context.Context.
func (c *BypassContext) Value(key any) any {
	if key == (blobcache.OptionalFetchKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// IsBypassing reports whether the read has found the disk cache full.
func (c *BypassContext) IsBypassing() bool { return cmp.Or(c.root, c).isBypassing.Load() }

// ForkBypassContext returns the context for one of several goroutines of a read. Each reserves its own window.
func ForkBypassContext(ctx context.Context) context.Context {
	if c := getBypassContext(ctx); c != nil {
		return &BypassContext{Context: ctx, root: cmp.Or(c.root, c)}
	}
	return ctx
}

func getBypassContext(ctx context.Context) *BypassContext {
	c, _ := ctx.Value(blobcache.OptionalFetchKey{}).(*BypassContext)
	return c
}

// FetchOrBypass returns the error of fetch, or true if ctx derives from a BypassContext and the disk cache is full.
// The caller then reads the values with a ValueReader.
func FetchOrBypass(ctx context.Context, fetch func() error) (isBypassing bool, err error) {
	c := getBypassContext(ctx)
	if c != nil && c.IsBypassing() {
		return true, nil
	}
	if err := fetch(); c == nil || !errors.Is(err, blobcache.ErrFull) {
		return false, err
	}
	cmp.Or(c.root, c).isBypassing.Store(true)
	return true, nil
}

// reserveWindow raises the memory reservation of the read to windowBytes.
func reserveWindow(ctx context.Context, windowBytes int) error {
	c := getBypassContext(ctx)
	if c == nil || windowBytes-c.reservedBytes <= overload.SmallAllocationBytes {
		return nil
	}
	addedBytes := windowBytes - c.reservedBytes
	c.reservedBytes = windowBytes
	return overload.GetMeter(ctx).ReserveMemory(addedBytes)
}

// copyBlocks fills destination with the verified blocks, and adds nothing to the disk cache.
func (r blockRange) copyBlocks(ctx context.Context, destination []byte) error {
	file, e := r.file, r.getExtent()
	if stream, isStreamed := file.source.(StreamSource); isStreamed {
		if err := stream.ReadRange(ctx, int64(e.position), destination); err != nil {
			return err
		}
		return r.verifyCopy(destination)
	}
	source, isCached := file.source.(cachedSource)
	if !isCached {
		return blobcache.ErrFull
	}
	if source.RequestPages(int64(e.position), int64(e.length)) {
		source.LoadPages(int64(e.position), int64(e.length))
		if copy(destination, file.body[e.position:]); r.verifyCopy(destination) == nil {
			return nil
		}
	}
	if err := source.DownloadRange(ctx, int64(e.position), destination); err != nil {
		return err
	}
	return r.verifyCopy(destination)
}

func (r blockRange) verifyCopy(data []byte) (err error) {
	for start := 0; start < len(data) && err == nil; start += blockSize {
		err = verifyBlock(&r.file.entry, data[start:min(start+blockSize, len(data))], r.file.trailer, r.start+start/blockSize)
	}
	if err != nil {
		r.file.reverifyTrailer()
	}
	return err
}

// copyExtent returns the verified bytes of e on the heap, with their alignment in the file.
func (f *blockFile) copyExtent(ctx context.Context, e extent) ([]byte, error) {
	blocks := blockRange{f, e.position / blockSize, countBlocks(e.position + e.length)}
	data := make([]byte, blocks.getExtent().length)
	return data[e.position%blockSize:][:e.length], blocks.copyBlocks(ctx, data)
}

// ValueRequest names one value of a segment.
type ValueRequest struct {
	Segment *Indexed
	Row     uint32
	Column  Column
}

// ValueReader returns values that need not be fetched, in the order of their requests. It is not safe for concurrent use.
type ValueReader struct {
	// requests are those that are still unread, and extents is parallel to them.
	requests []ValueRequest
	extents  []extent
	// window covers the next loadedCount extents, except those that are fetched. It maps a block to the
	// bytes from its start to the end of its run of consecutive blocks.
	window      map[blockKey][]byte
	loadedCount int
}

type blockKey struct {
	file  *blockFile
	block int
}

// OpenValueReader locates the values of requests.
func OpenValueReader(ctx context.Context, requests []ValueRequest) (*ValueReader, error) {
	extents := make([]extent, len(requests))
	for index, request := range requests {
		if request.Column != ColumnVector {
			extents[index] = request.Segment.locateEnds(request.Row, request.Column)
		}
	}
	endsReader := ValueReader{requests: requests, extents: extents}
	for index, request := range requests {
		ends, err := endsReader.readExtent(ctx)
		if err != nil {
			return nil, err
		}
		var isValid bool
		if s := request.Segment; request.Column == ColumnVector {
			extents[index] = s.locateVector(request.Row)
		} else if extents[index], isValid = s.decodeEnds(request.Row, request.Column, ends); !isValid {
			return nil, s.newValueError(request.Row, request.Column)
		}
	}
	return &ValueReader{requests: requests, extents: extents}, nil
}

// ReadValue has the result of Indexed.GetValue for the next request.
func (r *ValueReader) ReadValue(ctx context.Context) ([]byte, error) {
	column := r.requests[0].Column
	stored, err := r.readExtent(ctx)
	if len(stored) == 0 {
		return nil, err
	}
	return column.removePresenceByte(stored), nil
}

func (r *ValueReader) readExtent(ctx context.Context) ([]byte, error) {
	if r.loadedCount == 0 {
		if err := r.loadWindow(ctx); err != nil {
			return nil, err
		}
	}
	file, e := &r.requests[0].Segment.file, r.extents[0]
	r.requests, r.extents, r.loadedCount = r.requests[1:], r.extents[1:], r.loadedCount-1
	if file.isFetched(e) {
		return file.getBytes(e), nil
	}
	return r.window[blockKey{file, e.position / blockSize}][e.position%blockSize:][:e.length:e.length], nil
}

// isFetched never changes from true to false.
func (f *blockFile) isFetched(e extent) bool {
	if f.source == nil || e.length == 0 {
		return true
	}
	for block := e.position / blockSize; block*blockSize < e.position+e.length; block++ {
		if !f.isVerified(block) {
			return false
		}
	}
	return true
}

// loadWindow replaces the window with the blocks of the next extents, which it reads in parallel.
func (r *ValueReader) loadWindow(ctx context.Context) error {
	r.window = map[blockKey][]byte{}
	isNeeded, extentCount := map[blockKey]bool{}, 0
	for ; extentCount < len(r.extents) && len(isNeeded)*blockSize < bypassWindowBytes; extentCount++ {
		if file, e := &r.requests[extentCount].Segment.file, r.extents[extentCount]; !file.isFetched(e) {
			for block := e.position / blockSize; block*blockSize < e.position+e.length; block++ {
				isNeeded[blockKey{file, block}] = true
			}
		}
	}
	if err := reserveWindow(ctx, len(isNeeded)*blockSize); err != nil {
		return err
	}
	var runs []blockRange
	for key := range isNeeded {
		if isNeeded[blockKey{key.file, key.block - 1}] {
			continue
		}
		run := blockRange{key.file, key.block, key.block}
		for isNeeded[blockKey{run.file, run.end}] {
			run.end++
		}
		data := make([]byte, run.getExtent().length)
		for block := run.start; block < run.end; block++ {
			r.window[blockKey{run.file, block}] = data[(block-run.start)*blockSize:]
		}
		runs = append(runs, run)
	}
	if len(runs) > 0 {
		_ = ctx.Done() // This frees the processor slot of an overload.Meter during the download.
	}
	err := visitRanges(ctx, runs, maxFetchConcurrency, func(run blockRange, ctx context.Context) error {
		return run.copyBlocks(ctx, r.window[blockKey{run.file, run.start}])
	})
	if err == nil {
		r.loadedCount = extentCount
	}
	return err
}

// visitValues calls visit with the index and the value of each of rows. Unless isBypassing, the values must be fetched.
func (s *Indexed) visitValues(ctx context.Context, rows []uint32, column Column, isBypassing bool, visit func(index int, value []byte)) error {
	if !isBypassing {
		for index, row := range rows {
			visit(index, s.GetValue(row, column))
		}
		return nil
	}
	requests := make([]ValueRequest, len(rows))
	for index, row := range rows {
		requests[index] = ValueRequest{s, row, column}
	}
	reader, err := OpenValueReader(ctx, requests)
	if err != nil {
		return err
	}
	for index := range rows {
		value, err := reader.ReadValue(ctx)
		if err != nil {
			return err
		}
		visit(index, value)
	}
	return nil
}
