package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// Indexed reads an indexed segment in place. IDs, the ID index and insertion offsets are readable once
// it is open; other values are readable after FetchRows or FetchColumns. It is safe for concurrent use.
type Indexed struct {
	file      blockFile
	directory directory
	// fetchedColumns is the Columns whose values are all verified.
	fetchedColumns atomic.Uint32
	// fields is parallel to directory.fields. An element is nil until it is fetched.
	fields           []atomic.Pointer[fieldIndex]
	fieldMemoryBytes atomic.Int64
	rankColumnCount  atomic.Int32
	insertionOffsets []collection.Offset
	ids              idIndex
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
	body, trailer, err := splitEnvelope(entry, source.GetBytes())
	if err != nil {
		return nil, err
	}
	s := &Indexed{file: blockFile{
		entry: *entry, body: body, trailer: trailer,
		source: source, verifiedBlocks: make([]atomic.Uint64, countBlocks(len(body))/64+1),
	}}
	if pagefault.IsRegistered(body) {
		s.file.verificationTimes, s.file.openTime = make([]atomic.Int64, countBlocks(len(body))), time.Now()
		s.file.blockGroups = make([]blockGroup, countBlocks(len(body))/groupBlockCount+1)
	}
	defer s.VerifyUsedBlocks(StartEpoch())
	if err := s.file.fetchVerified(ctx, extent{len(body), len(trailer)}, func() error { return verifyTrailer(entry, trailer) }); err != nil {
		return nil, err
	}
	if err := s.openBody(ctx, ColumnID.GetMask()); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Indexed) openBody(ctx context.Context, columns Columns) error {
	if err := s.readDirectory(ctx); err != nil {
		return err
	}
	d := &s.directory
	s.fields = make([]atomic.Pointer[fieldIndex], len(d.fields))
	if err := s.fetchColumnsAndExtents(ctx, columns, d.insertionOffsets, d.idIndex); err != nil {
		return err
	}
	s.insertionOffsets = wire.CastFromBytes[collection.Offset](s.file.getBytes(d.insertionOffsets))
	if !slices.IsSorted(s.insertionOffsets) || (d.rowCount > 0 && s.insertionOffsets[d.rowCount-1] >= d.offsets.End) {
		return newCorruptionError(&s.file.entry, "insertion offsets are not ascending and below end_offset=%d", d.offsets.End)
	}
	if !s.ids.openIndex(&s.file, wire.CastFromBytes[uint64](s.file.getBytes(d.idIndex))) {
		return newCorruptionError(&s.file.entry, "malformed ID index: entry_count=%d", d.countValues(ColumnID))
	}
	s.indexOverflowingBuckets()
	return nil
}

func (s *Indexed) readDirectory(ctx context.Context) error {
	file, d := &s.file, &s.directory
	end := len(file.body) - directorySizeBytes
	if end < 0 {
		return newCorruptionError(&file.entry, "indexed body_size=%d", len(file.body))
	}
	if err := file.fetchExtents(ctx, extent{end, directorySizeBytes}); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(file.getBytes(extent{end, directorySizeBytes})))
	if size > end {
		return newCorruptionError(&file.entry, "directory_size=%d exceeds the body", size)
	}
	if err := file.fetchExtents(ctx, extent{end - size, size}); err != nil {
		return err
	}
	if !d.decodeDirectory(file.getBytes(extent{end - size, size}), end-size) {
		return newCorruptionError(&file.entry, "malformed directory: directory_size=%d", size)
	}
	if d.offsets != file.entry.Offsets {
		return newCorruptionError(&file.entry, "offsets=%v, expected %v", d.offsets, file.entry.Offsets)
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
	return reverifyValues(&s.file, s.insertionOffsets[row:row+1])[0]
}

// IsInInsertionOrder implements index.InsertionOrder.
func (s *Indexed) IsInInsertionOrder() bool { return true }

// GetMemoryBytes returns the size of the bytes that every lookup or search reads: all of them for a
// segment on the heap.
func (s *Indexed) GetMemoryBytes() int64 {
	size := len(s.file.body)
	if d := &s.directory; s.file.source != nil {
		size = d.vectorIndex.length + d.idIndex.length + d.insertionOffsets.length + len(s.file.trailer)
	}
	return int64(size+4*len(s.ids.bucketStarts)+8*cap(s.ids.overflowEntries)) + s.fieldMemoryBytes.Load()
}

// OpenVectors fetches what a search scans, and returns it as a part that allows every row, with the
// memory that it adds to GetMemoryBytes. The segment must have rows.
func (s *Indexed) OpenVectors(ctx context.Context) (part index.Part, memoryBytes int64, err error) {
	defer s.VerifyUsedBlocks(StartEpoch())
	d := &s.directory
	if d.vectorIndex.length == 0 {
		vectors, err := s.readAllVectors(ctx)
		if err != nil {
			return index.Part{}, 0, err
		}
		set := index.NewSetFromVectors(d.space, d.dimension, wire.CastFromBytes[float32](vectors))
		if memoryBytes = set.GetMemorySize(); s.file.source == nil {
			memoryBytes -= int64(len(vectors))
		}
		return index.Part{Set: set, RowCount: d.rowCount, Insertions: s}, memoryBytes, nil
	}
	// With the positions of the values, a result of a segment that is not on the disk takes one round of fetches.
	if err := s.file.fetchExtents(ctx, d.vectorIndex, d.columns[ColumnDocument].ends, d.columns[ColumnMetadata].ends); err != nil {
		return index.Part{}, 0, err
	}
	codes := s.file.getBytes(d.vectorIndex)
	if loader, isLoader := s.file.source.(PageLoader); isLoader {
		codes = loader.PinRange(int64(d.vectorIndex.position), int64(d.vectorIndex.length))
	}
	vectorIndex, err := index.Open(codes)
	if err != nil {
		return index.Part{}, 0, newCorruptionError(&s.file.entry, "%v", err)
	}
	if vectorIndex.GetRowCount() != d.rowCount || vectorIndex.GetDimension() != d.dimension {
		return index.Part{}, 0, newCorruptionError(&s.file.entry, "vector index has row_count=%d dimension=%d, expected %d and %d",
			vectorIndex.GetRowCount(), vectorIndex.GetDimension(), d.rowCount, d.dimension)
	}
	return index.Part{Index: vectorIndex, Fetch: s.copyVectors, Insertions: s}, vectorIndex.GetMemorySize(), nil
}

// readAllVectors returns the vector column. That of a mapped file is copied, because a search does not verify what it
// scans. The copy bypasses a disk cache that has no space for the segment.
func (s *Indexed) readAllVectors(ctx context.Context) ([]byte, error) {
	values := s.directory.columns[ColumnVector].values
	if source, isCached := s.file.source.(cachedSource); isCached && !source.CanFetchAll() {
		return s.file.copyExtent(ctx, values)
	}
	switch err := s.FetchColumns(ctx, ColumnVector.GetMask()); {
	case errors.Is(err, blobcache.ErrFull):
		return s.file.copyExtent(ctx, values)
	case err != nil:
		return nil, err
	case s.file.verificationTimes != nil:
		return wire.AppendLarge(nil, s.file.getBytes(values)), nil
	default:
		return s.file.getBytes(values), nil
	}
}

// copyVectors is an index.FetchFunc.
func (s *Indexed) copyVectors(ctx context.Context, rows []uint32, destination []float32) error {
	var plan fetchPlan
	for _, row := range rows {
		plan.addExtent(&s.file, s.locateVector(row))
	}
	isBypassing, err := FetchOrBypass(ctx, func() error { return plan.runPlan(ctx) })
	if err != nil {
		return err
	}
	output := wire.CastToBytes(destination)
	return s.visitValues(ctx, rows, ColumnVector, isBypassing, func(_ int, vector []byte) { output = output[copy(output, vector):] })
}

// Prefetch makes the whole segment present in its Source. Blocks are still verified on first use.
func (s *Indexed) Prefetch(ctx context.Context) error {
	if downloader, isDownloader := s.file.source.(interface{ FetchAll(context.Context) error }); isDownloader {
		return downloader.FetchAll(ctx)
	}
	if s.file.source != nil {
		return s.file.source.FetchRange(ctx, 0, int64(s.file.entry.Length))
	}
	return nil
}
