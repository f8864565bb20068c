package query

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

// The squared distances underflow float32, so all nodes report the same one.
func TestMergeOfNodesRanksRowsWhoseReportedDistancesAreEqual(t *testing.T) {
	const resultCount = 10
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.waitUntilMoved(model)
		var nearest []record.Record
		for index, id := range formatIDs(0, 100) {
			nearest = append(nearest, record.Record{ID: []byte(id), Vector: []float32{1000, float32(index+1) * 1e-30, 0, 0}})
		}
		model.upsertRecords(nearest)
		var result Result
		request := SearchRequest{Collection: model.reference, Vectors: [][]float32{{1000, 0, 0, 0}}, ResultCount: resultCount}
		requireNoError(t, cluster.nodes[0].Search(t.Context(), &request, &result))
		if !slices.EqualFunc(result.Lists[0], nearest[:resultCount], func(row Row, expected record.Record) bool {
			return bytes.Equal(row.ID, expected.ID) && row.Vector == nil
		}) {
			t.Errorf("the result is not the %d nearest rows without their vectors", resultCount)
		}
	})
}
