package segment

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// A sequential read of bytesPerRandomRead costs a disk about as much as one random read.
	bytesPerRandomRead = 128 << 10
	// residencyInterval is the least time between two sequential reads of the same records.
	residencyInterval = 30 * time.Second
)

// residentSource is a Source that can keep a range in spare memory.
type residentSource interface {
	MakeResident(position, length int64)
}

var _ residentSource = (*blobcache.File)(nil)

// recordFile is the index.RecordFile of a segment that has a Source. The page cache keeps the records that searches
// read often, and a Reader requests the others from the disk together.
type recordFile struct {
	segment *Indexed
	// position is that of the first record.
	position, stride int
	column           Column
	// readCount counts the records that were read since residencyTime, which is in Unix nanoseconds.
	readCount, residencyTime atomic.Int64
}

func (s *Indexed) newRecordFile(layout index.Layout) *recordFile {
	file := &recordFile{
		segment: s, position: s.directory.vectorIndex.position + layout.RecordsOffset, stride: layout.RecordStride, column: columnPlainRecord,
	}
	if layout.HasChecksums {
		file.column = columnChecksummedRecord
	}
	return file
}

// ReadRecords implements index.RecordFile.
func (*recordFile) ReadRecords(ctx context.Context, locations []index.RecordLocation, visit func(int, []byte)) error {
	r := acquireColumnReader(false)
	defer r.releaseReader()
	firstIndex := 0
	for locationIndex, location := range locations {
		file := location.File.(*recordFile)
		if endIndex := locationIndex + 1; endIndex == len(locations) || locations[endIndex].File != location.File {
			file.addReads(endIndex - firstIndex)
			firstIndex = endIndex
		}
		r.requests = append(r.requests, ValueRequest{
			Segment: file.segment, Column: file.column,
			location: extent{file.position + int(location.Position)*file.stride, file.stride},
		})
	}
	return r.VisitValues(ctx, r.requests, visit)
}

// addReads requests all records once their random reads may have cost as much as that.
func (f *recordFile) addReads(readCount int) {
	length := int64(f.stride * f.segment.directory.rowCount)
	source, isResidentSource := f.segment.file.source.(residentSource)
	if !isResidentSource || f.readCount.Add(int64(readCount))*bytesPerRandomRead < length {
		return
	}
	now, previous := time.Now().UnixNano(), f.residencyTime.Load()
	if time.Duration(now-previous).Abs() >= residencyInterval && f.residencyTime.CompareAndSwap(previous, now) {
		f.readCount.Store(0)
		source.MakeResident(int64(f.position), length)
	}
}
