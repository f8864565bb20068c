package query

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

func TestUnselectedMetadataDoesNotCountInTheResultLimit(t *testing.T) {
	const recordCount, groupCount = 100, 3
	runClusterTest(t, clusterOptions{query: Config{maxNodeResultBytes: 16 << 10}}, func(t *testing.T, cluster *testCluster) {
		reference, node := cluster.createCollection("tenant", 1).reference, cluster.nodes[0]
		encodeGroup := func(group int) record.Field {
			return record.Field{Key: []byte("group"), Value: record.AppendIntValue(nil, int64(group))}
		}
		builder, patch := record.StartBatch(nil, record.OperationAdd, nil), mutation.Patch{Increments: record.AppendMetadata(nil, []record.Field{encodeGroup(10)})}
		for index := range recordCount {
			fields := []record.Field{encodeGroup(index % groupCount), {Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, 1000))}}
			patch.IDs = append(patch.IDs, fmt.Append(nil, index))
			builder.AddRecord(&record.Record{ID: patch.IDs[index], Vector: []float32{float32(index)}, Metadata: record.AppendMetadata(nil, fields)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := cluster.shards.Append(ctx, reference, builder.FinishBatch())
		requireNoError(t, err)
		target := mutation.Target{Collection: reference, Append: func(
			ctx context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions,
		) (collection.OffsetRange, error) {
			return cluster.shards.AppendWithOptions(ctx, reference, batch, options)
		}}
		if patchedCount, err := node.GetMutations().PatchMatches(ctx, target, &patch); err != nil || patchedCount != recordCount {
			t.Errorf("patched_count=%d error=%v, expected %d", patchedCount, err, recordCount)
		}

		unranked := plan.Search{Limit: NoLimit, Include: IncludeMetadata, MetadataKeys: []string{"group"}}
		ranked := unranked
		ranked.Retrievers = []plan.Retriever{{Vector: wire.CastToBytes([]float32{0}), Limit: recordCount}}
		ranked.Expression = []plan.Instruction{{Operator: plan.OperatorRetriever}}
		grouped := ranked
		grouped.Grouping = &plan.Grouping{GroupKeys: []string{"group"}, SortKeys: []string{plan.ScoreKey}, Limit: 1}
		var result Result
		requireNoError(t, node.RunSearches(ctx, reference, []plan.Search{unranked, ranked, grouped}, &result))
		for searchIndex, expectedCount := range []int{recordCount, recordCount, groupCount} {
			if rowCount := len(result.Lists[searchIndex]); rowCount != expectedCount {
				t.Errorf("search=%d: row_count=%d, expected %d", searchIndex, rowCount, expectedCount)
			}
			for index, row := range result.Lists[searchIndex] {
				expected := record.AppendMetadata(nil, []record.Field{encodeGroup(10 + index%groupCount)})
				if string(row.ID) != fmt.Sprint(index) || string(row.Metadata) != string(expected) {
					t.Fatalf("search=%d: row %d has id=%s metadata=%q, expected metadata=%q", searchIndex, index, row.ID, row.Metadata, expected)
				}
			}
		}
	})
}
