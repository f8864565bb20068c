package shard

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// measureConcurrently compares callCount concurrent calls of GetStoredBytesByShard with GetShardUsage.
func (f *fixture) measureConcurrently(callCount int) {
	expectedBytes := make([]uint64, 7)
	for index := 1; index < len(expectedBytes); index++ {
		f.appendRecords(f.createCollection(index, fmt.Sprint("tenant-", index)), index)
		usage, err := f.client.GetShardUsage(f.Context(), 1, fmt.Sprint("tenant-", index))
		f.expectCode(err, errcode.OK)
		expectedBytes[index] = usage.StoredBytes
	}
	startTime := time.Now()
	f.client.GetStoredBytesByShard(f.Context(), "tenant-0")
	var calls sync.WaitGroup
	for callIndex := range callCount {
		calls.Go(func() {
			index := callIndex % len(expectedBytes)
			if storedBytes := f.client.GetStoredBytesByShard(f.Context(), fmt.Sprint("tenant-", index))[0]; storedBytes == nil {
				f.Errorf("tenant-%d has no result", index)
			} else if *storedBytes != expectedBytes[index] {
				f.Errorf("tenant-%d has stored_bytes=%d, expected %d", index, *storedBytes, expectedBytes[index])
			}
		})
	}
	calls.Wait()
	if duration := time.Since(startTime); duration > shardclient.UsageBatchInterval {
		f.Errorf("duration=%v, expected at most %v", duration, shardclient.UsageBatchInterval)
	}
}

func TestMeasurementReadRateDoesNotGrowFrom120To720Shards(t *testing.T) {
	for _, shardCount := range []int{120, 720} {
		synctest.Test(t, func(t *testing.T) {
			const secondCount, maxReadRate = 3, 2400
			cluster := statemachinetest.NewCluster(shardCount)
			defer cluster.Close()
			var readCount atomic.Int64
			cluster.SetInterceptor(func(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
				readCount.Add(1)
				return nil, context.DeadlineExceeded
			})
			client := shardclient.NewClient(cluster)
			for range secondCount * 100 {
				go client.GetStoredBytesByShard(t.Context(), "tenant")
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Second)
			if expected := int64(secondCount*maxReadRate + shardCount); readCount.Load() != expected {
				t.Errorf("shard_count=%d: read_count=%d, expected %d", shardCount, readCount.Load(), expected)
			}
		})
	}
}

func TestConcurrentMeasurementsShareReads(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		var readCount atomic.Int64
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if !isCommand && address.Kind == shardproto.ReadStoredBytes {
				readCount.Add(1)
			}
			return execute()
		})
		f.measureConcurrently(2*shardclient.MaxUsageBatchLength + 1)
		if readCount.Load() != 4 {
			t.Errorf("read_count=%d, expected 1 for the first call and 3 for the concurrent ones", readCount.Load())
		}
	})
}
