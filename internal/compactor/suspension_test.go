package compactor

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func refuseUploads(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
	if method == objectstore.MethodPut {
		return errors.New("the bucket is at its quota")
	}
	return execute()
}

func TestRefusedUploadsDoNotSuspendDeletions(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
		f.startCompactor(Config{})
		deleted := f.createCollection(0)
		f.appendBatch(deleted, makeBatch(record.OperationAdd, 0, 1, "secret"))
		f.waitUntilIndexed(5*time.Second, deleted)
		f.store.SetInterceptor(refuseUploads)
		f.appendBatch(f.createCollection(1), makeBatch(record.OperationAdd, 0, 1, "document"))
		time.Sleep(16 * time.Second)
		f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
		f.waitUntilNoLeak(3 * time.Second)
	})
}

func TestLongLeaseDoesNotExtendSuspension(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, LeaseDuration: 30 * time.Second}, func(f *fixture) {
		f.store.SetInterceptor(refuseUploads)
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
		time.Sleep(50 * time.Second)
		f.store.SetInterceptor(nil)
		f.waitUntil(30*time.Second, "the tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset > 0 })
	})
}

func TestStalledUploadReleasesQueuedFlushes(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		faulty, scopes, permits := objectstore.NewMemory(), Scopes{1: {Default: shardproto.Secondary}}, make(chan struct{}, 1)
		faulty.SetInterceptor(func(ctx context.Context, method objectstore.Method, key string, execute func() error) error {
			if method != objectstore.MethodPut {
				return execute()
			}
			permits <- struct{}{}
			defer func() { <-permits }()
			return failAfterTimeout(method)(ctx, method, key, execute)
		})
		f.startCompactor(Config{Store: faulty})
		f.startCompactor(Config{GetScopes: func() Scopes { return scopes }})
		var references []collection.Reference
		for index := range 4 {
			references = append(references, f.createCollection(index))
			f.appendBatch(references[index], makeBatch(record.OperationAdd, 0, 1, "document"))
			time.Sleep(2 * time.Second)
		}
		// The first upload fails after 13.5 s, and the secondary polls every 5 s.
		time.Sleep(14 * time.Second)
		for index, reference := range references {
			if offset := f.describeCollection(reference).CompactedOffset; offset != 1 {
				f.Errorf("collection_index=%d: compacted_offset=%d, expected 1", index, offset)
			}
		}
	})
}

// slowUploadStore completes an upload below 50 KB in 3 s, and fails a larger one after 10 s.
type slowUploadStore struct{ objectstore.Store }

func (s slowUploadStore) PutObject(ctx context.Context, key string, data []byte) error {
	if len(data) >= 50_000 {
		clock.SleepFor(ctx, 10*time.Second)
		return context.DeadlineExceeded
	}
	if !clock.SleepFor(ctx, 3*time.Second) {
		return ctx.Err()
	}
	return s.Store.PutObject(ctx, key, data)
}

func TestStalledUploadDoesNotDelaySmallFlushes(t *testing.T) {
	// The large upload fails after about 11 s. The small one is then running, or starts during the longest suspension.
	for writeDelay, isOnlyCompactor := range map[time.Duration]bool{8500 * time.Millisecond: false, 15 * time.Second: true} {
		runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
			f.startCompactor(Config{Store: slowUploadStore{f.store}, IsOnlyCompactor: func() bool { return isOnlyCompactor }})
			f.appendBatch(f.createCollection(0), makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 50_000)))
			time.Sleep(writeDelay)
			small := f.createCollection(1)
			f.appendBatch(small, makeBatch(record.OperationAdd, 0, 1, "document"))
			time.Sleep(6 * time.Second)
			if offset := f.describeCollection(small).CompactedOffset; offset != 1 {
				f.Errorf("write_delay=%s is_only_compactor=%t: compacted_offset=%d, expected 1", writeDelay, isOnlyCompactor, offset)
			}
		})
	}
}

// The shard's leader has received no notice, so it grants deletion jobs.
func TestStoredRollbackNoticeSuspendsDeletions(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
		f.startCompactor(Config{})
		deleted := f.createCollection(0)
		f.appendBatch(deleted, makeBatch(record.OperationAdd, 0, 1, "document"))
		f.waitUntilIndexed(5*time.Second, deleted)
		f.expectSuccess(rollback.StoreNotice(f.Context(), f.store, 0))
		f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
		for _, isKept := range []bool{true, false} {
			time.Sleep(6 * time.Minute)
			objects, err := f.store.ListObjects(f.Context(), collection.SegmentKeyPrefix, "", 1)
			if err != nil || (len(objects) > 0) != isKept {
				f.Fatalf("objects=%v error=%v, expected is_kept=%t", objects, err, isKept)
			}
		}
	})
}
