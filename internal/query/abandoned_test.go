package query

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// The deletes conflict, so they share batches. Every second caller leaves before its second append.
func TestAbandonedDeleteLeavesItsGroup(t *testing.T) {
	const deleteCount, limit = 16, 10
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(1200)
		cluster.interceptBarrier.Store(createDelay(time.Millisecond))
		var deletes sync.WaitGroup
		var successCount atomic.Int64
		for index := range deleteCount {
			deletes.Go(func() {
				var checkCount atomic.Int64
				isAbandoned := index%2 == 0
				ctx := statemachine.AttachCallerCheck(t.Context(), func() error {
					checkNumber := checkCount.Add(1)
					if checkNumber == 2 {
						time.Sleep(time.Second) // All deletes read the same matches before the first append, so all others conflict.
					}
					if isAbandoned && checkNumber > 2 {
						return errcode.Errorf(errcode.Unavailable, "the caller has closed its connection")
					}
					return nil
				})
				if _, err := cluster.nodes[0].DeleteWhere(ctx, newGroupDelete(model, 1, limit)); err == nil {
					successCount.Add(1)
				} else if !isAbandoned || errcode.GetCode(err) != errcode.Unavailable {
					t.Errorf("delete index=%d has error=%v", index, err)
				}
			})
		}
		deletes.Wait()
		if successCount.Load() > deleteCount/2+1 {
			t.Errorf("success_count=%d, expected at most one abandoned delete to succeed", successCount.Load())
		}
		_, matches := model.selectRows(1, nil)
		for _, row := range matches[:successCount.Load()*limit] {
			delete(model.rows, row.id)
		}
		model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
	})
}
