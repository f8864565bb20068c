package segment

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// A sequential read of bytesPerRandomRead costs a disk about as much as one random read.
	bytesPerRandomRead = 128 << 10
	// residencyInterval is the least time between two sequential reads of the same records.
	residencyInterval = 30 * time.Second
	// residentBatchLength records are prefetched ahead, and their copies are timed together.
	residentBatchLength = 16
)

// residentSource is a Source that can keep a range in spare memory.
type residentSource interface {
	MakeResident(position, length int64)
	IsResident() bool
}

var _ residentSource = (*blobcache.File)(nil)

// recordFile is the index.RecordFile of a segment that has a Source. The page cache keeps the records that searches
// read often, and a Reader requests the others from the disk together.
type recordFile struct {
	segment *Indexed
	// position is that of the first record.
	position, stride int
	column           Column
	// residency is nil if the records are never kept in spare memory.
	residency residentSource
	// readCount counts the records that were read since residencyTime, which is in Unix nanoseconds.
	readCount, residencyTime atomic.Int64
}

func (s *Indexed) newRecordFile(layout index.Layout) *recordFile {
	file := &recordFile{
		segment: s, position: s.directory.vectorIndex.position + layout.RecordsOffset, stride: layout.RecordStride, column: columnPlainRecord,
	}
	file.residency, _ = s.file.source.(residentSource)
	if layout.HasChecksums {
		file.column = columnChecksummedRecord
	}
	return file
}

// IsResident implements index.RecordFile. Records without their own checksums cost more to verify than to avoid.
func (f *recordFile) IsResident() bool {
	return f.residency != nil && f.column == columnChecksummedRecord && f.residency.IsResident()
}

func (f *recordFile) locateRecord(position uint32) extent {
	return extent{f.position + int(position)*f.stride, f.stride}
}

func (f *recordFile) requestRecord(position uint32) ValueRequest {
	return ValueRequest{Segment: f.segment, Column: f.column, location: f.locateRecord(position)}
}

// ReadRecords implements index.RecordFile.
func (*recordFile) ReadRecords(ctx context.Context, locations []index.RecordLocation, visit func(int, []byte)) error {
	r := acquireColumnReader(false)
	defer r.releaseReader()
	r.indexes = r.indexes[:0]
	for start, end := 0, 0; start < len(locations); start = end {
		file := locations[start].File.(*recordFile)
		for end < len(locations) && locations[end].File.(*recordFile) == file {
			end++
		}
		if file.addReads(end - start); file.IsResident() {
			r.window = slices.Grow(r.window[:0], file.stride)[:file.stride]
			start = file.copyResidentRecords(r.window, locations[:end], start, visit)
		}
		for ; start < end; start++ {
			r.requests, r.indexes = append(r.requests, file.requestRecord(locations[start].Position)), append(r.indexes, start)
		}
	}
	return r.VisitValues(ctx, r.requests, func(requestIndex int, record []byte) { visit(r.indexes[requestIndex], record) })
}

// copyResidentRecords visits the locations from start on, at a third of the cost of a Reader. It returns the index at which a
// Reader must continue, because a record is absent or damaged, or because pages have left the page cache.
func (f *recordFile) copyResidentRecords(buffer []byte, locations []index.RecordLocation, start int, visit func(int, []byte)) int {
	file, prefetchedEnd := &f.segment.file, start
	startTime, previousDuration := time.Now(), time.Duration(0)
	for next := start; next < len(locations); next++ {
		if (next-start)%residentBatchLength == 0 {
			duration := time.Since(startTime)
			if duration-previousDuration >= minDiskReadTime {
				return next
			}
			for previousDuration = duration; prefetchedEnd < min(len(locations), next+2*residentBatchLength); prefetchedEnd++ {
				vector.Prefetch(file.getUnverifiedBytes(f.locateRecord(locations[prefetchedEnd].Position)))
			}
		}
		e := f.locateRecord(locations[next].Position)
		if !file.hasExtent(e) {
			return next
		}
		if copy(buffer, file.getUnverifiedBytes(e)); !f.segment.verifyValue(e.position, buffer) {
			return next
		}
		visit(next, buffer[:len(buffer)-checksumSize])
	}
	return len(locations)
}

// addReads requests all records once their random reads may have cost as much as that.
func (f *recordFile) addReads(readCount int) {
	length := int64(f.stride * f.segment.directory.rowCount)
	if f.residency == nil || f.readCount.Add(int64(readCount))*bytesPerRandomRead < length {
		return
	}
	now, previous := time.Now().UnixNano(), f.residencyTime.Load()
	if time.Duration(now-previous).Abs() >= residencyInterval && f.residencyTime.CompareAndSwap(previous, now) {
		f.readCount.Store(0)
		f.residency.MakeResident(int64(f.position), length)
	}
}
