package segment

import (
	"context"
	"math"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/wire"
)

// sectionTextPostings and sectionSparsePostings hold the text.Blocks of all rows, each padded to 8 bytes. The parameters are
// a length-prefixed name, which is that of the text.Analyzer or the metadata key, and then the fields of each text.Header as uvarints.

// maxSparseSectionCount bounds the passes over the metadata. Query nodes index further keys themselves.
const maxSparseSectionCount = 8

func nameTermSection(key text.IndexKey) (sectionType, string) {
	if key.SparseKey == "" {
		return sectionTextPostings, key.Analyzer.GetName()
	}
	return sectionSparsePostings, key.SparseKey
}

// writeTermBlocks indexes the sparse vectors of sparseKey, or the documents if that is empty.
func (w *indexedWriter) writeTermBlocks(ctx context.Context, sparseKey string) (parameters []byte) {
	builder := text.Builder{Analyzer: w.contents.selectAnalyzer()}
	_, name := nameTermSection(text.IndexKey{SparseKey: sparseKey, Analyzer: builder.Analyzer})
	parameters = wire.AppendString(nil, name)
	key, rowCount := []byte(sparseKey), w.directory.rowCount
	for row := range rowCount {
		if sparseKey == "" {
			_ = builder.AddDocument(nil, w.getValue(row, ColumnDocument)) // Only a Meter causes an error.
		} else {
			builder.AddSparseVector(w.getMetadata(uint32(row)).FindValue(key))
		}
		if !builder.IsFull() && row < rowCount-1 {
			continue
		}
		header, data := builder.FinishBlock()
		w.output.writeBytes(data)
		w.output.alignBody(8)
		for _, value := range [...]int{header.RowCount, header.TermCount, header.PostingBytes, header.LengthWidth, header.TokenCount} {
			parameters = wire.AppendUvarint(parameters, uint64(value))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return parameters
}

// findTermSection returns nil if the segment has no inverted index for key. headers follows the name.
func (s *Indexed) findTermSection(key text.IndexKey) (_ *optionalSection, headers wire.Reader) {
	kind, name := nameTermSection(key)
	for _, section := range s.directory.optionalSections {
		if headers = wire.NewReader(section.parameters); section.kind == kind && headers.ReadString() == name {
			return section, headers
		}
	}
	return nil, headers
}

// HasTermBlocks reports whether the segment stores the inverted index for key.
func (s *Indexed) HasTermBlocks(key text.IndexKey) bool {
	section, _ := s.findTermSection(key)
	return section != nil
}

// FetchTermBlocks returns the inverted index for key, or nil if the segment has none. The blocks are
// remote if the disk cache is full.
func (s *Indexed) FetchTermBlocks(ctx context.Context, key text.IndexKey) ([]text.Block, error) {
	section, headers := s.findTermSection(key)
	if section == nil {
		return nil, nil
	}
	loaded, err := s.loadOptionalSection(ctx, section)
	if err != nil {
		return nil, err
	}
	return s.decodeTermBlocks(&headers, section.extent, loaded)
}

// decodeTermBlocks returns remote blocks if loaded is nil.
func (s *Indexed) decodeTermBlocks(headers *wire.Reader, section extent, loaded *sectionBytes) (blocks []text.Block, _ error) {
	rowCount, offset := 0, 0
	for headers.Len() > 0 {
		header := text.Header{
			RowCount: readBoundedInt(headers, text.MaxBlockRowCount), TermCount: readBoundedInt(headers, math.MaxInt32),
			PostingBytes: readBoundedInt(headers, math.MaxInt32), LengthWidth: readBoundedInt(headers, 4), TokenCount: readBoundedInt(headers, maxSegmentSize),
		}
		sizeBytes := (header.GetSizeBytes() + 7) &^ 7
		if sizeBytes > section.length-offset {
			headers.Fail()
			break
		}
		block := text.Block{Header: header}
		if loaded == nil {
			block.Remote, block.RemotePosition = remoteSection{&s.file, section}, offset
		} else {
			block.Source = &sectionBytes{loaded.unverified[offset:], loaded.mappedFile, loaded.position + offset}
		}
		blocks, rowCount, offset = append(blocks, block), rowCount+header.RowCount, offset+sizeBytes
	}
	if headers.Err() != nil || rowCount != s.directory.rowCount {
		return nil, newCorruptionError(&s.file.entry, "malformed term blocks: row_count=%d, expected %d", rowCount, s.directory.rowCount)
	}
	return blocks, nil
}
