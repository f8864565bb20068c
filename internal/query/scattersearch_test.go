package query

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
)

func (m *modelCollection) upsertRecords(records []record.Record) {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index := range records {
		builder.AddRecord(&records[index])
	}
	_, err := m.shards.Append(m.t.Context(), m.reference, builder.FinishBatch())
	requireNoError(m.t, err)
}

// moveFirstPartitionVectors gives the rows of the first of 8 partitions vectors that are distant from all others.
func (m *modelCollection) moveFirstPartitionVectors() (nearest []record.Record) {
	for _, id := range formatIDs(0, len(m.rows)) {
		if collection.HashRecordID([]byte(id))>>61 == 0 {
			nearest = append(nearest, record.Record{ID: []byte(id), Vector: []float32{1000, float32(len(nearest)), 0, 0}})
		}
	}
	m.upsertRecords(nearest)
	return nearest
}

func TestSearchTakesASecondRoundOnlyIfOneNodeHoldsTheResult(t *testing.T) {
	const resultCount = 40
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.waitUntilMoved(model)
		coordinator, _ := cluster.findOwner(model)
		requireRoundCount := func(expected float64, search func()) {
			startCount := readCounter(t, coordinator.metrics.roundCount)
			search()
			if roundCount := readCounter(t, coordinator.metrics.roundCount) - startCount; roundCount != expected {
				t.Errorf("round_count = %v, expected %v", roundCount, expected)
			}
		}
		requireRoundCount(1, func() { model.checkSearch(coordinator, allGroups, nil, resultCount) })

		nearest := model.moveFirstPartitionVectors()
		var result Result
		requireRoundCount(2, func() {
			request := SearchRequest{Collection: model.reference, Vectors: [][]float32{nearest[0].Vector}, ResultCount: resultCount}
			requireNoError(t, coordinator.Search(t.Context(), &request, &result))
		})
		if !slices.EqualFunc(result.Lists[0], nearest[:resultCount], func(row Row, expected record.Record) bool { return bytes.Equal(row.ID, expected.ID) }) {
			t.Error("the search missed rows of the partition that holds the result")
		}
	})
}

// The rows before the page are on one node, and exceed the limit on its answer.
func TestSmallPageAfterLargeRowsIsNotTooLarge(t *testing.T) {
	options := partitionedOptions
	options.nodeCount, options.query.maxNodeResultBytes = 1, 64<<10
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 2)
		var records []record.Record
		for _, id := range formatIDs(-100, 0) {
			records = append(records, record.Record{ID: []byte(id), Vector: []float32{1, 1}, Document: bytes.Repeat([]byte(id), 1000)})
		}
		model.upsertRecords(records)
		cluster.growUntilSplit(model, 1, func() {})
		var result Result
		requireNoError(t, cluster.nodes[0].Get(t.Context(), &GetRequest{Collection: model.reference, Offset: 98, Limit: 2, Include: IncludeDocument}, &result))
		if !slices.EqualFunc(result.Lists[0], records[98:], func(row Row, expected record.Record) bool { return bytes.Equal(row.Document, expected.Document) }) {
			t.Errorf("the page has %d rows, which are not the expected 2", len(result.Lists[0]))
		}
	})
}

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	families, err := registry.Gather()
	requireNoError(t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
}

func TestSearchBeyondThePredictedDistanceTakesASecondRound(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.waitUntilMoved(model)
		coordinator, _ := cluster.findOwner(model)
		var result Result
		search := func(first float32) (roundCount float64) {
			startCount := readCounter(t, coordinator.metrics.roundCount)
			request := SearchRequest{Collection: model.reference, Vectors: [][]float32{{first, 0, 0, 0}}, ResultCount: 3}
			if requireNoError(t, coordinator.Search(t.Context(), &request, &result)); len(result.Lists[0]) != request.ResultCount {
				t.Fatalf("row_count=%d, expected %d", len(result.Lists[0]), request.ResultCount)
			}
			return readCounter(t, coordinator.metrics.roundCount) - startCount
		}
		// The second series is long enough for the history to drop the distant searches of the first.
		for _, nearCount := range []int{minDistanceCount, 2 * distanceWindowLength} {
			for range nearCount {
				if roundCount := search(0); roundCount != 1 {
					t.Fatalf("round_count=%v within the predicted distance, expected 1", roundCount)
				}
			}
			// The history disregards the first distant searches as outliers.
			outlierCount := 1 + min(nearCount, distanceWindowLength)/distancesPerOutlier
			var roundCounts []float64
			for range outlierCount + 2 {
				roundCounts = append(roundCounts, search(100))
			}
			if expected := append(slices.Repeat([]float64{2}, outlierCount+1), 1); !slices.Equal(roundCounts, expected) {
				t.Errorf("distant searches took round_counts=%v, expected %v", roundCounts, expected)
			}
		}
	})
}

func TestSecondRoundOfABatchSearchesOnlyTheIncompleteLists(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.waitUntilMoved(model)
		nearest := model.moveFirstPartitionVectors()
		coordinator, _ := cluster.findOwner(model)
		var vectorCount atomic.Int64
		coordinator.forwarder.executeLocally = func(ctx context.Context, op *operation) (answer, error) {
			if len(op.snapshot.Partitions) > 0 && !op.isHedge {
				vectorCount.Add(int64(len(op.Vectors)))
			}
			return coordinator.executor.executeOperation(ctx, op)
		}
		searchVectors := func(vectors ...[]float32) (result Result) {
			vectorCount.Store(0)
			requireNoError(t, coordinator.Search(t.Context(), &SearchRequest{Collection: model.reference, Vectors: vectors, ResultCount: 40}, &result))
			return result
		}
		origin, distant := make([]float32, 4), []float32{-100, 0, 0, 0}
		searchVectors(slices.Repeat([][]float32{origin}, minDistanceCount)...)

		vectors := [][]float32{origin, nearest[0].Vector, distant, nearest[len(nearest)-1].Vector, origin}
		batch := searchVectors(vectors...)
		if expectedCount := int64(len(vectors) + 2); vectorCount.Load() != expectedCount {
			t.Errorf("a node searched vector_count=%d, expected %d", vectorCount.Load(), expectedCount)
		}
		for index, vector := range vectors {
			if !reflect.DeepEqual(batch.Lists[index], searchVectors(vector).Lists[0]) {
				t.Errorf("list_index=%d differs from the result of its vector alone", index)
			}
		}
	})
}
