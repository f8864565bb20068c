package shardclient

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// UsageBatchInterval limits a client to 20 reads per shard and second, unless batches are full.
	UsageBatchInterval = 50 * time.Millisecond
	// MaxUsageBatchLength bounds a request at about 128 KiB of tenant names.
	MaxUsageBatchLength = 256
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

// GetStoredBytesByShard returns a tenant's stored bytes by shard ID - 1, with nil for a shard that did not answer. Each
// value is linearizable. Concurrent calls share one read per shard, and all end with the ctx of the first of them.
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
		// The successor of a full batch shares its sendTime, so that no call waits longer than UsageBatchInterval.
		if age := time.Since(b.sendTime); age >= 0 {
			b.sendTime = time.Now().Add(max(0, UsageBatchInterval-age))
		}
		b.openBatch = &usageBatch{sendTime: b.sendTime, done: make(chan struct{})}
	}
	batch = b.openBatch
	if batch.tenantNames = append(batch.tenantNames, tenantName); len(batch.tenantNames) == MaxUsageBatchLength {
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
	byteCounts, err := shardproto.CallControl[[]uint64](ctx, c.log.Read, shardID, shardproto.ReadStoredBytes, tenantNames)
	if err != nil {
		return nil
	}
	return byteCounts
}

// GetShardUsage returns a tenant's usage in one shard.
func (c *Client) GetShardUsage(
	ctx context.Context,
	shardID statemachine.ShardID,
	tenant string,
) (shardproto.Usage, error) {
	return shardproto.CallControl[shardproto.Usage](ctx, c.log.Read, shardID, shardproto.ReadUsage, tenant)
}

// GetTenantUsage sums a tenant's usage over all shards. The collections of a deleted database count
// until the shard has removed them, about a second later.
func (c *Client) GetTenantUsage(ctx context.Context, tenant string) (shardproto.Usage, error) {
	usages := make([]shardproto.Usage, c.log.GetShardCount())
	if err := c.callEveryShard(func(shardID statemachine.ShardID) (err error) {
		usages[shardID-1], err = c.GetShardUsage(ctx, shardID, tenant)
		return err
	}); err != nil {
		return shardproto.Usage{}, err
	}
	var total shardproto.Usage
	for _, usage := range usages {
		total.CollectionCount += usage.CollectionCount
		total.StoredBytes += usage.StoredBytes
		total.RecordsWritten += usage.RecordsWritten
	}
	return total, nil
}

// ResetOrphanedUsage removes the count of written records that a deletion or a restore by an earlier release has left
// under tenantName. isNameFree must be a linearizable read that waits for an unfinished deletion.
func (c *Client) ResetOrphanedUsage(ctx context.Context, tenantName string, isNameFree func() (bool, error)) error {
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		// The first count may be that of a tenant whose deletion ends before isNameFree returns.
		var usage shardproto.Usage
		for range 2 {
			var err error
			if usage, err = c.GetShardUsage(ctx, shardID, tenantName); err != nil || usage.RecordsWritten == 0 {
				return err
			}
			if isFree, err := isNameFree(); !isFree {
				return err
			}
		}
		_, err := shardproto.CallControl[shardproto.Empty](
			ctx,
			c.log.Propose,
			shardID,
			shardproto.CommandResetUsage,
			shardproto.UsageReset{Tenant: tenantName, RecordsWritten: usage.RecordsWritten},
		)
		return err
	})
}
