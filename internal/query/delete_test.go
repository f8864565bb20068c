package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func newGroupDelete(model *modelCollection, group, limit int) *DeleteRequest {
	return &DeleteRequest{Collection: model.reference, Selector: Selector{Filter: createGroupFilter(group)}, Limit: limit}
}

type interceptedRequestKey struct{}

// runAfterNextBarrier calls action once, between the log's answer to a barrier of a request with the returned context and its
// delivery. A delete's feed reads the log in the background, where action would run concurrently with the test.
func (c *testCluster) runAfterNextBarrier(action func()) context.Context {
	c.interceptBarrier.Store(new(interceptor(func(ctx context.Context) error {
		if ctx.Value(interceptedRequestKey{}) != nil {
			c.interceptBarrier.Store(nil)
			action()
		}
		return nil
	})))
	return context.WithValue(c.t.Context(), interceptedRequestKey{}, true)
}

func (c *testCluster) readLastBatch(model *modelCollection) (batch record.Batch) {
	tail, err := c.shards.ReadTail(context.Background(), shardproto.TailRequest{Reference: model.reference, IsBulk: true, MaxBytes: 32 << 20})
	for batches := tail.Batches; err == nil && len(batches) > 0; {
		batch, batches, err = record.ReadBatch(batches)
	}
	requireNoError(c.t, err)
	return batch
}

func TestConcurrentLimitedDeletesEachRemoveTheirLimit(t *testing.T) {
	const deleteCount, limit = 16, 10
	for name, options := range map[string]clusterOptions{"whole": {nodeCount: 3}, "partitioned": partitionedOptions} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 4)
				model.insertRows(1200)
				cluster.truncateLog()
				cluster.interceptBarrier.Store(createDelay(time.Millisecond))
				var deletes sync.WaitGroup
				for index := range deleteCount {
					deletes.Go(func() {
						removedCount, err := cluster.nodes[index%3].DeleteWhere(t.Context(), newGroupDelete(model, 1, limit))
						if err != nil || removedCount != limit {
							t.Errorf("removed_count=%d, error=%v; expected %d", removedCount, err, limit)
						}
					})
				}
				deletes.Wait()
				_, matches := model.selectRows(1, nil)
				for _, row := range matches[:deleteCount*limit] {
					delete(model.rows, row.id)
				}
				model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
			})
		})
	}
}

func TestDeleteWhereIsEvaluatedAtItsOffset(t *testing.T) {
	operations := []record.Operation{record.OperationAdd, record.OperationUpsert, record.OperationUpdate, record.OperationDelete}
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		for round := range 600 {
			model.writeRows(record.OperationUpsert, model.sampleIDs(100, 100))
			var ids []string
			if round%3 == 0 {
				ids = model.sampleIDs(80, 120)
			}
			selector, matches := model.selectRows(1, ids)
			if len(matches) == 0 {
				continue
			}
			ctx := cluster.runAfterNextBarrier(func() {
				for range 1 + model.random.IntN(4) {
					model.writeRows(operations[model.random.IntN(len(operations))], model.sampleIDs(1+model.random.IntN([]int{1, 3, 60}[round/4%3]), 120))
				}
				if round%10 == 0 {
					cluster.truncateLog()
				}
			})
			limit := []int{NoLimit, 1, 5, 20}[round%4]
			removedCount, err := node.DeleteWhere(ctx, &DeleteRequest{Collection: model.reference, Selector: selector, Limit: limit})
			if cluster.interceptBarrier.Load() != nil {
				t.Fatalf("round=%d: the delete has sent no barrier", round)
			}
			_, matches = model.selectRows(1, ids)
			if matches = limitRows(matches, limit); err != nil || removedCount != len(matches) {
				t.Fatalf("round=%d limit=%d: removed_count=%d, error=%v; expected %d", round, limit, removedCount, err, len(matches))
			}
			for _, row := range matches {
				delete(model.rows, row.id)
			}
			model.checkGet(node, allGroups, nil, 0, NoLimit)
		}
	})
}

func TestFailedEvaluationDeletesNothing(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		model.insertRows(100)
		for successCount := range int64(2) {
			cluster.barrierCount.Store(0)
			cluster.interceptBarrier.Store(new(interceptor(func(context.Context) error {
				if cluster.barrierCount.Load() > successCount {
					return errcode.Errorf(errcode.Unavailable, "no quorum")
				}
				model.insertRows(10)
				return nil
			})))
			_, err := node.DeleteWhere(t.Context(), newGroupDelete(model, 2, NoLimit))
			requireCode(t, err, errcode.Unavailable)
			cluster.interceptBarrier.Store(nil)
			startTime := time.Now()
			if model.insertRows(1); time.Since(startTime) > 0 {
				t.Errorf("a write waited %v for the reservation of a failed delete", time.Since(startTime))
			}
			model.checkGet(node, allGroups, nil, 0, NoLimit)
		}
	})
}

// Every evaluation outlasts several writes, so an optimistic append alone would never succeed.
func TestDeletesAndWritesDoNotStarveEachOther(t *testing.T) {
	const writeCount = 400
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.interceptBarrier.Store(createDelay(10 * time.Millisecond))
		var removedCount atomic.Int64
		var isDone atomic.Bool
		var deleters sync.WaitGroup
		for index := range 8 {
			deleters.Go(func() {
				for !isDone.Load() {
					count, err := cluster.nodes[index%2].DeleteWhere(t.Context(), newGroupDelete(model, index%groupCount, NoLimit))
					if removedCount.Add(int64(count)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for range writeCount {
			startTime := time.Now()
			if model.insertRows(5); time.Since(startTime) > 50*time.Millisecond {
				t.Errorf("a write waited %v of virtual time, expected one evaluation", time.Since(startTime))
			}
			time.Sleep(time.Millisecond)
		}
		if removedCount.Load() < 4*writeCount {
			t.Errorf("removed_count=%d during the writes of %d rows", removedCount.Load(), 5*writeCount)
		}
		isDone.Store(true)
		deleters.Wait()
		rowCount, _, err := cluster.nodes[0].Count(t.Context(), model.reference)
		if err != nil || rowCount+int(removedCount.Load()) != 5*writeCount {
			t.Errorf("row_count=%d, removed_count=%d, error=%v; expected a sum of %d", rowCount, removedCount.Load(), err, 5*writeCount)
		}
	})
}

func TestLogHoldsOnlyACheapFilterThatRemovesManyRows(t *testing.T) {
	contains := filter.NewDocumentContains([]byte("document"))
	manyTerms := filter.NewOr(slices.Repeat([]*filter.Filter{contains}, 100)...)
	for _, test := range []struct {
		rowCount       int
		filter         *filter.Filter
		isFilterLogged bool
	}{{1000, contains, false}, {1000, manyTerms, false}, {70_000, manyTerms, false}, {70_000, contains, true}} {
		t.Run(fmt.Sprint(test.rowCount, len(test.filter.Children)), func(t *testing.T) {
			runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				model, node := cluster.createCollection("tenant", 1), cluster.nodes[0]
				model.insertRows(test.rowCount - 7)
				ctx := cluster.runAfterNextBarrier(func() { model.insertRows(7) })
				removedCount, err := node.DeleteWhere(ctx, &DeleteRequest{
					Collection: model.reference, Selector: Selector{Filter: filter.AppendFilter(nil, test.filter)}, Limit: NoLimit,
				})
				if err != nil || removedCount != test.rowCount {
					t.Fatalf("removed_count=%d, error=%v; expected %d", removedCount, err, test.rowCount)
				}
				if batch := cluster.readLastBatch(model); (len(batch.Filter) > 0) != test.isFilterLogged {
					t.Errorf("the batch has filter_bytes=%d and record_count=%d", len(batch.Filter), batch.RecordCount)
				}
				clear(model.rows)
				model.checkCount(node)
			})
		})
	}
}

func TestComplexDeleteOfMoreIDsThanAResultHoldsLogsItsFilter(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 1), cluster.nodes[0]
		model.insertRows(1000)
		node.config.maxNodeResultBytes = 1000
		regex, err := filter.NewDocumentRegex([]byte("doc.ment"))
		requireNoError(t, err)
		removedCount, err := node.DeleteWhere(t.Context(), &DeleteRequest{
			Collection: model.reference, Selector: Selector{Filter: filter.AppendFilter(nil, regex)}, Limit: NoLimit,
		})
		if err != nil || removedCount != 1000 {
			t.Fatalf("removed_count=%d, error=%v; expected 1000", removedCount, err)
		}
		clear(model.rows)
		model.checkCount(node)
	})
}
