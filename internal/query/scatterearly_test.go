package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// runEarlySearchTest starts test with a partitioned collection on three nodes, and its coordinator.
func runEarlySearchTest(t *testing.T, test func(t *testing.T, cluster *testCluster, model *modelCollection, owner *testNode)) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		owner, _ := cluster.findOwner(model)
		model.checkCount(owner)
		model.checkCount(owner)
		test(t, cluster, model, owner)
	})
}

// checkExactSearch requires the nearest rows in their exact order, and returns their IDs.
func (m *modelCollection) checkExactSearch(node *testNode, query []float32, group, resultCount int) (ids []string) {
	m.t.Helper()
	selector, expected := m.selectRows(group, nil)
	slices.SortStableFunc(expected, func(left, right modelRow) int {
		return cmp.Compare(vector.ComputeRankingDistance(collection.SpaceL2, query, left.vector), vector.ComputeRankingDistance(collection.SpaceL2, query, right.vector))
	})
	expected = limitRows(expected, resultCount)
	var result Result
	requireNoError(m.t, node.Search(context.Background(), &SearchRequest{
		Collection: m.reference, Selector: selector, Vectors: [][]float32{query}, ResultCount: resultCount, Include: IncludeVector | IncludeMetadata,
	}, &result))
	for _, row := range result.Lists[0] {
		ids = append(ids, string(row.ID))
	}
	if !slices.EqualFunc(result.Lists[0], expected, func(row Row, expected modelRow) bool {
		return string(row.ID) == expected.id && slices.Equal(row.Vector, expected.vector) && row.Metadata.FindValue([]byte("group")).GetInt() == int64(expected.group)
	}) {
		m.t.Fatalf("group=%d, result_count=%d: ids=%v, expected %v", group, resultCount, ids, expected)
	}
	return ids
}

// updateRow changes the vector of a present row unless values is nil, and its group unless that is allGroups.
func (m *modelCollection) updateRow(id string, values []float32, group int) {
	row, isPresent := m.rows[id]
	if !isPresent {
		return
	}
	written := record.Record{ID: []byte(id), Vector: values}
	if values != nil {
		row.vector = values
	}
	if group != allGroups {
		row.group, written.Metadata = group, record.AppendMetadata(nil, []record.Field{{Key: []byte("group"), Value: record.AppendIntValue(nil, int64(group))}})
	}
	builder := record.StartBatch(nil, record.OperationUpdate, nil)
	builder.AddRecord(&written)
	_, err := m.shards.Append(context.Background(), m.reference, builder.FinishBatch())
	requireNoError(m.t, err)
	m.rows[id] = row
}

func TestEarlySearchReflectsEveryWriteSinceThePreviousBarrier(t *testing.T) {
	runEarlySearchTest(t, func(t *testing.T, _ *testCluster, model *modelCollection, owner *testNode) {
		const searchCount = 1500
		random := model.random
		for range searchCount / 5 {
			query, group, resultCount := model.createVector(), random.IntN(2*groupCount), selectElement(random, []int{1, 3, 10, 200})
			if group >= groupCount {
				group = allGroups
			}
			for range 5 {
				// The rows just beyond the result, and those of other groups, are the ones that can enter it.
				nearIDs := append(model.checkExactSearch(owner, query, allGroups, 12), selectElement(random, slices.Sorted(maps.Keys(model.rows))))
				for range 1 + random.IntN(3) {
					switch id := selectElement(random, nearIDs); random.IntN(8) {
					case 0:
						model.writeRows(record.OperationDelete, []string{id})
					case 1:
						model.writeRows(selectElement(random, []record.Operation{record.OperationAdd, record.OperationUpsert}), []string{id})
					case 2:
						model.insertRows(2)
					case 3, 4:
						model.updateRow(id, nil, random.IntN(groupCount))
					case 5:
						model.updateRow(id, model.rows[selectElement(random, nearIDs)].vector, allGroups)
					default:
						model.updateRow(nearIDs[len(nearIDs)-1], query, random.IntN(groupCount+1)-1)
					}
				}
				model.checkExactSearch(owner, query, group, resultCount)
			}
		}
		if count := readCounter(t, owner.metrics.repeatedSearchCount); count == 0 || count > searchCount/2 {
			t.Errorf("repeated_search_count=%v of %d, expected some, and under half", count, searchCount)
		}
	})
}

func TestEarlySearchReflectsALoggedFilter(t *testing.T) {
	runEarlySearchTest(t, func(t *testing.T, _ *testCluster, model *modelCollection, owner *testNode) {
		builder := record.StartBatch(nil, record.OperationDeleteWhere, createGroupFilter(1))
		_, err := model.shards.Append(t.Context(), model.reference, builder.FinishBatch())
		requireNoError(t, err)
		maps.DeleteFunc(model.rows, func(_ string, row modelRow) bool { return row.group == 1 })
		model.checkExactSearch(owner, model.createVector(), allGroups, 50)
	})
}

func TestSearchOfPartitionsOverlapsItsBarrier(t *testing.T) {
	runEarlySearchTest(t, func(t *testing.T, cluster *testCluster, model *modelCollection, owner *testNode) {
		const barrierDuration, linkDelay = 10 * time.Millisecond, 2 * time.Millisecond
		cluster.interceptBarrier.Store(createDelay(barrierDuration))
		cluster.network.SetDelay(func(_, _ string) time.Duration { return linkDelay })
		for range 20 {
			query := model.createVector()
			model.updateRow("id1", []float32{9, 9, 9, 9}, allGroups)
			startTime := time.Now()
			if model.checkExactSearch(owner, query, allGroups, 3); time.Since(startTime) != barrierDuration {
				t.Fatalf("duration=%v, expected only the barrier's %v", time.Since(startTime), barrierDuration)
			}
		}
	})
}

// No query takes the snapshot of a search's own barrier to the partitions, if the next query is not an early search.
func TestPartitionsReceiveTheRecordsOfSnapshotsThatNoQueryUsed(t *testing.T) {
	runEarlySearchTest(t, func(t *testing.T, cluster *testCluster, model *modelCollection, owner *testNode) {
		cluster.barrierCount.Store(0)
		cluster.hintCount.Store(0)
		for range 20 {
			model.insertRows(8)
			model.checkExactSearch(owner, model.createVector(), allGroups, 1)
			model.insertRows(8)
			model.checkCount(owner)
		}
		if readCount := cluster.barrierCount.Load() + cluster.hintCount.Load(); readCount != 40 {
			t.Errorf("40 queries read the log %d times", readCount)
		}
	})
}

func TestCorrectedSearchCountsTheRowsOfAllPartitions(t *testing.T) {
	options := partitionedOptions
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, query := cluster.createCollection("tenant", 4), []float32{1, 2, 3, 4}
		cluster.growUntilSplit(model, 2, func() {})
		cluster.waitUntilMoved(model)
		owner, _ := cluster.findOwner(model)
		model.checkCount(owner)
		model.updateRow("id1", query, allGroups)
		request, err := owner.GetScheduler().AdmitRequest(t.Context(), "tenant")
		requireNoError(t, err)
		search := SearchRequest{Collection: model.reference, Vectors: [][]float32{query}, ResultCount: 3}
		requireNoError(t, owner.Search(request.AttachTo(t.Context()), &search, new(Result)))
		if request.Close(); request.GetScannedRowCount() != int64(len(model.rows)) {
			t.Errorf("scanned_row_count=%d, expected row_count=%d", request.GetScannedRowCount(), len(model.rows))
		}
	})
}

// A search that waits for its admission must not lose the writes since its earlier offset, or an overload would double the scans.
func TestQueuedEarlySearchesAreNotRepeated(t *testing.T) {
	runEarlySearchTest(t, func(t *testing.T, cluster *testCluster, model *modelCollection, owner *testNode) {
		cluster.network.SetDelay(func(_, _ string) time.Duration { return 100 * time.Millisecond })
		var searches sync.WaitGroup
		for range 50 {
			model.updateRow("id1", []float32{9, 9, 9, 9}, allGroups)
			for range 12 {
				searches.Go(func() {
					request := SearchRequest{Collection: model.reference, Vectors: [][]float32{{-1, -1, -1, -1}}, ResultCount: 1}
					if err := owner.Search(t.Context(), &request, new(Result)); err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(2 * time.Millisecond)
		}
		if searches.Wait(); readCounter(t, owner.metrics.repeatedSearchCount) > 1 {
			t.Errorf("repeated_search_count=%v, expected at most the first search", readCounter(t, owner.metrics.repeatedSearchCount))
		}
	})
}
