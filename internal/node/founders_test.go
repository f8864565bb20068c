package node_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var addedNodeNames = []string{"log-3", "log-4", "log-5"}

// createLogConfig returns the configuration of a log node that the cluster does not supervise.
func (c *configurableCluster) createLogConfig(name string, disk vfs.FS) node.LogConfig {
	return node.LogConfig{FS: disk, WALBytes: 16 << 20, Config: node.Config{
		Name: name, Zone: name, Address: name + ":7000", Seeds: c.GetSeeds(), Directory: "data", Store: c.store, Network: c.Network.GetHost(name),
	}}
}

// startAddedFounders starts addedNodeNames with the cluster's seeds, and with founderNames as their initial cluster.
func (c *configurableCluster) startAddedFounders(founderNames []string) []error {
	var initial membership.InitialCluster // Its default shard count differs from the cluster's.
	for _, name := range founderNames {
		initial.LogNodes = append(initial.LogNodes, membership.Node{Name: name, Address: name + ":7000", Zone: name})
	}
	errs := make([]error, len(addedNodeNames))
	var starts sync.WaitGroup
	for index, name := range addedNodeNames {
		starts.Go(func() {
			config := c.createLogConfig(name, vfs.NewMem())
			config.InitialCluster = initial
			started, err := node.StartLog(c.t.Context(), config)
			if errs[index] = err; err == nil {
				c.t.Cleanup(func() { requireNoError(c.t, started.Close()) })
			}
		})
	}
	starts.Wait()
	return errs
}

func TestFoundersWithAnotherConfigurationAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		for _, founderNames := range [][]string{addedNodeNames, slices.Concat(logNodeNames, addedNodeNames)} {
			for _, err := range c.startAddedFounders(founderNames) {
				requireReason(t, err, "was founded with founders=log-0@log-0,log-1@log-1,log-2@log-2 shard_count=2 replication_factor=3 cell_size=3")
			}
		}
		c.requireService()
	})
}

func TestFoundersJoinTheLogOfAnEarlierRelease(t *testing.T) {
	for _, founderNames := range [][]string{addedNodeNames, slices.Concat(logNodeNames, addedNodeNames)} {
		synctest.Test(t, func(t *testing.T) {
			c := newConfigurableCluster(t, objectstore.NewMemory())
			c.StartNodes("log-0", "log-1", "query-0", "compactor-0")
			c.requireService()
			requireNoError(t, c.store.DeleteObject(t.Context(), "identity/founders"))
			c.StartNode("log-2")
			c.requireService()

			requireNoError(t, errors.Join(c.startAddedFounders(founderNames)...))
			time.Sleep(20 * time.Second)
			// Each client may find the leader of another log.
			for _, name := range slices.Concat(logNodeNames, addedNodeNames) {
				client, err := logclient.Connect(t.Context(), logclient.Config{Seeds: []string{name + ":7000"}, Network: c.Network.GetHost("client")})
				requireNoError(t, err)
				status, err := membership.NewClient(client).GetStatus(t.Context())
				client.Close()
				requireNoError(t, err)
				liveNodes := slices.DeleteFunc(status.Nodes, func(member membership.NodeStatus) bool { return member.Role != membership.RoleLog || !member.IsLive })
				if len(liveNodes) != 6 {
					t.Fatalf("the log of node=%s has live_node_count=%d, expected 6", name, len(liveNodes))
				}
			}
			c.requireService()
		})
	}
}

func TestFoundersClaimNoPrefixWithAPartOfARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConfigurableCluster(t, objectstore.NewMemory())
		requireNoError(t, c.store.PutObject(t.Context(), "restore/keys/0", nil))
		c.requireRefusal("the bucket prefix has a restore", logNodeNames...)
		if objects := listObjects(t, c.store); len(objects) != 1 {
			t.Fatalf("objects = %v, expected only that of the restore", objects)
		}
	})
}
