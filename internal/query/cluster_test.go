package query

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/placementtest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

type clusterOptions struct {
	nodeCount int
	shard     shard.Config
	query     Config
	// diskCacheBytes is zero for no disk cache.
	diskCacheBytes int64
	// firstPoolIndex, if not 0, is the first pool node.
	firstPoolIndex int
	// Without reportsCapacity, nodes report so little memory that a partitioned collection spreads over all of them.
	reportsCapacity bool
	// reportedWriteRate replaces the measured rate of every large collection.
	reportedWriteRate float64
	// reportedDiskBytes, if not 0, replaces the size of every disk cache.
	reportedDiskBytes int64
	// startVersion is version.Binary if it is 0.
	startVersion version.Version
}

// testCluster runs query nodes, the collections service and a compactor on an in-memory network and object store.
type testCluster struct {
	t         testing.TB
	options   clusterOptions
	directory string
	log       *statemachinetest.Cluster
	shards    *shardclient.Client
	store     *objectstore.Memory
	// queryStore, unless nil, replaces store for the query nodes.
	queryStore objectstore.Store
	network    *rpctest.Network
	nodes      []*testNode
	currentMap atomic.Pointer[placement.Map]
	// runningServices maps an address to its *Service.
	runningServices sync.Map
	// These count the requests of the query nodes, without those of the compactor and the test.
	barrierCount, hintCount, fetchCount, bulkReadCount atomic.Int64
	// interceptBarrier runs after the log has answered a query node's read, and interceptFetch before its GET.
	interceptBarrier, interceptFetch atomic.Pointer[interceptor]
	repeatsHints                     atomic.Bool
	hintReplies                      sync.Map
	staleHintCount                   atomic.Int64
	logReplyBytes                    atomic.Int64
	collectionCount                  int
}

type interceptor func(ctx context.Context) error

type testNode struct {
	*Service
	address, cacheDirectory string
	stopNode                func()
	// interceptBarrier and interceptFetch are those of testCluster for this node alone.
	interceptBarrier, interceptFetch atomic.Pointer[interceptor]
}

func runInterceptor(ctx context.Context, clusterPointer, nodePointer *atomic.Pointer[interceptor]) error {
	if intercept := cmp.Or(nodePointer.Load(), clusterPointer.Load()); intercept != nil {
		return (*intercept)(ctx)
	}
	return nil
}

func createDelay(duration time.Duration) *interceptor {
	return new(interceptor(func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(duration):
			return nil
		}
	}))
}

type interceptedLog struct {
	statemachine.Client
	cluster *testCluster
	node    *testNode
}

func (l interceptedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if address.Service == statemachine.ServiceVersion { // This read is no barrier.
		return l.Client.Read(ctx, address, body)
	}
	l.cluster.barrierCount.Add(1)
	reply, err := l.Client.Read(ctx, address, body)
	l.cluster.logReplyBytes.Add(int64(len(reply)))
	if interceptorErr := runInterceptor(ctx, &l.cluster.interceptBarrier, &l.node.interceptBarrier); interceptorErr != nil {
		return nil, interceptorErr
	}
	return reply, err
}

// ReadHint repeats its first reply to each request while repeatsHints is set, like a deposed leader.
func (l interceptedLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	l.cluster.hintCount.Add(1)
	reply, err := l.Client.ReadHint(ctx, address, body)
	l.cluster.logReplyBytes.Add(int64(len(reply)))
	if err == nil && l.cluster.repeatsHints.Load() {
		// The request's last three uvarints, MinHeadOffset and Mark, are not part of the key.
		keyLength := len(body)
		for range 3 {
			for keyLength--; keyLength > 0 && body[keyLength-1] >= 0x80; {
				keyLength--
			}
		}
		if first, isRepeated := l.cluster.hintReplies.LoadOrStore(string(body[:max(0, keyLength)]), reply); isRepeated {
			l.cluster.staleHintCount.Add(1)
			reply = first.([]byte)
		}
	}
	return reply, err
}

func (l interceptedLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.ReadHint(ctx, address, body)
}

func (l interceptedLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	l.cluster.bulkReadCount.Add(1)
	return l.Client.ReadBulk(ctx, address, body)
}

type interceptedStore struct {
	objectstore.Store
	cluster *testCluster
	node    *testNode
}

func (s interceptedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	s.cluster.fetchCount.Add(1)
	if err := runInterceptor(ctx, &s.cluster.interceptFetch, &s.node.interceptFetch); err != nil {
		return err
	}
	return s.Store.ReadRange(ctx, key, position, destination)
}

// runClusterTest runs test in virtual time.
func runClusterTest(t *testing.T, options clusterOptions, test func(t *testing.T, cluster *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startCluster(t, options)) })
}

func startCluster(t testing.TB, options clusterOptions) *testCluster {
	options.shard.FlushAge = cmp.Or(options.shard.FlushAge, time.Second)
	options.shard.DeletionDelay = cmp.Or(options.shard.DeletionDelay, shard.NoDelay)
	cluster := &testCluster{
		t: t, options: options, directory: t.TempDir(), store: objectstore.NewMemory(), network: rpctest.NewNetwork(),
		log: statemachinetest.NewClusterAtVersion(cmp.Or(options.startVersion, version.Binary), 2, shard.NewService(options.shard)),
	}
	cluster.shards = shardclient.NewClient(cluster.log)
	cluster.publishNodes(nil)
	blobs, err := blobcache.Open(blobcache.Config{Store: cluster.store})
	requireNoError(t, err)
	running := compactor.Start(compactor.Config{Log: cluster.log, Store: cluster.store, Cache: blobs, Concurrency: 8})
	var planner sync.WaitGroup
	planner.Go(func() { clock.RunPeriodically(t.Context(), 250*time.Millisecond, cluster.planAssignments) })
	t.Cleanup(func() {
		planner.Wait()
		for _, node := range cluster.nodes {
			node.stopNode()
		}
		running.Close()
		requireNoError(t, blobs.Close())
		cluster.log.Close()
	})
	for range max(1, options.nodeCount) {
		cluster.addNode()
	}
	return cluster
}

// publishNodes replaces the placement map with one of nodes.
func (c *testCluster) publishNodes(nodes []*testNode) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.address)
	}
	described := placementtest.DescribeQueryNodes(addresses...)
	for index := range described {
		described[index].IsPool = c.options.firstPoolIndex > 0 && index >= c.options.firstPoolIndex
	}
	next := placementtest.NewMap(c.log.GetShardCount(), described...)
	if previous := c.currentMap.Load(); previous != nil {
		next.Collections = previous.Collections
	}
	c.currentMap.Store(next)
}

func (c *testCluster) addNode() *testNode {
	node := &testNode{address: fmt.Sprintf("query%d:1", len(c.nodes))}
	if c.options.diskCacheBytes > 0 {
		node.cacheDirectory = filepath.Join(c.directory, fmt.Sprint(len(c.nodes)))
	}
	c.startNode(node)
	c.nodes = append(c.nodes, node)
	c.publishNodes(c.nodes)
	return node
}

func (c *testCluster) startNode(node *testNode) {
	host := c.network.GetHost(node.address)
	listener, err := host.Listen(node.address)
	requireNoError(c.t, err)
	config := c.options.query
	config.Address, config.GetMap, config.Shards = node.address, c.currentMap.Load, shardclient.NewClient(interceptedLog{c.log, c, node})
	config.Server, config.Peers = rpc.NewServer(), rpc.NewClient(host, rpc.ClientOptions{})
	config.Blobs, err = blobcache.Open(blobcache.Config{
		Store: interceptedStore{cmp.Or[objectstore.Store](c.queryStore, c.store), c, node}, Directory: node.cacheDirectory, CapacityBytes: c.options.diskCacheBytes,
	})
	requireNoError(c.t, err)
	node.Service = NewService(config)
	c.runningServices.Store(node.address, node.Service)
	config.Server.Serve(listener)
	node.stopNode = func() {
		node.stopNode = func() {}
		c.runningServices.Delete(node.address)
		config.Server.Close()
		node.Close()
		config.Peers.Close()
		requireNoError(c.t, config.Blobs.Close())
	}
}

// restartNodes empties the memory of every node.
func (c *testCluster) restartNodes() {
	for _, node := range c.nodes {
		node.stopNode()
	}
	for _, node := range c.nodes {
		c.startNode(node)
	}
}

// truncateLog waits until the compactor has flushed every record, and then drops them from the log.
func (c *testCluster) truncateLog() {
	time.Sleep(c.options.shard.FlushAge + time.Second)
	c.log.Truncate()
}

// findOwner returns the owner of the collection, and a node that is neither the owner nor, with three or
// more nodes, its standby.
func (c *testCluster) findOwner(model *modelCollection) (owner, other *testNode) {
	route := c.nodes[0].router.RouteCollection(model.reference.ID)
	standby := route.SelectNode(route.Owner)
	for _, node := range c.nodes {
		if node.address == route.Owner.Address {
			owner = node
		} else if len(c.nodes) < 3 || node.address != standby.Address {
			other = node
		}
	}
	return owner, other
}

func (c *testCluster) countHolders(model *modelCollection, hashes collection.HashRange) (holderCount int) {
	for _, node := range c.nodes {
		if _, isResident := node.views.GetBarrierTime(view.Key{Collection: model.reference, Hashes: hashes}); isResident {
			holderCount++
		}
	}
	return holderCount
}

func (c *testCluster) getManifest(model *modelCollection) *collection.Manifest {
	tail, err := c.shards.ReadTail(context.Background(), shardproto.TailRequest{Reference: model.reference, OmitBatches: true})
	requireNoError(c.t, err)
	return tail.Manifest
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, err error, expected errcode.Code) {
	t.Helper()
	if code := errcode.GetCode(err); code != expected {
		t.Fatalf("error = %v with code %d, expected code %d", err, code, expected)
	}
}
