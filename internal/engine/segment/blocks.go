package segment

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// Source is a lazily fetched segment.
type Source interface {
	// GetBytes returns the whole segment. Only fetched ranges are valid.
	GetBytes() []byte
	// FetchRange makes a range valid. It is cheap if the range is present.
	FetchRange(ctx context.Context, position, length int64) error
	// DiscardRange forgets a range that failed its checksum, so that FetchRange reads it again.
	DiscardRange(position, length int64)
}

// PageLoader is a Source in a mapped file.
type PageLoader interface {
	// RequestPages starts reading a range from the disk, or returns false if it has not been fetched.
	RequestPages(position, length int64) (isPresent bool)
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
	// maxFetchConcurrency covers the rerank rows of one query in one round.
	maxFetchConcurrency = 32
	// sectionFetchConcurrency keeps the reads of a merge from queueing ahead of those of a flush.
	sectionFetchConcurrency = 4
)

// extent is a byte range of a body.
type extent struct{ position, length int }

// blockFile is a body whose blocks are fetched and verified on first use. Later uses of a mapped file verify them again.
type blockFile struct {
	entry         collection.Segment
	body, trailer []byte
	// source is nil if the whole body has been verified.
	source         Source
	verifiedBlocks []atomic.Uint64
	// verificationTimes holds, for each block, a duration since openTime. It is nil unless the file is mapped.
	verificationTimes []atomic.Int64
	readStartTime     atomic.Int64
	openTime          time.Time
	// blockGroups is nil unless the file is mapped.
	blockGroups []blockGroup
	// diskReadTime is when a pageReader last found a page outside the page cache, or nil.
	diskReadTime atomic.Pointer[time.Time]
}

func (f *blockFile) getBytes(e extent) []byte {
	data := f.body[e.position : e.position+e.length : e.position+e.length]
	f.reverifyBytes(data)
	return data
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
		if err = verify(); err == nil {
			return nil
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

func (r blockRange) getExtent() extent {
	return extent{r.start * blockSize, min(r.end*blockSize, len(r.file.body)) - r.start*blockSize}
}

// fetchUnverified makes the blocks present in the Source.
func (r blockRange) fetchUnverified(ctx context.Context) error {
	e := r.getExtent()
	return r.file.source.FetchRange(ctx, int64(e.position), int64(e.length))
}

func (r blockRange) fetchBlocks(ctx context.Context) error {
	file := r.file
	err := file.fetchVerified(ctx, r.getExtent(), func() error {
		err := verifyBlocks(&file.entry, file.body, file.trailer, r.start, r.end)
		if err != nil {
			file.reverifyTrailer()
		}
		return err
	})
	if err != nil {
		return err
	}
	r.markVerified()
	return nil
}

// reverifyTrailer raises a fault for a damaged trailer in a mapped file. Fetching blocks again would not repair their checksums.
func (f *blockFile) reverifyTrailer() {
	if f.verificationTimes != nil && verifyTrailer(&f.entry, f.trailer) != nil {
		pagefault.RaiseFault(f.trailer)
	}
}

func (f *blockFile) isVerified(block int) bool {
	return f.verifiedBlocks[block/64].Load()&(1<<(block%64)) != 0
}

func (r blockRange) markVerified() {
	for block := r.start; block < r.end; block++ {
		if r.file.verificationTimes != nil {
			r.file.verificationTimes[block].Store(int64(time.Since(r.file.openTime)))
		}
		r.file.verifiedBlocks[block/64].Or(1 << (block % 64))
	}
}

// fetchShortRanges verifies the ranges that are on the disk on the calling goroutine, while the kernel reads them in
// parallel. It starts goroutines only for the others, and for those that fail their checksum.
func fetchShortRanges(ctx context.Context, ranges []blockRange) error {
	var requested, absent []blockRange
	for _, r := range ranges {
		e := r.getExtent()
		if loader, isLoader := r.file.source.(PageLoader); isLoader && loader.RequestPages(int64(e.position), int64(e.length)) {
			requested = append(requested, r)
		} else {
			absent = append(absent, r)
		}
	}
	for _, r := range requested {
		file, e := r.file, r.getExtent()
		file.source.(PageLoader).LoadPages(int64(e.position), int64(e.length))
		if verifyBlocks(&file.entry, file.body, file.trailer, r.start, r.end) == nil {
			r.markVerified()
		} else {
			absent = append(absent, r)
		}
	}
	return visitRanges(ctx, absent, maxFetchConcurrency, blockRange.fetchBlocks)
}

// fetchPlan collects the unverified blocks that a read needs, from any number of files.
type fetchPlan struct{ ranges []blockRange }

// addExtent reports whether e has an unverified block.
func (p *fetchPlan) addExtent(file *blockFile, e extent) (isAdded bool) {
	if file.source == nil || e.length == 0 {
		return false
	}
	for block := e.position / blockSize; block*blockSize < e.position+e.length; block++ {
		if !file.isVerified(block) {
			p.addRange(blockRange{file, block, block + 1})
			isAdded = true
		}
	}
	return isAdded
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

// runPlan fetches and verifies the collected blocks in parallel, and empties the plan.
func (p *fetchPlan) runPlan(ctx context.Context) error {
	if len(p.ranges) == 0 {
		return nil
	}
	collected := p.ranges
	slices.SortFunc(collected, func(left, right blockRange) int {
		return cmp.Or(cmp.Compare(left.file.entry.Checksum, right.file.entry.Checksum), cmp.Compare(left.start, right.start))
	})
	p.ranges = collected[:0]
	for _, blocks := range collected {
		p.addRange(blocks)
	}
	ranges := p.ranges
	p.ranges = nil
	if !slices.ContainsFunc(ranges, func(r blockRange) bool { return r.end-r.start > maxVerifyBlockCount }) {
		return fetchShortRanges(ctx, ranges)
	}
	// Whole sections are verified on one goroutine that yields. In parallel they would take every core for
	// as long as 100 ms per segment, and delay all queries of the node.
	if err := visitRanges(ctx, ranges, sectionFetchConcurrency, blockRange.fetchUnverified); err != nil {
		return err
	}
	for _, r := range ranges {
		for start := r.start; start < r.end; start += maxVerifyBlockCount {
			if err := (blockRange{r.file, start, min(r.end, start+maxVerifyBlockCount)}).fetchBlocks(ctx); err != nil {
				return err
			}
			runtime.Gosched()
		}
	}
	return nil
}

// visitRanges calls visit for each range, in parallel.
func visitRanges(ctx context.Context, ranges []blockRange, concurrency int, visit func(blockRange, context.Context) error) error {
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
