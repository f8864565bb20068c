package mutation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// orderedReader has one record per element of isMatching, whose index is the record's ID and insertion offset.
type orderedReader struct {
	Reader
	isMatching []bool
	mutex      sync.Mutex // guards the fields below
	// lastRowCount is the length of the latest result.
	lastRowCount, lookupCount int
}

func (r *orderedReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, limit int) (rows table.Rows, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lookupCount += len(selector.IDs)
	isSelected := map[string]bool{}
	for _, id := range selector.IDs {
		isSelected[string(id)] = true
	}
	r.lastRowCount = 0
	for index, isMatching := range r.isMatching {
		if id := strconv.Itoa(index); isMatching && (selector.IDs == nil || isSelected[id]) && r.lastRowCount != limit {
			rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: []byte(id)}, InsertionOffset: collection.Offset(index)})
			r.lastRowCount++
		}
	}
	return rows, nil
}

// updateRecords sets isMatching from startIndex to before endIndex.
func (r *orderedReader) updateRecords(startIndex, endIndex int, isMatching bool) changeSet {
	changes := changeSet{}
	for index := startIndex; index < endIndex; index++ {
		r.isMatching[index], changes[strconv.Itoa(index)] = isMatching, true
	}
	return changes
}

func TestDeleteWithLimitBoundsItsReadOfChangedMatches(t *testing.T) {
	const recordCount, limit = 10_000, 2
	for _, initialMatchCount := range []int{limit - 1, limit} {
		reader := &orderedReader{isMatching: make([]bool, recordCount)}
		reader.updateRecords(0, initialMatchCount, true)
		pending := &pendingDelete{ctx: t.Context(), reader: reader, limit: limit}
		pending.evaluateAll(0)
		pending.evaluateChanges(reader.updateRecords(initialMatchCount, recordCount, true), nil, 1)
		if maxRowCount := limit + minSpareMatchCount; reader.lastRowCount > maxRowCount {
			t.Errorf("initial_match_count=%d: row_count=%d, expected at most %d", initialMatchCount, reader.lastRowCount, maxRowCount)
		}
	}
}

func TestDeleteWithLimitSelectsTheFirstMatchesAfterChanges(t *testing.T) {
	const recordCount = 2000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		reader := &orderedReader{isMatching: make([]bool, recordCount)}
		reader.updateRecords(recordCount-random.IntN(20), recordCount, true)
		pending := &pendingDelete{ctx: t.Context(), reader: reader, limit: 1 + random.IntN(20)}
		pending.evaluateAll(0)
		for offset := range collection.Offset(4) {
			startIndex := random.IntN(recordCount)
			pending.evaluateChanges(reader.updateRecords(startIndex, min(recordCount, startIndex+random.IntN(1000)), random.IntN(3) > 0), nil, offset+1)
			// Earlier members of the group remove the first removedCount matches.
			removedIDs, removedCount := map[string]struct{}{}, random.IntN(2*minSpareMatchCount)
			var actual, expected []string
			for index, isMatching := range reader.isMatching {
				if isMatching && len(removedIDs) < removedCount {
					removedIDs[strconv.Itoa(index)] = struct{}{}
				} else if isMatching && len(expected) < pending.limit {
					expected = append(expected, strconv.Itoa(index))
				}
			}
			for _, row := range pending.selectMatches(removedIDs, func(scan func()) { scan() }) {
				actual = append(actual, string(row.id))
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("seed=%d offset=%d: ids=%v, expected %v", seed, offset, actual, expected)
			}
		}
	}
}

// Each read also sees the write that follows its headOffset.
func TestTruncatedMatchesKeepTheirInvariant(t *testing.T) {
	const recordCount = 1000
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		reader := &orderedReader{isMatching: make([]bool, recordCount)}
		writeRecords := func() changeSet {
			startIndex := random.IntN(recordCount)
			return reader.updateRecords(startIndex, min(recordCount, startIndex+random.IntN(600)), random.IntN(3) > 0)
		}
		for range random.IntN(10) {
			reader.isMatching[random.IntN(recordCount)] = true
		}
		pending := &pendingDelete{ctx: t.Context(), reader: reader, limit: 1 + random.IntN(10)}
		changes := writeRecords()
		pending.evaluateAll(0)
		for offset := range collection.Offset(4) {
			var candidates *candidateSet
			if random.IntN(2) == 0 {
				rows, _ := reader.ListMatches(t.Context(), reference, Selector{IDs: append([][]byte{}, changes.listWrittenIDs(nil)...)}, table.NoLimit)
				candidates = &candidateSet{rows}
			}
			laterChanges := writeRecords()
			pending.evaluateChanges(changes, candidates, offset+1)
			changes = laterChanges
			var actual, expected []string
			for _, row := range pending.matches {
				if !changes.containsID(row.id) {
					actual = append(actual, string(row.id))
				}
			}
			for index, isMatching := range reader.isMatching {
				if id := strconv.Itoa(index); isMatching && !changes[id] && collection.Offset(index) <= pending.maxInsertionOffset {
					expected = append(expected, id)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("seed=%d offset=%d max_insertion_offset=%d: ids=%v, expected %v", seed, offset, pending.maxInsertionOffset, actual, expected)
			}
		}
	}
}
