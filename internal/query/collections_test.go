package query

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func checkCollectionsSearch(node *testNode, models []*recordModel) {
	type collectionRecord struct {
		*modelRecord
		modelIndex byte
	}
	first := models[0]
	where, isMatch := first.createFilter()
	request := SearchRequest{
		Collection: first.reference, Selector: Selector{Filter: filter.AppendFilter(nil, where)},
		Vectors: [][]float32{first.createVector(), first.createVector()}, ResultCount: first.random.IntN(30), Include: IncludeDocument,
	}
	var ids []collection.ID
	var matches []collectionRecord
	for modelIndex, model := range models {
		ids = append(ids, model.reference.ID)
		for _, r := range model.findRecords(isMatch) {
			matches = append(matches, collectionRecord{r, byte(modelIndex)})
		}
	}
	var result Result
	idIndexes, err := node.SearchCollections(first.t.Context(), &request, ids, &result)
	requireNoError(first.t, err)
	for listIndex, query := range request.Vectors {
		getDistance := func(r collectionRecord) float32 { return vector.ComputeDistance(collection.SpaceL2, query, r.vector) }
		expected := slices.SortedStableFunc(slices.Values(matches), func(left, right collectionRecord) int {
			return cmp.Compare(getDistance(left), getDistance(right))
		})[:min(request.ResultCount, len(matches))]
		if len(result.Lists[listIndex]) != len(expected) {
			first.t.Fatalf("list %d has %d rows, expected %d", listIndex, len(result.Lists[listIndex]), len(expected))
		}
		for index, row := range result.Lists[listIndex] {
			if r := expected[index]; string(row.ID) != r.id || idIndexes[index] != r.modelIndex || row.Distance != getDistance(r) || string(row.Document) != r.document {
				first.t.Fatalf("row %d is %+v of collection %d, expected id=%s of collection %d", index, row, idIndexes[index], r.id, r.modelIndex)
			}
		}
		idIndexes = idIndexes[len(expected):]
	}
}

// The first two collections get equal writes, so each of their distances is a tie. The fourth stays empty.
func TestSearchOfSeveralCollectionsMatchesModelAcrossCompactionsAndSplits(t *testing.T) {
	options := partitionedOptions
	options.shard.PartitionRows = 200
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		var models []*recordModel
		for range 4 {
			models = append(models, &recordModel{modelCollection: cluster.createCollection("tenant", 4), records: map[string]*modelRecord{}})
		}
		for roundCount := 1; roundCount <= 20; roundCount++ {
			for index, batchSize := range []int{40, 40, 5} {
				model, idCount := models[index], roundCount*batchSize
				model.random = rand.New(rand.NewPCG(uint64(roundCount), uint64(batchSize)))
				model.writeRecords(record.OperationUpsert, formatIDs(idCount-batchSize, idCount))
				model.writeRecords(record.OperationUpsert, model.sampleIDs(batchSize/4, idCount))
				model.writeRecords(record.OperationDelete, model.sampleIDs(batchSize/5, idCount))
			}
			for _, node := range cluster.nodes {
				shuffled := slices.Clone(models)
				models[3].random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
				checkCollectionsSearch(node, shuffled)
			}
			if time.Sleep(700 * time.Millisecond); roundCount%5 == 0 {
				cluster.truncateLog()
				cluster.restartNodes()
			}
		}
		if partitionBits := cluster.getManifest(models[0].modelCollection).PartitionBits; partitionBits < 2 {
			t.Errorf("partition_bits=%d, expected at least 2", partitionBits)
		}
	})
}

func TestSearchOfSeveralCollectionsIsBoundedAndInterruptible(t *testing.T) {
	runClusterTest(t, clusterOptions{query: Config{maxNodeResultBytes: 4 << 10}}, func(t *testing.T, cluster *testCluster) {
		request := SearchRequest{Vectors: [][]float32{make([]float32, 4)}, ResultCount: 10}
		var ids []collection.ID
		for range 4 * maxConcurrentCollections {
			model := cluster.createCollection("tenant", 4)
			model.insertRows(10)
			request.Collection, ids = model.reference, append(ids, model.reference.ID)
		}
		_, err := cluster.nodes[0].SearchCollections(t.Context(), &request, ids, new(Result))
		requireCode(t, err, errcode.TooLarge)
		_, err = cluster.nodes[0].SearchCollections(t.Context(), &request, []collection.ID{ids[0], {0xff}}, new(Result))
		requireCode(t, err, errcode.NotFound)

		cluster.interceptBarrier.Store(createDelay(time.Second))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		startTime, previousCount := time.Now(), cluster.barrierCount.Load()
		_, err = cluster.nodes[0].SearchCollections(ctx, &request, ids, new(Result))
		requireCode(t, err, errcode.Unavailable)
		if duration, barrierCount := time.Since(startTime), cluster.barrierCount.Load()-previousCount; duration > time.Millisecond || barrierCount != maxConcurrentCollections {
			t.Errorf("duration=%v, barrier_count=%d; expected 1ms and %d", duration, barrierCount, maxConcurrentCollections)
		}
	})
}
