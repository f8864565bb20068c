package query

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/state/shard"
)

// The partitions have 1-bit and 4-bit codes, so their first answers are estimates.
func TestSearchInRoundsReranksEstimates(t *testing.T) {
	const partitionRowCount = 2 * index.MinIndexedRowCount
	options := clusterOptions{nodeCount: 4, shard: shard.Config{PartitionRows: partitionRowCount, LargeBytes: 4 << 10}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 32)
		for len(model.rows) < 3*partitionRowCount {
			model.insertRows(partitionRowCount)
			cluster.truncateLog()
		}
		time.Sleep(time.Minute)
		model.writeRows(record.OperationDelete, model.sampleIDs(500, len(model.rows)))
		model.writeRows(record.OperationUpdate, model.sampleIDs(500, len(model.rows)))
		partitionBits := cluster.getManifest(model).PartitionBits
		first := operation{kind: kindFindCandidates, vectors: [][]float32{model.createVector()}, limit: 20}
		first.key.Collection = model.reference
		node := cluster.nodes[0]
		planned, err := node.askOwner(t.Context(), node.router.RouteCollection(model.reference.ID), &first)
		requireNoError(t, err)
		first.snapshot, first.partitionBits, first.partitions = planned.plan.snapshot, partitionBits, []partitionRead{{quietOffset: planned.plan.quietOffsets[0]}}
		estimated, err := node.executeOperation(t.Context(), &first)
		requireNoError(t, err)
		if partitionBits < 2 || estimated.candidates[0][0].Margin == 0 {
			t.Fatalf("the test covered partition_bits=%d and candidates=%+v", partitionBits, estimated.candidates[0])
		}
		for round := range 12 {
			model.insertRows(3)
			model.checkSearch(cluster.nodes[round%4], round%3-1, nil, []int{20, 300}[round%2])
		}
	})
}

func TestThirdRoundReranksOnlyLikelyCandidates(t *testing.T) {
	const limit, margin = 10, index.MarginDeviationCount
	// createList returns candidates at the distances, with errors of standard deviation 1.
	createList := func(count int, getDistance func(rank int) float64) (list candidateList) {
		for rank := range count {
			list.candidates = append(list.candidates, table.Candidate{ID: fmt.Append(nil, rank), Distance: float32(getDistance(rank)), Margin: margin})
		}
		return list
	}
	// The tail of a Gaussian distribution, as in 20 million rows without structure.
	getTailDistance := func(rank int) float64 { return 100 + math.Log(float64(rank+1))/0.57 }
	tail := createList(200, getTailDistance)
	if ids := tail.takeBestIDs(limit); len(ids) < 2*limit || len(ids) > 4*limit {
		t.Errorf("the second round reranks %d rows for limit=%d", len(ids), limit)
	}
	if ids := tail.takeLikelyIDs(getTailDistance(limit-1)+0.3, limit); ids != nil {
		t.Errorf("a third round reranks %d rows of a Gaussian tail", len(ids))
	}
	if ids := tail.takeLikelyIDs(math.Inf(1), limit); len(tail.candidates) > 0 {
		t.Errorf("a short result reranks %d more rows, and leaves %d", len(ids), len(tail.candidates))
	}

	// Two groups of 50 duplicates, of which the second has the worse estimate.
	groups := createList(100, func(rank int) float64 { return 100 + 1.5*float64(rank/50) })
	groups.takeBestIDs(limit)
	if groups.takeLikelyIDs(100, limit); len(groups.candidates) > 0 {
		t.Errorf("%d duplicates are never reranked", len(groups.candidates))
	}
}

// Each of the wide candidates has a smaller lower bound than the narrow one, which is almost surely the nearest.
func TestWideMarginsDoNotDisplaceLikelyCandidates(t *testing.T) {
	const limit, lastDistance = 10, 100
	list := candidateList{candidates: []table.Candidate{{ID: []byte("narrow"), Distance: 99.1, Margin: 1}}}
	for rank := range limit {
		list.candidates = append(list.candidates, table.Candidate{ID: fmt.Append(nil, "near", rank), Distance: lastDistance, Margin: 20})
	}
	for rank := range 2 * limit {
		list.candidates = append(list.candidates, table.Candidate{ID: fmt.Append(nil, "far", rank), Distance: 117, Margin: 20})
	}
	ids := append(list.takeBestIDs(limit), list.takeLikelyIDs(lastDistance, limit)...)
	if !slices.ContainsFunc(ids, func(id []byte) bool { return string(id) == "narrow" }) {
		t.Errorf("reranked ids=%q, expected the narrow candidate among them", ids)
	}
}
