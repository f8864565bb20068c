package query

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

type slowFetchKey struct{}

func TestFullDiskCacheMakesNoReadWaitForAScan(t *testing.T) {
	runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
		const rowCount = 100
		model, ids := cluster.createLargeRecords(rowCount)
		node := cluster.nodes[0]
		checkCount := func(ctx context.Context, where *filter.Filter, expectedCount int) {
			op := operation{Plan: plan.CountRows(Selector{Filter: filter.AppendFilter(nil, where)}), key: view.Key{Collection: model.reference}}
			if answered, err := node.executor.executeOperation(ctx, &op); err != nil || answered.RowCount != expectedCount {
				t.Errorf("count=%d error=%v, expected %d", answered.RowCount, err, expectedCount)
			}
		}
		_, _, err := node.Count(t.Context(), model.reference)
		requireNoError(t, err)
		cluster.interceptFetch.Store(new(interceptor(func(ctx context.Context) error {
			// Other reads would share the fetches that precede the bypass.
			if bypass, _ := ctx.Value(blobcache.OptionalFetchKey{}).(*segment.BypassContext); ctx.Value(slowFetchKey{}) != nil && bypass.IsBypassing() {
				clock.SleepFor(ctx, time.Minute)
			}
			return nil
		})))
		patch := record.Field{Key: []byte("is_read"), Value: record.AppendBoolValue(nil, true)}
		hasText, isPatched := filter.NewDocumentContains([]byte("<77>")), filter.NewEquals(patch.Key, patch.Value)
		var slowScan sync.WaitGroup
		defer slowScan.Wait()
		slowScan.Go(func() { checkCount(context.WithValue(t.Context(), slowFetchKey{}, true), hasText, 1) })
		time.Sleep(time.Second)

		startTime := time.Now()
		for roundIndex := range 3 {
			checkCount(t.Context(), hasText, 1)
			model.updateField(ids[76+roundIndex:][:1], patch)
			checkCount(t.Context(), isPatched, roundIndex+1)
			for _, id := range ids {
				request := GetRequest{Collection: model.reference, Selector: Selector{IDs: [][]byte{[]byte(id)}}, Limit: 1, Include: IncludeDocument}
				requireNoError(t, node.Get(t.Context(), &request, &Result{}))
			}
		}
		if duration := time.Since(startTime); duration > time.Second {
			t.Errorf("reads beside a slow scan took duration=%v, expected at most 1s", duration)
		}
	})
}
