package main

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// startFirstCell starts all nodes except those of the second cell.
func (c *twoCellCluster) startFirstCell() {
	c.StartNodes(slices.Concat(c.logNames[:3], c.Names[6:])...)
	c.WaitUntilReady()
	time.Sleep(5 * time.Second)
}

// startUnrecordedCell adds the second cell while the store refuses all commit records, so a founding shard moves there
// without a record.
func startUnrecordedCell(t *testing.T) *twoCellCluster {
	c := newTwoCellCluster(t)
	c.startFirstCell()
	c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if method == objectstore.MethodPut && strings.HasPrefix(key, rollback.RecordKeyPrefix) {
			return errcode.Errorf(errcode.Unavailable, "the store refuses key=%q", key)
		}
		return execute()
	})
	c.StartNodes(c.logNames[3:]...)
	c.waitForSecondCell()
	return c
}

// restartOnDisks starts the named nodes on their entries in disks, or else on empty disks.
func (c *twoCellCluster) restartOnDisks(names []string, disks map[string]*vfs.MemFS) {
	for _, name := range names {
		c.CrashNode(name)
	}
	for _, name := range names {
		if c.disks[name] = disks[name]; disks[name] == nil {
			c.disks[name] = vfs.NewCrashableMem()
		}
	}
	c.StartNodes(names...)
	time.Sleep(15 * time.Second)
}

func (c *twoCellCluster) acceptLosses(log *logclient.Client, addresses []string) (string, error) {
	var output strings.Builder
	acceptance := lossAcceptance{output: &output, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
	err := acceptance.acceptReportedLosses(c.t.Context(), backup.Cluster{Log: log, Network: c.network, Store: c.Store}, addresses)
	return output.String(), err
}

func (c *twoCellCluster) requireDoubledShardsServe(log *logclient.Client) {
	for shard := range statemachine.ShardID(2*twoCellShardCount + 1) {
		if _, err := statemachine.ReadVersion(c.t.Context(), log, shard); err != nil {
			c.t.Errorf("shard=%d: %v, expected it to serve", shard, err)
		}
	}
}

func TestAcceptLossRefusesUnrecordedShardsOfEmptiedDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUnrecordedCell(t)
		log := c.connectToFounders()
		defer log.Close()
		c.addShards()
		originalDisks := maps.Clone(c.disks)
		c.restartOnDisks(c.logNames[3:], nil)
		output, err := c.acceptLosses(log, log.GetLogNodeAddresses())
		if !errors.Is(err, errNoRollback) || strings.Count(output, "an absent disk of "+strings.Join(c.logNames[3:], ",")) != 2 {
			t.Fatalf("error=%v output=%q, expected a refusal that names the second cell for the moved and the added shard", err, output)
		}
		c.restartOnDisks(c.logNames[3:], originalDisks)
		c.requireDoubledShardsServe(log)
	})
}

func TestAcceptLossFindsAMovedShardInAnUnrecordedCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUnrecordedCell(t)
		log := c.connectToFounders()
		defer log.Close()
		if output, err := c.acceptLosses(log, c.GetSeeds()[:3]); !errors.Is(err, errNoRollback) || output != "" {
			t.Errorf("error=%v output=%q, expected only %q", err, output, errNoRollback)
		}
	})
}

// forgetAddedShard adds shards. The first cell then returns to earlierDisks, and the second one starts on empty disks.
func (c *twoCellCluster) forgetAddedShard(earlierDisks map[string]*vfs.MemFS, isOffline bool) (
	_ *logclient.Client, shard statemachine.ShardID, originalDisks map[string]*vfs.MemFS,
) {
	shard, originalDisks = c.addShards(), maps.Clone(c.disks)
	for _, name := range c.Names {
		c.CrashNode(name)
	}
	for _, name := range c.logNames[3:] {
		delete(earlierDisks, name)
	}
	if isOffline {
		acceptance := lossAcceptance{logger: slog.New(slog.DiscardHandler)}
		if _, err := acceptance.startHistory(c.t.Context(), c.Store, rollback.AcceptAllLosses); err != nil {
			c.t.Fatal(err)
		}
	}
	c.restartOnDisks(c.logNames, earlierDisks)
	log := c.connectToFounders()
	c.t.Cleanup(log.Close)
	return log, shard, originalDisks
}

// startBeforeSecondCell returns copies of the disks from before the second cell has joined.
func startBeforeSecondCell(t *testing.T) (*twoCellCluster, map[string]*vfs.MemFS) {
	c := newTwoCellCluster(t)
	c.startFirstCell()
	earlierDisks := c.cloneDisks()
	c.StartNodes(c.logNames[3:]...)
	c.waitForSecondCell()
	return c, earlierDisks
}

func (c *twoCellCluster) hasReplica(shard statemachine.ShardID) bool {
	disks, _ := callLogNodes(c.t.Context(), c.network, c.GetSeeds(), multiraft.FetchDiskContent)
	return slices.ContainsFunc(disks, func(disk multiraft.DiskContent) bool { return slices.Contains(disk.Groups, shard) })
}

func TestAcceptLossRefusesASystemShardThatForgetsAShardOfEmptiedDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, earlierDisks := startBeforeSecondCell(t)
		log, shard, originalDisks := c.forgetAddedShard(earlierDisks, false)
		if output, err := c.acceptLosses(log, log.GetLogNodeAddresses()); err == nil || strings.Contains(output, "Started history") {
			t.Fatalf("error=%v output=%q, expected a refusal for shard=%d", err, output, shard)
		}
		c.restartOnDisks(c.logNames[3:], originalDisks)
		if output, err := c.acceptLosses(log, log.GetLogNodeAddresses()); err != nil {
			t.Fatalf("error=%v output=%q, expected an acceptance on the original disks", err, output)
		}
		time.Sleep(15 * time.Second)
		c.requireDoubledShardsServe(log)
	})
}

func TestAcceptLossRefusesASystemShardThatForgetsAShardOfSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, earlierDisks := startBeforeSecondCell(t)
		log, shard, _ := c.forgetAddedShard(earlierDisks, false)
		for index, name := range c.logNames[3:] {
			c.CrashNode(name)
			output, err := c.acceptLosses(log, log.GetLogNodeAddresses())
			if err == nil || !strings.HasPrefix(err.Error(), "no loss was accepted") {
				t.Fatalf("silent_node_count=%d error=%v output=%q, expected a refusal for shard=%d", index+1, err, output, shard)
			}
		}
	})
}

func TestAcceptLossRecoversAForgottenShardWithOneEmptiedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		earlierDisks := c.cloneDisks()
		c.addShards()
		delete(earlierDisks, c.logNames[5])
		c.restartOnDisks(c.logNames, earlierDisks)
		log := c.connectToFounders()
		defer log.Close()
		if output, err := c.acceptLosses(log, log.GetLogNodeAddresses()); err != nil {
			t.Fatalf("error=%v output=%q, expected an acceptance", err, output)
		}
		time.Sleep(15 * time.Second)
		c.requireDoubledShardsServe(log)
	})
}

func TestSystemShardCreatesNoForgottenShardOfEmptiedDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		log, shard, originalDisks := c.forgetAddedShard(c.cloneDisks(), true)
		if time.Sleep(15 * time.Second); c.hasReplica(shard) {
			t.Fatalf("shard=%d has a replica, expected none while the original disks are absent", shard)
		}
		c.restartOnDisks(c.logNames[3:], originalDisks)
		time.Sleep(15 * time.Second)
		c.requireDoubledShardsServe(log)
	})
}

// K54: the map has no shard in the second cell, so its emptied disks count as rejoined.
func TestKnownIssueSystemShardCreatesAForgottenShardOfAForgottenCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, earlierDisks := startBeforeSecondCell(t)
		_, shard, _ := c.forgetAddedShard(earlierDisks, true)
		if time.Sleep(15 * time.Second); !c.hasReplica(shard) {
			t.Errorf("shard=%d has no replica, so K54 is fixed; remove its row from docs/known-issues.md", shard)
		}
	})
}
