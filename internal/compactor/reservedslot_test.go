package compactor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestSmallFlushesDoNotWaitForAQueueOfLargerOnes(t *testing.T) {
	const largeCount, shardCount = 40, 43
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(shardCount, shard.NewService(shard.Config{FlushAge: time.Second}))
		t.Cleanup(cluster.Close)
		f := &fixture{TB: t, cluster: cluster, client: shardclient.NewClient(cluster), store: objectstore.NewMemory()}
		references := map[statemachine.ShardID]collection.Reference{}
		for number := 0; len(references) < shardCount; number++ {
			reference := f.createCollection(number)
			references[slottable.NewFoundingTable(shardCount).FindOwner(reference.ID)] = reference
		}
		// Four slots take 100 s for the large flushes.
		f.startCompactor(Config{Store: rateLimitedStore{f.store, 2000}, Concurrency: 1, PollInterval: time.Second})
		for shardID := statemachine.ShardID(1); shardID <= largeCount; shardID++ {
			f.appendBatch(references[shardID], makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 20_000)))
		}
		time.Sleep(3 * time.Second)
		for shardID := statemachine.ShardID(shardCount); shardID > 0; shardID-- {
			timeout := 2 * time.Minute
			if shardID > largeCount {
				f.appendBatch(references[shardID], makeBatch(record.OperationAdd, 0, 1, "document"))
				timeout = 15 * time.Second
			}
			f.waitUntil(timeout, "the tail is flushed", func() bool { return f.describeCollection(references[shardID]).CompactedOffset == 1 })
		}
	})
}
