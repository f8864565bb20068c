package deletion

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/overload"
)

// reservingReader is a slowReader whose results each hold resultBytes until the end of their request.
type reservingReader struct {
	slowReader
	resultBytes int
}

func (r *reservingReader) ListMatches(ctx context.Context, reference collection.Reference, selector Selector, limit int) (table.Rows, error) {
	if err := overload.GetRequest(ctx).ReserveMemory(ctx, r.resultBytes); err != nil {
		return nil, err
	}
	time.Sleep(feedInterval / 2)
	return r.slowReader.ListMatches(ctx, reference, selector, limit)
}

func TestGroupReadsWhileQueuedDeletesHoldTheTenantsMemory(t *testing.T) {
	t.Run("changed records", func(t *testing.T) {
		runDeletesWithFullShare(t, record.OperationUpsert, &record.Record{ID: []byte("other"), Vector: []float32{1}})
	})
	t.Run("further matches", func(t *testing.T) {
		runDeletesWithFullShare(t, record.OperationDelete, &record.Record{ID: []byte("0")})
	})
}

// runDeletesWithFullShare applies operation to changed during the first reads of deletes that fill their tenant's share.
func runDeletesWithFullShare(t *testing.T, operation record.Operation, changed *record.Record) {
	const deleteCount, memoryBytes, resultBytes = 4, 1 << 30, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		scheduler := overload.NewScheduler(overload.Config{MemoryBytes: memoryBytes}, nil)
		coordinator := NewCoordinator(shards, &reservingReader{resultBytes: resultBytes})
		var deletes sync.WaitGroup
		defer deletes.Wait()
		for range deleteCount {
			time.Sleep(time.Millisecond) // The first group has one member.
			deletes.Go(func() {
				request, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
				defer request.Close()
				if err := request.ReserveMemory(ctx, memoryBytes/2/deleteCount-resultBytes); err != nil {
					t.Error(err)
				}
				if count, err := coordinator.DeleteMatches(request.AttachTo(ctx), reference, selector, 1); err != nil || count != 1 {
					t.Errorf("count=%d error = %v, expected 1", count, err)
				}
			})
		}
		time.Sleep(time.Second + feedInterval/4) // The feed lacks this write when the first reads end.
		builder := record.StartBatch(nil, operation, nil)
		builder.AddRecord(changed)
		if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil {
			t.Error(err)
		}
	})
}
