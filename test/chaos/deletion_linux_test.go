package chaos

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// TestDeletionsDuringPartialOutages pauses two of four log nodes for longer than a request lasts. Some shards then
// have a quorum and others have none, so deletions fail between their steps.
func TestDeletionsDuringPartialOutages(t *testing.T) {
	const (
		outageCount, tenantCount = 3, 8
		outageDuration           = statemachine.RequestTimeout + 4*time.Second
	)
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 4, compactorCount: 1, logFlags: churnFlags})
	clients, random := c.startLoadWithTenants(tenantCount), rand.New(rand.NewPCG(*seedFlag, 0))
	for range outageCount {
		c.waitUntilHealthy()
		clients.waitForSuccesses(5000)
		targets := shuffleCopy(random, c.logNodes)[:2]
		c.logEvent("pause %s", targets)
		resume := pauseNodes(targets...)
		time.Sleep(outageDuration)
		resume()
	}
	c.waitUntilHealthy()
	clients.finishAndCheck()
}
