package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// sectionDocumentSignatures holds a Bloom filter per document, with one bit for each of its grams: four consecutive bytes,
// whatever their ASCII case. Its parameter is the uvarint bit count of a filter. The filters are transposed: for each group
// of signatureGroupRowCount rows and each bit, it has a bitmap of the rows. A substring needs only the bitmaps of its grams.
const (
	gramBytes               = 4
	signatureGroupRowCount  = 4096
	signatureGroupWordCount = signatureGroupRowCount / 64
	// maxSignatureBitCount bounds the writer's buffer to 8 MiB.
	maxSignatureBitCount = 1 << 14
	// maxTestedGramCount grams of a literal leave no false match, unless most documents have them.
	maxTestedGramCount = 32
)

func hashGram(text []byte, bitCount int) int {
	const caseBits = 0x20202020
	hash := uint64(binary.LittleEndian.Uint32(text)|caseBits) * 0x9e3779b97f4a7c15
	return int(hash >> 32 * uint64(bitCount) >> 32)
}

// markGrams sets rowMask in the word of each gram of document.
func markGrams(words []uint64, document []byte, rowMask uint64) {
	for ; len(document) >= gramBytes; document = document[1:] {
		words[hashGram(document, len(words))] |= rowMask
	}
}

// hasNonASCIICase reports whether document has a character that a pattern can take for an ASCII letter. Such a
// document has every bit.
func hasNonASCIICase(document []byte) bool {
	return bytes.Contains(document, []byte("\u212a")) || bytes.Contains(document, []byte("\u017f"))
}

func (w *indexedWriter) writeSignatures(ctx context.Context) (parameters []byte) {
	rowCount := w.directory.rowCount
	// A document of mean length then sets less than a third of its bits.
	bitCount := min(1+w.directory.columns[ColumnDocument].values.length/rowCount*5/2, maxSignatureBitCount)
	words, group := make([]uint64, bitCount), make([]uint64, bitCount*signatureGroupRowCount/64)
	for groupStart := 0; groupStart < rowCount && ctx.Err() == nil; groupStart += signatureGroupRowCount {
		wordCount := (min(signatureGroupRowCount, rowCount-groupStart) + 63) / 64
		for wordIndex := range wordCount {
			firstRow, saturatedRows := groupStart+64*wordIndex, uint64(0)
			for row := firstRow; row < min(firstRow+64, rowCount); row++ {
				if document := w.getValue(row, ColumnDocument); hasNonASCIICase(document) {
					saturatedRows |= 1 << (row % 64)
				} else {
					markGrams(words, document, 1<<(row%64))
				}
			}
			for bit, word := range words {
				group[bit*wordCount+wordIndex], words[bit] = word|saturatedRows, 0
			}
		}
		w.output.writeBytes(wire.CastToBytes(group[:bitCount*wordCount]))
	}
	return wire.AppendUvarint(nil, uint64(bitCount))
}

func (s *Indexed) findSignatures() int {
	return slices.IndexFunc(s.directory.optionalSections, func(section *optionalSection) bool { return section.kind == sectionDocumentSignatures })
}

// HasGram reports whether ExcludeRowsWithout can use literal.
func HasGram(literal []byte) bool { return len(literal) >= gramBytes }

// HasSignatures reports whether ExcludeRowsWithout may be called.
func (s *Indexed) HasSignatures() bool { return s.findSignatures() >= 0 }

// HasLoadedSignatures reports whether ExcludeRowsWithout would fetch nothing.
func (s *Indexed) HasLoadedSignatures() bool {
	index := s.findSignatures()
	return index >= 0 && s.directory.optionalSections[index].loaded.Load() != nil
}

// ExcludeRowsWithout clears the bits of most rows whose document lacks literal, a result of filter.Filter.GetRequiredLiterals.
func (s *Indexed) ExcludeRowsWithout(ctx context.Context, bitmap []uint64, literal []byte) error {
	const readCost = 200 * time.Nanosecond
	section, meter := s.directory.optionalSections[s.findSignatures()], overload.GetMeter(ctx)
	bitCount := readBoundedInt(new(wire.NewReader(section.parameters)), maxSignatureBitCount)
	if bitCount == 0 || section.length != 8*bitCount*len(bitmap) {
		return newCorruptionError(&s.file.entry, "malformed document signatures: bit_count=%d, size=%d", bitCount, section.length)
	}
	loaded, err := s.loadOptionalSection(ctx, section)
	var bits []int
	for position := 0; position+gramBytes <= len(literal); position += 1 + len(literal)/maxTestedGramCount {
		bits = append(bits, hashGram(literal[position:], bitCount))
	}
	if err == nil && loaded == nil {
		return remoteSection{&s.file, section.extent}.intersectSignatures(ctx, bitmap, bitCount, bits)
	}
	var buffer []byte
	for start := 0; start < len(bitmap) && err == nil; start += signatureGroupWordCount {
		rows := bitmap[start:min(start+signatureGroupWordCount, len(bitmap))]
		for index := 0; index < len(bits) && err == nil && hasSetBit(rows); index++ {
			intersectRows(rows, loaded.ReadBytes(&buffer, 8*(start*bitCount+bits[index]*len(rows)), 8*len(rows)))
			err = meter.Charge(readCost)
		}
	}
	return err
}

func hasSetBit(words []uint64) bool {
	return slices.ContainsFunc(words, func(word uint64) bool { return word != 0 })
}

func intersectRows(rows []uint64, storedBitmap []byte) {
	for wordIndex, word := range wire.CastFromBytes[uint64](storedBitmap) {
		rows[wordIndex] &= word
	}
}

// intersectSignatures clears the rows of bitmap that lack one of bits. It downloads about 1 MiB of bitmaps at a time.
func (s remoteSection) intersectSignatures(ctx context.Context, bitmap []uint64, bitCount int, bits []int) error {
	const windowWordCount = 64 * signatureGroupWordCount
	for windowStart := 0; windowStart < len(bitmap); windowStart += windowWordCount {
		var ranges []text.Range
		var groups [][]uint64 // It is parallel to ranges.
		for start := windowStart; start < min(windowStart+windowWordCount, len(bitmap)); start += signatureGroupWordCount {
			if rows := bitmap[start:min(start+signatureGroupWordCount, len(bitmap))]; hasSetBit(rows) {
				for _, bit := range bits {
					ranges, groups = append(ranges, text.Range{Position: 8 * (start*bitCount + bit*len(rows)), Length: 8 * len(rows)}), append(groups, rows)
				}
			}
		}
		if err := s.DownloadRanges(ctx, ranges); err != nil {
			return err
		}
		for index, rows := range groups {
			intersectRows(rows, ranges[index].Data)
		}
	}
	return nil
}
