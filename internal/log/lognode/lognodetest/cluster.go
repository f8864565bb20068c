// Package lognodetest runs log nodes in one process, on in-memory disks and an in-memory network. It
// works inside and outside a testing/synctest bubble.
package lognodetest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

const (
	walBytes     = 16 << 20
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// Options configures a Cluster.
type Options struct {
	// NodeCount defaults to 3, ShardCount to 2, and ReplicationFactor as in membership.InitialCluster.
	NodeCount, ShardCount, ReplicationFactor int
	Services                                 []statemachine.Service
	// Configure, if not nil, edits the configuration of a node before each start.
	Configure func(*lognode.Config)
	// SkipsWait makes Start return before the nodes are ready, and without a Client.
	SkipsWait bool
}

// Cluster is a set of log nodes. Node index has the name log-INDEX and is in zone-(INDEX modulo 3). Its
// methods fail the test on an error. Those that start or stop nodes must not run concurrently with each other.
type Cluster struct {
	Network *rpctest.Network
	// Client connects from the host "client".
	Client *logclient.Client

	t        testing.TB
	options  Options
	founders []membership.Node
	store    objectstore.Store
	disks    []*vfs.MemFS
	// nodeStores holds the connection of each node's current process to store.
	nodeStores map[int]*objectstoretest.RevocableStore

	mutex sync.Mutex // guards nodes
	// nodes has nil for a stopped node.
	nodes []*lognode.Node
}

// Start returns when every node is ready. The cluster stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.NodeCount, options.ShardCount = cmp.Or(options.NodeCount, 3), cmp.Or(options.ShardCount, 2)
	cluster := &Cluster{Network: rpctest.NewNetwork(), t: t, options: options, store: objectstore.NewMemory(), nodeStores: map[int]*objectstoretest.RevocableStore{}}
	t.Cleanup(func() {
		for index := range cluster.disks {
			cluster.stopNode(index, (*lognode.Node).Close)
		}
	})
	for index := range options.NodeCount {
		cluster.founders = append(cluster.founders, describeNode(index))
	}
	for range options.NodeCount {
		cluster.AddNode()
	}
	if !options.SkipsWait {
		cluster.WaitUntilReady()
		cluster.Client = cluster.NewClient("client")
	}
	return cluster
}

func describeNode(index int) membership.Node {
	name := fmt.Sprintf("log-%d", index)
	return membership.Node{Name: name, Role: membership.RoleLog, Address: name + ":1", Zone: fmt.Sprintf("zone-%d", index%3)}
}

// GetAddress returns the RPC address of a node.
func (c *Cluster) GetAddress(index int) string { return describeNode(index).Address }

// GetSeeds returns the addresses of the founding nodes.
func (c *Cluster) GetSeeds() []string {
	var seeds []string
	for _, founder := range c.founders {
		seeds = append(seeds, founder.Address)
	}
	return seeds
}

// NewClient connects another client from host. It closes when the test ends.
func (c *Cluster) NewClient(host string) *logclient.Client {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	client, err := logclient.Connect(ctx, logclient.Config{Seeds: c.GetSeeds(), Network: c.Network.GetHost(host)})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	return client
}

// AddNode starts a node with an empty disk and returns its index.
func (c *Cluster) AddNode() int {
	c.t.Helper()
	c.disks = append(c.disks, vfs.NewCrashableMem())
	c.mutex.Lock()
	c.nodes = append(c.nodes, nil)
	c.mutex.Unlock()
	c.StartNode(len(c.disks) - 1)
	return len(c.disks) - 1
}

// StartNode starts a stopped node on its disk. It does not wait until the node is ready.
func (c *Cluster) StartNode(index int) {
	c.t.Helper()
	identity := describeNode(index)
	c.nodeStores[index] = &objectstoretest.RevocableStore{Store: c.store}
	config := lognode.Config{
		Name: identity.Name, Address: identity.Address, Zone: identity.Zone, Directory: "data", FS: c.disks[index],
		Network: c.Network.GetHost(identity.Address), Services: c.options.Services, ObjectStore: c.nodeStores[index], WALBytes: walBytes,
	}
	if index < len(c.founders) {
		config.InitialCluster = membership.InitialCluster{LogNodes: c.founders, ShardCount: c.options.ShardCount, ReplicationFactor: c.options.ReplicationFactor}
	} else {
		config.Seeds = c.GetSeeds()
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	node, err := lognode.Start(config)
	if err != nil {
		c.t.Fatalf("start node=%s: %v", identity.Name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[index] = node
}

// GetNode returns a running node, or nil.
func (c *Cluster) GetNode(index int) *lognode.Node { return c.listNodes()[index] }

func (c *Cluster) listNodes() []*lognode.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

func (c *Cluster) stopNode(index int, stop func(*lognode.Node) error) {
	c.mutex.Lock()
	node := c.nodes[index]
	c.nodes[index] = nil
	c.mutex.Unlock()
	if node != nil {
		if err := stop(node); err != nil {
			c.t.Errorf("stop node index=%d: %v", index, err)
		}
	}
}

// ShutDownNode stops a node gracefully.
func (c *Cluster) ShutDownNode(index int) {
	c.stopNode(index, func(node *lognode.Node) error { return node.Shutdown(context.Background()) })
}

// CrashNode stops a node as a power loss does: its connections break, and its unsynced writes are lost.
func (c *Cluster) CrashNode(index int) {
	// The node is isolated before the disk image is taken, so it neither acknowledges nor publishes anything that the image lacks.
	address := c.GetAddress(index)
	c.nodeStores[index].IsRevoked.Store(true)
	c.Network.Isolate(address)
	image := c.disks[index].CrashClone(vfs.CrashCloneCfg{})
	c.stopNode(index, (*lognode.Node).Close)
	c.disks[index] = image
	c.Network.ResetConnections(address)
	c.Network.Reconnect(address)
}

// EraseDisk gives a stopped node an empty disk.
func (c *Cluster) EraseDisk(index int) { c.disks[index] = vfs.NewCrashableMem() }

// WaitUntil polls isSatisfied, and fails the test if it is still false after a minute.
func (c *Cluster) WaitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout=%s passed while waiting until %s", waitTimeout, description)
		}
	}
}

// WaitUntilReady waits until every running node is ready.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	c.WaitUntil("every running log node is ready", func() bool {
		return !slices.ContainsFunc(c.listNodes(), func(node *lognode.Node) bool { return node != nil && !node.IsReady() })
	})
}

// FindLeader waits until exactly one node leads shard, and returns its index.
func (c *Cluster) FindLeader(shard statemachine.ShardID) int {
	c.t.Helper()
	var leaders []int
	c.WaitUntil(fmt.Sprintf("shard=%d has one leader", shard), func() bool {
		leaders = nil
		for index, node := range c.listNodes() {
			if node != nil && node.IsLeader(shard) {
				leaders = append(leaders, index)
			}
		}
		return len(leaders) == 1
	})
	return leaders[0]
}
