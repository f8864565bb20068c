package query

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
)

// modelRecord has metadata of every type, as Go values.
type modelRecord struct {
	id, document               string
	words                      []string
	vector                     []float32
	metadata                   map[string]any
	insertionIndex, writeIndex int
}

// recordModel writes random records to a collection, and keeps them for exhaustive evaluation.
type recordModel struct {
	*modelCollection
	records    map[string]*modelRecord
	writeCount int
	// padding ends every document.
	padding string
}

var mixedValues = []any{
	nil, false, true, int64(0), math.Copysign(0, -1), int64(1), 1.0, -1.5, 1e300,
	int64(1 << 53), int64(1<<53 + 1), float64(1 << 53), int64(math.MaxInt64), float64(1 << 63), int64(math.MinInt64),
	"", "a", "a\x00", "a\x00b", "a\x01", "ab", "\U0001f600", []any{int64(1)}, []any{int64(1), int64(0)}, []any{"a"},
}

var modelKeys = []string{"mixed", "time", "level", "date", "absent"}

func selectElement[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func encodeModelValue(value any) record.Value {
	switch typed := value.(type) {
	case bool:
		return record.AppendBoolValue(nil, typed)
	case int64:
		return record.AppendIntValue(nil, typed)
	case float64:
		return record.AppendFloatValue(nil, typed)
	case string:
		return record.AppendStringValue(nil, []byte(typed))
	case record.SparseVector:
		return record.AppendSparseValue(nil, &typed)
	case []any:
		var elements []record.Value
		for _, element := range typed {
			elements = append(elements, encodeModelValue(element))
		}
		return record.AppendArrayValue(nil, elements)
	default:
		return record.AppendNullValue(nil)
	}
}

const (
	classMissing = iota
	classFalse
	classTrue
	classNumber
	classString
	classArray
)

func classifyModelValue(value any) int {
	switch typed := value.(type) {
	case bool:
		return map[bool]int{false: classFalse, true: classTrue}[typed]
	case int64, float64:
		return classNumber
	case string:
		return classString
	case []any:
		return classArray
	default:
		return classMissing
	}
}

func convertToBigFloat(number any) *big.Float {
	if integer, isInteger := number.(int64); isInteger {
		return new(big.Float).SetInt64(integer)
	}
	return big.NewFloat(number.(float64))
}

func compareModelValues(left, right any) int {
	leftClass, rightClass := classifyModelValue(left), classifyModelValue(right)
	switch {
	case leftClass != rightClass || leftClass < classNumber:
		return cmp.Compare(leftClass, rightClass)
	case leftClass == classNumber:
		return convertToBigFloat(left).Cmp(convertToBigFloat(right))
	case leftClass == classString:
		return strings.Compare(left.(string), right.(string))
	default:
		return slices.CompareFunc(left.([]any), right.([]any), compareModelValues)
	}
}

func (m *recordModel) createDate() string { return fmt.Sprintf("2027-01-%02d", m.random.IntN(31)) }

// createWords returns words of very different frequencies.
func (m *recordModel) createWords(wordCount int) (words []string) {
	for range wordCount {
		words = append(words, fmt.Sprint("word", int(math.Pow(60, m.random.Float64()))))
	}
	return words
}

func (m *recordModel) createSparseVector() (created record.SparseVector) {
	for index := range uint32(30) {
		if m.random.Uint32N(index+2) == 0 {
			created.Indices, created.Values = append(created.Indices, index<<27), append(created.Values, float32(m.random.IntN(40)-5)/8)
		}
	}
	return created
}

func (m *recordModel) createPatch() map[string]any {
	patch := map[string]any{
		"mixed": selectElement(m.random, mixedValues), "time": float64(m.writeCount) / 2, "level": int64(m.random.IntN(4)), "date": m.createDate(),
		"sparse": m.createSparseVector(),
	}
	for _, key := range slices.Sorted(maps.Keys(patch)) {
		if choice := m.random.IntN(10); choice == 0 {
			patch[key] = nil
		} else if choice == 1 {
			delete(patch, key)
		}
	}
	return patch
}

func (m *recordModel) writeRecords(operation record.Operation, ids []string) {
	builder := record.StartBatch(nil, operation, nil)
	for _, id := range ids {
		if operation == record.OperationDelete {
			builder.AddRecord(&record.Record{ID: []byte(id)})
			delete(m.records, id)
			continue
		}
		m.writeCount++
		written := &modelRecord{
			id: id, words: m.createWords(m.random.IntN(12)), vector: m.createVector(), metadata: m.createPatch(),
			insertionIndex: m.writeCount, writeIndex: m.writeCount,
		}
		written.document = strings.Join(written.words, " ") + m.padding
		var fields []record.Field
		for key, value := range written.metadata {
			fields = append(fields, record.Field{Key: []byte(key), Value: encodeModelValue(value)})
		}
		builder.AddRecord(&record.Record{
			ID: []byte(id), Vector: written.vector, Document: []byte(written.document), Metadata: record.AppendMetadata(nil, fields),
		})
		if previous := m.records[id]; previous != nil {
			maps.Copy(previous.metadata, written.metadata)
			written.metadata, written.insertionIndex = previous.metadata, previous.insertionIndex
		}
		m.records[id] = written
	}
	_, err := m.shards.Append(m.t.Context(), m.reference, builder.FinishBatch())
	requireNoError(m.t, err)
}

// createFilter returns a random filter and its predicate.
func (m *recordModel) createFilter() (*filter.Filter, func(*modelRecord) bool) {
	switch m.random.IntN(6) {
	case 0:
		level := int64(m.random.IntN(4))
		return filter.NewEquals([]byte("level"), encodeModelValue(level)), func(r *modelRecord) bool { return r.metadata["level"] == level }
	case 1, 2:
		key, bound := selectElement(m.random, []string{"date", "mixed"}), selectElement(m.random, []string{m.createDate(), "a\x00"})
		orders := map[filter.Comparison][]int{filter.Less: {-1}, filter.LessOrEqual: {-1, 0}, filter.Greater: {1}, filter.GreaterOrEqual: {0, 1}}
		comparison := filter.Less + filter.Comparison(m.random.IntN(len(orders)))
		return filter.NewRange([]byte(key), comparison, encodeModelValue(bound)), func(r *modelRecord) bool {
			text, isString := r.metadata[key].(string)
			return isString && slices.Contains(orders[comparison], strings.Compare(text, bound))
		}
	default:
		return nil, func(*modelRecord) bool { return true }
	}
}

// findRecords returns the matches in insertion order.
func (m *recordModel) findRecords(isMatch func(*modelRecord) bool) []*modelRecord {
	records := slices.SortedFunc(maps.Values(m.records), func(left, right *modelRecord) int { return left.insertionIndex - right.insertionIndex })
	return slices.DeleteFunc(records, func(r *modelRecord) bool { return !isMatch(r) })
}

// runRecordModelTest calls checkReads between random writes, while a collection is flushed, merged and split. Small tables
// copy their segments into memtables, so only the larger size reads postings.
func runRecordModelTest(t *testing.T, checkReads func(model *recordModel, node *testNode)) {
	for _, size := range []struct {
		partitionRowCount, batchSize int
		partitionBits                uint8
	}{{200, 40, 2}, {7000, 1200, 1}} {
		options := partitionedOptions
		options.shard.PartitionRows, options.shard.MaxBacklogRecords = size.partitionRowCount, 10*size.partitionRowCount
		t.Run(fmt.Sprint("partition_rows=", size.partitionRowCount), func(t *testing.T) {
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := &recordModel{modelCollection: cluster.createCollection("tenant", 4), records: map[string]*modelRecord{}}
				for roundCount, splitRoundCount := 1, 0; splitRoundCount < 3; roundCount++ {
					idCount := roundCount * size.batchSize
					model.writeRecords(record.OperationUpsert, formatIDs(idCount-size.batchSize, idCount))
					model.writeRecords(record.OperationUpsert, model.sampleIDs(size.batchSize/4, idCount))
					model.writeRecords(record.OperationDelete, model.sampleIDs(size.batchSize/8, idCount))
					for _, node := range cluster.nodes {
						checkReads(model, node)
					}
					if time.Sleep(700 * time.Millisecond); roundCount%5 == 0 {
						cluster.truncateLog()
						cluster.restartNodes()
					}
					if cluster.getManifest(model.modelCollection).PartitionBits >= size.partitionBits {
						splitRoundCount++
					} else if roundCount > 100 {
						t.Fatalf("the collection has fewer than partition_bits=%d at id_count=%d", size.partitionBits, idCount)
					}
				}
			})
		})
	}
}
