package multiraft

import (
	"testing"
	"time"
)

func TestKnownIssueWriteWaitsForALaggingLearner(t *testing.T) {
	const syncDelay = 400 * time.Millisecond
	if longestWrite := runReplacementTest(t, func(c *testCluster) { c.nodes[3].disk.SyncDelay.Store(int64(syncDelay)) }); longestWrite < syncDelay/2 {
		t.Errorf("longest_write=%v at the learner's sync_delay=%v; remove that case of R11 from docs/known-issues.md", longestWrite, syncDelay)
	}
}
