package query

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/view"
)

// A parent serves until its partitions are loaded, but cannot read an earlier snapshot from their segments.
func TestEarlierSnapshotIsReadWhileASplitParentServes(t *testing.T) {
	options := partitionedOptions
	options.nodeCount = 1
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		model.checkCount(node)
		cluster.interceptFetch.Store(createDelay(2 * time.Second))
		cluster.growUntilSplit(model, 1, func() { model.checkCount(node) })
		rowCount := len(model.rows)
		model.insertRows(1)
		model.checkCount(node)
		root := node.views.AcquireView(view.Key{Collection: model.reference})
		defer root.Release()
		if !root.IsServing() {
			t.Fatal("the parent has stopped serving")
		}
		var result Result
		request := GetRequest{Collection: model.reference, Limit: NoLimit, Token: mutation.ReadToken(rowCount + 1)}
		if err := node.Get(t.Context(), &request, &result); err != nil || len(slices.Concat(result.Lists...)) != rowCount {
			t.Errorf("row_count=%d, error=%v, expected row_count=%d", len(slices.Concat(result.Lists...)), err, rowCount)
		}
	})
}
