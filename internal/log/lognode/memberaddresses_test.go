package lognode_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
)

func TestProbesShareTheMemberAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const probeCount, minScanCount, maxScanCount = 1000, 20, 50
		cluster, cacheEntries := startCluster(t, lognodetest.Options{}), map[any]struct{}{}
		for range probeCount {
			logNodes, cacheEntry := cluster.GetNode(0).ProbeSystemShard()
			if !slices.Contains(logNodes, cluster.GetAddress(1)) {
				t.Fatalf("log_nodes=%v, expected address=%s among them", logNodes, cluster.GetAddress(1))
			}
			cacheEntries[cacheEntry] = struct{}{}
			time.Sleep(time.Millisecond)
		}
		if scanCount := len(cacheEntries); scanCount < minScanCount || scanCount > maxScanCount {
			t.Errorf("probe_count=%d in 1s caused scan_count=%d, expected %d to %d", probeCount, scanCount, minScanCount, maxScanCount)
		}
	})
}
