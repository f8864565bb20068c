package multiraft

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

var faultSeedCount = flag.Uint64("fault-seeds", 4, "number of seeds for TestRandomFaults")

// TestRandomFaults checks every read against the acknowledged writes while faults overlap, and then
// compares the replicas. A seed fixes the faults, but not goroutine order or election timeouts.
func TestRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 5, 3+2*int(seed%3/2), 2, func(_ *testing.T, c *testCluster) {
				c.obeysReclaimIndex = true
				random, delayRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
				c.network.SetDelay(func(_, _ string) time.Duration { return time.Duration(delayRandom.IntN(5000)) * time.Microsecond })
				c.adjustConfig = func(config *Config) { config.BatchInterval = time.Duration(seed%2) * testBatchInterval } // from each node's next restart
				for range 4 {
					c.runFaultRound(random)
					c.checkConvergence()
				}
			})
		})
	}
}

// runFaultRound lets one node lose state, which keeps every group within its fault tolerance.
func (c *testCluster) runFaultRound(random *rand.Rand) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for group := range statemachine.ShardID(len(c.groups)) {
		for range 2 {
			clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			clients.Go(func() { c.runRandomClient(ctx, clientRandom, group) })
		}
	}
	damaged := c.nodes[random.IntN(len(c.nodes))]
	oldDisk := damaged.disk.CloneAfterPowerLoss(nil, 0)
	for range 12 {
		c.injectFault(random, damaged, oldDisk)
		time.Sleep(time.Duration(random.IntN(1<<(1+random.IntN(12)))) * time.Millisecond)
	}
	c.endFaults()
}

func (c *testCluster) endFaults() {
	c.network.Heal()
	c.isStoreDown.Store(false)
	for _, n := range c.nodes {
		n.disk.IsFull.Store(false)
		n.disk.SyncDelay.Store(int64(time.Millisecond))
		c.restartNode(n)
	}
}

func (c *testCluster) restartNode(n *testNode) {
	if n.host != nil {
		return
	}
	n.disk.IsFull.Store(false)
	c.startNodes(n)
	for group, nodes := range c.groups {
		n.host.SetDesiredReplicas(group, nodes)
	}
}

func (c *testCluster) injectFault(random *rand.Rand, damaged *testNode, oldDisk *waltest.Disk) {
	n, other := c.nodes[random.IntN(len(c.nodes))], c.nodes[random.IntN(len(c.nodes))]
	group := statemachine.ShardID(random.IntN(len(c.groups)))
	switch random.IntN(14) {
	case 0, 1:
		c.cutPower(n, random)
	case 2, 3:
		c.cutPower(n, random)
		c.restartNode(n)
	case 4:
		for _, n := range c.nodes {
			c.cutPower(n, random)
		}
		c.endFaults()
	case 5:
		c.network.Isolate(n.Address)
	case 6:
		c.network.Block(n.Address, other.Address)
	case 7:
		c.network.ResetConnections(n.Address)
	case 8:
		n.disk.SyncDelay.Store(int64(time.Duration(random.IntN(1500)) * time.Millisecond))
	case 9:
		n.disk.IsFull.Store(true)
	case 10:
		c.isStoreDown.Store(true)
	case 11:
		var nodes []*testNode
		for _, i := range random.Perm(len(c.nodes))[:len(c.groups[group])] {
			nodes = append(nodes, c.nodes[i])
		}
		c.setPlacement(group, nodes...)
	case 12:
		c.damageDisk(random, damaged, oldDisk)
	default:
		c.endFaults()
	}
}

func (c *testCluster) damageDisk(random *rand.Rand, n *testNode, oldDisk *waltest.Disk) {
	c.cutPower(n, random)
	switch paths := findFiles(n, []string{".wal", ".sst"}[random.IntN(2)]); {
	case random.IntN(3) == 0 || len(paths) == 0:
		n.disk = waltest.NewDisk()
	case random.IntN(2) == 0:
		n.disk = oldDisk.CloneAfterPowerLoss(nil, 0)
	default:
		path := paths[random.IntN(len(paths))]
		if size := len(n.disk.ReadFiles("/data")[path]); size > 0 {
			n.disk.FlipBit(c.t, path, random.IntN(size))
		}
	}
	c.restartNode(n)
}

// runRandomClient uses any replica that believes that it leads, so deposed leaders are tested too.
func (c *testCluster) runRandomClient(ctx context.Context, random *rand.Rand, group statemachine.ShardID) {
	for clock.SleepFor(ctx, time.Duration(random.IntN(20))*time.Millisecond) {
		a := c.nodes[random.IntN(len(c.nodes))].getApplication(group)
		if a == nil || !a.replica.GetStatus().IsLeader {
			continue
		}
		// Failures are expected here. Successes are checked.
		switch choice := random.IntN(100); {
		case choice == 0 || a.replica.GetLogStatus().DiskUsage > 0.5:
			_ = c.tryCommand(a, 0, 16)
		case choice < 30:
			_ = c.checkRead(a)
		default:
			_ = c.tryCommand(a, c.lastCommandID.Add(1), 16+random.IntN(32<<10))
		}
	}
}
