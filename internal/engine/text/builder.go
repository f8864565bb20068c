package text

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
)

// A block ends at these counts, so that a Builder needs about 60 MiB, plus the terms of one row.
const maxBlockPostingCount, maxBlockTermCount = 2 << 20, 1 << 18

// smallBlockDivisor lowers those counts, and the memory to about 10 MiB.
const smallBlockDivisor = 8

// maxSmallBlockTokenCount bounds the time to build a block with few postings, which is lost if the search reaches its deadline.
const maxSmallBlockTokenCount = 1 << 20

// Builder makes one block at a time, of either documents or sparse vectors. The zero value is ready.
type Builder struct {
	Analyzer Analyzer
	// MakesSmallBlocks applies smallBlockDivisor.
	MakesSmallBlocks bool
	// OnlyTerms, if not nil, omits the postings of all other terms. The blocks then serve only queries for these.
	OnlyTerms map[Term]bool
	// slots is a hash table with linear probing.
	slots []termSlot
	terms []termState
	// postings is in row order.
	postings []posting
	rows     []rowState
	// tokenCount is the sum over rows, including the tokens that OnlyTerms omits.
	tokenCount int
	// isText is set by AddDocument.
	isText bool
}

type termSlot struct {
	term Term
	// postingEnd is one more than the index of the term's last posting, or 0 in an empty slot.
	postingEnd, termIndex uint32
}

// termState is completed by planBlock.
type termState struct {
	term          Term
	rowCount      uint16
	hasWideValues bool
}

type posting struct{ termIndex, value uint32 }

type rowState struct{ postingEnd, tokenCount uint32 }

// IsFull reports whether the caller must call FinishBlock before it adds a row.
func (b *Builder) IsFull() bool {
	factor := 1
	if b.MakesSmallBlocks {
		if b.tokenCount >= maxSmallBlockTokenCount {
			return true
		}
		factor = smallBlockDivisor
	}
	return len(b.rows) == MaxBlockRowCount || factor*len(b.postings) >= maxBlockPostingCount || factor*len(b.terms) >= maxBlockTermCount
}

// EstimateMemoryBytes returns the memory of the Builder during FinishBlock, after a further row of valueBytes.
func (b *Builder) EstimateMemoryBytes(valueBytes int) int {
	const postingBytes, termBytes, rowBytes, valueExpansionFactor = 14, 96, 12, 8
	return postingBytes*cap(b.postings) + termBytes*cap(b.terms) + rowBytes*cap(b.rows) + valueExpansionFactor*valueBytes
}

// slotSeed is random, so that a client cannot construct long probe sequences.
var slotSeed = rand.Uint64()

// findSlot returns the slot of term, or the empty one that it would take.
func (b *Builder) findSlot(term Term) *termSlot {
	for high, low := bits.Mul64(uint64(term)^slotSeed, 0x9e3779b97f4a7c15); ; low++ {
		if slot := &b.slots[(high+low)&uint64(len(b.slots)-1)]; slot.term == term || slot.postingEnd == 0 {
			return slot
		}
	}
}

func (b *Builder) growSlots() {
	previous := b.slots
	b.slots = make([]termSlot, max(128, 2*len(previous)))
	for _, slot := range previous {
		if slot.postingEnd != 0 {
			*b.findSlot(slot.term) = slot
		}
	}
}

// addValue adds value to that of term in the current row, whose first posting is at rowStart.
func (b *Builder) addValue(term Term, value, rowStart uint32) {
	if b.OnlyTerms != nil && !b.OnlyTerms[term] {
		return
	}
	if 3*len(b.terms) >= 2*len(b.slots) {
		b.growSlots()
	}
	slot := b.findSlot(term)
	if slot.postingEnd > rowStart {
		b.postings[slot.postingEnd-1].value += value
		return
	}
	if slot.postingEnd == 0 {
		slot.term, slot.termIndex, b.terms = term, uint32(len(b.terms)), append(b.terms, termState{term: term})
	}
	if len(b.postings) == cap(b.postings) {
		b.postings = slices.Grow(b.postings, len(b.postings)) // append alone would copy each element five times.
	}
	b.postings = append(b.postings, posting{slot.termIndex, value})
	slot.postingEnd = uint32(len(b.postings))
}

// AddDocument adds a row. document and meter may be nil. meter can interrupt a long document, which invalidates the Builder.
func (b *Builder) AddDocument(meter *overload.Meter, document []byte) error {
	const batchCost = 5 * time.Microsecond
	rowStart, tokenCount := uint32(len(b.postings)), uint32(0)
	// The cache misses of a batch overlap. Between the unpredictable branches of the tokenizer they would not.
	var batch [64]Term
	addBatch := func(terms []Term) {
		for _, term := range terms {
			b.addValue(term, 1, rowStart)
		}
	}
	for term := range b.Analyzer.IterateTerms(document) {
		batch[tokenCount%uint32(len(batch))] = term
		if tokenCount++; tokenCount%uint32(len(batch)) != 0 {
			continue
		}
		if addBatch(batch[:]); meter.Charge(batchCost) != nil {
			return meter.GetError()
		}
	}
	addBatch(batch[:tokenCount%uint32(len(batch))])
	b.rows, b.isText = append(b.rows, rowState{uint32(len(b.postings)), tokenCount}), true
	b.tokenCount += int(tokenCount)
	return nil
}

// AddSparseVector adds a row, which has no term unless value is a sparse vector.
func (b *Builder) AddSparseVector(value record.Value) {
	rowStart := uint32(len(b.postings))
	for index, element := range value.IterateSparseElements() {
		b.addValue(Term(index), math.Float32bits(element), rowStart)
	}
	b.rows = append(b.rows, rowState{postingEnd: uint32(len(b.postings))})
}

// listWriter holds the next positions of the postings of one term.
type listWriter struct {
	rowPosition, valuePosition, maxMagnitude uint32
	valueWidth                               uint8
	isBitmap                                 bool
}

// FinishBlock returns the block of the added rows, and starts a new one.
func (b *Builder) FinishBlock() (Header, Bytes) {
	header, writers := b.planBlock()
	data := make(Bytes, header.GetSizeBytes())
	b.writeDictionary(&header, data, writers)
	postingStart := uint32(0)
	for row, state := range b.rows {
		for _, current := range b.postings[postingStart:state.postingEnd] {
			writer := &writers[current.termIndex]
			if writer.isBitmap {
				data[int(writer.rowPosition)+row/8] |= 1 << (row % 8)
			} else {
				binary.LittleEndian.PutUint16(data[writer.rowPosition:], uint16(row))
				writer.rowPosition += 2
			}
			putNumber(data[writer.valuePosition:], current.value, int(writer.valueWidth))
			writer.valuePosition += uint32(writer.valueWidth)
			writer.maxMagnitude = max(writer.maxMagnitude, current.value&math.MaxInt32)
		}
		putNumber(data[header.PostingBytes+row*header.LengthWidth:], state.tokenCount, header.LengthWidth)
		postingStart = state.postingEnd
	}
	for index := 0; !b.isText && index < len(writers); index++ {
		putNumber(data[writers[index].valuePosition:], writers[index].maxMagnitude, int(writers[index].valueWidth))
	}
	clear(b.slots)
	b.terms, b.postings, b.rows, b.tokenCount, b.isText = b.terms[:0], b.postings[:0], b.rows[:0], 0, false
	return header, data
}

func putNumber(destination []byte, number uint32, width int) {
	for index := range width {
		destination[index] = byte(number >> (8 * index))
	}
}

func (b *Builder) planBlock() (Header, []listWriter) {
	header, writers := Header{RowCount: len(b.rows), TermCount: len(b.terms)}, make([]listWriter, len(b.terms))
	if b.isText {
		header.LengthWidth = 1
	}
	for _, current := range b.postings {
		state := &b.terms[current.termIndex]
		if state.rowCount++; current.value > math.MaxUint8 {
			state.hasWideValues = true
		}
	}
	for index, state := range b.terms {
		rowBytes, isBitmap := header.measureRows(int(state.rowCount))
		position, valueWidth := (header.PostingBytes+1)&^1, 1
		if isBitmap {
			position = (position + 7) &^ 7
		}
		if state.hasWideValues {
			valueWidth = 4
		}
		writers[index] = listWriter{uint32(position), uint32(position + rowBytes), 0, uint8(valueWidth), isBitmap}
		header.PostingBytes = position + rowBytes + valueWidth*header.countValues(int(state.rowCount))
	}
	for _, state := range b.rows {
		for header.TokenCount += int(state.tokenCount); uint64(state.tokenCount)>>(8*header.LengthWidth) != 0; {
			header.LengthWidth *= 2
		}
	}
	return header, writers
}

func (b *Builder) writeDictionary(header *Header, data []byte, writers []listWriter) {
	bucketStarts := make([]uint32, header.countBuckets()+1)
	for _, state := range b.terms {
		bucketStarts[header.findBucket(state.term)+1]++
	}
	for bucket := 1; bucket < len(bucketStarts); bucket++ {
		bucketStarts[bucket] += bucketStarts[bucket-1]
		binary.LittleEndian.PutUint32(data[header.locateBuckets()+4*bucket:], bucketStarts[bucket])
	}
	for index, state := range b.terms {
		bucket := header.findBucket(state.term)
		entry := data[header.locateEntries()+entryBytes*int(bucketStarts[bucket]):]
		bucketStarts[bucket]++
		binary.LittleEndian.PutUint64(entry, uint64(state.term))
		binary.LittleEndian.PutUint32(entry[8:], writers[index].rowPosition+uint32(writers[index].valueWidth/4)*wideValuesFlag)
		binary.LittleEndian.PutUint16(entry[12:], state.rowCount)
	}
}
