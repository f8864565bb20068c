package segment

import (
	"context"
	"errors"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// OpenVectors fetches what a search scans, and returns it as a part that allows every row, with the
// memory that it adds to GetMemoryBytes. The segment must have rows.
func (s *Indexed) OpenVectors(ctx context.Context) (part index.Part, memoryBytes int64, err error) {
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
	vectorIndex, err := s.openVectorIndex(ctx)
	if err != nil {
		return index.Part{}, 0, err
	}
	if vectorIndex.GetRowCount() != d.rowCount || vectorIndex.GetDimension() != d.dimension {
		return index.Part{}, 0, newCorruptionError(&s.file.entry,
			"vector index has row_count=%d dimension=%d, expected %d and %d",
			vectorIndex.GetRowCount(), vectorIndex.GetDimension(), d.rowCount, d.dimension)
	}
	return index.Part{Index: vectorIndex, Fetch: s.copyVectors, Insertions: s}, vectorIndex.GetMemorySize(), nil
}

// openVectorIndex fetches the whole index, because a search would otherwise send thousands of requests for its records.
// It loads only the sections that precede them.
func (s *Indexed) openVectorIndex(ctx context.Context) (*index.Index, error) {
	file, section := &s.file, s.directory.vectorIndex
	// With the positions of the values, a result of a segment that is not on the disk takes one round of fetches.
	documentEnds, metadataEnds := s.directory.columns[ColumnDocument].ends, s.directory.columns[ColumnMetadata].ends
	if err := file.fetchExtents(ctx, section, documentEnds, metadataEnds); err != nil {
		return nil, err
	}
	header := extent{section.position, min(section.length, index.HeaderSize)}
	if err := file.loadSections(ctx, header, documentEnds, metadataEnds); err != nil {
		return nil, err
	}
	layout, err := index.ReadLayout(file.readLoaded(nil, header), section.length)
	if err != nil {
		return nil, s.wrapIndexError(err)
	}
	storage, err := s.loadIndexStorage(ctx, layout)
	if err != nil {
		return nil, err
	}
	vectorIndex, err := index.OpenStorage(storage)
	s.scanBytes.Store(int64(layout.ScanBytes))
	return vectorIndex, s.wrapIndexError(err)
}

func (s *Indexed) wrapIndexError(err error) error {
	if errcode.GetCode(err) == errcode.Corruption {
		return newCorruptionError(&s.file.entry, "%v", err)
	}
	return err
}

func (s *Indexed) loadIndexStorage(ctx context.Context, layout index.Layout) (index.Storage, error) {
	file, section := &s.file, s.directory.vectorIndex
	storage, scanned := index.Storage{Data: file.getUnverifiedBytes(section)}, extent{section.position, layout.ScanBytes}
	if !file.isMapped {
		return storage, file.verifySections(ctx, nil, section)
	}
	storage.Records = s.newRecordFile(layout)
	storage.Verify = func(position int, used []byte) { file.requireIntact(section.position+position, used) }
	var err error
	if layout.HasChecksums {
		err = file.verifySections(ctx, nil, scanned)
	} else {
		err = file.loadSections(ctx, section)
	}
	if err != nil {
		return storage, err
	}
	if loader, isLoader := file.source.(PageLoader); isLoader {
		if pinned := loader.PinRange(int64(scanned.position), int64(scanned.length)); &pinned[0] != &storage.Data[0] {
			storage.ScanCodes = pinned
			storage.Verify(0, pinned)
			return storage, nil
		}
	}
	return storage, file.loadSections(ctx, scanned)
}

// readAllVectors returns the vector column. That of a mapped file is copied, because a search does not verify what it
// scans. The copy bypasses a disk cache that has no space for the segment.
func (s *Indexed) readAllVectors(ctx context.Context) ([]byte, error) {
	values := s.directory.columns[ColumnVector].values
	if source, isCached := s.file.source.(cachedSource); isCached && !s.file.hasExtent(values) && !source.CanFetchAll() {
		return s.file.downloadSection(ctx, values)
	}
	switch err := s.file.verifySections(ctx, nil, values); {
	case errors.Is(err, blobcache.ErrFull):
		return s.file.downloadSection(ctx, values)
	case err != nil:
		return nil, err
	default:
		return s.file.readLoaded(nil, values), nil
	}
}

// copyVectors is an index.FetchFunc.
func (s *Indexed) copyVectors(ctx context.Context, rows []uint32, destination []float32) error {
	output := wire.CastToBytes(destination)
	return s.visitColumn(ctx, rows, ColumnVector, func(_ int, vector []byte) { output = output[copy(output, vector):] })
}
