package query

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

func (m *modelCollection) checkCountMatches(node *testNode, group int, ids []string) {
	m.t.Helper()
	selector, rows := m.selectRows(group, ids)
	rowCounts := map[int]int{}
	for _, row := range rows {
		rowCounts[row.group]++
	}
	sortedValues := slices.SortedFunc(maps.Keys(rowCounts), func(left, right int) int {
		return cmp.Or(rowCounts[right]-rowCounts[left], left-right)
	})
	isEqual := func(actual table.ValueCount, value int) bool {
		return actual.Value.GetInt() == int64(value) && actual.RowCount == rowCounts[value]
	}
	for _, key := range [][]byte{nil, []byte("group")} {
		request := CountRequest{Collection: m.reference, Selector: selector, GroupKey: key}
		result, err := node.CountMatches(m.t.Context(), &request)
		requireNoError(m.t, err)
		if result.RecordCount != len(rows) || (key != nil && !slices.EqualFunc(result.Groups, sortedValues, isEqual)) {
			m.t.Fatalf("count with group=%d, key=%q returned %+v, expected %v", group, key, result, rowCounts)
		}
	}
}

func TestCountsMatchModelAcrossCompactionsAndSplits(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		mutateAndCheck := func() {
			model.writeRows(record.OperationUpdate, model.sampleIDs(10, model.nextSequence))
			model.writeRows(record.OperationDelete, model.sampleIDs(3, model.nextSequence))
			for _, node := range cluster.nodes {
				model.checkCountMatches(node, allGroups, nil)
				model.checkCountMatches(node, model.random.IntN(groupCount+1), nil)
				model.checkCountMatches(node, allGroups, model.sampleIDs(20, model.nextSequence))
			}
		}
		cluster.growUntilSplit(model, 2, mutateAndCheck)
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		mutateAndCheck()
	})
}

func (m *recordModel) checkGroupedCount(node *testNode, key string) {
	where, isMatch := m.createFilter()
	var values []any
	for _, r := range m.findRecords(isMatch) {
		value := r.metadata[key]
		if classifyModelValue(value) == classArray {
			value = nil
		}
		values = append(values, value)
	}
	expected := map[string]int{}
	for _, value := range values {
		var canonical record.Value
		if value != nil {
			canonical = filter.AppendCanonicalValue(nil, encodeModelValue(value))
		}
		expected[string(canonical)]++
	}
	request := CountRequest{Collection: m.reference, Selector: Selector{Filter: filter.AppendFilter(nil, where)}, GroupKey: []byte(key)}
	result, err := node.CountMatches(m.t.Context(), &request)
	requireNoError(m.t, err)
	actual := map[string]int{}
	for _, group := range result.Groups {
		actual[string(group.Value)] = group.RowCount
	}
	if !maps.Equal(actual, expected) {
		m.t.Fatalf("key=%s, filter=%q: counts=%v, expected %v", key, request.Filter, actual, expected)
	}
}

// Large segments count the keys with few values through their postings.
func TestGroupsOfEveryTypeMatchModelAcrossCompactionsAndSplits(t *testing.T) {
	runRecordModelTest(t, func(model *recordModel, node *testNode) {
		model.checkGroupedCount(node, selectElement(model.random, modelKeys))
		model.checkGroupedCount(node, selectElement(model.random, modelKeys))
	})
}
