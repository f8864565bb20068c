package query

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
)

// An expiry is such a batch: it has one offset, and no gateway sends it.
func TestReadDoesNotWaitForTheOneOffsetOfAnUnpushedBatch(t *testing.T) {
	runPushTest(t, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		for _, isLast := range []bool{true, false} {
			model.gateway = nil
			model.writeRows(record.OperationDelete, model.sampleIDs(1, len(model.rows)))
			if model.gateway = cluster.nodes[0]; !isLast {
				model.writeRows(record.OperationUpdate, model.sampleIDs(40, len(model.rows)))
			}
			time.Sleep(time.Millisecond)
			startTime := time.Now()
			model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
			if duration := time.Since(startTime); duration > 50*time.Millisecond {
				t.Errorf("is_last=%t: the read took %v of virtual time, expected at most 50ms", isLast, duration)
			}
		}
	})
}
