package index

import (
	"encoding/binary"
	"io"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/wire"
)

// indexWriter discards what follows a failure of output.
type indexWriter struct {
	output    io.Writer
	sizeBytes int64
	err       error
}

func (w *indexWriter) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
		w.sizeBytes += int64(len(data))
	}
}

var sectionPadding [sectionAlignment]byte

// finishSection writes the last bytes of a section, and its padding.
func (w *indexWriter) finishSection(data []byte) {
	w.writeBytes(data)
	w.writeBytes(sectionPadding[:-w.sizeBytes&(sectionAlignment-1)])
}

// writePagedIndex writes an index that was built in version 1 as version 4 if it has marked its similar rows, and otherwise as version 3.
func (w *indexWriter) writePagedIndex(header indexHeader, x *Index, twoBitScales []float32, checksumSeed uint32) {
	offsets := header.getSectionOffsets()
	if header.Version = pagedFormatVersion; x.similarBitmap != nil {
		header.Version, header.seededHeader = seededFormatVersion, seededHeader{x.rotationSeed, uint32(len(x.copies)), uint32(x.copyGroupCount)}
	}
	var encodedHeader []byte
	encodedHeader, w.err = binary.Append(nil, binary.LittleEndian, &header)
	w.finishSection(encodedHeader)
	w.finishSection(x.storage.Data[HeaderSize:offsets[radiusSection]])
	if x.HasLists() {
		w.finishSection(wire.CastToBytes(x.listRadii))
		for _, source := range []packedArray{x.rows, x.positions} {
			packed := packedArray{make([]byte, getPackedSize(x.rowCount, header.getMapWidth())), header.getMapWidth()}
			for index := range header.RowCount {
				packed.setValue(index, source.getValue(index))
			}
			w.finishSection(packed.data)
		}
	} else {
		w.finishSection(wire.CastToBytes([]float64{infinity}))
	}
	w.finishSection(wire.CastToBytes(x.similarBitmap))
	w.finishSection(wire.CastToBytes(x.shortestRows))
	w.finishSection(wire.CastToBytes(x.copies))
	w.finishSection(x.blocks)
	if !x.HasLists() {
		secondBits := make([]byte, vector.GetSecondBitSize(x.paddedDimension))
		x.visitRecords(func(position int, record []byte) {
			block, blockRow := x.locateSigns(position)
			nibbles, factors := record[:x.paddedDimension/2], record[x.paddedDimension/2:]
			vector.DeriveSecondBits(secondBits, block, blockRow, nibbles)
			scale := twoBitScales[position]
			if readFloat32(factors) == 0 { // The residual is too small or too large to encode.
				scale = 0
			}
			putFloats(secondBits[len(secondBits)-recordFactorBytes:], scale, readFloat32(factors[4:]))
			w.writeBytes(secondBits)
		})
		w.finishSection(nil)
	}
	var stored []byte
	x.visitRecords(func(_ int, record []byte) {
		stored = wire.AppendUint32(append(stored[:0], record...), wire.UpdateChecksum(checksumSeed+uint32(w.sizeBytes), record))
		w.writeBytes(stored)
	})
	w.finishSection(nil)
}
