package query

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/query/mutation"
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
