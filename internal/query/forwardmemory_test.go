package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/state/shard"
)

func TestForwardedReadGetsMemoryWhileItsHoldersWaitForAnotherNode(t *testing.T) {
	const resultBytes = 80 << 20
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 1)
		model.insertRows(10)
		_, node := cluster.findOwner(model)
		cluster.interceptBarrier.Store(createDelay(2 * time.Second))
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 2 {
			reads.Go(func() {
				request, _ := node.GetScheduler().AdmitRequest(t.Context(), "tenant")
				defer request.Close()
				_, _ = matchReader{node.Service}.ListMatches(request.AttachTo(t.Context()), model.reference, mutation.Selector{ExpectedBytes: resultBytes}, table.NoLimit)
			})
		}
		time.Sleep(time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		forwarded, err := node.GetScheduler().AdmitForwardedRequest(ctx, "tenant")
		requireNoError(t, err)
		defer forwarded.Close()
		requireNoError(t, forwarded.ReserveMemory(ctx, resultCopyCount*resultBytes))
	})
}

func TestForwardedReadOfALockedStepDoesNotWaitForTheOwnersMemory(t *testing.T) {
	for _, partitionRows := range []int{0, 1000} {
		t.Run(fmt.Sprint("partition_rows=", partitionRows), func(t *testing.T) {
			runClusterTest(t, clusterOptions{nodeCount: 2, shard: shard.Config{PartitionRows: partitionRows, LargeBytes: 4 << 10}}, func(t *testing.T, cluster *testCluster) {
				const rowCount = 5000
				model := cluster.createCollection("tenant", 64)
				model.insertRows(rowCount)
				time.Sleep(5 * time.Minute)
				owner, node := cluster.findOwner(model)
				model.checkCount(node)
				for _, holderNode := range []*testNode{owner, owner, node, node} {
					holder, _ := holderNode.GetScheduler().AdmitRequest(t.Context(), "tenant")
					defer holder.Close()
					requireNoError(t, holder.ReserveMemory(t.Context(), 256<<20))
				}
				request, _ := node.GetScheduler().AdmitRequest(t.Context(), "tenant")
				defer request.Close()
				defer request.BeginLockedStep()()
				startTime := time.Now()
				selector := mutation.Selector{Include: table.IncludeVector}
				rows, err := matchReader{node.Service}.ListMatches(request.AttachTo(t.Context()), model.reference, selector, table.NoLimit)
				if duration := time.Since(startTime); err != nil || rows.CountRows() != rowCount || duration > 100*time.Millisecond {
					t.Errorf("error=%v row_count=%d duration=%v", err, rows.CountRows(), duration)
				}
			})
		})
	}
}
