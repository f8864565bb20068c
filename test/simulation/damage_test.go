package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
)

// TestDamagedReplicaLeadsWithoutLosingOrRestoringData damages the disk of the first data shard's leader, and
// waits until that node leads again. A deleted collection must stay deleted, and a live one must keep its objects.
func TestDamagedReplicaLeadsWithoutLosingOrRestoringData(t *testing.T) {
	runSeeds(t, 1, nil, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 2))
		runCluster(t, random, totals, func(c *cluster) {
			for _, damage := range []string{"empty", "rollback", ".wal", ".sst"} {
				c.damageLeader(random, damage)
			}
			c.waitForConvergence()
			c.compareReplicas()
		})
	})
}

// damageLeader applies damage, which is "empty", "rollback" or the suffix of the files to corrupt.
func (c *cluster) damageLeader(random *rand.Rand, damage string) {
	keptName, deletedName := "kept-"+strings.Trim(damage, "."), "deleted-"+strings.Trim(damage, ".")
	kept, deleted := c.createModelClient(random, keptName, 30), c.createModelClient(random, deletedName, 30)
	writeBatches := func(model *modelClient) {
		for range 5 {
			c.waitUntil(model.writeRandomBatch)
		}
		time.Sleep(2 * c.Policy.FlushAge)
	}
	writeBatches(deleted)
	leader := c.waitForPreferredLeader()
	oldDisk := leader.process.Load().disk.CloneAfterPowerLoss(random, 0)
	c.getAPI(random).RequireSuccess(c.t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/"+deletedName, nil, nil)
	writeBatches(kept)

	c.recordEvent("damaged leader", "node", leader, "damage", damage)
	leader.stopProcess(outage{replaceDisk: func(disk *waltest.Disk) *waltest.Disk {
		switch damage {
		case "empty":
			return waltest.NewDisk()
		case "rollback":
			return oldDisk
		}
		for path, contents := range disk.ReadFiles(dataDirectory) {
			if strings.HasSuffix(path, damage) && len(contents) > 20 {
				disk.FlipBit(c.t, path, 20)
			}
		}
		return disk
	}})
	c.waitUntil(c.checkReadiness)
	time.Sleep(statusDelay)
	c.waitForPreferredLeader()
	c.waitUntil(c.checkCompaction)

	c.restartHosts(c.listHosts(membership.RoleQuery))
	c.waitUntil(kept.compareEveryRead)
	for _, path := range []string{deleted.path + "/count", nodetest.DefaultCollectionsPath + "/" + deletedName} {
		if status, _ := c.getAPI(random).SendRequest(c.t.Context(), http.MethodGet, path, nil, nil); status != http.StatusNotFound {
			c.reportViolation("path=%s of a deleted collection has status=%d after damage=%s", path, status, damage)
		}
	}
}

// waitForPreferredLeader returns the first data shard's leader once every shard is led by its preferred node.
func (c *cluster) waitForPreferredLeader() *host {
	var name string
	c.waitUntil(c.checkReplication)
	c.waitUntil(func() error {
		status, err := c.membership.GetStatus(context.Background())
		if err != nil {
			return err
		}
		for _, reported := range status.Shards {
			if reported.Leader != reported.Target[0] {
				return fmt.Errorf("shard is not led by its preferred node: %+v", reported)
			}
		}
		name = status.Shards[1].Leader
		return nil
	})
	hosts := c.listHosts(membership.RoleLog)
	return hosts[slices.IndexFunc(hosts, func(h *host) bool { return h.name == name })]
}

// TestDiskThatFillsDuringAStartDoesNotStopVirtualTime ends at seedTimeout without waltest.Disk.ReservesStartupFiles.
func TestDiskThatFillsDuringAStartDoesNotStopVirtualTime(t *testing.T) {
	runSeeds(t, 1, nil, func(t *testing.T, seed uint64, totals *counters) {
		runCluster(t, rand.New(rand.NewPCG(seed, 2)), totals, func(c *cluster) {
			h := c.listHosts(membership.RoleLog)[0]
			trigger := new(stepTrigger)
			trigger.run = func(path string) {
				if strings.HasSuffix(path, ".log") { // pebble.Open creates it.
					h.process.Load().disk.IsFull.Store(true)
				} else {
					trigger.remainingCount.Store(1)
				}
			}
			trigger.remainingCount.Store(1)
			h.stepTrigger.Store(trigger)
			h.stopProcess(outage{})
			time.Sleep(2 * time.Second)
			if !h.process.Load().disk.IsFull.Swap(false) {
				c.t.Fatalf("the disk of node=%s has not filled", h)
			}
			c.waitUntil(c.checkReadiness)
		})
	})
}
