package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const twoCellShardCount = 2

// twoCellCluster has three founders, and three log nodes that have joined. Each cell has a data shard.
type twoCellCluster struct {
	*nodetest.Cluster
	t        *testing.T
	disks    map[string]*vfs.MemFS
	logNames []string
	network  rpc.Network
}

func startTwoCellCluster(t *testing.T) *twoCellCluster {
	c := newTwoCellCluster(t)
	c.StartNodes(c.Names...)
	c.waitForSecondCell()
	return c
}

func newTwoCellCluster(t *testing.T) *twoCellCluster {
	c := &twoCellCluster{t: t, disks: map[string]*vfs.MemFS{}}
	c.Cluster = nodetest.New(t, nodetest.Options{LogNodeCount: 6, ShardCount: twoCellShardCount, ConfigureLog: func(config *node.LogConfig) {
		config.FS, config.Seeds = c.disks[config.Name], config.Seeds[:3]
		if config.InitialCluster.LogNodes = config.InitialCluster.LogNodes[:3]; !slices.Contains(config.Seeds, config.Address) {
			config.InitialCluster = membership.InitialCluster{}
		}
	}})
	c.logNames, c.network = c.Names[:6], c.Network.GetHost("operator")
	for _, name := range c.logNames {
		c.disks[name] = vfs.NewCrashableMem()
	}
	return c
}

func (c *twoCellCluster) waitForSecondCell() {
	t, log := c.t, c.connectToFounders()
	defer log.Close()
	nodetest.WaitUntil(t, "a shard is in the second cell", func() bool {
		status, err := membership.NewClient(log).GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Shards, func(shard membership.ShardStatus) bool {
			return slices.Equal(slices.Sorted(slices.Values(shard.Replicas)), c.logNames[3:])
		})
	})
	c.WaitUntilReady()
	time.Sleep(6 * time.Second)
}

func (c *twoCellCluster) cloneDisks() map[string]*vfs.MemFS {
	clones := map[string]*vfs.MemFS{}
	for name, disk := range c.disks {
		clones[name] = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return clones
}

// restartLogNodes returns a client whose seeds are the first cell.
func (c *twoCellCluster) restartLogNodes(disks map[string]*vfs.MemFS) *logclient.Client {
	for _, name := range c.Names {
		c.CrashNode(name)
	}
	c.disks = disks
	c.StartNodes(c.logNames...)
	time.Sleep(15 * time.Second)
	log := c.connectToFounders()
	c.t.Cleanup(log.Close)
	return log
}

func (c *twoCellCluster) connectToFounders() *logclient.Client {
	log, err := logclient.Connect(c.t.Context(), logclient.Config{Seeds: c.GetSeeds()[:3], Network: c.network})
	if err != nil {
		c.t.Fatal(err)
	}
	return log
}

func (c *twoCellCluster) requireAllShardsServe(log *logclient.Client, output string) {
	for shard := range statemachine.ShardID(twoCellShardCount + 1) {
		if _, err := statemachine.ReadVersion(c.t.Context(), log, shard); err != nil {
			c.t.Errorf("shard=%d: %v; output: %s", shard, err, output)
		}
	}
}

func TestAcceptLossIncludesCellsWithoutASeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		earlierDisks := c.cloneDisks()
		for index := range 16 {
			c.GetAPI(0).GetOrCreateCollection(t, fmt.Sprint("notes-", index))
		}
		time.Sleep(2 * time.Second)
		log := c.restartLogNodes(earlierDisks)
		var output strings.Builder
		acceptance := lossAcceptance{output: &output, logger: slog.New(slog.DiscardHandler), skipsVerification: true}
		cluster := backup.Cluster{Log: log, Network: c.network, Store: c.Store}
		if err := acceptance.acceptReportedLosses(t.Context(), cluster, log.GetLogNodeAddresses()); err != nil {
			t.Fatal(err)
		}
		c.requireAllShardsServe(log, output.String())
	})
}

func TestResumeIncludesCellsWithoutASeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		c.Store.SetInterceptor(func(context.Context, objectstore.Method, string, func() error) error {
			return errcode.Errorf(errcode.Unavailable, "the store is down")
		})
		log := c.restartLogNodes(c.cloneDisks())
		var output strings.Builder
		if err := resumeLogNodes(t.Context(), log, c.network, &output); err != nil {
			t.Fatal(err)
		}
		c.requireAllShardsServe(log, output.String())
	})
}
