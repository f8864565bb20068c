// Package segment defines the stored formats of delta and indexed segments.
//
// Invariants: no byte is interpreted before its checksum has been verified against the manifest entry,
// and malformed bytes produce an errcode.Corruption error, never a shorter result or a panic. The bytes
// of a segment do not depend on its position in a blob. No value that the package returns aliases a mapped file.
package segment

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Both kinds of segment share one envelope:
//
//	body     defined by the kind
//	trailer  uint32 CRC-32C of each block of the body; the last block may be shorter
//	         uint8  collection.SegmentKind
//	         uint8  format version
//
// The manifest entry holds the CRC-32C of the trailer, and its Length determines the block count. No format
// changes this envelope, so a reader can always tell a newer format from damage.
const (
	// sectionFormat adds typed sections to the directory of an indexed segment. A delta segment has baseFormat.
	baseFormat, sectionFormat byte = 1, 2
	newestFormat                   = sectionFormat
	// blockSize is the unit of a fetch. The trailer is 0.025% of the body.
	blockSize          = 16 << 10
	checksumSize       = 4
	trailerSuffixSize  = 2
	maxSmallSize       = 4 << 20
	maxSegmentSize     = 1 << 46
	writeBufferSize    = 16 * blockSize
	maxSectionPadBytes = 64
)

// IsSmall reports whether the segment is read whole rather than through a Source.
func IsSmall(entry *collection.Segment) bool {
	return entry.Kind == collection.SegmentDelta || entry.Length <= maxSmallSize
}

// FindSharedObjects returns the blobs of the large segments that several of entries refer to: those from before a
// split, which merges are about to replace.
func FindSharedObjects(entries []collection.Segment) (shared []collection.ObjectID) {
	type location struct {
		object   collection.ObjectID
		position uint64
	}
	var referenceCounts map[location]int
	for index := range entries {
		if entry := &entries[index]; !IsSmall(entry) && entry.Hashes.Bits > 0 {
			if referenceCounts == nil {
				referenceCounts = map[location]int{}
			}
			key := location{entry.Object, entry.Position}
			if referenceCounts[key]++; referenceCounts[key] == 2 {
				shared = append(shared, entry.Object)
			}
		}
	}
	return shared
}

// Verify checks all bytes of a segment of either kind against its manifest entry.
func Verify(entry *collection.Segment, data []byte) error {
	body, trailer, err := splitEnvelope(entry, data)
	if err != nil {
		return err
	}
	if err := verifyTrailer(entry, trailer); err != nil {
		return err
	}
	return verifyBlocks(entry, body, trailer, 0)
}

func countBlocks(bodySize int) int { return (bodySize + blockSize - 1) / blockSize }

// splitEnvelope locates the body and the trailer without reading data.
func splitEnvelope(entry *collection.Segment, data []byte) (body, trailer []byte, err error) {
	bodySize, err := computeBodySize(entry, len(data))
	if err != nil {
		return nil, nil, err
	}
	return data[:bodySize:bodySize], data[bodySize:], nil
}

func computeBodySize(entry *collection.Segment, size int) (int, error) {
	const storedBlockSize = blockSize + checksumSize
	blockCount := (size - trailerSuffixSize + storedBlockSize - 1) / storedBlockSize
	bodySize := size - trailerSuffixSize - checksumSize*blockCount
	if uint64(size) != entry.Length || entry.Length > maxSegmentSize || bodySize <= 0 || countBlocks(bodySize) != blockCount {
		return 0, newCorruptionError(entry, "invalid size=%d", size)
	}
	return bodySize, nil
}

func verifyTrailer(entry *collection.Segment, trailer []byte) error {
	if checksum := wire.ComputeChecksum(trailer); checksum != entry.Checksum {
		return newCorruptionError(entry, "trailer checksum=%08x, expected %08x", checksum, entry.Checksum)
	}
	if err := version.CheckFormat("a segment", getFormat(trailer), newestFormat); err != nil {
		return fmt.Errorf("object=%s position=%d: %w", entry.Object.FormatKey(), entry.Position, err)
	}
	if kind := trailer[len(trailer)-2]; kind != byte(entry.Kind) {
		return newCorruptionError(entry, "kind=%d, expected %d", kind, entry.Kind)
	}
	return nil
}

func getFormat(trailer []byte) byte { return trailer[len(trailer)-1] }

// verifyBlocks verifies data, the consecutive blocks from firstBlock on.
func verifyBlocks(entry *collection.Segment, data, trailer []byte, firstBlock int) (err error) {
	for start := 0; start < len(data) && err == nil; start += blockSize {
		err = verifyBlock(entry, data[start:min(start+blockSize, len(data))], trailer, firstBlock+start/blockSize)
	}
	return err
}

func verifyBlock(entry *collection.Segment, data, trailer []byte, block int) error {
	if checksum, expected := wire.ComputeChecksum(data), getBlockChecksum(trailer, block); checksum != expected {
		return newCorruptionError(entry, "block=%d checksum=%08x, expected %08x", block, checksum, expected)
	}
	return nil
}

func newCorruptionError(entry *collection.Segment, format string, arguments ...any) error {
	return errcode.Errorf(errcode.Corruption, "corrupt segment: object=%s position=%d length=%d: %s",
		entry.Object.FormatKey(), entry.Position, entry.Length, fmt.Sprintf(format, arguments...))
}

// envelopeWriter buffers and checksums a body. After a failure of output it discards what follows.
type envelopeWriter struct {
	output  io.Writer
	buffer  []byte
	trailer []byte
	// bodySize counts buffered bytes too.
	bodySize int
	err      error
	format   byte
}

var envelopeWriterPool = sync.Pool{New: func() any { return &envelopeWriter{buffer: make([]byte, 0, writeBufferSize)} }}

func acquireEnvelopeWriter(output io.Writer) *envelopeWriter {
	writer := envelopeWriterPool.Get().(*envelopeWriter)
	writer.output, writer.format = output, baseFormat
	return writer
}

func (w *envelopeWriter) releaseWriter() {
	*w = envelopeWriter{buffer: w.buffer[:0], trailer: w.trailer[:0]}
	envelopeWriterPool.Put(w)
}

// Write implements io.Writer.
func (w *envelopeWriter) Write(data []byte) (int, error) {
	w.writeBytes(data)
	return len(data), w.err
}

func (w *envelopeWriter) writeBytes(data []byte) {
	w.bodySize += len(data)
	for len(w.buffer)+len(data) > writeBufferSize {
		freeSize := writeBufferSize - len(w.buffer)
		w.buffer, data = append(w.buffer, data[:freeSize]...), data[freeSize:]
		w.flushBuffer()
	}
	w.buffer = append(w.buffer, data...)
}

// alignBody pads the body to a multiple of alignment, which is at most maxSectionPadBytes.
func (w *envelopeWriter) alignBody(alignment int) {
	var padding [maxSectionPadBytes]byte
	w.writeBytes(padding[:(alignment-w.bodySize%alignment)%alignment])
}

func (w *envelopeWriter) flushBuffer() {
	for block := range slices.Chunk(w.buffer, blockSize) {
		w.trailer = wire.AppendUint32(w.trailer, wire.ComputeChecksum(block))
	}
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// finishSegment writes the trailer, and returns entry with Length and Checksum set.
func (w *envelopeWriter) finishSegment(entry collection.Segment) (collection.Segment, error) {
	w.flushBuffer()
	w.trailer = append(w.trailer, byte(entry.Kind), w.format)
	if w.err == nil {
		_, w.err = w.output.Write(w.trailer)
	}
	if w.err != nil {
		return collection.Segment{}, fmt.Errorf("write segment: offsets=%v: %w", entry.Offsets, w.err)
	}
	entry.Length, entry.Checksum = uint64(w.bodySize+len(w.trailer)), wire.ComputeChecksum(w.trailer)
	return entry, nil
}
