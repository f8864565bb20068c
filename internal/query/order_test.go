package query

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
)

func compareByOrderKey(key table.OrderKey, left, right *modelRecord) (order int) {
	switch key.Source {
	case table.OrderByID:
		order = strings.Compare(left.id, right.id)
	case table.OrderByInsertion:
		order = cmp.Compare(left.insertionIndex, right.insertionIndex)
	case table.OrderByLastWrite:
		order = cmp.Compare(left.writeIndex, right.writeIndex)
	default:
		countScalars := func(r *modelRecord) int {
			class := classifyModelValue(r.metadata[string(key.MetadataKey)])
			return min(1, class%classArray)
		}
		if countScalars(left)+countScalars(right) < 2 {
			return countScalars(right) - countScalars(left)
		}
		order = compareModelValues(left.metadata[string(key.MetadataKey)], right.metadata[string(key.MetadataKey)])
	}
	if key.IsDescending {
		return -order
	}
	return order
}

func (m *recordModel) createOrderKeys() (keys []table.OrderKey) {
	for range selectElement(m.random, []int{1, 1, 2, 3}) {
		key := table.OrderKey{MetadataKey: []byte(selectElement(m.random, append(modelKeys, "mixed")))}
		if m.random.IntN(3) == 0 {
			key = table.OrderKey{Source: selectElement(m.random, []table.OrderSource{table.OrderByID, table.OrderByInsertion, table.OrderByLastWrite})}
		}
		key.IsDescending = m.random.IntN(2) == 0
		keys = append(keys, key)
	}
	return keys
}

// checkOrderedPages reads one page by offset, and then all pages by sort key.
func (m *recordModel) checkOrderedPages(node *testNode) {
	where, isMatch := m.createFilter()
	expected, order := m.findRecords(isMatch), table.Order{Keys: m.createOrderKeys()}
	for _, key := range slices.Backward(order.Keys) {
		slices.SortStableFunc(expected, func(left, right *modelRecord) int { return compareByOrderKey(key, left, right) })
	}
	request := GetRequest{
		Collection: m.reference, Selector: Selector{Filter: filter.AppendFilter(nil, where)}, Order: &order, Include: IncludeDocument,
		Offset: m.random.IntN(len(expected) + 1), Limit: selectElement(m.random, []int{NoLimit, 0, 1, 10, 300}),
	}
	var result Result
	checkPage := func(page []*modelRecord) {
		if request.Limit != NoLimit {
			page = page[:min(request.Limit, len(page))]
		}
		requireNoError(m.t, node.Get(m.t.Context(), &request, &result))
		if !slices.EqualFunc(result.Lists[0], page, func(row Row, r *modelRecord) bool {
			return string(row.ID) == r.id && string(row.Document) == r.document
		}) {
			m.t.Fatalf("order=%+v, offset=%d, limit=%d: the %d rows differ from the expected %d", order, request.Offset, request.Limit, len(result.Lists[0]), len(page))
		}
	}
	checkPage(expected[request.Offset:])
	for request.Offset, request.NeedsLastSortKey = 0, true; len(expected) > 0; order.After = result.LastSortKey {
		request.Limit = 1 + m.random.IntN(selectElement(m.random, []int{20, len(m.records) / 3}))
		checkPage(expected)
		if expected = expected[len(result.Lists[0]):]; (result.LastSortKey == nil) != (len(expected) == 0) {
			m.t.Fatalf("last_sort_key=%x with %d remaining records", result.LastSortKey, len(expected))
		}
	}
}

func TestOrderedPagesMatchModelAcrossCompactionsAndSplits(t *testing.T) {
	runRecordModelTest(t, func(model *recordModel, node *testNode) {
		model.checkOrderedPages(node)
		model.checkOrderedPages(node)
	})
}
