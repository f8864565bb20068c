package shard

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// usageBatchInterval limits a client to 20 reads per shard and second, unless batches are full.
	usageBatchInterval = 50 * time.Millisecond
	// maxUsageBatchLength bounds a request at about 128 KiB of tenant names.
	maxUsageBatchLength = 256
)

// usageBatcher groups the concurrent calls of GetStoredBytesByShard. The zero value is ready.
type usageBatcher struct {
	mutex sync.Mutex // guards the fields below
	// openBatch has not been sent, and is not full. It may be nil.
	openBatch *usageBatch
	// sendTime belongs to the newest batch.
	sendTime time.Time
}

type usageBatch struct {
	sendTime    time.Time
	tenantNames []string
	done        chan struct{}
	// byteCounts has, by shard ID - 1, the results for a prefix of tenantNames. It is valid once done is closed.
	byteCounts [][]uint64
}

// GetStoredBytesByShard returns a tenant's stored bytes by shard ID - 1, with nil for a shard that did not answer. Each value is linearizable.
// Concurrent calls share one read per shard, and all end with the ctx of the first of them.
func (c *Client) GetStoredBytesByShard(ctx context.Context, tenantName string) []*uint64 {
	batch, tenantIndex := c.usageBatcher.joinBatch(tenantName)
	if tenantIndex == 0 {
		clock.SleepFor(ctx, time.Until(batch.sendTime))
		c.usageBatcher.closeBatch(batch)
		batch.byteCounts = make([][]uint64, c.log.GetShardCount())
		var reads sync.WaitGroup
		for index := range batch.byteCounts {
			reads.Go(func() {
				batch.byteCounts[index] = c.readShardBytes(ctx, statemachine.ShardID(index+1), batch.tenantNames)
			})
		}
		reads.Wait()
		close(batch.done)
	}
	<-batch.done
	results := make([]*uint64, len(batch.byteCounts))
	for index, byteCounts := range batch.byteCounts {
		if tenantIndex < len(byteCounts) {
			results[index] = &byteCounts[tenantIndex]
		}
	}
	return results
}

func (b *usageBatcher) joinBatch(tenantName string) (batch *usageBatch, tenantIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == nil {
		// The successor of a full batch shares its sendTime, so that no call waits longer than usageBatchInterval.
		if age := time.Since(b.sendTime); age >= 0 {
			b.sendTime = time.Now().Add(max(0, usageBatchInterval-age))
		}
		b.openBatch = &usageBatch{sendTime: b.sendTime, done: make(chan struct{})}
	}
	batch = b.openBatch
	if batch.tenantNames = append(batch.tenantNames, tenantName); len(batch.tenantNames) == maxUsageBatchLength {
		b.openBatch = nil
	}
	return batch, len(batch.tenantNames) - 1
}

func (b *usageBatcher) closeBatch(batch *usageBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == batch {
		b.openBatch = nil
	}
}

// readShardBytes returns the stored bytes of tenantNames, or nil if the shard did not answer.
func (c *Client) readShardBytes(ctx context.Context, shardID statemachine.ShardID, tenantNames []string) []uint64 {
	byteCounts, err := callControl[[]uint64](ctx, c.log.Read, shardID, readStoredBytes, tenantNames)
	if err != nil {
		return nil
	}
	return byteCounts
}

func (r *registry) getStoredBytes(tenantNames []string, query *statemachine.Query) ([]uint64, error) {
	byteCounts := make([]uint64, len(tenantNames))
	for index, tenantName := range tenantNames {
		usage, _ := r.getUsage(tenantName, query) // It cannot fail.
		byteCounts[index] = usage.StoredBytes
	}
	return byteCounts, nil
}
