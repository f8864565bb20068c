package query

import "testing"

func TestFilteredPageEvaluatesItsFilterOnce(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		for len(model.rows) < 4*groupCount*pageSlackRowCount {
			model.insertRows(500)
		}
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		coordinator, _ := cluster.findOwner(model)
		model.checkCount(coordinator)
		for _, page := range []struct{ offset, limit int }{{0, 300}, {300, 10}, {600, 300}, {900, 1000}, {5000, 300}} {
			startCount := readCounter(t, coordinator.metrics.roundCount)
			model.checkGet(coordinator, 1, nil, page.offset, page.limit)
			if roundCount := readCounter(t, coordinator.metrics.roundCount) - startCount; roundCount > 2 {
				t.Errorf("page=%+v: round_count=%v, expected one for the filter and one for the fields", page, roundCount)
			}
			// These limits are located by counts.
			model.checkGet(coordinator, 1, nil, page.offset, NoLimit)
			model.checkGet(coordinator, 1, nil, page.offset, maxUnlocatedIDCount+1)
			model.checkGet(coordinator, allGroups, nil, page.offset, page.limit)
		}
	})
}
