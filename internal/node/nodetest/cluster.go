// Package nodetest runs a whole cluster in one process, on in-memory disks, network and object store. It
// works inside and outside a testing/synctest bubble.
package nodetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/gateway"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

const (
	// AdminKey is the admin key of every test cluster.
	AdminKey = "test-admin-key"

	roleServer membership.Role = "server"

	rpcPort, queryPort, httpPort = ":7000", ":7001", ":80"
	walBytes                     = 16 << 20
	waitTimeout                  = time.Minute
	pollInterval                 = 10 * time.Millisecond
)

// Options configures a Cluster.
type Options struct {
	// The defaults are 3 log nodes, 2 query nodes, 1 compactor and 2 data shards.
	LogNodeCount, QueryNodeCount, CompactorCount, ShardCount int
	// ServerCount, if not 0, replaces those nodes with servers in three zones. They are named server-0 and so on.
	ServerCount int
	// Each Configure function that is not nil edits a node's configuration before every start.
	ConfigureLog       func(*node.LogConfig)
	ConfigureQuery     func(*node.QueryConfig)
	ConfigureCompactor func(*node.CompactorConfig)
	ConfigureServer    func(*node.ServerConfig)
	Logger             *slog.Logger
	// Store defaults to an empty one.
	Store *objectstore.Memory
}

// Cluster is a set of nodes named log-0, query-0, compactor-0 and so on. A name is also the node's host
// in Network. Methods fail the test on an error, and may run concurrently for different nodes.
type Cluster struct {
	Network *rpctest.Network
	Store   *objectstore.Memory
	// HTTPClient reaches Endpoints from the host "client".
	HTTPClient *http.Client
	// Endpoints holds the base URL of each query node.
	Endpoints []string
	// Names lists the nodes, log nodes first.
	Names []string

	t       testing.TB
	options Options
	initial membership.InitialCluster
	hosts   map[string]*host
}

// host is a machine, which outlives the nodes that run on it.
type host struct {
	role    membership.Role
	zone    string
	running atomic.Pointer[node.Node]
	disk    *vfs.MemFS
	store   *objectstoretest.RevocableStore
}

// Start returns when every node is ready. The cluster stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartNodes(c.Names...)
	c.WaitUntilReady()
	return c
}

// New returns a cluster whose nodes have never started.
func New(t testing.TB, options Options) *Cluster {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c := &Cluster{Network: rpctest.NewNetwork(), Store: cmp.Or(options.Store, objectstore.NewMemory()), t: t, options: options, hosts: map[string]*host{}}
	c.HTTPClient = &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 64,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.Network.GetHost("client").Dial(ctx, address)
		},
	}}
	c.initial.ShardCount = cmp.Or(options.ShardCount, 2)
	if options.ServerCount == 0 {
		options.LogNodeCount, options.QueryNodeCount = cmp.Or(options.LogNodeCount, 3), cmp.Or(options.QueryNodeCount, 2)
		options.CompactorCount = cmp.Or(options.CompactorCount, 1)
	}
	for range options.ServerCount {
		name := c.AddServer()
		c.initial.LogNodes = append(c.initial.LogNodes, membership.Node{Name: name, Address: name + rpcPort, Zone: c.hosts[name].zone})
	}
	for index := range options.LogNodeCount {
		name := c.addHost(membership.RoleLog, index)
		c.initial.LogNodes = append(c.initial.LogNodes, membership.Node{Name: name, Address: name + rpcPort, Zone: name})
	}
	for index := range options.QueryNodeCount {
		c.Endpoints = append(c.Endpoints, "http://"+c.addHost(membership.RoleQuery, index))
	}
	for index := range options.CompactorCount {
		c.addHost(membership.RoleCompactor, index)
	}
	t.Cleanup(func() {
		c.HTTPClient.CloseIdleConnections()
		var stops sync.WaitGroup
		for _, name := range c.Names {
			stops.Go(func() { c.stopNode(name, (*node.Node).Close) })
		}
		stops.Wait()
	})
	return c
}

func (c *Cluster) addHost(role membership.Role, index int) string {
	name := fmt.Sprintf("%s-%d", role, index)
	c.Names, c.hosts[name] = append(c.Names, name), &host{role: role, zone: name, disk: vfs.NewCrashableMem()}
	return name
}

// AddServer returns the name of a new server, which has never started.
func (c *Cluster) AddServer() string {
	index := len(c.Endpoints)
	name := c.addHost(roleServer, index)
	c.hosts[name].zone, c.Endpoints = fmt.Sprint("zone-", index%3), append(c.Endpoints, "http://"+name)
	return name
}

// GetSeeds returns the RPC addresses of the log nodes.
func (c *Cluster) GetSeeds() (seeds []string) {
	for _, founder := range c.initial.LogNodes {
		seeds = append(seeds, founder.Address)
	}
	return seeds
}

// StartNode starts a stopped node: a log node on its disk, any other with empty caches. It does not wait
// until the node is ready, but only a log node with an intact disk starts without reaching a log node.
func (c *Cluster) StartNode(name string) {
	c.t.Helper()
	c.StartNodes(name)
}

// StartNodes is StartNode for nodes that wait for each other.
func (c *Cluster) StartNodes(names ...string) {
	c.t.Helper()
	if err := errors.Join(c.TryStartNodes(names...)...); err != nil {
		c.t.Fatal(err)
	}
}

// TryStartNodes starts nodes concurrently, and returns the error of each.
func (c *Cluster) TryStartNodes(names ...string) []error {
	errs := make([]error, len(names))
	var starts sync.WaitGroup
	for index, name := range names {
		starts.Go(func() { errs[index] = c.startHost(name) })
	}
	starts.Wait()
	return errs
}

// GetNode returns nil for a stopped node.
func (c *Cluster) GetNode(name string) *node.Node { return c.hosts[name].running.Load() }

func (c *Cluster) startHost(name string) error {
	machine := c.hosts[name]
	machine.store = &objectstoretest.RevocableStore{Store: c.Store}
	started, err := c.startRole(machine, node.Config{
		Name: name, Zone: machine.zone, Address: name + rpcPort, Seeds: c.GetSeeds(),
		Network: c.Network.GetHost(name), Store: machine.store, Logger: c.options.Logger.With("node", name),
	})
	if err != nil {
		return fmt.Errorf("start node=%s: %w", name, err)
	}
	machine.running.Store(started)
	return nil
}

func (c *Cluster) startRole(machine *host, common node.Config) (*node.Node, error) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	switch machine.role {
	case membership.RoleLog:
		return node.StartLog(ctx, c.createLogConfig(machine, common))
	case membership.RoleQuery, roleServer:
		listener, err := common.Network.Listen(common.Name + httpPort)
		if err != nil {
			return nil, err
		}
		config := node.QueryConfig{Config: common, HTTPListener: listener, Gateway: gateway.Config{AdminKey: AdminKey}}
		if config = applyEdit(config, c.options.ConfigureQuery); machine.role == membership.RoleQuery {
			return node.StartQuery(ctx, config)
		}
		config.Address = common.Name + queryPort
		return node.StartServer(ctx, applyEdit(node.ServerConfig{Log: c.createLogConfig(machine, common), Query: config}, c.options.ConfigureServer))
	default:
		common.Address = ""
		return node.StartCompactor(ctx, applyEdit(node.CompactorConfig{Config: common}, c.options.ConfigureCompactor))
	}
}

func (c *Cluster) createLogConfig(machine *host, common node.Config) node.LogConfig {
	common.Directory = "data"
	config := node.LogConfig{Config: common, FS: machine.disk, WALBytes: walBytes}
	if slices.Contains(common.Seeds, common.Address) {
		config.InitialCluster = c.initial
	}
	return applyEdit(config, c.options.ConfigureLog)
}

func applyEdit[Config any](config Config, edit func(*Config)) Config {
	if edit != nil {
		edit(&config)
	}
	return config
}

func (c *Cluster) stopNode(name string, stop func(*node.Node) error) {
	if running := c.hosts[name].running.Swap(nil); running != nil {
		if err := stop(running); err != nil {
			c.t.Errorf("stop node=%s: %v", name, err)
		}
	}
}

// ShutDownNode stops a node gracefully.
func (c *Cluster) ShutDownNode(name string) {
	c.stopNode(name, func(running *node.Node) error { return running.Shutdown(context.Background()) })
}

// CrashNode stops a node as a power loss does: its connections break, and its unsynced writes are lost.
// It also ends the node's isolation from the network.
func (c *Cluster) CrashNode(name string) {
	// The node is isolated before the disk image is taken, so it neither acknowledges nor publishes anything that the image lacks.
	machine := c.hosts[name]
	machine.store.IsRevoked.Store(true)
	c.Network.Isolate(name)
	c.Network.ResetConnections(name)
	image := machine.disk.CrashClone(vfs.CrashCloneCfg{})
	c.stopNode(name, (*node.Node).Close)
	machine.disk = image
	c.Network.ResetConnections(name)
	c.Network.Reconnect(name)
}

// GetDisk returns the disk of a log node.
func (c *Cluster) GetDisk(name string) *vfs.MemFS { return c.hosts[name].disk }

// EraseDisk gives a stopped log node an empty disk.
func (c *Cluster) EraseDisk(name string) { c.hosts[name].disk = vfs.NewCrashableMem() }

// WaitUntilReady waits until every running node is ready.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	WaitUntil(c.t, "every running node is ready", func() bool {
		return !slices.ContainsFunc(c.Names, func(name string) bool {
			running := c.hosts[name].running.Load()
			return running != nil && !running.IsReady()
		})
	})
}

// GetAPI returns a client of one query node, with the admin key.
func (c *Cluster) GetAPI(queryNodeIndex int) API {
	return API{HTTPClient: c.HTTPClient, Endpoint: c.Endpoints[queryNodeIndex], Key: AdminKey}
}

// WaitUntil polls isSatisfied, and fails the test if it is still false after a minute.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s passed while waiting until %s", waitTimeout, description)
		}
	}
}
