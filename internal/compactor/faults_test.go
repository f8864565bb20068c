package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// failAfterTimeout fails the requests of methods as the S3 client does when the store is silent.
func failAfterTimeout(methods ...objectstore.Method) objectstore.Interceptor {
	return func(ctx context.Context, method objectstore.Method, _ string, execute func() error) error {
		if !slices.Contains(methods, method) {
			return execute()
		}
		clock.SleepFor(ctx, 12500*time.Millisecond)
		return errcode.Errorf(errcode.Unavailable, "method=%s timed out", method)
	}
}

var allMethods = []objectstore.Method{objectstore.MethodPut, objectstore.MethodDelete, objectstore.MethodGet, objectstore.MethodList}

// sharedListingStore lists the objects of shared, so that it does not report the deletion of a prefix that still has objects there.
type sharedListingStore struct {
	objectstore.Store
	shared objectstore.Store
}

func (s sharedListingStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]objectstore.Object, error) {
	if _, err := s.Store.ListObjects(ctx, prefix, startAfter, limit); err != nil {
		return nil, err
	}
	return s.shared.ListObjects(ctx, prefix, startAfter, limit)
}

func TestJobsLeaveAPrimaryThatFailsThem(t *testing.T) {
	for _, methods := range [][]objectstore.Method{allMethods, allMethods[:2]} {
		t.Run(fmt.Sprint("methods=", methods), func(t *testing.T) {
			runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
				faulty, scopes := objectstore.NewMemory(), Scopes{1: {Default: shardproto.Secondary}}
				faulty.SetInterceptor(failAfterTimeout(methods...))
				f.startCompactor(Config{Store: sharedListingStore{faulty, f.store}})
				f.startCompactor(Config{GetScopes: func() Scopes { return scopes }})
				reference := f.createCollection(0)
				for round := range 10 {
					f.appendBatch(reference, makeBatch(record.OperationAdd, round, 1, "document"))
					f.waitUntil(50*time.Second, "the tail is flushed", func() bool { return int(f.describeCollection(reference).CompactedOffset) > round })
				}
				f.waitUntilIndexed(time.Minute, reference)
				f.waitUntilNoLeak(3 * time.Minute)
				f.expectRowCount(reference, 10)
			})
		})
	}
}

func TestCompactionResumesWithin30SecondsOfASilentOutage(t *testing.T) {
	for duration := 270 * time.Second; duration < 315*time.Second; duration += 9 * time.Second {
		runWithFixture(t, shard.Config{MaxBacklogRecords: 500}, func(f *fixture) {
			f.store.SetInterceptor(failAfterTimeout(allMethods...))
			f.startCompactor(Config{PollInterval: 250 * time.Millisecond})
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 100, "document"))
			time.Sleep(duration)
			f.store.SetInterceptor(nil)
			f.waitUntilIndexed(30*time.Second, reference)
		})
	}
}

func TestJobThatKeepsUploadingOutlivesItsTimeout(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, LargeBytes: 1 << 20, LeaseDuration: time.Minute}, func(f *fixture) {
		link := make(chan struct{}, 1)
		f.store.SetInterceptor(func(ctx context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method == objectstore.MethodPut {
				link <- struct{}{}
				defer func() { <-link }()
				if !clock.SleepFor(ctx, flushTimeout*2/3) {
					return ctx.Err()
				}
			}
			return execute()
		})
		f.startCompactor(Config{PollInterval: time.Second})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 9, strings.Repeat("x", objectstore.PartBytes/8)))
		f.waitUntilIndexed(2*flushTimeout, reference)
	})
}

func TestPanicFailsOnlyItsJob(t *testing.T) {
	// The larger batch is built by a drain, in its own goroutine.
	for _, recordCount := range []int{10, 100} {
		runWithFixture(t, shard.Config{FlushAge: time.Second, MaxBacklogRecords: 500}, func(f *fixture) {
			var hasPanicked atomic.Bool
			f.startCompactor(Config{ShouldCacheOutput: func(collection.ID) bool {
				if !hasPanicked.Swap(true) {
					panic("injected")
				}
				return false
			}})
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, recordCount, "document"))
			f.waitUntilIndexed(20*time.Second, reference)
			f.expectRowCount(reference, recordCount)
		})
	}
}

func TestUndeletableObjectKeepsOnlyItself(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: time.Second, PurgeAge: time.Minute}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
		f.waitUntilIndexed(5*time.Second, reference)
		orphan := f.getManifest(reference).Segments[0].Object
		deniedKey := orphan.FormatKey() + ".000000"
		f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
			if method == objectstore.MethodDelete && key == deniedKey {
				return errors.New("the object has a legal hold")
			}
			return execute()
		})
		f.expectSuccess(f.client.DeleteCollection(f.Context(), reference.ID))
		for orphan.Sequence = 1; orphan.Sequence < 600; orphan.Sequence++ {
			f.expectSuccess(f.store.PutObject(f.Context(), orphan.FormatKey()+".000000", []byte("secret")))
		}
		if time.Sleep(config.PurgeAge); len(f.listObjects()) != 1 {
			f.Fatalf("object_count=%d, expected 1", len(f.listObjects()))
		}
		f.store.SetInterceptor(nil)
		f.waitUntilNoLeak(config.PurgeAge)
	})
}

func TestLateUploadLeavesWithinPurgeAge(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: time.Second, PurgeAge: 30 * time.Second}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "secret"))
		time.Sleep(15 * time.Second)
		key := f.listObjects()[0].Key
		f.expectSuccess(f.client.DeleteCollection(f.Context(), reference.ID))
		f.waitUntilNoLeak(config.PurgeAge / 2)
		f.expectSuccess(f.store.PutObject(f.Context(), key, []byte("secret")))
		f.waitUntilNoLeak(config.PurgeAge / 2)
	})
}
