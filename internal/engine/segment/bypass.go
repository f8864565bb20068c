package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// The disk cache evicts no block of an open file, and one read may need more blocks than the cache holds. Once the
// cache is full, that read downloads the remaining blocks to the heap, one window at a time.

// cachedSource is a Source whose FetchRange can return blobcache.ErrFull.
type cachedSource interface {
	Source
	PageLoader
	CanFetchAll() bool
	TryClaimSpace(sizeBytes int64) (release func(), isClaimed bool)
}

var _ cachedSource = (*blobcache.File)(nil)

// BypassContext is the context of one query. It reports whether the disk cache was full, after which the query fetches
// nothing more into it, and it reserves the memory of the query's Readers.
type BypassContext struct {
	context.Context
	// root, if not nil, holds isBypassing and hasRemoteSection.
	root                          *BypassContext
	isBypassing, hasRemoteSection atomic.Bool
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

// NeedsCacheSpace reports whether the read has downloaded anything for which the disk cache had no space.
func (c *BypassContext) NeedsCacheSpace() bool {
	return c.IsBypassing() || cmp.Or(c.root, c).hasRemoteSection.Load()
}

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

// fetchUnlessFull returns the error of fetch, or true if the disk cache is full. The caller then downloads what it
// needs.
func fetchUnlessFull(ctx context.Context, fetch func() error) (isFull bool, err error) {
	c := getBypassContext(ctx)
	if c != nil && c.IsBypassing() {
		return true, nil
	}
	if err := fetch(); !errors.Is(err, blobcache.ErrFull) {
		return false, err
	}
	if c != nil {
		cmp.Or(c.root, c).isBypassing.Store(true)
	}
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

const (
	// maxSkippedBlockCount is the gap up to which reading on costs less than the first byte of another request.
	maxSkippedBlockCount = 16
	// maxDownloadBlockCount bounds the buffers of maxFetchConcurrency downloads to 16 MiB.
	maxDownloadBlockCount = 32
)

type downloadBuffer [maxDownloadBlockCount * blockSize]byte

var downloadBufferPool = sync.Pool{New: func() any { return new(downloadBuffer) }}

// download is one request to the object store, and the parts of runs that it fills.
type download struct {
	blockRange
	targets []run
}

// planDownloads reorders runs.
func planDownloads(runs []run) (downloads []download) {
	slices.SortFunc(runs, func(left, right run) int {
		return cmp.Or(cmp.Compare(left.file.entry.Checksum, right.file.entry.Checksum), left.position-right.position)
	})
	for _, remaining := range runs {
		for remaining.length > 0 {
			blocks := remaining.file.findBlocks(remaining.extent)
			if len(downloads) == 0 || !downloads[len(downloads)-1].canInclude(blocks.file, blocks.start) {
				downloads = append(downloads, download{blockRange: blockRange{blocks.file, blocks.start, blocks.start}})
			}
			last := &downloads[len(downloads)-1]
			last.end = max(last.end, min(blocks.end, last.start+maxDownloadBlockCount))
			length := min(remaining.length, last.end*blockSize-remaining.position)
			target := remaining
			target.length, target.data = length, remaining.data[:length]
			last.targets = append(last.targets, target)
			remaining.extent = extent{target.getEnd(), remaining.length - length}
			remaining.data = remaining.data[length:]
		}
	}
	return downloads
}

func (d download) canInclude(file *blockFile, block int) bool {
	return d.file == file && d.start <= block && block < min(d.end+maxSkippedBlockCount, d.start+maxDownloadBlockCount)
}

func (d download) fillTargets(ctx context.Context) error {
	e := d.getExtent()
	var data []byte
	// Many short downloads are in flight at once, and would each hold a whole buffer.
	if d.end-d.start > maxDownloadBlockCount/8 {
		buffer := downloadBufferPool.Get().(*downloadBuffer)
		defer downloadBufferPool.Put(buffer)
		data = buffer[:e.length]
	} else {
		data = make([]byte, e.length)
	}
	if err := d.file.source.DownloadRange(ctx, int64(e.position), data); err != nil {
		return err
	}
	if err := verifyBlocks(&d.file.entry, data, d.file.trailer, d.start); err != nil {
		return err
	}
	for _, target := range d.targets {
		copy(target.data, data[target.position-e.position:])
	}
	return nil
}

// downloadRuns fills runs from the object store, and adds nothing to the disk cache. It reorders runs. The caller has
// reserved windowBytes.
func downloadRuns(ctx context.Context, runs []run, windowBytes int) error {
	downloads, blockCount, maxBlockCount := planDownloads(runs), 0, 0
	for _, d := range downloads {
		blockCount, maxBlockCount = blockCount+d.end-d.start, max(maxBlockCount, d.end-d.start)
	}
	if err := reserveWindow(ctx, windowBytes+blockSize*min(blockCount, maxFetchConcurrency*maxBlockCount)); err != nil {
		return err
	}
	_ = ctx.Done() // This frees the processor slot of an overload.Meter during the download.
	return visitRanges(ctx, downloads, maxFetchConcurrency, download.fillTargets)
}

// downloadSection returns the verified bytes of e on the heap, and adds nothing to the disk cache. A query holds their
// reservation until its end, when its view is charged for them. It does not wait for memory, because it holds a loader slot.
func (f *blockFile) downloadSection(ctx context.Context, e extent) ([]byte, error) {
	if request := overload.GetRequest(ctx); getBypassContext(ctx) != nil && e.length > overload.SmallAllocationBytes {
		if err := request.RunWithoutMemoryWaits(func() error { return request.ReserveMemory(ctx, e.length) }); err != nil {
			return nil, err
		}
	}
	data := make([]byte, e.length)
	downloads := planDownloads([]run{{file: f, extent: e, data: data}})
	return data, visitRanges(ctx, downloads, maxFetchConcurrency, download.fillTargets)
}

// remoteSection is a range of a body for which the disk cache has no space.
type remoteSection struct {
	file *blockFile
	extent
}

// DownloadRanges implements text.RemoteSource. The positions are relative to the section.
func (s remoteSection) DownloadRanges(ctx context.Context, ranges []text.Range) error {
	alignLength := func(r text.Range) int { return (r.Length + 7) &^ 7 }
	sizeBytes := 0
	for _, r := range ranges {
		if sizeBytes += alignLength(r); r.Length < 0 || r.Position+r.Length > s.length {
			return newCorruptionError(&s.file.entry, "position=%d length=%d is outside a section of size=%d", r.Position, r.Length, s.length)
		}
	}
	return overload.GetRequest(ctx).RunWithoutMemoryWaits(func() error {
		if err := reserveWindow(ctx, sizeBytes); err != nil {
			return err
		}
		data, runs := make([]byte, sizeBytes), make([]run, len(ranges))
		for index, r := range ranges {
			ranges[index].Data, data = data[:r.Length:r.Length], data[alignLength(r):]
			runs[index] = run{file: s.file, extent: extent{s.position + r.Position, r.Length}, data: ranges[index].Data}
		}
		return downloadRuns(ctx, runs, sizeBytes)
	})
}
