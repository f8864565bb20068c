package compactor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// blockedReadStore blocks each range read until unblocked is closed.
type blockedReadStore struct {
	objectstore.Store
	unblocked chan struct{}
	readKeys  sync.Map
}

func (s *blockedReadStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	s.readKeys.Store(key, true)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.unblocked:
		return s.Store.ReadRange(ctx, key, position, destination)
	}
}

// Only maxUncachedBuildCount of the updaters' flushes build, but each holds a ClassDrain slot. The case with a free slot is the control.
func TestKnownIssueFlushesThatWaitForAnUncachedBuildBlockAnotherTenantsFlush(t *testing.T) {
	const recordCount, documentBytes, concurrency, observationDuration = 100, 45_000, 3, 10 * time.Second
	slotCount := getSlotCount(shardproto.ClassDrain, &Config{Concurrency: concurrency})
	for updaterCount, expectedBacklog := range map[int]int{slotCount - 1: 0, slotCount: recordCount} {
		t.Run(fmt.Sprint("updater_count=", updaterCount), func(t *testing.T) {
			runWithFixture(t, shard.Config{MaxBacklogRecords: 5 * recordCount}, func(f *fixture) {
				// The segments exceed the limit of segment.IsSmall, and no block fits the cache, so each flush of updates is uncached.
				cache, err := blobcache.Open(blobcache.Config{Store: f.store, Directory: f.TempDir(), CapacityBytes: 1 << 10})
				f.expectSuccess(err)
				// The cache has its own store, so only the reads of uncached builds are blocked.
				store := &blockedReadStore{Store: f.store, unblocked: make(chan struct{})}
				f.startCompactor(Config{Cache: cache, Store: store, Concurrency: concurrency})
				references := make([]collection.Reference, updaterCount+1)
				for index := range references {
					references[index] = collection.Reference{Tenant: fmt.Sprint("tenant-", index), Database: "database", ID: collection.ID{15: byte(index + 1)}}
					spec := shardproto.CollectionSpec{Reference: references[index]}
					spec.DatabaseID[15] = byte(index + 1)
					f.expectSuccess(f.client.CreateCollection(f.Context(), spec))
				}
				updaters, inserter := references[:updaterCount], references[updaterCount]
				for _, reference := range updaters {
					f.appendBatch(reference, makeBatch(record.OperationAdd, 0, recordCount, strings.Repeat("x", documentBytes)))
					f.waitUntilIndexed(time.Second, reference)
				}
				for _, reference := range updaters {
					updates := record.StartBatch(nil, record.OperationUpdate, nil)
					for number := range recordCount {
						updates.AddRecord(&record.Record{ID: fmt.Appendf(nil, "id-%d", number), URI: []byte("updated")})
					}
					f.appendBatch(reference, updates.FinishBatch())
					time.Sleep(time.Second)
				}
				f.appendBatch(inserter, makeBatch(record.OperationUpsert, 0, recordCount, ""))
				time.Sleep(observationDuration)
				if backlog := int(f.describeCollection(inserter).BacklogRecords); backlog != expectedBacklog {
					f.Errorf("backlog_records=%d after duration=%v, expected %d; if it is 0, remove Q30 from docs/known-issues.md", backlog, observationDuration, expectedBacklog)
				}
				buildCount := 0
				for range store.readKeys.Range { // Each updater has one segment.
					buildCount++
				}
				if buildCount != maxUncachedBuildCount {
					f.Errorf("uncached_build_count=%d, expected %d", buildCount, maxUncachedBuildCount)
				}
				close(store.unblocked)
				for _, reference := range references {
					f.waitUntilIndexed(time.Minute, reference)
					f.expectRowCount(reference, recordCount)
				}
			})
		})
	}
}
