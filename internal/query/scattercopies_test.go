package query

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

// Each of 40 vectors has 12 copies, and the coordinator's own scans miss all of theirs.
func TestMergeOfNodesReturnsTheCopiesThatOneNodeMissed(t *testing.T) {
	const vectorCount, copyCount = 40, 12
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.waitUntilMoved(model)
		coordinator, _ := cluster.findOwner(model)
		coordinator.forwarder.executeLocally = func(ctx context.Context, op *operation) (answer, error) {
			answered, err := coordinator.executor.executeOperation(ctx, op)
			if len(op.Vectors) > 0 && len(op.snapshot.Partitions) > 0 && !op.MergeHints.IsCopyLookup() {
				clear(answered.Lists)
			}
			return answered, err
		}
		var records []record.Record
		request := SearchRequest{Collection: model.reference, Include: IncludeDocument}
		for vectorIndex := range vectorCount {
			vector := []float32{1000, float32(10 * vectorIndex), 0, 0}
			request.Vectors = append(request.Vectors, []float32{1001, vector[1], 0, 0})
			for copyIndex := range copyCount {
				id := fmt.Append(nil, "copy-", vectorIndex, "-", copyIndex)
				records = append(records, record.Record{ID: id, Vector: vector, Document: id})
			}
		}
		model.upsertRecords(records)
		for _, request.ResultCount = range []int{1, 5, copyCount} {
			var result Result
			requireNoError(t, coordinator.Search(t.Context(), &request, &result))
			for vectorIndex, rows := range result.Lists {
				expected := records[vectorIndex*copyCount:][:request.ResultCount]
				if !slices.EqualFunc(rows, expected, func(row Row, expected record.Record) bool {
					return string(row.ID) == string(expected.ID) && string(row.Document) == string(expected.ID) && row.Distance == 1
				}) {
					t.Fatalf("vector_index=%d: rows=%+v, expected its first %d copies", vectorIndex, rows, request.ResultCount)
				}
			}
		}
	})
}
