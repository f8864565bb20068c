package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/statemachine"
)

func (c *cellCluster) waitForShardCount(shardCount int) (status *membership.Status) {
	c.t.Helper()
	nodetest.WaitUntil(c.t, fmt.Sprint("the slots are in ", shardCount, " shards"), func() (isReached bool) {
		time.Sleep(time.Second)
		var err error
		status, err = c.administrator.GetStatus(c.t.Context())
		return err == nil && status.Resharding.TargetShardCount == shardCount && len(status.Resharding.PendingMoves) == 0
	})
	return status
}

func TestShardCountFollowsServersUnderLoad(t *testing.T) {
	runCellCluster(t, 3, 3, func(c *cellCluster) {
		defer c.startLoad(12, time.Second, c.GetAPI(0), c.GetAPI(1))()
		names := []string{c.AddServer(), c.AddServer(), c.AddServer()}
		c.StartNodes(names...)
		for _, listed := range c.waitForShardCount(24).Nodes {
			if listed.Role == membership.RoleLog && listed.LeaderCount < 3 {
				c.t.Errorf("node=%s leads %d of 24 shards", listed.Name, listed.LeaderCount)
			}
		}
		time.Sleep(time.Second)
		current := c.GetMap()
		routes := routetable.NewTable(current)
		for range 100 {
			id := uuid.New()
			leader := current.Shards[current.SelectShard(collection.ID(id))].Leader.Machine
			catalogLeader := current.Shards[statemachine.SelectShard(xxhash.Sum64String(id.String()), 3)].Leader.Machine
			path := fmt.Sprint("/api/v2/tenants/", id, "/databases/database/collections")
			if routes.FindNodes(path + "/" + id.String() + "/add")[0] != leader || routes.FindNodes(path)[0] != catalogLeader {
				c.t.Fatalf("collection and tenant %s are not routed to their leaders %s and %s", id, leader, catalogLeader)
			}
		}
		for _, name := range names {
			if err := c.administrator.DrainNode(c.t.Context(), name); err != nil {
				c.t.Fatal(err)
			}
		}
		c.waitForShardCount(12)
	})
}
