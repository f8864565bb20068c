package query

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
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

func searchIDs(t *testing.T, node *testNode, model *modelCollection, query []float32, resultCount int) (ids []string) {
	var result Result
	request := SearchRequest{Collection: model.reference, Vectors: [][]float32{query}, ResultCount: resultCount}
	requireNoError(t, node.Search(t.Context(), &request, &result))
	for _, row := range result.Lists[0] {
		ids = append(ids, string(row.ID))
	}
	return ids
}

// insertRankedRows inserts 200 rows. The first 40 are in one of 8 partitions, so its node exceeds its share.
func insertRankedRows(model *modelCollection, makeVector func(index int) []float32) (ids []string) {
	var records []record.Record
	for number := 0; len(ids) < 200; number++ {
		if id := fmt.Sprint("ranked-", number); len(ids) >= 40 || collection.HashRecordID([]byte(id))>>61 == 0 {
			records = append(records, record.Record{ID: []byte(id), Vector: makeVector(len(ids))})
			ids = append(ids, id)
		}
	}
	model.upsertRecords(records)
	return ids
}

func TestMergeOfNodesOrdersByUnroundedDistanceAndThenByInsertion(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.waitUntilMoved(model)
		checkPages := func(expected []string) {
			for _, resultCount := range []int{1, 10, 35, 150} {
				ids := searchIDs(t, cluster.nodes[0], model, []float32{2000, 0, 0, 0}, resultCount)
				if !slices.Equal(ids, expected[:resultCount]) {
					t.Fatalf("ids=%v, expected %v", ids, expected[:resultCount])
				}
			}
		}
		checkPages(insertRankedRows(model, func(int) []float32 { return []float32{1000, 0, 0, 0} }))
		// All squared distances round to 1e6 in float32.
		ids := insertRankedRows(model, func(index int) []float32 { return []float32{1000, float32(200-index) / 2000, 0, 0} })
		slices.Reverse(ids)
		checkPages(ids)
	})
}
