package compactor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func (f *fixture) startCachingCompactor(onStep func(Step, *shardclient.Job)) *blobcache.Cache {
	cache, err := blobcache.Open(blobcache.Config{Store: f.store, Directory: f.TempDir()})
	f.expectSuccess(err)
	f.startCompactor(Config{Cache: cache, OnStep: onStep, ShouldCacheOutput: func(collection.ID) bool { return true }})
	return cache
}

func TestMergesOfCachedOutputSendNoGet(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, PurgeAge: time.Minute}, func(f *fixture) {
		var getCount atomic.Int64
		f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method == objectstore.MethodGet {
				getCount.Add(1)
			}
			return execute()
		})
		cache := f.startCachingCompactor(nil)
		// The segments are ranges of a pack, a file in a pack, and a file that is a blob.
		rowCounts := []int{10, 300, 10, 900, 1500, 10, 5000}
		references := make([]collection.Reference, len(rowCounts))
		for number, rowCount := range rowCounts {
			references[number] = f.createCollection(number)
			f.appendBatch(references[number], makeBatch(record.OperationAdd, 0, rowCount, strings.Repeat("x", 4000)))
		}
		time.Sleep(5 * time.Second)
		for _, reference := range references {
			f.appendBatch(reference, makeBatch(record.OperationDelete, 0, 1, ""))
		}
		time.Sleep(2 * time.Minute)
		if count := getCount.Load(); count > 0 {
			f.Fatalf("get_count=%d, expected 0", count)
		}
		for number, reference := range references {
			segments := f.getManifest(reference).Segments
			if len(segments) != 1 || !cache.ContainsRange(segments[0].Object, int64(segments[0].Position), int64(segments[0].Length)) {
				f.Fatalf("collection %d has segments=%+v, expected one that is cached", number, segments)
			}
			f.expectRowCount(reference, rowCounts[number]-1)
		}
	})
}

func TestRevokedJobLeavesNothingInTheCache(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		var isPaused atomic.Bool
		cache := f.startCachingCompactor(func(step Step, _ *shardclient.Job) {
			if step == StepUploaded && !isPaused.Swap(true) {
				time.Sleep(time.Minute)
			}
		})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
		f.waitUntil(time.Minute, "the job has uploaded", isPaused.Load)
		uploadedBytes, _ := cache.GetUsage()
		f.expectSuccess(f.client.DeleteCollection(f.Context(), reference.ID))
		time.Sleep(2 * time.Minute)
		if usedBytes, _ := cache.GetUsage(); uploadedBytes == 0 || usedBytes > 0 {
			f.Fatalf("used_bytes=%d after the upload and %d after the revocation", uploadedBytes, usedBytes)
		}
	})
}

func TestFlushIsPacedUnlessTheLogNeedsSpace(t *testing.T) {
	for _, shouldReclaim := range []bool{false, true} {
		runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
			f.cluster.SetDiskPressure(0.55, shouldReclaim)
			time.Sleep(2 * time.Second)
			ctx := f.Context()
			job, err := f.client.AcquireJob(ctx, f.client.SelectShard(reference.ID), shardproto.ClassFlush, shardproto.JobScope{Default: shardproto.Primary})
			f.expectSuccess(err)
			f.expectSuccess(f.client.ReadJob(ctx, job))
			run := jobRun{Compactor: &Compactor{config: Config{SharesMachine: true}}, job: job}
			if isPaced := run.selectPacingClass() != overload.ClassUrgent; isPaced == shouldReclaim {
				f.Errorf("is_paced=%t with should_reclaim=%t", isPaced, shouldReclaim)
			}
		})
	}
}
