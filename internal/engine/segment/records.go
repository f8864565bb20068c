package segment

import (
	"context"

	"github.com/nerola/logvec/internal/engine/index"
)

// recordFile is the index.RecordFile of a segment that has a Source. The page cache keeps the records that searches
// read often, and a Reader requests the others from the disk together.
type recordFile struct {
	segment *Indexed
	// position is that of the first record.
	position, stride int
	column           Column
}

func (s *Indexed) newRecordFile(layout index.Layout) *recordFile {
	file := &recordFile{s, s.directory.vectorIndex.position + layout.RecordsOffset, layout.RecordStride, columnPlainRecord}
	if layout.HasChecksums {
		file.column = columnChecksummedRecord
	}
	return file
}

// ReadRecords implements index.RecordFile.
func (*recordFile) ReadRecords(ctx context.Context, locations []index.RecordLocation, visit func(int, []byte)) error {
	r := acquireColumnReader(false)
	defer r.releaseReader()
	for _, location := range locations {
		file := location.File.(*recordFile)
		r.requests = append(r.requests, ValueRequest{
			Segment: file.segment, Column: file.column,
			location: extent{file.position + int(location.Position)*file.stride, file.stride},
		})
	}
	return r.VisitValues(ctx, r.requests, visit)
}
