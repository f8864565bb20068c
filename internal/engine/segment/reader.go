package segment

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A window of fetched values ends at localWindowBytes, which stay in the CPU cache and need no memory reservation.
	// One that waits for the object store ends at remoteWindowBytes. The last row may exceed either.
	localWindowBytes, remoteWindowBytes = overload.SmallAllocationBytes * 3 / 4, 16 << 20
	// maxRetainedWindowBytes bounds the buffer of an idle Reader.
	maxRetainedWindowBytes = 1 << 20
	// maxPrefetchedRunBytes of each run are requested from memory before the first one is copied.
	maxPrefetchedRunBytes = 2 * chunkSize
	// copiedBytesPerNanosecond estimates the rate of a copy with its verification.
	copiedBytesPerNanosecond = 8
)

// ValueRequest names one value of a segment, and receives it.
type ValueRequest struct {
	Segment *Indexed
	Row     uint32
	Column  Column
	// IsContinuation keeps the request in the window of the previous one.
	IsContinuation bool
	// Value is set by ReadValues. It is read-only, and nil for an absent value. A number is little-endian.
	Value []byte

	location extent
	// runIndex is -1 if location needs no copy.
	runIndex int
}

// GetSize returns the length that Value will have, or -1 for an absent value. It must follow LocateValues.
func (q *ValueRequest) GetSize() int {
	if q.location.length == 0 || q.Column.hasPresenceByte() {
		return q.location.length - 1
	}
	return q.location.length
}

// Reader reads values of any segments, one window at a time. It takes each value from the heap, from the disk cache,
// into which it fetches missing blocks, or from the object store if the cache is full. It returns only verified bytes
// that cannot change, and replaces a damaged block of the cache.
//
// The zero value is ready. It is not safe for concurrent use, and its caller needs pagefault.Recover.
type Reader struct {
	window []byte
	runs   []run
	// lastRuns has the last run of each column of each file, except for the file that the column used last.
	lastRuns map[fileColumn]int
	pages    pageReader
	// isCacheFull makes the Reader download absent blocks until Reset.
	isCacheFull   bool
	hasDownloaded bool
}

// run is adjacent values of one file, and their destination in a window.
type run struct {
	file *blockFile
	extent
	data []byte
}

type fileColumn struct {
	file   *blockFile
	column Column
}

// Reset drops the references to segments, and a large buffer.
func (r *Reader) Reset() {
	r.clearRuns()
	r.pages, r.isCacheFull, r.hasDownloaded = pageReader{}, false, false
	if cap(r.window) > maxRetainedWindowBytes {
		r.window = nil
	}
}

// HasDownloaded reports whether a value since Reset has bypassed the disk cache.
func (r *Reader) HasDownloaded() bool { return r.hasDownloaded }

func (r *Reader) clearRuns() {
	if len(r.runs) > 0 {
		clear(r.runs)
		clear(r.lastRuns)
		r.runs = r.runs[:0]
	}
}

// LocateValues finds the position and the size of each value.
func (r *Reader) LocateValues(ctx context.Context, requests []ValueRequest) error {
	for index := range requests {
		request := &requests[index]
		request.location = request.Segment.locateEnds(request.Row, request.Column)
	}
	for len(requests) > 0 {
		readCount, err := r.readWindow(ctx, requests)
		if err != nil {
			return err
		}
		for index := range readCount {
			request := &requests[index]
			location, isValid := request.Segment.decodeEnds(request.Row, request.Column, r.getBytes(request))
			if !isValid {
				return request.Segment.newValueError(request.Row, request.Column)
			}
			request.location = location
		}
		requests = requests[readCount:]
	}
	return nil
}

// ReadValues sets the Value of the first readCount requests, at least one, after LocateValues. It is valid until the
// next call of the Reader, or as long as its segment if that is on the heap.
func (r *Reader) ReadValues(ctx context.Context, requests []ValueRequest) (readCount int, err error) {
	readCount, err = r.readWindow(ctx, requests)
	for index := range readCount {
		request := &requests[index]
		request.Value = request.Column.decodeValue(r.getBytes(request))
	}
	return readCount, err
}

// VisitValues passes the index and the Value of each request to visit, after LocateValues.
func (r *Reader) VisitValues(ctx context.Context, requests []ValueRequest, visit func(index int, value []byte)) error {
	for startIndex := 0; startIndex < len(requests); {
		readCount, err := r.readWindow(ctx, requests[startIndex:])
		if err != nil {
			return err
		}
		for index := startIndex; index < startIndex+readCount; index++ {
			visit(index, requests[index].Column.decodeValue(r.getBytes(&requests[index])))
		}
		startIndex += readCount
	}
	return nil
}

// PrefetchValues reads the values from the object store and the disk in parallel, as far as the disk cache has space.
// Later reads of their subsets then wait for neither.
func (r *Reader) PrefetchValues(ctx context.Context, requests []ValueRequest) error {
	err := r.LocateValues(ctx, requests)
	for len(requests) > 0 && err == nil {
		plannedCount, _ := r.planWindow(requests)
		requests, err = requests[plannedCount:], r.fetchRuns(ctx, r.runs)
	}
	return err
}

func (r *Reader) getBytes(request *ValueRequest) []byte {
	e := request.location
	if request.runIndex < 0 {
		return request.Segment.file.getUnverifiedBytes(e)
	}
	source := &r.runs[request.runIndex]
	return source.data[e.position-source.position:][:e.length:e.length]
}

// planWindow sets runs, without their data, to cover the locations of the first plannedCount requests.
func (r *Reader) planWindow(requests []ValueRequest) (plannedCount, windowBytes int) {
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
		if *recent == 0 || e.position < r.runs[*recent-1].position || e.position > r.runs[*recent-1].getEnd()+file.getRunGap() {
			r.runs = append(r.runs, run{file: file, extent: extent{e.position, 0}})
			*recent = len(r.runs)
		}
		request.runIndex = *recent - 1
		last := &r.runs[request.runIndex]
		addedBytes := max(0, e.getEnd()-last.getEnd())
		last.length, windowBytes = last.length+addedBytes, windowBytes+addedBytes
	}
	return len(requests), windowBytes
}

// getRunGap returns the distance up to which copying the bytes between two values costs less than verifying both.
func (f *blockFile) getRunGap() int {
	if f.storedChecksums.length == 0 && f.isMapped {
		return blockSize / 4
	}
	return chunkSize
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
func (r *Reader) readWindow(ctx context.Context, requests []ValueRequest) (readCount int, err error) {
	readCount, windowBytes := r.planWindow(requests)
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
		unread, err = r.copyRuns(ctx, unread)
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
func (r *Reader) copyRuns(ctx context.Context, runs []run) (unread []run, err error) {
	if err := r.fetchRuns(ctx, runs); err != nil {
		return nil, err
	}
	meter := overload.GetMeter(ctx)
	for _, copied := range runs {
		file := copied.file
		if !file.hasExtent(copied.extent) {
			unread = append(unread, copied)
			continue
		}
		// A copy cannot be preempted, and the checksum is fastest while its bytes are in the CPU cache.
		for position, data := copied.position, copied.data; len(data) > 0; {
			step := data[:min(len(data), blockSize-position%blockSize)]
			if err := meter.Charge(time.Duration(len(step)+chunkSize) / copiedBytesPerNanosecond); err != nil {
				return nil, err
			}
			copy(step, file.body[position:])
			if !file.verifyCopy(position, step) {
				suspect := file.alignExtent(extent{position, len(data)}, blockSize)
				file.source.DiscardRange(int64(suspect.position), int64(suspect.length))
				unread = append(unread, copied)
				break
			}
			position, data = position+len(step), data[len(step):]
		}
	}
	return unread, nil
}

// fetchRuns makes runs present and resident, unless their file is streamed or the disk cache is full.
func (r *Reader) fetchRuns(ctx context.Context, runs []run) error {
	var plan fetchPlan
	for _, fetched := range runs {
		if file := fetched.file; file.hasExtent(fetched.extent) {
			chunks := file.getUnverifiedBytes(file.alignExtent(fetched.extent, chunkSize))
			vector.Prefetch(chunks[:min(len(chunks), maxPrefetchedRunBytes)])
			vector.Prefetch(chunks[len(chunks)-1:])
			if checksums, _ := file.findChunkChecksums(fetched.position / blockSize); checksums != nil {
				vector.Prefetch(checksums[fetched.position%blockSize/chunkSize*checksumSize:][:checksumSize])
			}
		} else if !file.isStreamed && !r.isCacheFull {
			plan.addExtent(file, fetched.extent)
		}
	}
	for _, fetched := range runs {
		if fetched.file.isMapped && fetched.file.hasExtent(fetched.extent) {
			r.pages.addRun(fetched.file, fetched.extent)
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

// columnReader is the state of visitColumn.
type columnReader struct {
	Reader
	requests []ValueRequest
}

var columnReaderPool = sync.Pool{New: func() any { return new(columnReader) }}

// visitColumn passes the index and the value of each of rows to visit, which must not retain the value.
func (s *Indexed) visitColumn(ctx context.Context, rows []uint32, column Column, visit func(int, []byte)) error {
	r := columnReaderPool.Get().(*columnReader)
	defer func() {
		r.Reset()
		clear(r.requests)
		columnReaderPool.Put(r)
	}()
	r.requests = r.requests[:0]
	for _, row := range rows {
		r.requests = append(r.requests, ValueRequest{Segment: s, Row: row, Column: column})
	}
	if err := r.LocateValues(ctx, r.requests); err != nil {
		return err
	}
	return r.VisitValues(ctx, r.requests, visit)
}
