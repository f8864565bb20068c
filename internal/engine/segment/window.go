package segment

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

// run is adjacent values of one file, and their destination in a window.
type run struct {
	file *blockFile
	extent
	data []byte
	// lastIndex is that of the run's last request.
	lastIndex int32
	// unitSize is the alignment of the bytes that a verification reads: 1 if it uses the checksums of the values.
	unitSize int32
}

// getVerifiedExtent returns the bytes that the copy and the verification of the run read.
func (r *run) getVerifiedExtent() extent { return r.file.alignExtent(r.extent, int(r.unitSize)) }

type fileColumn struct {
	file   *blockFile
	column Column
}

// planWindow sets runs, without their data, to cover the locations of the first plannedCount requests. Those are
// the locations of the values if isLocated, and otherwise those of their ends.
func (r *Reader) planWindow(requests []ValueRequest, isLocated bool) (plannedCount, windowBytes int) {
	r.clearRuns()
	var recentRuns [ReadableColumnCount]int // 1 + the index of each column's last run
	maxBytes := localWindowBytes
	for index := range requests {
		request := &requests[index]
		if windowBytes >= maxBytes && !request.IsContinuation {
			return index, windowBytes
		}
		file, e, recent := &request.Segment.file, request.location, &recentRuns[request.Column]
		if file.source == nil || e.length == 0 {
			request.runIndex = -1
			continue
		}
		if maxBytes == localWindowBytes && !file.hasExtent(e) {
			maxBytes = remoteWindowBytes
		}
		if *recent > 0 && r.runs[*recent-1].file != file {
			*recent = r.switchFile(*recent, fileColumn{file, request.Column})
		}
		if *recent == 0 || !r.runs[*recent-1].canInclude(e.position) {
			added := run{file: file, extent: extent{e.position, 0}, lastIndex: -1, unitSize: 1}
			if !isLocated || request.Segment.directory.getChecksumSize(request.Column) == 0 {
				added.unitSize = int32(file.getUnitSize(e.position))
			}
			r.runs = append(r.runs, added)
			*recent = len(r.runs)
		}
		last := &r.runs[*recent-1]
		request.runIndex, request.previousIndex, last.lastIndex = int32(*recent-1), last.lastIndex, int32(index)
		addedBytes := max(0, e.getEnd()-last.getEnd())
		last.length, windowBytes = last.length+addedBytes, windowBytes+addedBytes
		if last.length >= minLongRunBytes {
			last.unitSize = blockSize
		}
	}
	return len(requests), windowBytes
}

// canInclude reports whether copying the bytes up to position costs less than another run.
func (r *run) canInclude(position int) bool {
	return r.position <= position && position <= r.getEnd()+max(chunkSize, int(r.unitSize)/4)
}

// switchFile records recent, an element of recentRuns, and returns the one to continue with for key.
func (r *Reader) switchFile(recent int, key fileColumn) int {
	if r.lastRuns == nil {
		r.lastRuns = map[fileColumn]int{}
	}
	r.lastRuns[fileColumn{r.runs[recent-1].file, key.column}] = recent
	return r.lastRuns[key]
}

// readWindow makes getBytes valid for the first readCount requests.
func (r *Reader) readWindow(ctx context.Context, requests []ValueRequest, isLocated bool) (readCount int, err error) {
	readCount, windowBytes := r.planWindow(requests, isLocated)
	if windowBytes == 0 {
		return readCount, nil
	}
	if windowBytes > overload.SmallAllocationBytes {
		if err := reserveWindow(ctx, windowBytes); err != nil {
			return 0, err
		}
	}
	r.window = slices.Grow(r.window[:0], windowBytes)[:windowBytes]
	for index, position := 0, 0; index < len(r.runs); index++ {
		r.runs[index].data = r.window[position:][:r.runs[index].length]
		position += r.runs[index].length
	}
	// The second attempt replaces the blocks that the first has found damaged.
	unread := r.runs
	for attempt := 0; attempt < 2 && len(unread) > 0 && err == nil; attempt++ {
		unread, err = r.copyRuns(ctx, unread, requests)
	}
	if len(unread) > 0 && err == nil {
		r.hasDownloaded = true
		err = downloadRuns(ctx, unread, windowBytes)
	}
	if err != nil {
		return 0, err
	}
	return readCount, nil
}

// copyRuns fills runs from their Source, and returns those that are absent there or damaged.
func (r *Reader) copyRuns(ctx context.Context, runs []run, requests []ValueRequest) (unread []run, err error) {
	if err := r.fetchRuns(ctx, runs); err != nil {
		return nil, err
	}
	meter := overload.GetMeter(ctx)
	for _, copied := range runs {
		isCopied := copied.file.hasExtent(copied.extent) && copied.copyAndVerify(meter, requests)
		if err := meter.GetError(); err != nil {
			return nil, err
		}
		if !isCopied {
			unread = append(unread, copied)
		}
	}
	return unread, nil
}

// copyAndVerify fills data. It returns false after an error of meter, or after it has discarded damaged blocks.
func (r *run) copyAndVerify(meter *overload.Meter, requests []ValueRequest) bool {
	// A copy cannot be preempted, and the checksum is fastest while its bytes are in the CPU cache.
	for position, data := r.position, r.data; len(data) > 0; {
		step := data[:min(len(data), blockSize-position%blockSize)]
		if meter.Charge(time.Duration(max(len(step), int(r.unitSize)))/copiedBytesPerNanosecond) != nil {
			return false
		}
		copy(step, r.file.body[position:])
		if r.unitSize > 1 && !r.file.verifyCopy(position, step) {
			r.file.discardBlocks(extent{position, len(data)})
			return false
		}
		position, data = position+len(step), data[len(step):]
	}
	for index := r.lastIndex; index >= 0 && r.unitSize == 1; index = requests[index].previousIndex {
		e := requests[index].location
		if !requests[index].Segment.verifyValue(e.position, r.data[e.position-r.position:][:e.length]) {
			r.file.discardBlocks(r.extent)
			return false
		}
	}
	return true
}

// fetchRuns makes runs present and resident, unless their file is streamed or the disk cache is full.
func (r *Reader) fetchRuns(ctx context.Context, runs []run) error {
	var plan fetchPlan
	for _, fetched := range runs {
		if file := fetched.file; file.hasExtent(fetched.extent) {
			data := file.getUnverifiedBytes(file.alignExtent(fetched.extent, min(chunkSize, int(fetched.unitSize))))
			vector.Prefetch(data[:min(len(data), maxPrefetchedRunBytes)])
			vector.Prefetch(data[len(data)-1:])
		} else if !file.isStreamed && !r.isCacheFull {
			plan.addExtent(file, fetched.extent)
		}
	}
	for _, fetched := range runs {
		switch loader, isLoader := fetched.file.source.(PageLoader); {
		case !isLoader || !fetched.file.hasExtent(fetched.extent):
		case fetched.length >= minLongRunBytes:
			r.pages.addExtent(fetched.file, fetched.getVerifiedExtent())
			r.pages.requestExtent(fetched.file, fileExtent{loader, fetched.getVerifiedExtent()})
		case !r.isPrefetched:
			r.pages.addExtent(fetched.file, fetched.getVerifiedExtent())
		}
	}
	if r.pages.isPagedOut || len(plan.ranges) > 0 {
		_ = ctx.Done() // This frees the processor slot of an overload.Meter while the disk or the store is read.
	}
	defer r.pages.waitForPages()
	if len(plan.ranges) == 0 {
		return nil
	}
	var err error
	r.isCacheFull, err = fetchUnlessFull(ctx, func() error { return plan.runPlan(ctx) })
	return err
}
