package query

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

func TestFilteredSearchDoesNotWaitForALoad(t *testing.T) {
	const rowCount, userCount, fetchDelay = 14000, 100, 25 * time.Millisecond
	options := clusterOptions{nodeCount: 1, shard: shard.Config{PartitionRows: 10000, LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, userKey := cluster.createCollection("tenant", 256), []byte("user_id")
		writeRows := func(start, end, userOffset int) {
			batch := record.StartBatch(nil, record.OperationUpsert, nil)
			for number := start; number < end; number++ {
				user := record.Field{Key: userKey, Value: record.AppendIntValue(nil, int64((number+userOffset)%userCount))}
				batch.AddRecord(&record.Record{ID: fmt.Append(nil, number), Vector: model.createVector(), Metadata: record.AppendMetadata(nil, []record.Field{user})})
			}
			_, err := cluster.shards.Append(t.Context(), model.reference, batch.FinishBatch())
			requireNoError(t, err)
		}
		for start := 0; start < rowCount; start += 1000 {
			writeRows(start, start+1000, 0)
			time.Sleep(time.Second)
		}
		time.Sleep(2 * time.Minute)
		writeRows(0, 200, 1) // These rows change their user in the log.
		node := cluster.nodes[0]
		var requests [4]SearchRequest
		var expected [len(requests)]Result
		for user := range requests {
			where := filter.AppendFilter(nil, filter.NewEquals(userKey, record.AppendIntValue(nil, int64(user))))
			requests[user] = SearchRequest{Collection: model.reference, Selector: Selector{Filter: where}, Vectors: [][]float32{model.createVector()}, ResultCount: 10}
			requireNoError(t, node.Search(t.Context(), &requests[user], &expected[user]))
		}

		cluster.restartNodes()
		cluster.interceptFetch.Store(createDelay(fetchDelay))
		isLoaded := func() bool {
			return node.views.IsWarm(view.Key{Collection: model.reference}, cluster.getManifest(model).PartitionBits)
		}
		for user := range requests {
			if isLoaded() {
				t.Fatalf("the collection was loaded after search_count=%d", user)
			}
			var result Result
			startTime := time.Now()
			requireNoError(t, node.Search(t.Context(), &requests[user], &result))
			if roundCount := time.Since(startTime) / fetchDelay; roundCount > 5 || !reflect.DeepEqual(result.Lists, expected[user].Lists) {
				t.Errorf("user=%d: round_count=%d, or the result differs from that of the loaded collection", user, roundCount)
			}
			time.Sleep(time.Second)
		}
		if !isLoaded() {
			t.Error("repeated searches have not loaded the collection")
		}
	})
}
