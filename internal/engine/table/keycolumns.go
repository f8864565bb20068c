package table

import (
	"hash/maphash"
	"iter"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/wire"
)

// maxKeyColumnCount bounds the columns to 192 bytes per row. Filters on further keys read the metadata.
const maxKeyColumnCount = 24

const (
	// maxScannedValueCount is the number of operands up to which one scan each is cheaper than one lookup per row.
	maxScannedValueCount = 16
	// cellsPerStep is the number of cells whose scan takes stepCost.
	cellsPerStep = 4
)

// A cell summarizes one metadata value in 64 bits, so that a filter scans 8 contiguous bytes per row:
//
//	0                 the key is missing
//	(0, cellArray)    a number: cellZero plus or minus its magnitude as a float64 without the two lowest
//	                  bits. Order is preserved. An odd cell is inexact, and ties are resolved from the metadata.
//	cellArray | bits  an array: a Bloom filter of its elements, confirmed from the metadata
//	cellText | hash   a string or boolean: a 63-bit hash. Equal hashes are taken as equal values: the seed
//	                  is random and private, so two values collide with probability 2^-63.
const (
	cellZero  uint64 = 1 << 61
	cellArray uint64 = 1 << 62
	cellText  uint64 = 1 << 63
)

// keyColumns holds one column of cells per metadata key of a memtable or a small segment. A copy of the struct is a snapshot.
type keyColumns struct {
	// keys is the length-prefixed key of each column.
	keys        []byte
	columnCount int
	// cells holds columnCount columns of rowCapacity cells.
	cells       []uint64
	rowCapacity int
	// hasOverflow is set once a key has been left without a column.
	hasOverflow bool
	seed        maphash.Seed
}

func (k *keyColumns) getMemoryBytes() int {
	return 8*len(k.cells) + cap(k.keys)
}

// resizeColumns moves the cells to a new array with room for every column.
func (k *keyColumns) resizeColumns(rowCapacity int) {
	cells := make([]uint64, k.columnCount*rowCapacity)
	for column := 0; column*k.rowCapacity < len(k.cells); column++ {
		copy(cells[column*rowCapacity:], k.getColumn(column))
	}
	k.cells, k.rowCapacity = cells, rowCapacity
}

func (k *keyColumns) getColumn(column int) []uint64 {
	return k.cells[column*k.rowCapacity:][:k.rowCapacity]
}

// findColumn returns the column of key, or -1.
func (k *keyColumns) findColumn(key []byte) int {
	reader := wire.NewReader(k.keys)
	for column := range k.columnCount {
		if string(reader.ReadBytes()) == string(key) {
			return column
		}
	}
	return -1
}

// addColumns adds a column for each new key of fields, as far as maxKeyColumnCount allows.
func (k *keyColumns) addColumns(fields iter.Seq2[[]byte, record.Value]) {
	for key := range fields {
		if k.findColumn(key) >= 0 {
			continue
		}
		if k.hasOverflow = k.columnCount == maxKeyColumnCount; k.hasOverflow {
			break
		}
		k.keys = wire.AppendBytes(k.keys, key)
		k.columnCount++
	}
	k.resizeColumns(k.rowCapacity)
}

// setRow fills the cells of a new row below rowCapacity.
func (k *keyColumns) setRow(row uint32, metadata record.Metadata) {
	// Rows usually have the same keys as the first, and so in the order of the columns.
	expectedKeys, expectedColumn := wire.NewReader(k.keys), 0
	for key, value := range metadata.IterateFields() {
		column := expectedColumn
		if expectedColumn++; expectedKeys.Len() == 0 || string(expectedKeys.ReadBytes()) != string(key) {
			if column = k.findColumn(key); column < 0 && !k.hasOverflow {
				k.addColumns(metadata.IterateFields())
				column = k.findColumn(key)
			}
		}
		if column >= 0 {
			k.getColumn(column)[row] = k.computeCell(value)
		}
	}
}

// setPatchedRow is setRow for metadata that is not contiguous.
func (k *keyColumns) setPatchedRow(row uint32, metadata record.PatchedMetadata) {
	for key, value := range metadata.IterateFields() {
		if !k.hasOverflow && k.findColumn(key) < 0 {
			k.addColumns(metadata.IterateFields())
		}
		if column := k.findColumn(key); column >= 0 {
			k.getColumn(column)[row] = k.computeCell(value)
		}
	}
}

func (k *keyColumns) computeCell(value record.Value) uint64 {
	switch value.GetType() {
	case record.TypeInt:
		return computeNumberCell(float64(value.GetInt()))
	case record.TypeFloat:
		return computeNumberCell(value.GetFloat())
	case record.TypeArray:
		cell := cellArray
		for element := range value.IterateElements() {
			cell |= k.computeElementBits(element)
		}
		return cell
	default:
		return cellText | maphash.Bytes(k.seed, value)
	}
}

func computeNumberCell(number float64) uint64 {
	floatBits := math.Float64bits(math.Abs(number))
	magnitude := floatBits >> 2
	// From 2^53 on, the conversion of an integer to float64 may have rounded.
	if floatBits&3 != 0 || math.Abs(number) >= 1<<53 {
		magnitude |= 1
	}
	if number < 0 {
		return cellZero - magnitude
	}
	return cellZero + magnitude
}

func isInexactCell(cell uint64) bool { return cell < cellArray && cell&1 != 0 }

// computeElementBits returns cellArray with the two Bloom filter bits of a scalar.
func (k *keyColumns) computeElementBits(element record.Value) uint64 {
	var hash uint64
	if element.GetType() != record.TypeArray {
		hash = k.computeCell(element)
	}
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return cellArray | 1<<(hash>>48%62) | 1<<(hash>>32%62)
}

// applyKeyColumn removes from selection the rows that do not match a metadata leaf, or returns false if its key has no column.
func (p *part) applyKeyColumn(s *scratch, k *keyColumns, selection *rowSet, leaf *filter.Filter) (isApplied bool) {
	switch column := k.findColumn(leaf.Key); {
	case column < 0 && k.hasOverflow, leaf.IsStringRange():
		return false
	case column < 0:
		selection.intersectBitmap(s, makeBitmap(s, selection.rowCount), leaf.IsNegated)
	case leaf.Kind == filter.KindArrayContains:
		cells, elementBits := k.getColumn(column), k.computeElementBits(leaf.Values[0])
		selection.removeRows(s, func(row uint32) bool {
			return (cells[row]&(cellText|elementBits) == elementBits && p.matchStoredValue(s, leaf, row)) == leaf.IsNegated
		})
	case selection.list != nil || len(leaf.Values) > maxScannedValueCount:
		p.probeCells(s, selection, leaf, k.getColumn(column), k.computeOperands(s, leaf))
	default:
		selection.intersectBitmap(s, p.scanCells(s, leaf, k.getColumn(column)[:selection.rowCount], k.computeOperands(s, leaf)), leaf.IsNegated)
	}
	return true
}

// matchStoredValue evaluates a metadata leaf on row, disregarding its IsNegated.
func (p *part) matchStoredValue(s *scratch, leaf *filter.Filter, row uint32) bool {
	return s.meter.GetError() == nil && matchRecord(s.meter, leaf, nil, p.getKeyedMetadata(row), nil) != leaf.IsNegated
}

// computeOperands returns the sorted cells of the values of leaf.
func (k *keyColumns) computeOperands(s *scratch, leaf *filter.Filter) []uint64 {
	operands := s.words.allocateSlice(len(leaf.Values))
	for index, value := range leaf.Values {
		operands[index] = k.computeCell(value)
	}
	slices.Sort(operands)
	return operands
}

// scanCells returns a bitmap of the cells that match an equality or range leaf, disregarding its IsNegated.
func (p *part) scanCells(s *scratch, leaf *filter.Filter, cells, operands []uint64) []uint64 {
	matches := makeBitmap(s, len(cells))
	for _, operand := range operands {
		low, high := getMatchingInterval(leaf, operand)
		if vector.MarkInterval64(matches, cells, low, high-low+1); !isInexactCell(operand) {
			continue
		}
		ties := rowSet{rowCount: len(cells), bitmap: makeBitmap(s, len(cells))}
		vector.MarkInterval64(ties.bitmap, cells, operand, 1)
		for row := range ties.iterateRows() {
			if matches[row/64] &^= 1 << (row % 64); p.matchStoredValue(s, leaf, row) {
				matches[row/64] |= 1 << (row % 64)
			}
		}
	}
	return matches
}

// probeCells removes from selection the rows that do not match an equality or range leaf.
func (p *part) probeCells(s *scratch, selection *rowSet, leaf *filter.Filter, cells, operands []uint64) {
	low, high := getMatchingInterval(leaf, operands[0])
	selection.removeRows(s, func(row uint32) bool {
		cell := cells[row]
		_, isMatch := slices.BinarySearch(operands, cell)
		if isMatch && isInexactCell(cell) {
			isMatch = p.matchStoredValue(s, leaf, row)
		} else if leaf.Kind == filter.KindRange {
			isMatch = low <= cell && cell <= high
		}
		return isMatch == leaf.IsNegated
	})
}

// getMatchingInterval returns the cells that match an equality or range leaf whose operand has the given cell.
func getMatchingInterval(leaf *filter.Filter, operand uint64) (low, high uint64) {
	if leaf.Kind != filter.KindRange {
		return operand, operand
	}
	switch leaf.Comparison {
	case filter.Less:
		return 1, operand - 1
	case filter.LessOrEqual:
		return 1, operand
	case filter.Greater:
		return operand + 1, cellArray - 1
	default:
		return operand, cellArray - 1
	}
}
