package multiraft

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/statemachine"
)

// damageGroup flips a bit in a block that holds only keys of group, on the disk of a stopped node.
func (c *testCluster) damageGroup(n *testNode, group statemachine.ShardID) {
	store, err := raftstore.OpenCheckpointStore(
		c.t.Context(), n.disk, "/data/state/checkpoint", slog.New(slog.DiscardHandler), func(error) {}, func() {})
	if err != nil {
		c.t.Fatal(err)
	}
	encodedState, readErr := store.ReadNodeState()
	state, decodeErr := decodeNodeState(encodedState)
	batch, value := store.NewBatch(), make([]byte, 1024)
	batch.SelectInstance(state.Replicas[group].Instance)
	for index := range byte(16) {
		_, _ = rand.NewChaCha8([32]byte{index}).Read(value)
		batch.SetKey([]byte{0xfe, index}, value)
	}
	if err := errors.Join(readErr, decodeErr, store.CommitBatch(batch, encodedState)); err != nil {
		c.t.Fatal(err)
	}
	store.Close()
	_, _ = rand.NewChaCha8([32]byte{8}).Read(value)
	for path, content := range n.disk.ReadFiles("/data/state/checkpoint") {
		if position := bytes.Index(content, value[100:116]); position >= 0 {
			n.disk.FlipBit(c.t, path, position)
			return
		}
	}
	c.t.Fatalf("no table of node=%s has the value", n.Name)
}

func TestNodesWithDamageInDifferentGroupsLoseNoWrite(t *testing.T) {
	runCluster(t, 3, 3, 4, func(_ *testing.T, c *testCluster) {
		c.releasePayloads()
		c.stopAllNodes()
		for index, n := range c.nodes {
			c.damageGroup(n, statemachine.ShardID(index))
		}
		// A second damage precedes the first snapshot. Each group then has one intact checkpoint, except the last.
		for index, n := range c.nodes {
			c.startNodes(n)
			c.stopNode(n)
			c.damageGroup(n, statemachine.ShardID(index+1)%3)
		}
		c.startNodes(c.nodes...)
		for _, n := range c.nodes {
			c.checkRepaired(n, false)
		}
		c.cutPowerOfNodes(c.nodes...)
		c.startNodes(c.nodes...)
	})
}

func TestOnlyTheGroupWithoutAnIntactCheckpointWaits(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		c.stopAllNodes()
		restoreDisk := copyDisks(c.nodes[0])
		for _, n := range c.nodes {
			c.damageGroup(n, 0)
		}
		c.startNodes(c.nodes...)
		time.Sleep(2 * maxFetchDuration)
		for _, n := range c.nodes {
			waiting := *n.host.waitingReplicas.Load()
			if len(waiting) != 1 || waiting[0].Shard != 0 || waiting[0].Reason != WaitForCheckpoint {
				t.Errorf("node=%s has waiting replicas=%+v, expected group 0 with reason=%s", n.Name, waiting, WaitForCheckpoint)
			}
		}
		if _, leader := c.findLeader(1); leader == nil || c.checkRead(leader) != nil || c.tryWrite(0, 64) == nil {
			t.Error("expected that group 1 serves reads, and group 0 no write")
		}
		c.stopNode(c.nodes[0])
		restoreDisk()
		c.startNodes(c.nodes[0])
	})
}

// The intact node has the last entry that the damaged nodes have deleted, but has not learned that it is committed.
func TestIntactReplicaCommitsTheEntriesThatTheDamagedOnesHaveDeleted(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		c.releasePayloads()
		leader, _ := c.findLeader(0)
		intactIndex := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader })
		intact, damaged := c.nodes[intactIndex], slices.Delete(slices.Clone(c.nodes), intactIndex, intactIndex+1)
		time.Sleep(tickInterval)
		c.cutPowerOfNodes(intact)
		time.Sleep(2 * DefaultRetentionPeriod)
		c.stopAllNodes()
		c.damageTables(damaged...)
		c.startNodes(c.nodes...)
		c.checkKeptReplicas(damaged[0])
	})
}
