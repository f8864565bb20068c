package query

import (
	"cmp"
	"maps"
	"slices"
	"testing"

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
