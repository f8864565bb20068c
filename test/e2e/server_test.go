package e2e

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/routetable"
)

func TestSeparateRolesBecomeServersInPlace(t *testing.T) {
	c := startCluster(t, frequentCompaction...)
	load := startLoad(t, c.getAPI)
	load.waitForProgress()
	load.stopLoad()
	load.requireNoFailure()
	c.supervisor.stopProcess(syscall.SIGTERM)

	c.startSupervisor(append(frequentCompaction, "--servers=3", "--pool-servers=1")...)
	log, query := c.getNode("log-1"), c.getNode("log-1-query")
	if len(c.Endpoints) != 4 || log.PID != query.PID || log.DataDirectory == query.DataDirectory || !slices.Equal(log.Command, query.Command) {
		t.Fatalf("description = %+v", c.Description)
	}
	load.auditRecords(c.getAPI(3))

	c.killNode("log-1-query")
	nodetest.WaitUntil(t, "the server has restarted", func() bool {
		c.reloadDescription()
		return c.getNode("log-1-compactor").PID != log.PID && getStatus(t, http.DefaultClient, c.Endpoints[1]+"/readyz") == http.StatusOK
	})
	load.auditRecords(c.getAPI(1))

	if status := getStatus(t, http.DefaultClient, c.Endpoints[0]+routetable.Path); status != http.StatusUnauthorized {
		t.Errorf("the routing table without a key has status=%d", status)
	}
	follower, err := routetable.StartFollower(t.Context(), c.Endpoints, c.AdminKey)
	requireNoError(t, err)
	nodetest.WaitUntil(t, "small collections are routed to each server of the cell, and none to the pool", func() bool {
		var isRouted [4]bool
		for range 1000 {
			index, isFound := follower.SelectEndpoint(nodetest.DefaultCollectionsPath+"/"+uuid.NewString()+"/query", func(int) bool { return true })
			isRouted[index] = isRouted[index] || isFound
		}
		return isRouted == [4]bool{true, true, true, false}
	})
}
