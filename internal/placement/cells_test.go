package placement

import (
	"fmt"
	"testing"
)

func TestLostNodeLeavesNoZonePeerWithMoreThanOneAndAHalfShares(t *testing.T) {
	for nodeCount, failedIndexes := range map[int][]int{9: {0, 4}, 12: {11}} {
		for _, failedIndex := range failedIndexes {
			t.Run(fmt.Sprintf("node_count=%d,failed_index=%d", nodeCount, failedIndex), func(t *testing.T) {
				const maxMoveCount = 2 * 30
				c := newModelCluster(t, nodeCount, 3, 10*nodeCount, 3, 0)
				failed := &c.observed.Nodes[failedIndex]
				failed.IsActive, failed.IsLive = false, false
				c.runUntilStable()
				c.checkReplicas(1)
				c.checkLeaderSpread(1)
				evenShare := float64(3*len(c.layout.Targets)) / float64(nodeCount-1)
				for index := range nodeCount {
					if replicaCount := len(c.listShards(index)); float64(replicaCount) > 1.5*evenShare {
						t.Errorf("node=%d has replica_count=%d, expected at most 1.5 times even_share=%.1f", index, replicaCount, evenShare)
					}
				}
				if c.replicaMoveCount > maxMoveCount {
					t.Errorf("replica_move_count=%d after the loss, expected at most %d", c.replicaMoveCount, maxMoveCount)
				}
				failed.IsActive, failed.IsLive = true, true
				c.runUntilStable()
				c.checkReplicas(1)
				if c.countCells() != nodeCount/3 || c.replicaMoveCount > 2*maxMoveCount {
					t.Errorf("cell_count=%d replica_move_count=%d after the return, expected %d and at most %d", c.countCells(), c.replicaMoveCount, nodeCount/3, 2*maxMoveCount)
				}
			})
		}
	}
}
