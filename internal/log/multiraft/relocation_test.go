package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/statemachine"
)

// Group 1 releases its entries only when LogStatus.ReclaimIndex asks for that.
func TestLargeBacklogWithoutALeaderStopsNoOtherGroup(t *testing.T) {
	for _, walPercent := range []int{26, 40} {
		t.Run(fmt.Sprint(walPercent), func(t *testing.T) {
			runCluster(t, 5, 3, 2, func(t *testing.T, c *testCluster) {
				const entryBytes, budgetBytes = 7 << 10, 2 << 20
				n := c.nodes[0]
				c.setPlacement(1, n, c.nodes[3], c.nodes[4])
				c.checkConvergence()
				c.stopNode(c.nodes[2])
				c.writeToGroup(0, walPercent*budgetBytes/100/entryBytes, entryBytes-512)
				c.stopNode(c.nodes[1])
				for writeCount, chunkCount := 0, 0; writeCount < budgetBytes/entryBytes; writeCount++ {
					c.writeToGroup(1, 1, entryBytes)
					time.Sleep(retentionInterval)
					_, leader := c.waitForLeader(1)
					if _, retained := leader.getCommands(); len(retained) > 0 && retained[0].Location.Index < leader.replica.GetLogStatus().ReclaimIndex {
						_ = c.tryCommand(leader, 0, 16) // The next iteration repeats a failed release.
					}
					if usage, size := n.getDiskUsage(), n.measureWALBytes(); usage >= statemachine.ReservedDiskUsage || size > budgetBytes {
						t.Fatalf("disk_usage=%.2f wal_bytes=%d, expected less than %.2f and the budget", usage, size, statemachine.ReservedDiskUsage)
					}
					s, isRelocating := n.host.session.Load(), false
					if s.runLocked(func() { isRelocating = s.retention.relocation != nil }); isRelocating {
						if chunkCount++; chunkCount%7 == 0 {
							c.cutPowerOfNodes(n)
							c.restartNode(n)
							c.checkDiscardCount(n, 0)
						}
					}
				}
				c.nodes[1].disk = waltest.NewDisk() // Only the relocated entries remain.
				c.endFaults()
				c.obeysReclaimIndex = true
			})
		})
	}
}
