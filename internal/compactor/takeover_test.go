package compactor

import (
	"context"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/state/shard"
)

// blockingStore delays each upload and ignores its context meanwhile, like a write to a stalled disk.
type blockingStore struct {
	objectstore.Store
	delay time.Duration
}

func (s blockingStore) PutObject(ctx context.Context, key string, data []byte) error {
	time.Sleep(s.delay)
	return s.Store.PutObject(ctx, key, data)
}

func TestFlushesLeaveABlockedCompactor(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		scopes := Scopes{1: {Default: shard.Secondary}}
		f.startCompactor(Config{Store: blockingStore{f.store, 100 * time.Second}})
		f.startCompactor(Config{GetScopes: func() Scopes { return scopes }})
		reference := f.createCollection(0)
		for round := range 8 {
			f.appendBatch(reference, makeBatch(record.OperationAdd, round, 1, "document"))
			f.waitUntil(30*time.Second, "the tail is flushed", func() bool { return int(f.describeCollection(reference).CompactedOffset) > round })
		}
		f.expectRowCount(reference, 8)
	})
}

func TestFlushThatIsSlowOnEveryCompactorCompletes(t *testing.T) {
	const uploadDuration = 100 * time.Second
	for _, compactorCount := range []int{1, 4} {
		runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
			for range compactorCount {
				f.startCompactor(Config{Store: blockingStore{f.store, uploadDuration}})
			}
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
			timeout := uploadDuration + 3*time.Second + time.Duration(compactorCount-1)*20*time.Second
			f.waitUntil(timeout, "the tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
		})
	}
}
