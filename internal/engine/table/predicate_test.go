package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// valueCounts holds the number of distinct values of each key. There are more keys than a segment has rank columns.
var valueCounts = []int{1, 2, 3, 8, 30, 30, 200, 200, 1000, 5000, 5000, 100_000}

func formatKey(keyIndex int) []byte { return fmt.Appendf(nil, "key-%02d", keyIndex) }

// drawScalar returns skewed values of mixed types. The large integers share sort keys.
func drawScalar(random *rand.Rand, keyIndex int, isNumber bool) record.Value {
	number := random.IntN(1 + random.IntN(valueCounts[keyIndex]))
	switch choice := random.IntN(8); {
	case !isNumber && (keyIndex%2 == 0) != (choice == 0):
		return makeString(fmt.Sprint(number))
	case choice == 1:
		return record.AppendFloatValue(nil, float64(-number)/10)
	case choice == 2 && keyIndex%4 == 3:
		return makeInt(1<<53 + number)
	default:
		return makeInt(number)
	}
}

func drawMetadata(random *rand.Rand) record.Metadata {
	var fields []record.Field
	for keyIndex := range valueCounts {
		value := drawScalar(random, keyIndex, false)
		if random.IntN(6) == 0 {
			value = record.AppendArrayValue(nil, []record.Value{value, drawScalar(random, keyIndex, false)})
		}
		if random.IntN(10) > 0 {
			fields = append(fields, record.Field{Key: formatKey(keyIndex), Value: value})
		}
	}
	return record.AppendMetadata(nil, fields)
}

// drawFilter returns a tree whose leaves often have keyIndex, so that terms of one key meet.
func drawFilter(random *rand.Rand, keyIndex, depth int) *filter.Filter {
	if random.IntN(2) == 0 {
		keyIndex = random.IntN(len(valueCounts))
	}
	var leaf *filter.Filter
	switch choice := random.IntN(5 + 4*depth); choice {
	case 0, 1:
		return filter.NewRange(formatKey(keyIndex), filter.Less+filter.Comparison(random.IntN(4)), drawScalar(random, keyIndex, true))
	case 2:
		leaf = filter.NewArrayContains(formatKey(keyIndex), drawScalar(random, keyIndex, false))
	case 3, 4:
		values := make([]record.Value, []int{1, 1, 3, 40}[random.IntN(4)])
		for index := range values {
			values[index] = drawScalar(random, keyIndex, false)
		}
		leaf = filter.NewEquals(formatKey(keyIndex), values...)
	default:
		children := make([]*filter.Filter, 2+random.IntN(2))
		for index := range children {
			children[index] = drawFilter(random, keyIndex, random.IntN(depth))
		}
		return []func(...*filter.Filter) *filter.Filter{filter.NewAnd, filter.NewAnd, filter.NewOr}[choice%3](children...)
	}
	if random.IntN(4) == 0 {
		return filter.Negate(leaf)
	}
	return leaf
}

func TestRandomFiltersSelectTheMatchingRows(t *testing.T) {
	random, stored := rand.New(rand.NewPCG(1, 1)), newStoredCollection()
	var records []record.Record
	appendRows := func(rowCount int) []byte {
		for range rowCount {
			records = append(records, record.Record{ID: formatID(len(records)), Vector: []float32{float32(len(records)), 1}, Metadata: drawMetadata(random)})
		}
		return appendBatch(nil, record.OperationAdd, nil, records[len(records)-rowCount:]...)
	}
	for _, rowCount := range []int{9000, 1500, 200} {
		stored.flushIndexed(t, appendRows(rowCount))
	}
	loaded := stored.loadTable(t)
	applyAtEnd(t, loaded, appendRows(3000))
	for seed := range uint64(400 * *seedMultiplier) {
		node := drawFilter(rand.New(rand.NewPCG(seed, 2)), int(seed)%len(valueCounts), 3)
		var expectedIDs [][]byte
		for index := range records {
			if node.MatchRecord(records[index].Metadata, nil) {
				expectedIDs = append(expectedIDs, records[index].ID)
			}
		}
		hasID := func(row table.Row, id []byte) bool { return bytes.Equal(row.ID, id) }
		rows, err := loaded.Get(t.Context(), &table.GetRequest{Selector: table.Selector{Filter: node}, Limit: table.NoLimit})
		requireNoError(t, err)
		if selected := slices.Collect(rows.IterateRows()); !slices.EqualFunc(selected, expectedIDs, hasID) {
			t.Fatalf("seed=%d: Get returned %d rows, which differ from the %d matching ones", seed, len(selected), len(expectedIDs))
		}
		lists, err := loaded.Search(t.Context(), &table.SearchRequest{Selector: table.Selector{Filter: node}, Vectors: [][]float32{{0, 1}}, ResultCount: 3, IsExact: true})
		requireNoError(t, err)
		if !slices.EqualFunc(slices.Collect(lists[0].IterateRows()), expectedIDs[:min(3, len(expectedIDs))], hasID) {
			t.Fatalf("seed=%d: Search did not return the first of %d matching rows", seed, len(expectedIDs))
		}
	}
}

// storeUsers returns a segment whose rows have a user out of 200, a kind out of 2 and their number as a time.
func storeUsers(t *testing.T, rowCount int) *storedCollection {
	stored, records := newStoredCollection(), make([]record.Record, rowCount)
	for number := range records {
		records[number] = record.Record{ID: formatID(number), Vector: []float32{1}, Metadata: record.AppendMetadata(nil, []record.Field{
			{Key: []byte("kind"), Value: makeInt(number / 200 % 2)}, {Key: []byte("time"), Value: makeInt(number)}, {Key: []byte("user"), Value: makeInt(number % 200)},
		})}
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records...))
	return stored
}

// measureAllocatedBytes returns what function allocates while the pools are empty.
func measureAllocatedBytes(function func()) uint64 {
	var before, after runtime.MemStats
	measureHeapBytes()
	runtime.ReadMemStats(&before)
	function()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestCostOfConjunctions(t *testing.T) {
	// Several postings share a rank in a segment of this size.
	const rowCount = 140_000
	stored := storeUsers(t, rowCount)
	loaded := stored.loadTable(t)
	makeEquals := func(key string, value int) *filter.Filter { return filter.NewEquals([]byte(key), makeInt(value)) }
	makeBound := func(comparison filter.Comparison, value int) *filter.Filter {
		return filter.NewRange([]byte("time"), comparison, makeInt(value))
	}
	user, kind, recent := makeEquals("user", 1), makeEquals("kind", 0), makeBound(filter.Greater, rowCount/2+1)
	negations := make([]*filter.Filter, 4000)
	for index := range negations {
		negations[index] = filter.Negate(makeEquals("time", index))
	}
	const bitmapBytes = rowCount / 8
	for name, test := range map[string]struct {
		terms         []*filter.Filter
		expectedCount int
		maxBytes      uint64
	}{
		"user, kind and time": {[]*filter.Filter{kind, recent, user}, rowCount/800 - 1, bitmapBytes},
		"nested":              {[]*filter.Filter{filter.NewAnd(kind, recent), filter.NewOr(user, filter.NewAnd(kind, makeEquals("user", 2)))}, rowCount/400 - 1, 4 * bitmapBytes},
		"two-sided range":     {[]*filter.Filter{recent, makeBound(filter.LessOrEqual, rowCount/2+501)}, 500, bitmapBytes},
		"broad range":         {[]*filter.Filter{makeBound(filter.GreaterOrEqual, 7), makeBound(filter.Less, rowCount-6)}, rowCount - 13, 8 * bitmapBytes},
		"4,000 negations":     {negations, rowCount - 4000, 4000 * 1024},
	} {
		// This fetches the postings, and builds the rank columns.
		countRows(t, loaded, table.Selector{Filter: filter.NewAnd(kind, recent, makeEquals("user", 100))})
		for range 2 {
			slices.Reverse(test.terms)
			count, selector, fetchedBytes := 0, table.Selector{Filter: filter.NewAnd(test.terms...)}, stored.store.FetchedBytes.Load()
			allocatedBytes := measureAllocatedBytes(func() { count = countRows(t, loaded, selector) })
			if fetchedBytes = stored.store.FetchedBytes.Load() - fetchedBytes; count != test.expectedCount || allocatedBytes > test.maxBytes || fetchedBytes > 0 {
				t.Errorf("%s: count=%d allocated_bytes=%d fetched_bytes=%d, expected %d, at most %d, and 0", name, count, allocatedBytes, fetchedBytes, test.expectedCount, test.maxBytes)
			}
		}
	}
}
