package table_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// model is the expected state of a collection, by ID. It does not use the fold of package record.
type model map[string]table.Row

func (m model) writeRecord(operation record.Operation, operand record.Record, offset collection.Offset) {
	row, isPresent := m[string(operand.ID)]
	switch {
	case operation == record.OperationDelete:
		delete(m, string(operand.ID))
		return
	case operation == record.OperationAdd && isPresent, operation == record.OperationUpdate && !isPresent:
		return
	case !isPresent:
		row = table.Row{Record: record.Record{ID: operand.ID}, InsertionOffset: offset}
	}
	if operand.Vector != nil {
		row.Vector = operand.Vector
	}
	if operand.Document != nil {
		row.Document = operand.Document
	}
	if operand.URI != nil {
		row.URI = operand.URI
	}
	var fields []record.Field
	for key, value := range row.Metadata.IterateFields() {
		if operand.Metadata.FindValue(key) == nil {
			fields = append(fields, record.Field{Key: key, Value: value})
		}
	}
	for key, value := range operand.Metadata.IterateFields() {
		if value.GetType() != record.TypeNull {
			fields = append(fields, record.Field{Key: key, Value: value})
		}
	}
	row.Metadata = record.AppendMetadata(nil, fields)
	m[string(operand.ID)] = row
}

// selectRows returns the selected rows in insertion order.
func (m model) selectRows(hashes collection.HashRange, selector *table.Selector) []table.Row {
	ids := map[string]bool{}
	for _, id := range selector.IDs {
		ids[string(id)] = true
	}
	var rows []table.Row
	for row := range maps.Values(m) {
		bounds := selector.InsertionOffsets
		if (selector.IDs == nil || ids[string(row.ID)]) && hashes.ContainsHash(collection.HashRecordID(row.ID)) &&
			row.InsertionOffset >= bounds.Start && (bounds.End == 0 || row.InsertionOffset < bounds.End) &&
			selector.Filter.MatchRecord(row.Metadata, row.Document) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(left, right table.Row) int { return cmp.Compare(left.InsertionOffset, right.InsertionOffset) })
	return rows
}

// generator produces random records and filters over a fixed set of IDs.
type generator struct {
	*rand.Rand
	idCount, dimension, documentSize int
}

func (g *generator) generateID() []byte { return fmt.Appendf(nil, "id-%d", g.IntN(g.idCount)) }

func (g *generator) generateNumber() record.Value {
	switch g.IntN(4) {
	case 0:
		return record.AppendFloatValue(nil, float64(g.IntN(40)-20)/2)
	case 1:
		// Neighbouring integers of this size have the same nearest float64.
		return record.AppendIntValue(nil, 1<<60+int64(g.IntN(3)))
	default:
		return makeInt(g.IntN(20) - 10)
	}
}

func (g *generator) generateScalar(key string) record.Value {
	switch {
	case key == "user":
		return makeString(fmt.Sprint("user-", g.IntN(1+g.IntN(200))))
	case key == "rank":
		return makeInt(g.IntN(300))
	case g.IntN(4) == 0:
		return makeString(fmt.Sprint(g.IntN(3)))
	case g.IntN(4) == 0:
		return record.AppendBoolValue(nil, g.IntN(2) == 0)
	default:
		return g.generateNumber()
	}
}

var metadataKeys = []string{"user", "rank", "mixed", "other"}

func (g *generator) generateRecord(operation record.Operation) record.Record {
	generated := record.Record{ID: g.generateID()}
	if operation >= record.OperationDelete {
		return generated
	}
	if operation != record.OperationUpdate || g.IntN(2) == 0 {
		generated.Vector = makeVector(g.Rand, g.dimension)
	}
	if choice := g.IntN(6); choice == 0 {
		generated.Document = []byte{}
	} else if choice > 1 {
		generated.Document = fmt.Appendf(make([]byte, g.documentSize), "word%d", g.IntN(10))
	}
	if g.IntN(8) == 0 {
		generated.URI = []byte("s3://bucket")[:g.IntN(8)]
	}
	var fields []record.Field
	if g.documentSize > 0 && g.IntN(3) == 0 {
		fields = append(fields, record.Field{Key: []byte("padding"), Value: record.AppendStringValue(nil, make([]byte, g.IntN(g.documentSize)))})
	}
	for _, key := range metadataKeys {
		switch choice := g.IntN(10); {
		case choice == 0 && operation != record.OperationAdd:
			fields = append(fields, record.Field{Key: []byte(key), Value: record.AppendNullValue(nil)})
		case choice == 1:
			elements := []record.Value{g.generateScalar(key), g.generateScalar(key)}
			fields = append(fields, record.Field{Key: []byte(key), Value: record.AppendArrayValue(nil, elements)})
		case choice < 8:
			fields = append(fields, record.Field{Key: []byte(key), Value: g.generateScalar(key)})
		}
	}
	generated.Metadata = record.AppendMetadata(nil, fields)
	return generated
}

func (g *generator) generateFilter(depth int) *filter.Filter {
	key := metadataKeys[g.IntN(len(metadataKeys))]
	var leaf *filter.Filter
	switch choice := g.IntN(7 + 2*depth); {
	case choice >= 7:
		children := []*filter.Filter{g.generateFilter(depth - 1), g.generateFilter(depth - 1)}
		if g.IntN(2) == 0 {
			return filter.NewAnd(children...)
		}
		return filter.NewOr(children...)
	case choice == 0:
		return filter.NewRange([]byte(key), filter.Less+filter.Comparison(g.IntN(4)), g.generateNumber())
	case choice == 1:
		leaf = filter.NewArrayContains([]byte(key), g.generateScalar(key))
	case choice == 2:
		leaf = filter.NewDocumentContains(fmt.Append(nil, "word", g.IntN(10)))
	case choice == 3:
		leaf = filter.NewEquals([]byte(key), g.generateScalar(key), g.generateScalar(key), g.generateScalar(key))
	case choice == 4 && g.IntN(4) == 0:
		leaf = filter.NewEquals([]byte("unused"), g.generateScalar(key))
	default:
		leaf = filter.NewEquals([]byte(key), g.generateScalar(key))
	}
	if g.IntN(4) == 0 {
		return filter.Negate(leaf)
	}
	return leaf
}

func (g *generator) generateIDs() [][]byte {
	ids := make([][]byte, g.IntN(1+g.idCount/10))
	for index := range ids {
		ids[index] = g.generateID()
	}
	return ids
}
