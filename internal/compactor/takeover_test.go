package compactor

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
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
		scopes := Scopes{1: {Default: shardproto.Secondary}}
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

// rateLimitedStore limits each upload to bytesPerSecond, at any concurrency.
type rateLimitedStore struct {
	objectstore.Store
	bytesPerSecond int
}

func (s rateLimitedStore) PutObject(ctx context.Context, key string, data []byte) error {
	if !clock.SleepFor(ctx, time.Duration(len(data))*time.Second/time.Duration(s.bytesPerSecond)) {
		return ctx.Err()
	}
	return s.Store.PutObject(ctx, key, data)
}

func TestIdleCompactorWithASlowStoreRevokesNoFlush(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		for range 4 {
			f.startCompactor(Config{Store: rateLimitedStore{f.store, 10_000}})
		}
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 200_000)))
		f.waitUntil(27*time.Second, "the first upload commits", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
	})
}

func TestCompactorRevokesAFlushSoonAfterItsOwnSlowFlush(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		scopes, delayOnce := Scopes{1: {Default: shardproto.Secondary}}, sync.OnceFunc(func() { time.Sleep(15 * time.Second) })
		f.startCompactor(Config{GetScopes: func() Scopes { return scopes }, Store: uploadHookStore{f.store, func([]byte) { delayOnce() }}})
		for index := range 2 {
			reference := f.createCollection(index)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
			f.waitUntil(45*time.Second, "the tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
			f.startCompactor(Config{Store: blockingStore{f.store, 100 * time.Second}})
		}
	})
}

// uploadHookStore calls beforeUpload with the data of each upload.
type uploadHookStore struct {
	objectstore.Store
	beforeUpload func(data []byte)
}

func (s uploadHookStore) PutObject(ctx context.Context, key string, data []byte) error {
	s.beforeUpload(data)
	return s.Store.PutObject(ctx, key, data)
}

func TestSlowFlushCompletesAlthoughEveryProbeIsFast(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		for range 4 {
			f.startCompactor(Config{Store: uploadHookStore{f.store, func(data []byte) {
				if len(data) < objectstore.PartBytes/32 {
					time.Sleep(100 * time.Second)
				}
			}}})
		}
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
		f.waitUntil(163*time.Second, "the tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
	})
}

func TestCompactorWithASlowStoreRevokesAMuchSlowerFlush(t *testing.T) {
	for bytesPerSecond, timeout := range map[int]time.Duration{4_000_000: 25 * time.Second, 1_000_000: 55 * time.Second} {
		runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
			scopes := Scopes{1: {Default: shardproto.Secondary}}
			f.startCompactor(Config{Store: blockingStore{f.store, 100 * time.Second}})
			f.startCompactor(Config{GetScopes: func() Scopes { return scopes }, Store: rateLimitedStore{f.store, bytesPerSecond}})
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
			f.waitUntil(timeout, "the tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
		})
	}
}

// rateLimitedLog limits each read of a log page to bytesPerSecond.
type rateLimitedLog struct {
	statemachine.Client
	bytesPerSecond int
}

func (l rateLimitedLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	reply, err := l.Client.ReadBulkHint(ctx, address, body)
	if !clock.SleepFor(ctx, time.Duration(len(reply))*time.Second/time.Duration(l.bytesPerSecond)) {
		return nil, ctx.Err()
	}
	return reply, err
}

func TestIdleCompactorWithSlowLogReadsRevokesNoFlush(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		for range 4 {
			f.startCompactor(Config{Log: rateLimitedLog{f.cluster, 10_000}})
		}
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 200_000)))
		f.waitUntil(27*time.Second, "the first flush commits", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
	})
}

// sharedLinkLog limits all reads of log pages together to bytesPerSecond.
type sharedLinkLog struct {
	rateLimitedLog
	link *semaphore.Weighted
}

func newSharedLinkLog(f *fixture, bytesPerSecond int) sharedLinkLog {
	return sharedLinkLog{rateLimitedLog{f.cluster, bytesPerSecond}, semaphore.NewWeighted(1)}
}

func (l sharedLinkLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if err := l.link.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.link.Release(1)
	return l.rateLimitedLog.ReadBulkHint(ctx, address, body)
}

func TestCompactorWithSlowLogReadsRevokesAMuchSlowerFlush(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		var reference collection.Reference
		for index := range 20 {
			reference = f.createCollection(index)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 800_000)))
		}
		scopes := Scopes{1: {Default: shardproto.Secondary}}
		f.startCompactor(Config{Log: newSharedLinkLog(f, 50_000)})
		f.startCompactor(Config{Log: newSharedLinkLog(f, 4_000_000), GetScopes: func() Scopes { return scopes }})
		f.waitUntil(35*time.Second, "the tails are flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
	})
}

func TestCompactorAcquiresNoFlushWhileItReadsAnother(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		f.startCompactor(Config{Log: newSharedLinkLog(f, 1000)})
		f.appendBatch(f.createCollection(0), makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 200_000)))
		time.Sleep(2 * time.Second)
		reference := f.createCollection(1)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
		time.Sleep(2 * time.Second)
		f.startCompactor(Config{})
		f.waitUntil(2*time.Second, "the second tail is flushed", func() bool { return f.describeCollection(reference).CompactedOffset == 1 })
	})
}

func TestMergesLeaveACompactorOnlyIfItsDiskIsStalled(t *testing.T) {
	const stallDuration = 3 * time.Minute
	for _, isStalled := range []bool{false, true} {
		runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
			var mergeCount atomic.Int64
			endTime := time.Now().Add(stallDuration)
			waitForDisk := func(shouldWait bool) {
				if shouldWait {
					time.Sleep(time.Until(endTime))
				}
			}
			scopes := Scopes{1: {Default: shardproto.Secondary}}
			f.startCompactor(Config{GetScopes: func() Scopes { return scopes }})
			f.startCompactor(Config{
				ShouldCacheOutput: func(collection.ID) bool {
					waitForDisk(mergeCount.Load() > 0)
					return false
				},
				ProbeDisk: func() { waitForDisk(isStalled) },
				OnStep: func(step Step, job *shardclient.Job) {
					if step == StepAcquired && job.Class == shardproto.ClassPackMerge {
						mergeCount.Add(1)
					}
				},
			})
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "secret"))
			f.waitUntilIndexed(5*time.Second, reference)
			f.appendBatch(reference, makeBatch(record.OperationUpsert, 0, 1, "document"))
			if time.Sleep(90 * time.Second); f.isTextStored("secret") == isStalled || mergeCount.Load() != 1 {
				f.Errorf("is_stalled=%t: is_purged=%t merge_count=%d, expected %[1]t and 1", isStalled, !f.isTextStored("secret"), mergeCount.Load())
			}
			waitForDisk(true)
			f.appendBatch(reference, makeBatch(record.OperationUpsert, 0, 1, "document"))
			if f.waitUntilIndexed(time.Minute, reference); mergeCount.Load() != 2 {
				f.Errorf("is_stalled=%t: merge_count=%d after the stall, expected 2", isStalled, mergeCount.Load())
			}
		})
	}
}

func TestEqualCompactorRevokesNoFlushesThatShareALink(t *testing.T) {
	const shardCount = 4
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(shardCount, shard.NewService(shard.Config{FlushAge: time.Second, CompactionRate: 1}))
		t.Cleanup(cluster.Close)
		f := &fixture{TB: t, cluster: cluster, client: shardclient.NewClient(cluster), store: objectstore.NewMemory()}
		for index := range 64 {
			f.appendBatch(f.createCollection(index), makeBatch(record.OperationAdd, 0, 1, strings.Repeat("x", 1_000_000)))
		}
		var commitCount atomic.Int64
		f.startCompactor(Config{Log: newSharedLinkLog(f, 5_000_000), OnStep: func(step Step, job *shardclient.Job) {
			if step == StepCommitted && job.Class == shardproto.ClassFlush {
				commitCount.Add(1)
			}
		}})
		time.Sleep(3 * time.Second)
		f.startCompactor(Config{Log: newSharedLinkLog(f, 5_000_000)})
		f.waitUntil(15*time.Second, "the first compactor commits its flushes", func() bool { return commitCount.Load() == shardCount })
	})
}

// slowReadStore limits each range read to bytesPerSecond.
type slowReadStore struct {
	objectstore.Store
	bytesPerSecond int
}

func (s slowReadStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if !clock.SleepFor(ctx, time.Duration(len(destination))*time.Second/time.Duration(s.bytesPerSecond)) {
		return ctx.Err()
	}
	return s.Store.ReadRange(ctx, key, position, destination)
}

func TestMergeWithSlowReadsMovesOnlyToAFasterCompactor(t *testing.T) {
	const slowRate = 2000 // Each input takes 100 s.
	for otherRate, timeout := range map[int]time.Duration{1_000_000: 30 * time.Second, slowRate: 110 * time.Second} {
		runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
			var isMerging atomic.Bool
			f.startCompactor(Config{Store: slowReadStore{f.store, slowRate}, OnStep: func(_ Step, job *shardclient.Job) {
				isMerging.CompareAndSwap(false, job.Class == shardproto.ClassPackMerge)
			}})
			reference := f.createCollection(0)
			for round := range 2 {
				f.appendBatch(reference, makeBatch(record.OperationAdd, round, 1, strings.Repeat("x", 200_000)))
				time.Sleep(2 * time.Second)
			}
			f.waitUntil(time.Minute, "the merge has started", isMerging.Load)
			f.startCompactor(Config{Store: slowReadStore{f.store, otherRate}})
			f.waitUntilIndexed(timeout, reference)
		})
	}
}
