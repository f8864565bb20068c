package query

import (
	"context"
	"flag"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var coldRowCount = flag.Int("cold-rows", 0, "the rows of TestColdLargeCollectionOnAModelledLink, which is skipped by default")

// modelledLink has 25 ms to the first byte, and shares 250 MB/s equally among its transfers.
type modelledLink struct {
	objectstore.Store
	mutex    sync.Mutex // guards freeTime
	freeTime time.Time
}

func (l *modelledLink) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	const timePerByte = 4 * time.Nanosecond
	clock.SleepFor(ctx, 25*time.Millisecond)
	for packet := range slices.Chunk(destination, 64<<10) {
		l.mutex.Lock()
		l.freeTime = time.Now().Add(max(0, time.Until(l.freeTime)) + time.Duration(len(packet))*timePerByte)
		endTime := l.freeTime
		l.mutex.Unlock()
		if !clock.SleepUntil(ctx, endTime) {
			break
		}
	}
	return l.Store.ReadRange(ctx, key, position, destination)
}

// It runs in virtual time, so it counts only the waits for the link.
func TestColdLargeCollectionOnAModelledLink(t *testing.T) {
	if *coldRowCount == 0 {
		t.Skip("this measurement needs -cold-rows")
	}
	runClusterTest(t, clusterOptions{diskCacheBytes: 16 << 30}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 384)
		for len(model.rows) < *coldRowCount {
			model.insertRows(20_000)
			cluster.truncateLog()
		}
		time.Sleep(time.Hour)
		node, link := cluster.nodes[0], &modelledLink{Store: cluster.store}
		node.stopNode()
		requireNoError(t, os.RemoveAll(node.cacheDirectory))
		cluster.queryStore = link
		cluster.startNode(node)
		timeSearch := func(vector []float32) time.Duration {
			startTime, request := time.Now(), SearchRequest{Collection: model.reference, Vectors: [][]float32{vector}, ResultCount: 10, Include: IncludeDocument}
			if err := node.Search(t.Context(), &request, new(Result)); err != nil {
				t.Error(err)
			}
			return time.Since(startTime).Round(time.Millisecond)
		}
		firstDuration, durations := timeSearch(model.createVector()), make([]time.Duration, 100)
		var searches sync.WaitGroup
		for index := range durations {
			vector := model.createVector()
			searches.Go(func() { durations[index] = timeSearch(vector) })
			time.Sleep(20 * time.Millisecond)
		}
		searches.Wait()
		slices.Sort(durations)
		t.Logf("first answer after %s; then at 50 queries/s p50=%s p99=%s", firstDuration, durations[50], durations[98])
	})
}
