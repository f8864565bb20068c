package compactor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// fixture is one shard and an object store in virtual time.
type fixture struct {
	testing.TB
	cluster *statemachinetest.Cluster
	client  *shardclient.Client
	store   *objectstore.Memory
}

func runWithFixture(t *testing.T, config shard.Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(1, shard.NewService(config))
		t.Cleanup(cluster.Close)
		test(&fixture{TB: t, cluster: cluster, client: shardclient.NewClient(cluster), store: objectstore.NewMemory()})
	})
}

func (f *fixture) expectSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) openCache(store objectstore.Store) *blobcache.Cache {
	cache, err := blobcache.Open(blobcache.Config{Store: store})
	f.expectSuccess(err)
	return cache
}

func (f *fixture) startCompactor(config Config) {
	config.Store, config.Concurrency = cmp.Or[objectstore.Store](config.Store, f.store), cmp.Or(config.Concurrency, 4)
	config.Log = cmp.Or[statemachine.Client](config.Log, f.cluster)
	if config.Cache == nil {
		config.Cache = f.openCache(config.Store)
	}
	compactor := Start(config)
	f.Cleanup(func() {
		compactor.Close()
		f.expectSuccess(config.Cache.Close())
	})
}

func (f *fixture) createCollection(number int) collection.Reference {
	reference := collection.Reference{Tenant: "tenant", Database: "database"}
	binary.BigEndian.PutUint64(reference.ID[8:], uint64(number+1))
	f.expectSuccess(f.client.CreateCollection(f.Context(), shardproto.CollectionSpec{Reference: reference}))
	return reference
}

// makeBatch returns records whose IDs are the numbers from firstNumber.
func makeBatch(operation record.Operation, firstNumber, recordCount int, document string) []byte {
	builder := record.StartBatch(nil, operation, nil)
	for number := firstNumber; number < firstNumber+recordCount; number++ {
		written := record.Record{ID: fmt.Appendf(nil, "id-%d", number)}
		if operation != record.OperationDelete {
			written.Vector, written.Document = []float32{float32(number), 1}, []byte(document)
		}
		builder.AddRecord(&written)
	}
	return builder.FinishBatch()
}

func (f *fixture) appendBatch(reference collection.Reference, batch []byte) {
	f.Helper()
	_, err := f.client.Append(f.Context(), reference, batch)
	f.expectSuccess(err)
}

func (f *fixture) describeCollection(reference collection.Reference) shardproto.Description {
	descriptions, err := f.client.DescribeCollections(f.Context(), []collection.Reference{reference})
	f.expectSuccess(err)
	return descriptions[0]
}

func (f *fixture) getManifest(reference collection.Reference) *collection.Manifest {
	tail, err := f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: reference, OmitBatches: true})
	f.expectSuccess(err)
	return tail.Manifest
}

// readRows loads every partition from an empty cache, and returns the rows in insertion order.
func (f *fixture) readRows(reference collection.Reference) []table.Row {
	f.Helper()
	// An object may be deleted between the barrier and the load. The reader then resolves again.
	for attempt := 0; ; attempt++ {
		rows, err := f.loadRows(f.Context(), reference)
		if err == nil {
			return slices.Collect(rows.IterateRows())
		}
		if errcode.GetCode(err) != errcode.NotFound || attempt == 20 {
			f.Fatalf("read collection_id=%s: %v", reference.ID, err)
		}
	}
}

func (f *fixture) loadRows(ctx context.Context, reference collection.Reference) (table.Rows, error) {
	cache := f.openCache(f.store)
	defer func() { f.expectSuccess(cache.Close()) }()
	tail, err := f.client.ReadTail(ctx, shardproto.TailRequest{Reference: reference, StartAtManifest: true, MaxBytes: math.MaxInt32})
	if err != nil {
		return nil, err
	}
	partitions := make([]table.Rows, 1<<tail.PartitionBits)
	for prefix := range partitions {
		loaded, err := table.Load(ctx, table.Config{
			Space: tail.Space, Dimension: tail.Dimension, Fetcher: table.CacheFetcher{Cache: cache},
			Hashes: collection.HashRange{Prefix: uint32(prefix), Bits: tail.PartitionBits},
		}, tail.Manifest)
		if err != nil {
			return nil, err
		}
		if err = loaded.ApplyBatches(ctx, tail.Offsets.Start, tail.Batches); err == nil {
			partitions[prefix], err = loaded.Get(ctx, &table.GetRequest{
				Limit: table.NoLimit, Include: table.IncludeVector | table.IncludeDocument | table.IncludeMetadata,
			})
		}
		loaded.Close()
		if err != nil {
			return nil, err
		}
	}
	return table.MergeByInsertion(partitions, 0, table.NoLimit), nil
}

func (f *fixture) expectRowCount(reference collection.Reference, expected int) {
	f.Helper()
	if rowCount := len(f.readRows(reference)); rowCount != expected {
		f.Fatalf("row_count=%d, expected %d", rowCount, expected)
	}
}

func (f *fixture) listObjects() []objectstore.Object {
	objects, err := f.store.ListObjects(f.Context(), "", "", math.MaxInt32)
	f.expectSuccess(err)
	return objects
}

func (f *fixture) isTextStored(text string) bool {
	return slices.ContainsFunc(f.listObjects(), func(object objectstore.Object) bool {
		data, _ := f.store.GetObject(f.Context(), object.Key)
		return bytes.Contains(data, []byte(text))
	})
}

// measureStorage returns the stored and the referenced bytes, and the keys of blobs that no manifest refers to.
func (f *fixture) measureStorage() (storedBytes, liveBytes int64, leakedKeys []string) {
	referenced := map[collection.ObjectID]bool{}
	for after := (collection.ID{}); ; {
		page, err := f.client.ScanCollections(f.Context(), statemachine.ShardID(1), after, 1000)
		f.expectSuccess(err)
		if len(page) == 0 {
			break
		}
		for _, info := range page {
			after = info.Reference.ID
			for _, entry := range info.Manifest.Segments {
				referenced[entry.Object] = true
				liveBytes += int64(entry.Length)
			}
		}
	}
	leaked := map[string]bool{}
	for _, object := range f.listObjects() {
		storedBytes += object.Size
		if id, _ := parseObjectKey(object.Key); !referenced[id] {
			leaked[object.Key] = true
		}
	}
	return storedBytes, liveBytes, slices.Sorted(maps.Keys(leaked))
}

func (f *fixture) waitUntil(timeout time.Duration, condition string, isMet func() bool) {
	f.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(timeout / 200) {
		if time.Now().After(deadline) {
			f.Fatalf("condition %q is false after timeout=%v", condition, timeout)
		}
	}
}

func (f *fixture) waitUntilNoLeak(timeout time.Duration) {
	f.Helper()
	f.waitUntil(timeout, "every blob is referenced", func() bool {
		_, _, leakedKeys := f.measureStorage()
		return len(leakedKeys) == 0
	})
}

func (f *fixture) waitUntilIndexed(timeout time.Duration, reference collection.Reference) {
	f.Helper()
	f.waitUntil(timeout, "the backlog is empty", func() bool { return f.describeCollection(reference).BacklogRecords == 0 })
}
