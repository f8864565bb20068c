package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
)

// Every write depends on the previous one, so a skipped or repeated offset changes the result.
var dependentWrites = []struct {
	operation record.Operation
	id        string
}{
	{record.OperationUpdate, "a"}, {record.OperationAdd, "a"}, {record.OperationAdd, "b"},
	{record.OperationDelete, "a"}, {record.OperationUpsert, "b"}, {record.OperationDelete, "b"},
}

// For every pair of offsets, a view stops at one while the log is compacted and truncated at the other.
func TestEveryViewOffsetAndTruncationOffset(t *testing.T) {
	for truncationOffset := range len(dependentWrites) + 1 {
		t.Run(fmt.Sprint("truncation_offset=", truncationOffset), func(t *testing.T) {
			runClusterTest(t, clusterOptions{}, func(_ *testing.T, cluster *testCluster) {
				for viewOffset := range len(dependentWrites) + 1 {
					model := cluster.createCollection("tenant", 4)
					for offset := range len(dependentWrites) + 1 {
						if offset == viewOffset {
							model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
						}
						if offset == truncationOffset {
							cluster.truncateLog()
						}
						if offset == max(viewOffset, truncationOffset) {
							model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
						}
						if offset < len(dependentWrites) {
							model.writeRows(dependentWrites[offset].operation, []string{dependentWrites[offset].id})
						}
						if offset >= max(viewOffset, truncationOffset) {
							cluster.restartNodes()
							model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
						}
					}
				}
			})
		})
	}
}

func TestDeleteAndMergeDuringALoadReachTheNextQuery(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createColdCollections("tenant", 1, 20)[0], cluster.nodes[0]
		version := cluster.getManifest(model).Version
		cluster.interceptFetch.Store(createDelay(8 * time.Second))
		var load sync.WaitGroup
		// The result may or may not reflect the concurrent delete.
		load.Go(func() { _, _, _ = node.Count(context.Background(), model.reference) })
		time.Sleep(time.Millisecond)
		cluster.interceptFetch.Store(nil)
		model.writeRows(record.OperationDelete, formatIDs(0, 10))
		time.Sleep(7 * time.Second)
		if current := cluster.getManifest(model).Version; current < version+2 {
			t.Fatalf("version=%d, expected a flush and a merge after version=%d", current, version)
		}
		cluster.log.Truncate()
		model.checkSearch(node, allGroups, nil, 20)
		load.Wait()
		model.checkGet(node, allGroups, nil, 0, NoLimit)
	})
}
