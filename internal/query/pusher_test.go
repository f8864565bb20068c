package query

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
)

// runPushTest starts test with a collection that the placement map shows under a bulk load.
func runPushTest(t *testing.T, test func(t *testing.T, cluster *testCluster, model *modelCollection)) {
	options := poolOptions
	options.reportedWriteRate = 40 << 20
	runPoolTest(t, options, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		model.gateway = cluster.nodes[0]
		model.insertRows(8)
		model.checkCount(cluster.nodes[0])
		test(t, cluster, model)
	})
}

func TestOwnersGetABulkLoadFromTheGateways(t *testing.T) {
	runPushTest(t, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		cluster.logReplyBytes.Store(0)
		writtenBytes := 0
		for round := range 8 {
			model.gateway = cluster.nodes[round%len(cluster.nodes)]
			writtenBytes += model.writeRows(record.OperationUpdate, model.sampleIDs(40, len(model.rows)))
			time.Sleep(time.Millisecond)
			model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
		}
		if readBytes := cluster.logReplyBytes.Load(); readBytes > int64(writtenBytes)/4 {
			t.Errorf("query nodes read %d bytes from the log for %d written bytes", readBytes, writtenBytes)
		}
	})
}

func TestPushedBatchesNeverChangeAnAnswer(t *testing.T) {
	runPushTest(t, func(_ *testing.T, cluster *testCluster, model *modelCollection) {
		builder := record.StartBatch(nil, record.OperationUpsert, nil)
		builder.AddRecord(&record.Record{ID: []byte("refused"), Vector: model.createVector()})
		refusedBatch := builder.FinishBatch()
		for round := range 60 {
			cluster.nodes[0].BeginWrite(model.reference, refusedBatch)
			// Every fifth write is not pushed, like that of a gateway that fails.
			model.gateway = append(cluster.nodes[:4:4], nil)[model.random.IntN(5)]
			model.writeRows([]record.Operation{record.OperationUpsert, record.OperationDelete}[round%2], model.sampleIDs(20, 1000))
			if time.Sleep(time.Duration(model.random.IntN(400)) * time.Millisecond); round%3 == 0 {
				model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
			}
		}
	})
}
