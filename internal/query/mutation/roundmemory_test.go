package mutation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func createUpsertBatch(recordCount, dimension int) []byte {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index := range recordCount {
		builder.AddRecord(&record.Record{ID: fmt.Append(nil, index), Vector: make([]float32, dimension)})
	}
	return builder.FinishBatch()
}

func TestRoundWithReservationNeverWaitsForMemory(t *testing.T) {
	const roundBytes, holderBytes, holdDuration = 200 << 20, 250 << 20, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, _ := startShard(t)
		scheduler, batch := overload.NewScheduler(overload.Config{}, nil), createUpsertBatch(1, 1)
		var writers sync.WaitGroup
		defer writers.Wait()
		upsertRecord := func() {
			startTime := time.Now()
			if _, err := shards.Append(ctx, reference, batch); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Errorf("duration=%v error=%v, expected at most 100ms", time.Since(startTime), err)
			}
		}
		reservedRoundCount := 0
		computeWrite := func(ctx context.Context, current *round) (conditionalWrite, error) {
			if reservedRoundCount == 0 && scheduler.GetReservedBytes() > 0 {
				t.Errorf("reserved_bytes=%d remain from earlier rounds", scheduler.GetReservedBytes())
			}
			if !current.isReserved {
				upsertRecord()
			} else if reservedRoundCount++; reservedRoundCount == 1 {
				// Writes that wait for the reservation hold the share and its overdraft.
				for range 3 {
					holder, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
					holder.RunWithMemoryPriority(func() { _ = holder.ReserveMemory(ctx, holderBytes) })
					writers.Go(func() {
						defer holder.Close()
						upsertRecord()
						time.Sleep(holdDuration)
					})
				}
			}
			return conditionalWrite{batch: batch}, overload.GetRequest(ctx).ReserveMemory(ctx, roundBytes)
		}
		request, _ := scheduler.AdmitRequest(ctx, reference.Tenant)
		defer request.Close()
		target := Target{Collection: reference, Append: shards.AppendWithOptions}
		if _, err := NewCoordinator(shards, nil).commitRequest(request.AttachTo(ctx), target, 0, computeWrite); err != nil || reservedRoundCount != 2 {
			t.Errorf("error=%v reserved_round_count=%d, expected 2", err, reservedRoundCount)
		}
	})
}

func TestLargeReadsOfOneTenantLeaveTheLogToOthers(t *testing.T) {
	const readerCount, transferDuration = 20, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
		defer log.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		shards, scheduler := shardclient.NewClient(log), overload.NewScheduler(overload.Config{}, nil)
		if err := shards.CreateCollection(ctx, shardproto.CollectionSpec{Reference: reference}); err != nil {
			t.Fatal(err)
		}
		offsets, err := shards.Append(ctx, reference, createUpsertBatch(1000, 1536))
		if err != nil {
			t.Fatal(err)
		}
		// One connection transfers the large replies in order of arrival.
		connection := make(chan struct{}, 1)
		var transferCount atomic.Int64
		log.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			reply, err := execute()
			if len(reply) > shardproto.MaxChunkBytes {
				connection <- struct{}{}
				time.Sleep(transferDuration)
				transferCount.Add(1)
				<-connection
			}
			return reply, err
		})
		checkRecord := func(tenant string) {
			request, _ := scheduler.AdmitRequest(ctx, tenant)
			defer request.Close()
			token := ReadToken(collection.Offset(1) + offsets.Start)
			if err := NewCoordinator(shards, nil).requireUnchanged(request.AttachTo(ctx), reference, [][]byte{[]byte("absent")}, token, offsets.End); err != nil {
				t.Error(err)
			}
		}
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() { checkRecord("sender") })
		}
		time.Sleep(transferDuration / 2)
		checkRecord("other")
		earlierCount := transferCount.Load()
		if readers.Wait(); earlierCount > 3 || transferCount.Load() != readerCount+1 {
			t.Errorf("the other tenant's read was transfer %d of %d, expected at most 3 of %d", earlierCount, transferCount.Load(), readerCount+1)
		}
	})
}
