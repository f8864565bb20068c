package table

import (
	"bytes"
	"context"
	"hash/maphash"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
)

// A segment with a row count in this range, and without postings, gets key columns at its third filter.
// Building them costs about as much as three scans of the metadata.
const (
	minKeyColumnRowCount, maxKeyColumnRowCount = 16, 1024
	keyColumnFilterCount                       = 3
)

// segmentKeyColumns are the key columns of a segment.
type segmentKeyColumns struct {
	keyColumns
	// metadata holds a copy of each row's, if the segment is a file.
	metadata      []record.Metadata
	metadataBytes int
}

func (s *openSegment) canHaveKeyColumns() bool {
	rowCount := s.GetRowCount()
	return minKeyColumnRowCount <= rowCount && rowCount <= maxKeyColumnRowCount &&
		(s.file == nil || s.GetColumnBytes(segment.ColumnMetadata) <= rowCount*maxCopiedBytes)
}

// getKeyColumns counts a filter that postings did not answer. It returns nil if the part has no key columns.
func (p *part) getKeyColumns(ctx context.Context, reader *rowReader) (*keyColumns, error) {
	if p.memtable != nil {
		return &p.memtable.keyColumns, nil
	}
	s := p.segment
	if k := s.keyColumns.Load(); k != nil {
		return &k.keyColumns, nil
	}
	if !s.canHaveKeyColumns() || s.filterCount.Add(1)%keyColumnFilterCount != 0 {
		return nil, nil
	}
	k := &segmentKeyColumns{keyColumns: keyColumns{seed: maphash.MakeSeed(), rowCapacity: p.rowCount}}
	locations := make([]rowLocation, p.rowCount)
	for row := range locations {
		locations[row].row = uint32(row)
	}
	addRow := func(row int, stored *storedRow) error {
		metadata := stored.values[segment.ColumnMetadata]
		k.setRow(uint32(row), metadata)
		if s.file != nil {
			k.metadata, k.metadataBytes = append(k.metadata, bytes.Clone(metadata)), k.metadataBytes+len(metadata)
		}
		return nil
	}
	if err := reader.visitRows(ctx, []part{*p}, locations, segment.ColumnMetadata.GetMask(), addRow); err != nil {
		return nil, err
	}
	s.keyColumns.Store(k)
	return &k.keyColumns, nil
}

// getKeyedMetadata returns the metadata of a row that has key column cells.
func (p *part) getKeyedMetadata(row uint32) record.PatchedMetadata {
	if p.segment != nil && p.segment.file != nil {
		return record.PatchedMetadata{Base: p.segment.keyColumns.Load().metadata[row]}
	}
	return record.PatchedMetadata{Base: p.getValue(row, segment.ColumnMetadata), Patches: p.getPatches(row)}
}

// getMemoryBytes accepts nil.
func (k *segmentKeyColumns) getMemoryBytes() int {
	if k == nil {
		return 0
	}
	return k.keyColumns.getMemoryBytes() + k.metadataBytes + cap(k.metadata)*int(unsafe.Sizeof(record.Metadata{}))
}
