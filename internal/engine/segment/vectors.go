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

func (s *Indexed) openVectorIndex(ctx context.Context) (*index.Index, error) {
	file, section := &s.file, s.directory.vectorIndex
	// With the positions of the values, a result of a segment that is not on the disk takes one round of fetches.
	documentEnds, metadataEnds := s.directory.columns[ColumnDocument].ends, s.directory.columns[ColumnMetadata].ends
	if err := file.fetchExtents(ctx, section, documentEnds, metadataEnds); err != nil {
		return nil, err
	}
	if err := file.loadSections(ctx, documentEnds, metadataEnds); err != nil {
		return nil, err
	}
	if err := file.verifySections(ctx, nil, section); err != nil {
		return nil, err
	}
	codes := file.getUnverifiedBytes(section)
	if loader, isLoader := file.source.(PageLoader); isLoader {
		codes = loader.PinRange(int64(section.position), int64(section.length))
	}
	var verify index.VerifyFunc
	if file.isMapped && &codes[0] == &file.body[section.position] {
		if err := file.loadSections(ctx, section); err != nil {
			return nil, err
		}
		verify = func(position int, used []byte) { file.requireIntact(section.position+position, used) }
	} else {
		file.requireIntact(section.position, codes)
	}
	vectorIndex, err := index.OpenMapped(codes, verify)
	if errcode.GetCode(err) == errcode.Corruption {
		err = newCorruptionError(&file.entry, "%v", err)
	}
	return vectorIndex, err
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
