package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// RowReader gives random access to rows with distinct IDs, numbered in ascending insertion offset.
type RowReader interface {
	GetRowCount() int
	GetInsertionOffset(row uint32) collection.Offset
	// GetValue returns a ValueRequest.Value, which is valid until the next call.
	GetValue(row uint32, column Column) []byte
}

// Contents is the input of WriteIndexed.
type Contents struct {
	// ClusterVersion selects the newest format that every node reads.
	ClusterVersion version.Version
	// ChecksumSalt must differ between segments, so that the values of one fail their checksums in the file of
	// another. It is also the index.BuildInput.RotationSeed.
	ChecksumSalt uint32
	Space        collection.Space
	Dimension    int
	Offsets      collection.OffsetRange
	Rows         RowReader
	// GetMetadata, if not nil, replaces Rows.GetValue for ColumnMetadata, which would have to copy patched metadata.
	GetMetadata func(row uint32) record.PatchedMetadata
	// Tombstones are distinct IDs that have no row.
	Tombstones [][]byte
	// GetWriteOffset, if not nil, returns an offset in Offsets for each row, and for each tombstone after the rows.
	GetWriteOffset func(row uint32) collection.Offset
	// IsPartition is set for the rows of a partitioned collection.
	IsPartition bool
	// IndexesText adds the text index: the inverted index and the signatures of the documents.
	IndexesText bool
	// Trials may be nil.
	Trials *index.TrialHistory
}

type indexedWriter struct {
	output    *envelopeWriter
	contents  *Contents
	directory directory
	// integers holds one value per row and tombstone for the section being written.
	integers         []uint64
	maxMetadataBytes int
	firstExpiry      collection.ExpirySecond
	// valueChecksum covers the written part of the current value.
	valueChecksum uint32
	// sparseKeys is set by writePostings.
	sparseKeys []string
	// covering may be nil.
	covering *coveringBuilder
}

// WriteIndexed streams an indexed segment to output, one column at a time. It holds the vector index
// and a few integers per row, and no values. The caller sets Object, Position and Hashes of the
// returned entry.
func WriteIndexed(ctx context.Context, output io.Writer, contents *Contents) (collection.Segment, error) {
	w := indexedWriter{output: acquireEnvelopeWriter(output), contents: contents, covering: newCoveringBuilder(contents), directory: directory{
		space: contents.Space, dimension: contents.Dimension, offsets: contents.Offsets,
		rowCount: contents.Rows.GetRowCount(), tombstoneCount: len(contents.Tombstones),
	}}
	defer w.output.releaseWriter()
	d := &w.directory
	if contents.allowsSections() {
		// Without a vector index, a search uses the vector column as one array.
		d.hasValueChecksums, d.checksumSalt = d.rowCount >= index.MinIndexedRowCount, contents.ChecksumSalt
		w.output.format = sectionFormat
	}
	w.integers = make([]uint64, d.countValues(ColumnID))
	// The sections that opening reads are last, beside the directory and the trailer.
	for _, column := range [...]Column{ColumnVector, ColumnDocument, ColumnURI, ColumnMetadata} {
		if err := cmp.Or(overload.YieldProcessor(ctx), w.output.err); err != nil {
			return collection.Segment{}, err
		}
		w.writeColumn(column)
	}
	if d.rowCount >= minPostingsRowCount || (contents.IsPartition && d.rowCount >= minPartitionPostingsRowCount) {
		if err := w.writePostings(ctx); err != nil {
			return collection.Segment{}, err
		}
		if err := w.writeTextSections(ctx); err != nil {
			return collection.Segment{}, err
		}
	}
	if d.rowCount >= index.MinIndexedRowCount {
		if err := w.writeVectorIndex(ctx); err != nil {
			return collection.Segment{}, err
		}
	}
	w.writeColumn(ColumnID)
	w.writeInsertionOffsets()
	w.writeWriteOffsets()
	w.writeIDIndex()
	if w.covering.hasField() {
		if err := w.writeCoveringIndex(ctx); err != nil {
			return collection.Segment{}, err
		}
	}
	var directoryBuffer [128]byte
	w.output.writeBytes(appendDirectory(directoryBuffer[:0], d, w.output.format))
	return w.output.finishSegment(collection.Segment{
		Kind: collection.SegmentIndexed, Offsets: d.offsets, RowCount: uint32(d.rowCount), TombstoneCount: uint32(d.tombstoneCount),
		HasOversizedMetadata: w.maxMetadataBytes > record.MaxMetadataBytes, FirstExpiry: w.firstExpiry, IsTextIndexed: contents.IndexesText,
		IsTextCaseFolded:   contents.IndexesText && contents.selectAnalyzer() == text.AnalyzerCaseFold,
		FeedTombstoneBytes: w.measureFeedTombstones(),
		OverwriteCount:     uint32(sort.Search(d.rowCount, func(row int) bool { return contents.Rows.GetInsertionOffset(uint32(row)) >= d.offsets.Start })),
	})
}

// measureFeedTombstones returns collection.Segment.FeedTombstoneBytes, after the sections of the IDs.
func (w *indexedWriter) measureFeedTombstones() uint32 {
	const idIndexElementSize = 8
	d := &w.directory
	if d.offsets.Start > 0 {
		return 0
	}
	sizeBytes := d.tombstoneCount *
		(d.getChecksumSize(ColumnID) + getEndSize(d.columns[ColumnID].values.length) + d.writeOffsets.elementSize + idIndexElementSize)
	for _, id := range w.contents.Tombstones {
		sizeBytes += len(id)
	}
	return uint32(min(sizeBytes, math.MaxUint32))
}

func (w *indexedWriter) getValue(row int, column Column) []byte {
	if row >= w.directory.rowCount {
		return w.contents.Tombstones[row-w.directory.rowCount]
	}
	return w.contents.Rows.GetValue(uint32(row), column)
}

func (w *indexedWriter) getMetadata(row uint32) record.PatchedMetadata {
	if w.contents.GetMetadata != nil {
		return w.contents.GetMetadata(row)
	}
	return record.PatchedMetadata{Base: w.contents.Rows.GetValue(row, ColumnMetadata)}
}

var presenceByte = []byte{0}

func (w *indexedWriter) writeValue(row int, column Column) {
	position := w.output.bodySize
	w.valueChecksum = getInitialChecksum(w.directory.checksumSalt, position)
	if column == ColumnMetadata {
		metadata := w.getMetadata(uint32(row))
		metadata.WriteFields(w.writeValueBytes)
		w.firstExpiry = w.firstExpiry.SelectEarlier(metadata.GetExpiry())
		w.maxMetadataBytes = max(w.maxMetadataBytes, w.output.bodySize-position)
	} else {
		value := w.getValue(row, column)
		if value != nil && column.hasPresenceByte() {
			w.writeValueBytes(presenceByte)
		}
		w.writeValueBytes(value)
	}
	if w.output.bodySize > position && w.directory.getChecksumSize(column) > 0 {
		var encoded [checksumSize]byte
		w.output.writeBytes(wire.AppendUint32(encoded[:0], w.valueChecksum))
	}
}

func (w *indexedWriter) writeValueBytes(data []byte) {
	if w.directory.hasValueChecksums {
		for step := range slices.Chunk(data, writeBufferSize) { // A checksum cannot be preempted.
			w.valueChecksum = wire.UpdateChecksum(w.valueChecksum, step)
		}
	}
	w.output.writeBytes(data)
}

func (w *indexedWriter) writeColumn(column Column) {
	ends, position := w.integers[:w.directory.countValues(column)], w.output.bodySize
	for row := range ends {
		w.writeValue(row, column)
		ends[row] = uint64(w.output.bodySize - position)
	}
	sections := &w.directory.columns[column]
	sections.values = extent{position, w.output.bodySize - position}
	endSize := getEndSize(sections.values.length)
	if column == ColumnVector || endSize == 0 {
		return
	}
	sections.ends = extent{w.output.bodySize, endSize * len(ends)}
	var encoded [8]byte
	for _, end := range ends {
		w.output.writeBytes(binary.LittleEndian.AppendUint64(encoded[:0], end)[:endSize])
	}
	if w.covering != nil {
		w.covering.setColumnEnds(column, ends, endSize)
	}
}

func (w *indexedWriter) writeIntegers(integers []uint64) extent {
	w.output.alignBody(8)
	section := extent{w.output.bodySize, 8 * len(integers)}
	w.output.writeBytes(wire.CastToBytes(integers))
	return section
}

func (w *indexedWriter) writeInsertionOffsets() {
	offsets := w.integers[:w.directory.rowCount]
	for row := range offsets {
		offsets[row] = uint64(w.contents.Rows.GetInsertionOffset(uint32(row)))
	}
	w.directory.insertionOffsets = w.writeIntegers(offsets)
	if w.covering.hasField() {
		w.covering.insertionOffsets = slices.Clone(offsets)
	}
}

func (w *indexedWriter) writeIDIndex() {
	for row := range w.integers {
		w.integers[row] = makeIDEntry(collection.HashRecordID(w.getValue(row, ColumnID)), uint32(row))
	}
	slices.Sort(w.integers)
	w.directory.idIndex = w.writeIntegers(w.integers)
}

func (w *indexedWriter) hasSeededCodes() bool { return w.contents.ClusterVersion >= version.ScaleOut }

func (w *indexedWriter) writeVectorIndex(ctx context.Context) error {
	w.output.alignBody(maxSectionPadBytes)
	position, reader := w.output.bodySize, w.contents.Rows
	var flatCodes *index.FlatCodes
	if w.covering.hasField() {
		flatCodes = &w.covering.codes
	}
	_, err := index.Build(ctx, index.BuildInput{
		FlatCodes: flatCodes,
		Space:     w.directory.space, Dimension: w.directory.dimension, RowCount: w.directory.rowCount, Trials: w.contents.Trials,
		UsesFirstFormat: !w.contents.allowsPagedIndex(),
		UsesThirdFormat: !w.hasSeededCodes(), RotationSeed: w.contents.ChecksumSalt,
		ChecksumSeed: getInitialChecksum(w.directory.checksumSalt, position),
		Fetch: func(_ context.Context, rows []uint32, destination []float32) error {
			output := wire.CastToBytes(destination)
			for _, row := range rows {
				output = output[copy(output, reader.GetValue(row, ColumnVector)):]
			}
			return nil
		},
	}, w.output)
	w.directory.vectorIndex = extent{position, w.output.bodySize - position}
	return err
}
