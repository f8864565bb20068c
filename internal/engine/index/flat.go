package index

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A flat record is a 4-bit record whose centroid is zero. Scoring it needs only the quantizer, so a caller may store
// flat records in any order. See journal/decisions/covering-index.md.

const (
	// flatCostRatio is the cost of one of many adjacent records, in rows of a 1-bit scan.
	flatCostRatio = 20
	// maxFlatRowCount records take about 3 ms on the calling goroutine. A larger search uses the workers.
	maxFlatRowCount = 1 << 16
	// quantizerFactorBytes precede the centre in FlatCodes.Quantizer.
	quantizerFactorBytes = 16
)

// FlatCodes holds the flat record of each row of an index.
type FlatCodes struct {
	// Quantizer is the float64 input scale, the float64 row norm, and the float32 centre. From format version 4 it
	// ends with the uint32 rotation seed.
	Quantizer []byte
	// Records has GetFlatRecordSize bytes per row.
	Records []byte
}

// GetFlatRecordSize returns the size of the flat record of a vector with dimension components.
func GetFlatRecordSize(dimension int) int {
	return vector.PadDimension(dimension)/2 + recordFactorBytes
}

// GetQuantizerSize returns the length of FlatCodes.Quantizer.
func GetQuantizerSize(dimension int, hasSeed bool) int {
	if hasSeed {
		dimension++
	}
	return quantizerFactorBytes + 4*dimension
}

// fillFlatCodes follows the serialization of x, whose codes it may overwrite.
func (b *builder) fillFlatCodes(ctx context.Context, x *Index) error {
	factors := wire.AppendUint64(wire.AppendUint64(nil, math.Float64bits(x.inputScale)), math.Float64bits(x.rowNorm))
	*b.FlatCodes = FlatCodes{append(factors, wire.CastToBytes(x.center)...), x.records}
	if !b.UsesThirdFormat {
		b.FlatCodes.Quantizer = wire.AppendUint32(b.FlatCodes.Quantizer, x.rotationSeed)
	}
	if !x.HasLists() {
		return nil
	}
	zeroCentroid := make([]float32, x.paddedDimension)
	return b.visitAllRows(ctx, func(row int, values []float32) { b.encoder.encodeRow(x.codeArray, row, values, zeroCentroid) })
}

// FlatRecords locates the flat records of the allowed rows of a Part. The zero value means that there are none.
type FlatRecords struct {
	// Each record of File starts with a flat record.
	File RecordFile
	// Positions is parallel to Part.AllowedRows.
	Positions []uint32
}

// refineFlatRecords runs the scans with that method. The reads of all parts overlap.
func (s *search) refineFlatRecords(ctx context.Context) error {
	s.fileRows, s.locations = s.fileRows[:0], s.locations[:0]
	for _, c := range s.scans {
		if c.method != refineFlatRecords {
			continue
		}
		s.zeroCentroid = resizeSlice(s.zeroCentroid, c.quantizer.paddedDimension)
		c.flatTerms = c.query.computeCentroidTerms(s.zeroCentroid)
		flat, allowedRows, index := &s.parts[c.partIndex].FlatRecords, s.parts[c.partIndex].AllowedRows, 0
		for _, row := range c.filter.rows {
			for allowedRows[index] < row { // omitLaterTies has removed it.
				index++
			}
			s.fileRows = append(s.fileRows, scoredRow{partIndex: int32(c.partIndex), row: row})
			s.locations = append(s.locations, RecordLocation{flat.File, flat.Positions[index]})
		}
	}
	if len(s.locations) == 0 {
		return nil
	}
	s.records, s.recordPositions, s.recordScan, s.hasFlatRecords = s.records[:0], s.recordPositions[:0], nil, true
	if err := s.scoreFileRecords(ctx); err != nil {
		return err
	}
	return s.chargeWork(ctx, flatCostRatio*len(s.fileRows))
}

// FlatScorer bounds the ranking distances of flat records from one query.
type FlatScorer struct {
	query      codeQuery
	terms      centroidTerms
	recordSize int
}

// NewFlatScorer takes a FlatCodes.Quantizer of the dimension of query. It returns nil if the codes cannot represent query.
func NewFlatScorer(space collection.Space, encodedQuantizer []byte, query []float32) *FlatScorer {
	readFactor := func(position int) float64 {
		return math.Float64frombits(binary.LittleEndian.Uint64(encodedQuantizer[position:]))
	}
	centerEnd, rotationSeed := GetQuantizerSize(len(query), false), uint32(0)
	if len(encodedQuantizer) > centerEnd {
		rotationSeed = binary.LittleEndian.Uint32(encodedQuantizer[centerEnd:])
	}
	center := wire.CastFromBytes[float32](slices.Clone(encodedQuantizer[quantizerFactorBytes:centerEnd]))
	q := newQuantizer(space, readFactor(0), readFactor(8), center, rotationSeed)
	scorer := &FlatScorer{recordSize: q.getRecordSize()}
	if !scorer.query.prepareQuery(q, query, false, false) {
		return nil
	}
	scorer.terms = scorer.query.computeCentroidTerms(make([]float32, q.paddedDimension))
	return scorer
}

// BoundDistance returns a lower bound on the ranking distance of a flat record, and the result of estimateDistance.
func (f *FlatScorer) BoundDistance(record []byte) (lower, estimate float64) {
	var products [1]float32
	vector.ComputeNibbleProducts(products[:], f.query.bytes, record, f.recordSize, recordIndexes[:1])
	lower, upper := f.query.boundDistance(&f.terms, f.terms.nibbleMargin, getRecordFactors(record, f.recordSize, 0), products[0])
	return lower, estimateDistance(lower, upper)
}
