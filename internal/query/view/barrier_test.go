package view

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// interceptedLog calls beforeRead before each ReadBulk.
type interceptedLog struct {
	statemachine.Client
	beforeRead func(context.Context)
}

func (l interceptedLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if l.beforeRead(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return l.Client.ReadBulk(ctx, address, body)
}

// acquireInterceptedView returns the root view in a cache of its own. It replaces f.shards with a log that has no compactor.
func (f *fixture) acquireInterceptedView(beforeRead func(context.Context)) *View {
	return f.acquireInterceptedViewOfLog(statemachinetest.NewCluster(1, shard.NewService(testShardConfig)), beforeRead)
}

func (f *fixture) acquireInterceptedViewOfLog(log *statemachinetest.Cluster, beforeRead func(context.Context)) *View {
	f.t.Cleanup(log.Close)
	f.shards = shardclient.NewClient(log)
	f.requireNoError(f.shards.CreateCollection(f.t.Context(), shardproto.CollectionSpec{Reference: f.reference}))
	config := f.cache.config
	config.Shards = shardclient.NewClient(interceptedLog{log, beforeRead})
	cache := NewCache(config)
	f.t.Cleanup(cache.Close)
	view := cache.AcquireView(Key{Collection: f.reference})
	f.t.Cleanup(view.Release)
	return view
}

// insertLargeBatch appends a batch that only ReadBulk returns.
func (f *fixture) insertLargeBatch(id string) {
	f.appendRecords(record.OperationUpsert, record.Record{ID: []byte(id), Vector: []float32{1, 2}, Document: make([]byte, 6<<20)})
}

func TestLogReadThatOutlastsARequestServesALaterOne(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		view := f.acquireInterceptedView(func(ctx context.Context) { clock.SleepFor(ctx, statemachine.RequestTimeout+2*time.Second) })
		f.insertLargeBatch("a")
		for range 3 {
			ctx, cancel := statemachine.LimitDeadline(t.Context())
			state, err := view.Synchronize(ctx)
			if cancel(); err == nil {
				f.requireIDs(table.Group{state.Table}, "a")
				return
			}
		}
		t.Fatal("all 3 requests failed")
	})
}

func TestLogReadThatOutlastsACanceledRequestServesALaterOne(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		const clientTimeout = 5 * time.Second
		view := f.acquireInterceptedView(func(ctx context.Context) { clock.SleepFor(ctx, clientTimeout+time.Second) })
		f.insertLargeBatch("a")
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			timer := time.AfterFunc(clientTimeout, cancel)
			state, err := view.Synchronize(ctx)
			timer.Stop()
			if cancel(); err == nil {
				f.requireIDs(table.Group{state.Table}, "a")
				return
			}
		}
		t.Fatal("all 3 requests failed")
	})
}

func TestBackgroundLogReadEndsOnceItsBatchIsFlushed(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		log := statemachinetest.NewCluster(1, shard.NewService(testShardConfig))
		view := f.acquireInterceptedViewOfLog(log, func(ctx context.Context) { clock.SleepFor(ctx, time.Hour) })
		f.insertLargeBatch("a")
		synchronizeView := func() (State, error) {
			ctx, cancel := statemachine.LimitDeadline(t.Context())
			defer cancel()
			return view.Synchronize(ctx)
		}
		if _, err := synchronizeView(); err == nil {
			t.Fatal("the first request succeeded, expected a timeout")
		}
		t.Cleanup(compactor.Start(compactor.Config{Log: log, Store: f.store, Cache: f.openDiskCache(t.TempDir()), Concurrency: 2}).Close)
		time.Sleep(5 * time.Second)
		state, err := synchronizeView()
		f.requireNoError(err)
		f.requireIDs(table.Group{state.Table}, "a")
	})
}

func TestLargeBatchThatOutlastsARequestIsTransferredOnce(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		transferCount := 0
		view := f.acquireInterceptedView(func(ctx context.Context) {
			if transferCount++; transferCount == 1 && !clock.SleepFor(ctx, statemachine.RequestTimeout+2*time.Second) {
				t.Error("the first transfer was canceled")
			}
		})
		f.insertLargeBatch("a")
		ctx, cancel := statemachine.LimitDeadline(t.Context())
		defer cancel()
		if _, err := view.Synchronize(ctx); err == nil {
			t.Fatal("the first request succeeded, expected a timeout")
		}
		state, err := view.Synchronize(t.Context())
		f.requireNoError(err)
		f.requireIDs(table.Group{state.Table}, "a")
	})
}

func TestLargeBatchThatOutlastsARefreshIsTransferredOnce(t *testing.T) {
	for name, refreshView := range map[string]func(*View, context.Context) (State, error){"prefetch": (*View).Refresh, "hedge": (*View).RefreshForHedge} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 0, func(t *testing.T, f *fixture) {
				transferCount := 0
				view := f.acquireInterceptedView(func(ctx context.Context) {
					transferCount++
					clock.SleepFor(ctx, statemachine.RequestTimeout+2*time.Second)
				})
				f.insertLargeBatch("a")
				ctx, cancel := statemachine.LimitDeadline(t.Context())
				defer cancel()
				if _, err := refreshView(view, ctx); err == nil {
					t.Fatal("the refresh succeeded, expected a timeout")
				}
				time.Sleep(5 * time.Second)
				state, err := view.Synchronize(t.Context())
				f.requireNoError(err)
				if f.requireIDs(table.Group{state.Table}, "a"); transferCount != 1 {
					t.Errorf("transfer_count=%d, expected 1", transferCount)
				}
			})
		})
	}
}

func TestCoordinatorDoesNotTransferALargeBatch(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		view := f.acquireInterceptedView(func(context.Context) { t.Error("the barrier used ReadBulk for a batch that no snapshot carries") })
		f.insertLargeBatch("a")
		if state, err := view.readSnapshot(t.Context(), &State{}, false); err != nil || state.HeadOffset != 1 || state.BatchOffset != 1 {
			t.Errorf("head_offset=%d batch_offset=%d, expected 1 and 1; error = %v", state.HeadOffset, state.BatchOffset, err)
		}
	})
}

// stalledHintLog blocks each ReadBulkHint until its context is done.
type stalledHintLog struct{ statemachine.Client }

func (stalledHintLog) ReadBulkHint(ctx context.Context, _ statemachine.Address, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestHintReadEndsOnceItsLargeBatchIsFlushed(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		log := statemachinetest.NewCluster(1, shard.NewService(testShardConfig))
		f.acquireInterceptedViewOfLog(log, func(context.Context) {})
		f.insertLargeBatch("a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tail, err := shardclient.NewClient(stalledHintLog{log}).ReadTail(ctx, shardproto.TailRequest{Reference: f.reference, MaxBytes: 1, IsHint: true, OnLargeReply: func() error {
			t.Cleanup(compactor.Start(compactor.Config{Log: log, Store: f.store, Cache: f.openDiskCache(t.TempDir()), Concurrency: 2}).Close)
			return nil
		}})
		if err != nil || tail.CompactedOffset != 1 {
			t.Errorf("compacted_offset=%d, expected 1; error = %v", tail.CompactedOffset, err)
		}
	})
}

// slowLinkLog takes transferDuration for each bulk reply above bulkPageBytes, and counts those.
type slowLinkLog struct {
	statemachine.Client
	transferDuration time.Duration
	transferCount    atomic.Int32
}

func (l *slowLinkLog) transferReply(ctx context.Context, reply []byte, err error) ([]byte, error) {
	if len(reply) > bulkPageBytes {
		if l.transferCount.Add(1); !clock.SleepFor(ctx, l.transferDuration) {
			return nil, ctx.Err()
		}
	}
	return reply, err
}

func (l *slowLinkLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	reply, err := l.Client.ReadBulk(ctx, address, body)
	return l.transferReply(ctx, reply, err)
}

func (l *slowLinkLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	reply, err := l.Client.ReadBulkHint(ctx, address, body)
	return l.transferReply(ctx, reply, err)
}

func TestLargeBatchAfterAPageIsTransferredOnce(t *testing.T) {
	for name, testCase := range map[string]struct{ isPageFolded, isFlushed bool }{
		"later_page": {}, "next_barrier": {isPageFolded: true}, "flushed": {isFlushed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 0, func(t *testing.T, f *fixture) {
				log := statemachinetest.NewCluster(1, shard.NewService(testShardConfig))
				view, link := f.acquireInterceptedViewOfLog(log, nil), &slowLinkLog{Client: log, transferDuration: 16 * time.Second}
				view.cache.config.Shards = shardclient.NewClient(link)
				synchronizeView := func() (State, error) {
					ctx, cancel := statemachine.LimitDeadline(t.Context())
					defer cancel()
					return view.Synchronize(ctx)
				}
				f.appendRecords(record.OperationUpsert, record.Record{ID: []byte("a"), Vector: []float32{1, 2}, Document: make([]byte, firstPageBytes)})
				if testCase.isPageFolded {
					_, err := synchronizeView()
					f.requireNoError(err)
				}
				if testCase.isFlushed {
					link.transferDuration = time.Hour
				}
				f.appendRecords(record.OperationUpsert, record.Record{ID: []byte("b"), Vector: []float32{1, 2}, Document: make([]byte, 13<<20)})
				if _, err := synchronizeView(); err == nil {
					t.Fatal("the first request succeeded, expected a timeout")
				}
				if testCase.isFlushed {
					t.Cleanup(compactor.Start(compactor.Config{Log: log, Store: f.store, Cache: f.openDiskCache(t.TempDir()), Concurrency: 2}).Close)
				}
				state, err := synchronizeView()
				f.requireNoError(err)
				if f.requireIDs(table.Group{state.Table}, "a", "b"); link.transferCount.Load() != 1 {
					t.Errorf("transfer_count=%d, expected 1", link.transferCount.Load())
				}
			})
		})
	}
}

func TestRefreshFoldsManyOverwrites(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		const overwriteCount = 50
		view := f.acquireInterceptedView(func(context.Context) {})
		f.insertIDs("a")
		_, err := view.Synchronize(t.Context())
		f.requireNoError(err)
		for range overwriteCount {
			f.appendRecords(record.OperationUpsert, record.Record{ID: []byte("a"), Vector: []float32{1, 2}, Document: make([]byte, 7000)})
		}
		f.insertIDs("b")
		state, err := view.Refresh(t.Context())
		f.requireNoError(err)
		if f.requireIDs(table.Group{state.Table}, "a", "b"); state.Table.GetOffset() != overwriteCount+2 {
			t.Errorf("offset=%d, expected %d", state.Table.GetOffset(), overwriteCount+2)
		}
	})
}
