package text

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/platform/wire"
)

// A block is, in little-endian numbers:
//
//	postings    per term: its rows, and then one value per row, which is the frequency of a token or the float32 of a
//	            sparse vector. The rows are ascending uint16s, or a bitmap if that is smaller, and are aligned.
//	            For sparse vectors, one further value is the largest magnitude.
//	lengths     for documents: the token count of each row, of Header.LengthWidth bytes
//	buckets     uint32 per bucket, and one more: the number of entries before it
//	entries     per term, by bucket: uint64 Term, uint32 position of its postings, uint16 row count. The position has
//	            wideValuesFlag if a value has 4 bytes instead of 1.
const (
	entryBytes       = 14
	entriesPerBucket = 4
	wideValuesFlag   = 1 << 31
	// MaxBlockRowCount keeps the scores of a block in the CPU's second cache.
	MaxBlockRowCount = 1 << 15
)

// Header describes the bytes of a block.
type Header struct {
	RowCount, TermCount, PostingBytes int
	// LengthWidth is 0 for sparse vectors, and otherwise 1, 2 or 4.
	LengthWidth int
	// TokenCount is the sum of the lengths.
	TokenCount int
}

func (h *Header) countBuckets() int  { return h.TermCount/entriesPerBucket + 1 }
func (h *Header) locateBuckets() int { return h.PostingBytes + h.LengthWidth*h.RowCount }
func (h *Header) locateEntries() int { return h.locateBuckets() + 4*(h.countBuckets()+1) }

// GetSizeBytes returns the size of the block.
func (h *Header) GetSizeBytes() int { return h.locateEntries() + entryBytes*h.TermCount }

func (h *Header) findBucket(term Term) int {
	bucket, _ := bits.Mul64(uint64(term)*0x9e3779b97f4a7c15, uint64(h.countBuckets()))
	return int(bucket)
}

// measureRows returns the size of the rows of a term that rowCount rows have.
func (h *Header) measureRows(rowCount int) (sizeBytes int, isBitmap bool) {
	bitmapBytes := 8 * ((h.RowCount + 63) / 64)
	return min(2*rowCount, bitmapBytes), bitmapBytes < 2*rowCount
}

// countValues returns the number of values of a term that rowCount rows have.
func (h *Header) countValues(rowCount int) int {
	if h.LengthWidth == 0 {
		return rowCount + 1
	}
	return rowCount
}

// Source holds the bytes of a block.
type Source interface {
	// ReadBytes returns read-only bytes, which alias the Source or *buffer. It may replace *buffer with a larger one.
	ReadBytes(buffer *[]byte, position, length int) []byte
}

// Bytes is a Source on the heap.
type Bytes []byte

// ReadBytes implements Source.
func (b Bytes) ReadBytes(_ *[]byte, position, length int) []byte {
	return b[position : position+length]
}

// Block indexes at most MaxBlockRowCount rows, which it numbers from 0.
type Block struct {
	Header
	// Source is nil for a block at RemotePosition of Remote. Only the result of DownloadTerms can then be scored.
	Source         Source
	Remote         RemoteSource
	RemotePosition int
}

// postingList locates the postings of a term in a block.
type postingList struct {
	position, rowCount, valueWidth int
}

// locateBucketBounds returns the range of the two numbers that delimit the entries of the bucket of term.
func (h *Header) locateBucketBounds(term Term) Range {
	return Range{Position: h.locateBuckets() + 4*h.findBucket(term), Length: 8}
}

// findEntries returns the range of the entries of the bucket of term.
func (b *Block) findEntries(buffer *[]byte, term Term) Range {
	location := b.locateBucketBounds(term)
	bounds := b.Source.ReadBytes(buffer, location.Position, location.Length)
	start, end := int(binary.LittleEndian.Uint32(bounds)), int(binary.LittleEndian.Uint32(bounds[4:]))
	return Range{Position: b.locateEntries() + entryBytes*start, Length: entryBytes * (end - start)}
}

// findPostings returns a list without rows for an absent term, and the number of entries that it has read.
func (b *Block) findPostings(buffer *[]byte, term Term) (_ postingList, entryCount int) {
	bucket := b.findEntries(buffer, term)
	entryCount = bucket.Length / entryBytes
	for entries := b.Source.ReadBytes(buffer, bucket.Position, bucket.Length); len(entries) > 0; entries = entries[entryBytes:] {
		if Term(binary.LittleEndian.Uint64(entries)) == term {
			position := int(binary.LittleEndian.Uint32(entries[8:]))
			return postingList{position % wideValuesFlag, int(binary.LittleEndian.Uint16(entries[12:])), 1 + 3*(position/wideValuesFlag)}, entryCount
		}
	}
	return postingList{}, entryCount
}

// readRows returns either the rows or the bitmap of list.
func (b *Block) readRows(buffer *[]byte, list postingList) (rows []uint16, bitmap []uint64) {
	sizeBytes, isBitmap := b.measureRows(list.rowCount)
	data := b.Source.ReadBytes(buffer, list.position, sizeBytes)
	if isBitmap {
		return nil, wire.CastFromBytes[uint64](data)
	}
	return wire.CastFromBytes[uint16](data), nil
}

// match is a row of a postingList, and the index of its value.
type match struct{ row, valueIndex uint16 }

// findMatches returns the rows of list that are in mask, in ascending order. It reuses the array of matches.
func (b *Block) findMatches(matches []match, buffer *[]byte, list postingList, mask []uint64) []match {
	rows, bitmap := b.readRows(buffer, list)
	matches, matchCount := slices.Grow(matches[:0], list.rowCount)[:list.rowCount], 0
	for valueIndex, row := range rows {
		matches[matchCount] = match{row, uint16(valueIndex)}
		matchCount += int(mask[row/64] >> (row % 64) & 1)
	}
	earlierCount := 0
	for wordIndex, word := range bitmap {
		for remaining := word & mask[wordIndex]; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			matches[matchCount] = match{uint16(64*wordIndex + bit), uint16(earlierCount + bits.OnesCount64(word&(remaining&-remaining-1)))}
			matchCount++
		}
		earlierCount += bits.OnesCount64(word)
	}
	return matches[:matchCount]
}

// arrayReader reads an array of unsigned numbers. Its window is one of them, or all.
type arrayReader struct {
	source                  Source
	position, length, width int
	windowStart, readCount  int
	window, buffer          []byte
}

func (r *arrayReader) openArray(source Source, position, length, width int) {
	r.source, r.position, r.length, r.width, r.window, r.readCount = source, position, length, width, nil, 0
}

// prepareReads precedes readCount reads. It returns the whole array once that costs less than the reads so far, or nil.
func (r *arrayReader) prepareReads(readCount int) []byte {
	// A read of a mapped file costs as much as this many further bytes of it.
	const readOverheadBytes = 512
	sizeBytes := r.length * r.width
	if r.readCount += readCount; r.readCount*readOverheadBytes <= sizeBytes {
		return nil
	}
	if len(r.window) < sizeBytes {
		r.window, r.windowStart = r.source.ReadBytes(&r.buffer, r.position, sizeBytes), 0
	}
	return r.window
}

func (r *arrayReader) readNumber(index int) uint32 {
	offset := (index - r.windowStart) * r.width
	if uint(offset) >= uint(len(r.window)) {
		r.window = r.source.ReadBytes(&r.buffer, r.position+index*r.width, r.width)
		r.windowStart, offset = index, 0
	}
	switch r.width {
	case 1:
		return uint32(r.window[offset])
	case 2:
		return uint32(binary.LittleEndian.Uint16(r.window[offset:]))
	default:
		return binary.LittleEndian.Uint32(r.window[offset:])
	}
}

func (r *arrayReader) openLengths(block *Block) {
	r.openArray(block.Source, block.PostingBytes, block.RowCount, block.LengthWidth)
}

func (r *arrayReader) openValues(block *Block, list postingList) {
	rowBytes, _ := block.measureRows(list.rowCount)
	r.openArray(block.Source, list.position+rowBytes, block.countValues(list.rowCount), list.valueWidth)
}
