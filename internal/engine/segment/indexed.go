package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// Indexed is an open indexed segment. Its IDs, ID index and insertion offsets are loaded, and a Reader reads its other
// values. It is safe for concurrent use.
type Indexed struct {
	file      blockFile
	directory directory
	// fields is parallel to directory.fields. An element is nil until it is fetched.
	fields           []atomic.Pointer[fieldIndex]
	fieldMemoryBytes atomic.Int64
	// fieldLoaderSlots makes concurrent first uses of a field load it once. It is nil for a segment on the heap.
	fieldLoaderSlots []chan struct{}
	// scanBytes is the size of the codes that OpenVectors has loaded.
	scanBytes        atomic.Int64
	rankColumnCount  atomic.Int32
	stringOrders     stringOrders
	insertionOffsets numberArray[collection.Offset]
	ids              idIndex
	// coveringEntries is nil without sectionCoveringIndex.
	coveringEntries *recordFile
}

// OpenBytes opens an indexed segment whose bytes passed Verify. The result aliases data.
func OpenBytes(entry *collection.Segment, data []byte) (*Indexed, error) {
	body, trailer, err := splitEnvelope(entry, data)
	if err != nil {
		return nil, err
	}
	s := &Indexed{file: blockFile{entry: *entry, body: body, trailer: trailer}}
	if err := s.openBody(context.Background(), AllColumns); err != nil {
		return nil, err
	}
	return s, nil
}

// OpenSource opens an indexed segment that is fetched on demand. source must outlive the result.
func OpenSource(ctx context.Context, entry *collection.Segment, source Source) (_ *Indexed, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	s, err := openEnvelope(ctx, entry, source, 0)
	if err != nil {
		return nil, err
	}
	if s.file.isMapped = pagefault.IsRegistered(s.file.body); s.file.isMapped {
		s.file.derivedChecksums = make([]atomic.Pointer[chunkChecksums], countBlocks(len(s.file.body)))
	}
	if err := s.openBody(ctx, ColumnID.GetMask()); err != nil {
		return nil, err
	}
	for range s.fields {
		s.fieldLoaderSlots = append(s.fieldLoaderSlots, make(chan struct{}, 1))
	}
	return s, nil
}

// openEnvelope verifies the trailer. The same request fetches the last readaheadBytes of the body.
func openEnvelope(ctx context.Context, entry *collection.Segment, source Source, readaheadBytes int) (*Indexed, error) {
	body, trailer, err := splitEnvelope(entry, source.GetBytes())
	if err != nil {
		return nil, err
	}
	s := &Indexed{file: blockFile{entry: *entry, body: body, source: source}}
	if stream, isStream := source.(StreamSource); isStream {
		s.file.isStreamed = stream.IsStreamed()
	}
	readaheadBytes = min(readaheadBytes, len(body))
	return s, s.file.fetchVerified(ctx, extent{len(body) - readaheadBytes, readaheadBytes + len(trailer)}, func() error {
		s.file.trailer = bytes.Clone(trailer)
		return verifyTrailer(entry, s.file.trailer)
	})
}

// openBody validates the ends of columns, which must be loaded with the IDs.
func (s *Indexed) openBody(ctx context.Context, columns Columns) error {
	if err := s.readDirectory(func(e extent) ([]byte, error) {
		if err := s.file.loadSections(ctx, e); err != nil {
			return nil, err
		}
		return s.file.readLoaded(nil, e), nil
	}); err != nil {
		return err
	}
	d := &s.directory
	s.fields = make([]atomic.Pointer[fieldIndex], len(d.fields))
	ids := &d.columns[ColumnID]
	err := s.file.loadSections(ctx, ids.values, ids.ends, d.insertionOffsets, d.writeOffsets.extent, d.idIndex)
	if err != nil {
		return err
	}
	for column := range columnCount {
		if column != ColumnVector && columns.HasColumn(column) {
			if err := s.validateEnds(column); err != nil {
				return err
			}
		}
	}
	s.insertionOffsets = openNumberArray[collection.Offset](&s.file, d.insertionOffsets)
	if d.rowCount > 0 && (d.offsets.End == 0 || !isAscendingUpTo(s.insertionOffsets, 1, d.offsets.End-1)) {
		return newCorruptionError(&s.file.entry, "insertion offsets are not ascending and below end_offset=%d", d.offsets.End)
	}
	if !s.ids.openIndex(openNumberArray[uint64](&s.file, d.idIndex)) {
		return newCorruptionError(&s.file.entry, "malformed ID index: entry_count=%d", d.countValues(ColumnID))
	}
	s.indexOverflowingBuckets()
	return nil
}

// readDirectory takes a function that returns verified bytes of the body.
func (s *Indexed) readDirectory(readExtent func(extent) ([]byte, error)) error {
	file, d := &s.file, &s.directory
	end := len(file.body) - directorySizeBytes
	if end < 0 {
		return newCorruptionError(&file.entry, "indexed body_size=%d", len(file.body))
	}
	data, err := readExtent(extent{end, directorySizeBytes})
	if err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(data))
	if size > end {
		return newCorruptionError(&file.entry, "directory_size=%d exceeds the body", size)
	}
	if data, err = readExtent(extent{end - size, size}); err != nil {
		return err
	}
	isValid := d.decodeDirectory(data, end-size, getFormat(file.trailer))
	if d.unsupportedSection != 0 {
		return errcode.Errorf(errcode.NewerFormat, "segment of object=%s needs section_type=%d; use a newer release",
			file.entry.Object.FormatKey(), d.unsupportedSection)
	}
	if !isValid {
		return newCorruptionError(&file.entry, "malformed directory: directory_size=%d", size)
	}
	if d.offsets != file.entry.Offsets {
		return newCorruptionError(&file.entry, "offsets=%v, expected %v", d.offsets, file.entry.Offsets)
	}
	if c := &d.covering; c.entryCount > 0 {
		s.coveringEntries = &recordFile{segment: s, position: c.position, stride: c.entrySize, column: columnChecksummedRecord}
	}
	return nil
}

// GetSpace returns the distance function.
func (s *Indexed) GetSpace() collection.Space { return s.directory.space }

// GetDimension returns the vector dimension, which may be 0 if there are no rows.
func (s *Indexed) GetDimension() int { return s.directory.dimension }

// GetRowCount returns the number of rows. Tombstones are numbered from it.
func (s *Indexed) GetRowCount() int { return s.directory.rowCount }

// GetInsertionOffset returns the insertion offset of a row. It ascends with the row number.
func (s *Indexed) GetInsertionOffset(row uint32) collection.Offset {
	return s.insertionOffsets.readValue(int(row))
}

// IsInInsertionOrder implements index.InsertionOrder.
func (s *Indexed) IsInInsertionOrder() bool { return true }

// GetMemoryBytes returns the size of the bytes that every lookup or search reads: all of them for a
// segment on the heap.
func (s *Indexed) GetMemoryBytes() int64 {
	size := len(s.file.body)
	if s.file.source != nil {
		size = int(s.scanBytes.Load()) + 8*len(s.ids.filter.words) + len(s.file.trailer)
		size += 8*len(s.file.derivedChecksums) + chunkChecksumsSize*int(s.file.derivedBlockCount.Load())
	}
	return int64(size+4*len(s.ids.bucketStarts)+8*cap(s.ids.overflowEntries)) + s.fieldMemoryBytes.Load()
}

// listValueRanges returns the sections that a vector search does not scan: it reads a few values for each result.
func (s *Indexed) listValueRanges() (ranges []blobcache.Range) {
	addRange := func(e extent) {
		ranges = append(ranges, blobcache.Range{Position: int64(e.position), Length: int64(e.length)})
	}
	if s.directory.vectorIndex.length == 0 {
		return nil
	}
	addRange(s.directory.columns[ColumnVector].values)
	addRange(s.directory.columns[ColumnDocument].values)
	for _, section := range s.directory.optionalSections {
		if section.loaded.Load() == nil {
			addRange(section.extent)
		}
	}
	return ranges
}

// Prefetch makes the whole segment present in its Source, or the part that a partial file needs. Blocks are still verified on first use.
func (s *Indexed) Prefetch(ctx context.Context) error {
	if file, isCached := s.file.source.(*blobcache.File); isCached {
		return file.Download(ctx, s.listValueRanges())
	}
	if downloader, isDownloader := s.file.source.(interface{ FetchAll(context.Context) error }); isDownloader {
		return downloader.FetchAll(ctx)
	}
	if s.file.source != nil {
		return s.file.source.FetchRange(ctx, 0, int64(s.file.entry.Length))
	}
	return nil
}
