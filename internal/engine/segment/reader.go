package segment

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A window of fetched values ends at localWindowBytes, which stay in the CPU cache and need no memory reservation.
	// One that waits for the object store ends at remoteWindowBytes. The last row may exceed either.
	localWindowBytes, remoteWindowBytes = overload.SmallAllocationBytes * 3 / 4, 8 << 20
	// maxRetainedWindowBytes bounds the buffer of an idle Reader.
	maxRetainedWindowBytes = 1 << 20
	// maxPrefetchedRunBytes of each run are requested from memory before the first one is copied.
	maxPrefetchedRunBytes = 2 * chunkSize
	// From minLongRunBytes, the pages of a run are requested even if its ends are resident, and its blocks are
	// verified.
	minLongRunBytes = 4 * blockSize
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
	runIndex int32
	// previousIndex is that of the previous request of the same run, or -1.
	previousIndex int32
}

// GetSize returns the length that Value will have, or -1 for an absent value. It must follow LocateValues.
func (q *ValueRequest) GetSize() int {
	if q.location.length == 0 {
		return -1
	}
	size := q.location.length - q.Segment.directory.getChecksumSize(q.Column)
	if q.Column.hasPresenceByte() {
		return size - 1
	}
	return size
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
	// isPrefetched is set if PrefetchValues has made the short runs resident.
	isPrefetched bool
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
		readCount, err := r.readWindow(ctx, requests, false)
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
	readCount, err = r.readWindow(ctx, requests, true)
	for index := range readCount {
		request := &requests[index]
		request.Value = r.getValue(request)
	}
	return readCount, err
}

// VisitValues passes the index and the Value of each request to visit, after LocateValues.
func (r *Reader) VisitValues(ctx context.Context, requests []ValueRequest, visit func(index int, value []byte)) error {
	for startIndex := 0; startIndex < len(requests); {
		readCount, err := r.readWindow(ctx, requests[startIndex:], true)
		if err != nil {
			return err
		}
		for index := startIndex; index < startIndex+readCount; index++ {
			visit(index, r.getValue(&requests[index]))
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
		plannedCount, _ := r.planWindow(requests, true)
		requests, err = requests[plannedCount:], r.fetchRuns(ctx, r.runs)
	}
	return err
}

func (r *Reader) getValue(request *ValueRequest) []byte {
	return request.Segment.decodeValue(request.Column, r.getBytes(request))
}

func (r *Reader) getBytes(request *ValueRequest) []byte {
	e := request.location
	if request.runIndex < 0 {
		return request.Segment.file.getUnverifiedBytes(e)
	}
	source := &r.runs[request.runIndex]
	return source.data[e.position-source.position:][:e.length:e.length]
}

// columnReader is a pooled Reader with its requests.
type columnReader struct {
	Reader
	requests []ValueRequest
	// indexes is parallel to requests, for callers that request only some of their values.
	indexes []int
}

var columnReaderPool = sync.Pool{New: func() any { return new(columnReader) }}

func acquireColumnReader(isPrefetched bool) *columnReader {
	r := columnReaderPool.Get().(*columnReader)
	r.requests, r.isPrefetched = r.requests[:0], isPrefetched
	return r
}

func (r *columnReader) releaseReader() {
	r.Reset()
	clear(r.requests)
	columnReaderPool.Put(r)
}

// visitColumn passes the index and the value of each of rows to visit, which must not retain the value.
func (s *Indexed) visitColumn(ctx context.Context, rows []uint32, column Column, visit func(int, []byte)) error {
	r := acquireColumnReader(column == ColumnVector) // See index.Query.Prefetch.
	defer r.releaseReader()
	for _, row := range rows {
		r.requests = append(r.requests, ValueRequest{Segment: s, Row: row, Column: column})
	}
	if err := r.LocateValues(ctx, r.requests); err != nil {
		return err
	}
	return r.VisitValues(ctx, r.requests, visit)
}
