package query

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
)

// updateField appends one batch that sets field in the rows of ids.
func (m *modelCollection) updateField(ids []string, field record.Field) {
	builder, metadata := record.StartBatch(nil, record.OperationUpdate, nil), record.AppendMetadata(nil, []record.Field{field})
	for _, id := range ids {
		builder.AddRecord(&record.Record{ID: []byte(id), Metadata: metadata})
	}
	_, err := m.shards.Append(m.t.Context(), m.reference, builder.FinishBatch())
	requireNoError(m.t, err)
}

func TestInheritedValuesMayExceedTheDiskCache(t *testing.T) {
	for name, size := range map[string]struct{ rowCount, dimension, metadataBytes int }{
		"metadata": {1100, 2, 17 << 10}, "vectors": {4100, 1025, 0}, "unaliased_vectors": {4100, 1024, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, clusterOptions{diskCacheBytes: 7 << 20, shard: shard.Config{LargeBytes: 1 << 20}}, func(t *testing.T, cluster *testCluster) {
				model, ids := cluster.createCollection("tenant", size.dimension), formatIDs(0, size.rowCount)
				model.insertRows(size.rowCount)
				if size.metadataBytes > 0 {
					model.updateField(ids, record.Field{Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, size.metadataBytes))})
				}
				cluster.truncateLog()
				cluster.restartNodes()
				node := cluster.nodes[0]
				model.checkCount(node)
				model.updateField(ids, record.Field{Key: []byte("is_read"), Value: record.AppendBoolValue(nil, true)})
				model.insertRows(100)
				model.checkCount(node)
				model.checkSearch(node, allGroups, nil, 10)
				model.checkSearch(node, 1, nil, 10)
				model.checkGet(node, 2, nil, 5, 20)
			})
		})
	}
}
