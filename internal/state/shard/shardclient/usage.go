package shardclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// UsageBatchInterval limits a client to 20 reads per shard and second, unless batches are full.
	UsageBatchInterval = 50 * time.Millisecond
	// With many shards the interval grows, so that a client sends maxUsageReadRate reads per second in all.
	// maxUsageBatchInterval is below the time for which a tenant's first write waits for its measurement.
	maxUsageReadRate      = 2400
	maxUsageBatchInterval = 300 * time.Millisecond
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
	batch, tenantIndex := c.usageBatcher.joinBatch(tenantName, c.GetSlotTable())
	if tenantIndex == 0 {
		clock.SleepFor(ctx, time.Until(batch.sendTime))
		c.usageBatcher.closeBatch(batch)
		batch.byteCounts = c.readStoredBytes(ctx, batch.tenantNames)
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

func (b *usageBatcher) joinBatch(tenantName string, table slottable.Table) (batch *usageBatch, tenantIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == nil {
		// The successor of a full batch shares its sendTime, so that no call waits longer than one interval.
		if age := time.Since(b.sendTime); age >= 0 {
			interval := time.Duration(len(table.ListOwners())) * time.Second / maxUsageReadRate
			b.sendTime = time.Now().Add(max(0, min(max(interval, UsageBatchInterval), maxUsageBatchInterval)-age))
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

// readStoredBytes returns the stored bytes of tenantNames by shard ID - 1, with nil for a shard that did not answer.
func (c *Client) readStoredBytes(ctx context.Context, tenantNames []string) [][]uint64 {
	var mutex sync.Mutex // guards countsByShard
	countsByShard := map[statemachine.ShardID][]uint64{}
	// After an error, a slot that is moving may be missing or count twice, until the next measurement.
	_ = c.readEachSlotOnce(ctx, func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error) {
		byteCounts, runs, err := readShardWide[[]uint64](ctx, c, shardID, shardproto.ReadStoredBytes, tenantNames)
		if err != nil {
			runs = c.GetSlotTable().ListOwnedRuns(shardID)
		}
		mutex.Lock()
		defer mutex.Unlock()
		countsByShard[shardID] = byteCounts
		return runs, nil
	})
	lastShardID := slices.Max(slices.Collect(maps.Keys(countsByShard)))
	// A shard that was not asked has no slots.
	results := slices.Repeat([][]uint64{make([]uint64, len(tenantNames))}, int(lastShardID))
	for shardID, byteCounts := range countsByShard {
		results[shardID-1] = byteCounts
	}
	return results
}

// readShardWide also returns the runs to which the result refers.
func readShardWide[Result any](
	ctx context.Context, c *Client, shardID statemachine.ShardID, kind statemachine.Kind, request any,
) (result Result, _ []slottable.Run, _ error) {
	reply, err := c.sendShardWide(ctx, shardID, false, shardproto.WrappedRequest{Kind: kind, Body: wire.Marshal(request)})
	if err == nil {
		err = wire.Unmarshal(reply.Body, &result)
	}
	return result, reply.OwnedRuns, err
}

// GetShardUsage returns a tenant's usage in one shard.
func (c *Client) GetShardUsage(
	ctx context.Context,
	shardID statemachine.ShardID,
	tenant string,
) (shardproto.Usage, error) {
	usage, _, err := readShardWide[shardproto.Usage](ctx, c, shardID, shardproto.ReadUsage, tenant)
	return usage, err
}

func (c *Client) readUsageByShard(ctx context.Context, tenant string) (map[statemachine.ShardID]shardproto.NameUsage, error) {
	var mutex sync.Mutex // guards usages
	usages := map[statemachine.ShardID]shardproto.NameUsage{}
	err := c.readEachSlotOnce(ctx, func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error) {
		usage, runs, err := readShardWide[shardproto.NameUsage](ctx, c, shardID, shardproto.ReadUsage, tenant)
		mutex.Lock()
		defer mutex.Unlock()
		usages[shardID] = usage
		return runs, err
	})
	return usages, err
}

// GetTenantUsage sums a tenant's usage over all shards. The collections of a deleted database count
// until the shard has removed them, about a second later.
func (c *Client) GetTenantUsage(ctx context.Context, tenant string) (shardproto.Usage, error) {
	total, err := c.GetNameUsage(ctx, tenant)
	return total.Usage, err
}

// GetNameUsage is GetTenantUsage with the written records of each incarnation.
func (c *Client) GetNameUsage(ctx context.Context, tenant string) (total shardproto.NameUsage, _ error) {
	usages, err := c.readUsageByShard(ctx, tenant)
	if err != nil {
		return total, err
	}
	for _, usage := range usages {
		total.IncarnationCounts = append(total.IncarnationCounts, usage.IncarnationCounts...)
		total.CollectionCount += usage.CollectionCount
		total.StoredBytes += usage.StoredBytes
		total.RecordsWritten += usage.RecordsWritten
	}
	return total, nil
}

// ResetOrphanedUsage removes the count of written records that a deletion or a restore by an earlier release has left
// under tenantName. isNameFree must be a linearizable read that waits for an unfinished deletion.
func (c *Client) ResetOrphanedUsage(ctx context.Context, tenantName string, isNameFree func() (bool, error)) error {
	// The first counts may be those of a tenant whose deletion ends before isNameFree returns.
	var usages map[statemachine.ShardID]shardproto.NameUsage
	for range 2 {
		var err error
		usages, err = c.readUsageByShard(ctx, tenantName)
		maps.DeleteFunc(usages, func(_ statemachine.ShardID, usage shardproto.NameUsage) bool { return usage.RecordsWritten == 0 })
		if err != nil || len(usages) == 0 {
			return err
		}
		if isFree, err := isNameFree(); !isFree {
			return err
		}
	}
	var resets errgroup.Group
	for shardID, usage := range usages {
		reset := shardproto.UsageReset{Tenant: tenantName, RecordsWritten: usage.RecordsWritten}
		resets.Go(func() error { return c.proposeToShard(ctx, shardID, shardproto.CommandResetUsage, reset) })
	}
	return resets.Wait()
}
