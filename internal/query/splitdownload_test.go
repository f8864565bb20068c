package query

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// retryingStore fails a read only after the duration of a real store's retries.
type retryingStore struct{ objectstore.Store }

func (s retryingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	err := s.Store.ReadRange(ctx, key, position, destination)
	if err != nil {
		clock.SleepFor(ctx, 10*time.Second)
	}
	return err
}

func TestSplitKeepsItsParentIfTheStoreFailsDuringTheDownload(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30, shard: shard.Config{FlushAge: 5 * time.Second, LargeBytes: 1 << 20, PartitionRows: 8000}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 256), cluster.nodes[0]
		cluster.queryStore = retryingStore{storeWithoutDownloads{cluster.store, new(atomic.Int64)}}
		cluster.restartNodes()
		model.checkCount(node)
		model.insertRows(9000)
		for range 30 { // This exceeds the timeout of a split.
			model.checkCount(node)
			time.Sleep(5 * time.Second)
		}
		if cluster.getManifest(model).PartitionBits == 0 {
			t.Fatal("partition_bits=0, expected a split")
		}
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error { return errStoreOutage })))
		model.checkSearch(node, allGroups, nil, 10)
	})
}

func TestLoadPartitionsReportsAFailedDownload(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 1 << 30, shard: shard.Config{LargeBytes: 1 << 20}}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 256)
		model.insertRows(4200)
		cluster.queryStore = storeWithoutDownloads{cluster.store, new(atomic.Int64)}
		cluster.restartNodes()
		cluster.truncateLog()
		if _, err := cluster.nodes[0].views.LoadPartitions(t.Context(), view.Key{Collection: model.reference}, 0); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("error=%v, expected %v", err, errStoreOutage)
		}
	})
}
