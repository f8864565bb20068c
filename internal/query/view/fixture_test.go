package view

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/cachesync"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// switchedLog sends reads to a log that the test can replace.
type switchedLog struct {
	atomic.Pointer[statemachinetest.Cluster]
	readCount atomic.Int64
}

func (l *switchedLog) GetShardCount() int { return 1 }

func (l *switchedLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Load().Propose(ctx, address, body)
}

func (l *switchedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	l.readCount.Add(1)
	return l.Load().Read(ctx, address, body)
}

func (l *switchedLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Read(ctx, address, body)
}

func (l *switchedLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Load().Read(ctx, address, body)
}

func (l *switchedLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.ReadBulk(ctx, address, body)
}

// fixture is a Cache with a disk cache, a log of one shard with one collection, and a compactor.
type fixture struct {
	t                  *testing.T
	log                switchedLog
	shards             *shardclient.Client
	store              *objectstore.Memory
	cache              *Cache
	cacheDirectory     string
	compactorDirectory string
	reference          collection.Reference
}

var testShardConfig = shard.Config{FlushAge: time.Second, PurgeAge: time.Minute, DeletionDelay: time.Second, LargeBytes: 1 << 20}

// runCacheTest runs test in virtual time. memoryBytes is 1 GiB if zero.
func runCacheTest(t *testing.T, memoryBytes int64, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, store: objectstore.NewMemory(), cacheDirectory: t.TempDir(), compactorDirectory: t.TempDir(),
			reference: collection.Reference{ID: collection.ID{1}, Tenant: "tenant", Database: "database"},
		}
		f.shards = shardclient.NewClient(&f.log)
		f.replaceLog()
		blobs, compactorBlobs := f.openDiskCache(f.cacheDirectory), f.openDiskCache(f.compactorDirectory)
		t.Cleanup(compactor.Start(compactor.Config{Log: &f.log, Store: f.store, Cache: compactorBlobs, Concurrency: 2}).Close)
		f.cache = NewCache(Config{
			Scheduler: overload.NewScheduler(overload.Config{}, nil),
			Shards:    f.shards, Blobs: blobs, IsOwner: func(collection.ID, collection.HashRange) bool { return true },
			MemoryBytes: cmp.Or(memoryBytes, 1<<30), MaxLoadCount: 16, SweepInterval: 5 * time.Minute, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(f.cache.Close)
		for _, config := range []cachesync.Config{{Shards: f.shards, Blobs: blobs, Views: f.cache}, {Shards: f.shards, Blobs: compactorBlobs}} {
			f.cache.StartTask(func(ctx context.Context) { cachesync.RunSynchronization(ctx, config) })
		}
		test(t, f)
	})
}

func (f *fixture) openDiskCache(directory string) *blobcache.Cache {
	blobs, err := blobcache.Open(blobcache.Config{Store: f.store, Directory: directory})
	f.requireNoError(err)
	f.t.Cleanup(func() { f.requireNoError(blobs.Close()) })
	return blobs
}

// replaceLog rolls the log back to the creation of the collection.
func (f *fixture) replaceLog() { f.replaceLogWithConfig(testShardConfig) }

func (f *fixture) replaceLogWithConfig(config shard.Config) {
	log := statemachinetest.NewCluster(1, shard.NewService(config))
	f.t.Cleanup(log.Close)
	f.requireNoError(shardclient.NewClient(log).CreateCollection(f.t.Context(), shardproto.CollectionSpec{Reference: f.reference}))
	if f.log.Swap(log) != nil {
		time.Sleep(time.Millisecond)
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) appendRecords(operation record.Operation, records ...record.Record) {
	f.t.Helper()
	builder := record.StartBatch(nil, operation, nil)
	for index := range records {
		builder.AddRecord(&records[index])
	}
	_, err := f.shards.Append(f.t.Context(), f.reference, builder.FinishBatch())
	f.requireNoError(err)
}

// insertIDs appends one batch.
func (f *fixture) insertIDs(ids ...string) {
	f.t.Helper()
	var records []record.Record
	for _, id := range ids {
		records = append(records, record.Record{ID: []byte(id), Vector: []float32{1, 2}, Document: []byte("document of " + id)})
	}
	f.appendRecords(record.OperationUpsert, records...)
}

// insertMappedSegment writes records that are flushed as one segment above the size of a small one, and returns them.
func (f *fixture) insertMappedSegment() (records []record.Record) {
	for index := range 100 {
		document := append([]byte(rand.Text()), make([]byte, 60<<10)...)
		records = append(records, record.Record{ID: fmt.Append(nil, "large", index), Vector: []float32{1, 2}, Document: document})
	}
	f.appendRecords(record.OperationUpsert, records...)
	time.Sleep(5 * time.Second)
	f.log.Load().Truncate()
	return records
}

// retryTruncated repeats read with a new view after errcode.Truncated, as a query does.
func (f *fixture) retryTruncated(hashes collection.HashRange, read func(*View) (State, error)) State {
	f.t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		view := f.cache.AcquireView(Key{Collection: f.reference, Hashes: hashes})
		state, err := read(view)
		view.Release()
		if errcode.GetCode(err) != errcode.Truncated || attemptCount == 2 {
			f.requireNoError(err)
			return state
		}
	}
}

func (f *fixture) synchronizeRoot() State {
	f.t.Helper()
	return f.retryTruncated(collection.HashRange{}, func(view *View) (State, error) { return view.Synchronize(f.t.Context()) })
}

// advanceHalves returns both halves of the collection at a new barrier of the root view.
func (f *fixture) advanceHalves() (tables table.Group) {
	f.t.Helper()
	root := f.synchronizeRoot()
	for prefix := range uint32(2) {
		tables = append(tables, f.retryTruncated(collection.HashRange{Bits: 1, Prefix: prefix}, func(view *View) (State, error) {
			return view.AdvanceToSnapshot(f.t.Context(), &PartialSnapshot{Snapshot: root.Snapshot})
		}).Table)
	}
	return tables
}

func (f *fixture) requireIDs(tables table.Group, expected ...string) {
	f.t.Helper()
	rows, err := tables.Get(f.t.Context(), &table.GetRequest{
		Selector: table.Selector{AtOffset: tables[0].GetOffset(), HasOffset: len(tables) > 1}, Limit: 1000, MaxResultBytes: 1 << 20,
	})
	f.requireNoError(err)
	var ids []string
	for row := range rows.IterateRows() {
		ids = append(ids, string(row.ID))
	}
	if !slices.Equal(ids, expected) {
		f.t.Fatalf("ids = %v, expected %v", ids, expected)
	}
}
