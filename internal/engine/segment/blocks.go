package segment

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// Source is a lazily fetched segment.
type Source interface {
	// GetBytes returns the whole segment. Only fetched ranges are valid.
	GetBytes() []byte
	// HasRange reports whether a range has been fetched.
	HasRange(position, length int64) bool
	// FetchRange makes a range valid. It is cheap if the range is present.
	FetchRange(ctx context.Context, position, length int64) error
	// DiscardRange forgets a range that failed its checksum, so that FetchRange reads it again.
	DiscardRange(position, length int64)
	// DownloadRange reads a range from the object store, and does not keep it.
	DownloadRange(ctx context.Context, position int64, destination []byte) error
}

// StreamSource is a Source that keeps its fetched ranges in memory. A Reader therefore only downloads from it.
type StreamSource interface {
	IsStreamed() bool
}

// PageLoader is a Source in a mapped file.
type PageLoader interface {
	// RequestPages starts reading a range from the disk, or returns false if it has not been fetched.
	RequestPages(position, length int64) (isPresent bool)
	// HasResidentPages reports whether a read of a range would not wait for the disk. It takes a system call.
	HasResidentPages(position, length int64) bool
	// LoadPages prepares a requested range for reading.
	LoadPages(position, length int64)
	// PinRange returns the bytes of a verified range in memory that suits scans, and is valid as long as the Source.
	PinRange(position, length int64) []byte
}

const (
	// maxFetchBlockCount makes one fetch at most 8 MiB, so that a long range is fetched in parallel.
	maxFetchBlockCount = 512
	// maxVerifyBlockCount blocks take about 0.3 ms to map and verify.
	maxVerifyBlockCount = 64
	maxFetchConcurrency = 32
	// valueFetchConcurrency covers the rerank rows of one query in one round. It applies to ranges of up to maxValueBlockCount.
	valueFetchConcurrency, maxValueBlockCount = 128, 4
	// sectionFetchConcurrency keeps the reads of a merge from queueing ahead of those of a flush.
	sectionFetchConcurrency = 4
)

// extent is a byte range of a body.
type extent struct{ position, length int }

func (e extent) getEnd() int { return e.position + e.length }

// blockFile is the body of a segment, whose blocks are fetched on first use.
type blockFile struct {
	entry collection.Segment
	// body can change at any time if isMapped is set. trailer is verified, and on the heap.
	body, trailer []byte
	// source is nil if the whole body is on the heap and verified.
	source               Source
	isMapped, isStreamed bool
	// derivedChecksums has an element per block if isMapped is set. loadSections fills those of its blocks.
	derivedChecksums  []atomic.Pointer[chunkChecksums]
	derivedBlockCount atomic.Int64
	// pagedOutEndTime is nil, or the time until which a pageReader expects pages outside the page cache.
	pagedOutEndTime atomic.Pointer[time.Time]
}

// getUnverifiedBytes returns a range of the body.
func (f *blockFile) getUnverifiedBytes(e extent) []byte {
	return f.body[e.position:e.getEnd():e.getEnd()]
}

func (f *blockFile) hasExtent(e extent) bool {
	return f.source == nil || e.length == 0 || f.source.HasRange(int64(e.position), int64(e.length))
}

// fetchVerified fetches a range of the segment and runs verify. It repeats both once after a failure
// of verify, because the damaged copy may be the cached one.
func (f *blockFile) fetchVerified(ctx context.Context, e extent, verify func() error) error {
	var err error
	for range 2 {
		if err = f.source.FetchRange(ctx, int64(e.position), int64(e.length)); err != nil {
			return err
		}
		if loader, isLoader := f.source.(PageLoader); isLoader && loader.RequestPages(int64(e.position), int64(e.length)) {
			loader.LoadPages(int64(e.position), int64(e.length))
		}
		if err = verify(); errcode.GetCode(err) != errcode.Corruption {
			return err
		}
		f.source.DiscardRange(int64(e.position), int64(e.length))
	}
	return err
}

// blockRange is the half-open range of blocks [start, end) of a file.
type blockRange struct {
	file       *blockFile
	start, end int
}

func (f *blockFile) findBlocks(e extent) blockRange {
	return blockRange{f, e.position / blockSize, countBlocks(e.getEnd())}
}

func (r blockRange) getExtent() extent {
	return extent{r.start * blockSize, min(r.end*blockSize, len(r.file.body)) - r.start*blockSize}
}

// fetchBlocks makes the blocks present in the Source. It does not verify them.
func (r blockRange) fetchBlocks(ctx context.Context) error {
	e := r.getExtent()
	return r.file.source.FetchRange(ctx, int64(e.position), int64(e.length))
}

// fetchPlan collects the absent blocks that a read needs, from any number of files.
type fetchPlan struct{ ranges []blockRange }

func (p *fetchPlan) addExtent(file *blockFile, e extent) {
	if file.hasExtent(e) {
		return
	}
	for block := e.position / blockSize; block*blockSize < e.getEnd(); block++ {
		if added := (blockRange{file, block, block + 1}); !file.hasExtent(added.getExtent()) {
			p.addRange(added)
		}
	}
}

// addRange extends the last range if added begins inside it or at its end.
func (p *fetchPlan) addRange(added blockRange) {
	if len(p.ranges) > 0 {
		last := &p.ranges[len(p.ranges)-1]
		if last.file == added.file && last.start <= added.start && added.start <= last.end && added.end-last.start <= maxFetchBlockCount {
			last.end = max(last.end, added.end)
			return
		}
	}
	p.ranges = append(p.ranges, added)
}

// runPlan fetches the collected blocks in parallel, and empties the plan.
func (p *fetchPlan) runPlan(ctx context.Context) error {
	collected := p.ranges
	slices.SortFunc(collected, func(left, right blockRange) int {
		return cmp.Or(cmp.Compare(left.file.entry.Checksum, right.file.entry.Checksum), cmp.Compare(left.start, right.start))
	})
	p.ranges = collected[:0]
	for _, blocks := range collected {
		p.addRange(blocks)
	}
	ranges, concurrency := p.ranges, maxFetchConcurrency
	p.ranges = nil
	if slices.ContainsFunc(ranges, func(r blockRange) bool { return r.end-r.start > maxVerifyBlockCount }) {
		concurrency = sectionFetchConcurrency
	} else if !slices.ContainsFunc(ranges, func(r blockRange) bool { return r.end-r.start > maxValueBlockCount }) {
		concurrency = valueFetchConcurrency
	}
	return visitRanges(ctx, ranges, concurrency, blockRange.fetchBlocks)
}

// visitRanges calls visit for each range, in parallel.
func visitRanges[R any](ctx context.Context, ranges []R, concurrency int, visit func(R, context.Context) error) error {
	switch len(ranges) {
	case 0:
		return nil
	case 1:
		return visit(ranges[0], ctx)
	}
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(len(ranges), concurrency) {
		group.Go(func() (err error) {
			defer pagefault.Recover(pagefault.Enable(), &err)
			for index := nextIndex.Add(1) - 1; index < int64(len(ranges)); index = nextIndex.Add(1) - 1 {
				if err := cmp.Or(groupContext.Err(), visit(ranges[index], groupContext)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (f *blockFile) fetchExtents(ctx context.Context, extents ...extent) error {
	var plan fetchPlan
	for _, e := range extents {
		plan.addExtent(f, e)
	}
	return plan.runPlan(ctx)
}

func (f *blockFile) discardBlocks(e extent) {
	e = f.alignExtent(e, blockSize)
	f.source.DiscardRange(int64(e.position), int64(e.length))
}
