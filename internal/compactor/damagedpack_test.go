package compactor

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestPurgeWaitsUntilItsPackIsReadIntact(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PurgeAge: 10 * time.Minute}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{PollInterval: time.Second})
		retained, deleted := f.createCollection(0), f.createCollection(1)
		f.appendBatch(retained, makeBatch(record.OperationAdd, 0, 1, "intact"))
		f.appendBatch(deleted, makeBatch(record.OperationAdd, 0, 1, "secret"))
		f.waitUntilIndexed(5*time.Second, retained)
		key := f.getManifest(retained).Segments[0].Object.FormatKey() + ".000000"
		pack, err := f.store.GetObject(f.Context(), key)
		f.expectSuccess(err)
		f.expectSuccess(f.store.PutObject(f.Context(), key, bytes.ReplaceAll(pack, []byte("intact"), []byte("broken"))))
		f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
		time.Sleep(2 * config.PurgeAge)
		if _, err := f.loadRows(f.Context(), retained); errcode.GetCode(err) != errcode.Corruption {
			f.Fatalf("error=%v, expected corruption", err)
		}
		f.expectSuccess(f.store.PutObject(f.Context(), key, pack))
		if time.Sleep(time.Minute); f.isTextStored("secret") {
			f.Error("the deleted collection is stored a minute after the repair")
		}
		f.expectRowCount(retained, 1)
	})
}

// The S3 store detects versioning only from the response to a deletion.
func TestIdleCompactorDeletesInEachSweep(t *testing.T) {
	runWithFixture(t, shard.Config{}, func(f *fixture) {
		var deletionCount atomic.Int64
		f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method == objectstore.MethodDelete {
				deletionCount.Add(1)
			}
			return execute()
		})
		f.startCompactor(Config{SweepInterval: time.Second})
		if time.Sleep(3 * sweepPassIntervals * time.Second); deletionCount.Load() != 3 {
			f.Errorf("deletion_count=%d, expected 3", deletionCount.Load())
		}
	})
}

// A partitioned collection with a damaged segment cannot index its later deltas, each of which is in another pack.
func TestDamagedCollectionDoesNotKeepIntactPacks(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PurgeAge: 5 * time.Minute, PartitionRows: 100}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{PollInterval: time.Second})
		damaged, deleted := f.createCollection(0), f.createCollection(1)
		f.appendBatch(damaged, makeBatch(record.OperationAdd, 0, 300, "intact"))
		time.Sleep(30 * time.Second)
		key := f.getManifest(damaged).Segments[0].Object.FormatKey() + ".000000"
		blob, err := f.store.GetObject(f.Context(), key)
		f.expectSuccess(err)
		f.expectSuccess(f.store.PutObject(f.Context(), key, bytes.ReplaceAll(blob, []byte("intact"), []byte("broken"))))
		f.appendBatch(damaged, makeBatch(record.OperationAdd, 300, 40, "later"))
		f.appendBatch(damaged, makeBatch(record.OperationDelete, 0, 20, ""))
		f.appendBatch(deleted, makeBatch(record.OperationAdd, 0, 1, "secret"))
		time.Sleep(30 * time.Second)
		pack := f.getManifest(deleted).Segments[0].Object
		if !slices.ContainsFunc(f.getManifest(damaged).Segments, func(entry collection.Segment) bool { return entry.Object == pack }) {
			f.Fatalf("the damaged collection has no delta in pack=%v", pack)
		}
		f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
		if time.Sleep(config.PurgeAge); f.isTextStored("secret") {
			f.Errorf("the deleted collection is stored after purge_age=%s", config.PurgeAge)
		}
		f.expectSuccess(f.store.PutObject(f.Context(), key, blob))
		f.expectRowCount(damaged, 320)
		f.waitUntilIndexed(time.Minute, damaged)
		f.expectRowCount(damaged, 320)
	})
}

func TestFailingCopyDoesNotStarveLaterPacks(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PurgeAge: time.Minute}
	runWithFixture(t, config, func(f *fixture) {
		damaged, first, second := f.createCollection(0), f.createCollection(1), f.createCollection(2)
		f.appendBatch(damaged, makeBatch(record.OperationAdd, 0, 10, "intact"))
		f.appendBatch(first, makeBatch(record.OperationAdd, 0, 1, "first"))
		f.startCompactor(Config{PollInterval: time.Second})
		time.Sleep(10 * time.Second)
		key := f.getManifest(damaged).Segments[0].Object.FormatKey() + ".000000"
		blob, err := f.store.GetObject(f.Context(), key)
		f.expectSuccess(err)
		f.expectSuccess(f.store.PutObject(f.Context(), key, bytes.ReplaceAll(blob, []byte("intact"), []byte("broken"))))
		f.expectSuccess(f.client.DeleteCollection(f.Context(), first.ID))
		time.Sleep(2 * config.PurgeAge)
		f.appendBatch(damaged, makeBatch(record.OperationAdd, 10, 1, "later"))
		f.appendBatch(second, makeBatch(record.OperationAdd, 0, 1, "secret"))
		time.Sleep(10 * time.Second)
		if pack := f.getManifest(second).Segments[0].Object; f.getManifest(damaged).Segments[1].Object != pack {
			f.Fatalf("the damaged collection has no delta in pack=%v", pack)
		}
		f.expectSuccess(f.client.DeleteCollection(f.Context(), second.ID))
		if time.Sleep(config.PurgeAge + 30*time.Second); f.isTextStored("secret") {
			f.Errorf("the deleted collection is stored after purge_age=%s and one backoff", config.PurgeAge)
		}
		f.expectSuccess(f.store.PutObject(f.Context(), key, blob))
		f.expectRowCount(damaged, 11)
	})
}
