package query

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestKnownIssueCollectionWhoseCodesExceedTheDiskCacheIsNotServed(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 128 << 10, shard: shard.Config{LargeBytes: 1 << 20}}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 256)
		model.insertRows(4200)
		cluster.truncateLog()
		cluster.restartNodes()
		request := &SearchRequest{Collection: model.reference, Vectors: [][]float32{model.createVector()}, ResultCount: 10}
		err := cluster.nodes[0].Search(t.Context(), request, &Result{})
		if err == nil || !strings.Contains(err.Error(), "disk cache is too small") {
			t.Errorf("error=%v; if the search succeeds, remove that case of R11 from docs/known-issues.md", err)
		}
	})
}

func TestKnownIssueReadThatFetchesBlocksReportsTheWarmTier(t *testing.T) {
	runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
		model, _ := cluster.createLargeRecords(100)
		request, result := &GetRequest{Collection: model.reference, Limit: NoLimit}, &Result{}
		requireNoError(t, cluster.nodes[0].Get(t.Context(), request, result))
		var fetchCount atomic.Int64
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error {
			fetchCount.Add(1)
			return nil
		})))
		request.Include = IncludeDocument
		requireNoError(t, cluster.nodes[0].Get(t.Context(), request, result))
		if fetchCount.Load() == 0 || result.Tier != TierWarm {
			t.Errorf("tier=%v after fetch_count=%d; remove that case of R11 from docs/known-issues.md", result.Tier, fetchCount.Load())
		}
	})
}

// slowDownloadStore blocks each download of a whole part until ctx ends. It answers the reads of blocks at once.
type slowDownloadStore struct{ objectstore.Store }

func (s slowDownloadStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if len(destination) <= 2<<20 {
		return s.Store.ReadRange(ctx, key, position, destination)
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestKnownIssueSplitReleasesItsParentBeforeItsPartitionsAreDownloaded(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30, shard: shard.Config{FlushAge: 5 * time.Second, LargeBytes: 1 << 20, PartitionRows: 8000}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 256)
		cluster.queryStore = slowDownloadStore{cluster.store}
		cluster.restartNodes()
		node := cluster.nodes[0]
		model.checkCount(node)
		model.insertRows(9000)
		var states []bool
		for range 300 { // This exceeds the timeout of a split.
			model.checkCount(node)
			states = slices.Compact(append(states, node.views.IsSplitting(model.reference.ID)))
			// An answer to any read shows that the store is not stalled.
			if _, err := node.config.Blobs.ReadRange(t.Context(), collection.ObjectID{Shard: 99}, 0, 1, nil); err == nil {
				t.Fatal("error=nil for an object that does not exist")
			}
			time.Sleep(500 * time.Millisecond)
		}
		if !slices.Contains(states, true) || states[len(states)-1] {
			t.Errorf("is_splitting=%v; if the parent still answers, remove that case of R11 from docs/known-issues.md", states)
		}
	})
}
