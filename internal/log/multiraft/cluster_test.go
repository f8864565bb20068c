package multiraft

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var showLogs = flag.Bool("show-logs", false, "print the logs of the nodes")

const commandTimeout = 3 * time.Second

// testNode is a node across restarts. Only the test's own goroutine starts and stops it.
type testNode struct {
	Node
	disk        *waltest.Disk
	host        *Host
	server      *rpc.Server
	registry    *prometheus.Registry
	fatalErrors chan error
	// isPoweredOff hides the process from clients and the object store while it is being stopped.
	isPoweredOff atomic.Bool
	applications sync.Map // by group
	// interceptUpload runs before each upload of the marker, and may fail it. upload executes a copy of the request.
	interceptUpload atomic.Pointer[func(upload func()) error]
}

// nodeStore is the object store as one node sees it.
type nodeStore struct {
	objectstore.Store
	cluster *testCluster
	node    *testNode
}

func (s nodeStore) checkAvailable() error {
	if s.cluster.isStoreDown.Load() || s.node.isPoweredOff.Load() {
		return errors.New("object store is unreachable")
	}
	return nil
}

func (s nodeStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	if err := s.checkAvailable(); err != nil {
		return nil, "", err
	}
	return s.Store.GetObjectWithETag(ctx, key)
}

func (s nodeStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if intercept := s.node.interceptUpload.Load(); intercept != nil && strings.HasPrefix(key, markerKeyPrefix) {
		if err := (*intercept)(func() { _, _ = s.Store.PutObjectIfMatch(context.Background(), key, data, expected) }); err != nil {
			return "", err
		}
	}
	if err := s.checkAvailable(); err != nil {
		return "", err
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

func (s nodeStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]objectstore.Object, error) {
	if err := s.checkAvailable(); err != nil {
		return nil, err
	}
	return s.Store.ListObjects(ctx, prefix, startAfter, limit)
}

type testCluster struct {
	t           testing.TB
	network     *rpctest.Network
	store       objectstore.Store
	isStoreDown atomic.Bool
	nodes       []*testNode
	groups      map[statemachine.ShardID][]Node
	// adjustConfig, if not nil, changes the Config of each node that starts.
	adjustConfig func(*Config)
	// beforeServe, if not nil, can replace the handlers of each node that starts.
	beforeServe   func(*testNode)
	lastCommandID atomic.Uint64
	// obeysReclaimIndex makes checkConvergence call releaseReclaimedPayloads.
	obeysReclaimIndex bool

	mutex           sync.Mutex
	acknowledgedIDs map[statemachine.ShardID][]uint64
}

// newCluster places every group on the first replicaCount nodes, and starts none.
func newCluster(t testing.TB, nodeCount, replicaCount, groupCount int) *testCluster {
	c := &testCluster{
		t: t, network: rpctest.NewNetwork(), store: objectstore.NewMemory(),
		groups: map[statemachine.ShardID][]Node{}, acknowledgedIDs: map[statemachine.ShardID][]uint64{},
	}
	for i := range nodeCount {
		name := fmt.Sprint("log", i)
		c.nodes = append(c.nodes, &testNode{Node: Node{Name: name, Address: name + ":1"}, disk: waltest.NewDisk(), fatalErrors: make(chan error, 1)})
	}
	for group := range statemachine.ShardID(groupCount) {
		for i := range replicaCount {
			c.groups[group] = append(c.groups[group], c.nodes[(int(group)+i)%replicaCount].Node)
		}
	}
	t.Cleanup(c.stopAllNodes)
	return c
}

func (c *testCluster) stopAllNodes() {
	c.network.Heal()
	for _, n := range c.nodes {
		c.stopNode(n)
		if len(n.fatalErrors) > 0 {
			c.t.Errorf("node=%s failed: %v", n.Name, <-n.fatalErrors)
		}
	}
}

// runCluster runs test in a bubble, on a started cluster in which every group has committed a command.
func runCluster(t *testing.T, nodeCount, replicaCount, groupCount int, test func(t *testing.T, c *testCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodeCount, replicaCount, groupCount)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		test(t, c)
		c.checkConvergence()
	})
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		n.server, n.registry = rpc.NewServer(), prometheus.NewRegistry()
		n.isPoweredOff.Store(false)
		config := Config{
			Node: n.Node, Directory: "/data", FS: vfs.FS(n.disk), Network: c.network.GetHost(n.Address), Server: n.server,
			Store: nodeStore{c.store, c, n}, InitialGroups: maps.Clone(c.groups), WALBytes: 2 << 20, CacheBytes: 64 << 10, BatchInterval: testBatchInterval,
			Registerer: n.registry, OnFatal: func(err error) { n.fatalErrors <- err },
			NewApplication: func(r *Replica) Application {
				return &testApplication{replica: r, onStart: func(a *testApplication) { n.applications.Store(r.GetGroup(), a) }}
			},
		}
		if *showLogs {
			config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name)
		}
		if c.adjustConfig != nil {
			c.adjustConfig(&config)
		}
		var err error
		if n.host, err = Open(config); err != nil {
			c.t.Fatal(err)
		}
		listener, err := config.Network.Listen(n.Address)
		if err != nil {
			c.t.Fatal(err)
		}
		if c.beforeServe != nil {
			c.beforeServe(n)
		}
		n.server.Serve(listener)
	}
}

func (c *testCluster) stopNode(n *testNode) {
	if n.host == nil {
		return
	}
	if err := n.host.Close(); err != nil {
		c.t.Error(err)
	}
	n.server.Close()
	n.host = nil
}

// cutPower stops n, and leaves it the synced data and a random share of the rest.
func (c *testCluster) cutPower(n *testNode, random *rand.Rand) {
	if n.host == nil {
		return
	}
	// The loop is held, so that nothing that the copy lacks is acknowledged.
	s := n.host.session.Load()
	s.loopLock.acquire()
	s.fail(errHostClosed)
	n.isPoweredOff.Store(true)
	disk := n.disk.CloneAfterPowerLoss(random, random.IntN(101))
	s.loopLock.release()
	if err := <-n.fatalErrors; !errors.Is(err, errHostClosed) {
		c.t.Errorf("node=%s failed: %v", n.Name, err)
	}
	c.stopNode(n)
	n.disk = disk
}

// getApplication returns the running Application of group on n, or nil.
func (n *testNode) getApplication(group statemachine.ShardID) *testApplication {
	value, ok := n.applications.Load(group)
	if !ok {
		return nil
	}
	a := value.(*testApplication)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isStopped {
		return nil
	}
	return a
}

func (n *testNode) getCounter(name string) float64 {
	families, _ := n.registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	panic("no counter " + name)
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout=%v expired while waiting until %s\n%s", timeout, description, c.formatStatuses())
		}
	}
}

func (c *testCluster) formatStatuses() (text string) {
	for group := range statemachine.ShardID(len(c.groups)) {
		for _, n := range c.nodes {
			if a := n.getApplication(group); a != nil {
				text += fmt.Sprintf("group=%d node=%s %+v\n", group, n.Name, a.replica.GetStatus())
			}
		}
	}
	return text
}

// findLeader returns the leader with the highest term, or nil.
func (c *testCluster) findLeader(group statemachine.ShardID) (node *testNode, application *testApplication) {
	var term uint64
	for _, n := range c.nodes {
		if a := n.getApplication(group); a != nil {
			if status := a.replica.GetStatus(); status.IsLeader && status.Term > term {
				node, application, term = n, a, status.Term
			}
		}
	}
	return node, application
}

func (c *testCluster) waitForLeader(group statemachine.ShardID) (node *testNode, application *testApplication) {
	c.t.Helper()
	c.waitUntil("a leader exists", 10*time.Second, func() bool {
		node, application = c.findLeader(group)
		return node != nil
	})
	return node, application
}

func (c *testCluster) getOtherNodes(excluded *testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == excluded })
}

// tryCommand submits a command to a, and records its acknowledgement.
func (c *testCluster) tryCommand(a *testApplication, id uint64, length int) error {
	if a == nil {
		return ErrNotLeader
	}
	select {
	case err := <-a.submitCommand(id, length):
		if err == nil {
			c.mutex.Lock()
			c.acknowledgedIDs[a.replica.group] = append(c.acknowledgedIDs[a.replica.group], id)
			c.mutex.Unlock()
		}
		return err
	case <-time.After(commandTimeout):
		return errUnknownOutcome
	}
}

func (c *testCluster) tryWrite(group statemachine.ShardID, length int) error {
	_, a := c.findLeader(group)
	return c.tryCommand(a, c.lastCommandID.Add(1), length)
}

func (c *testCluster) writeToAllGroups(count, length int) {
	c.t.Helper()
	for range count {
		for group := range statemachine.ShardID(len(c.groups)) {
			c.waitUntil("a write succeeds", 15*time.Second, func() bool { return c.tryWrite(group, length) == nil })
		}
	}
}

func (c *testCluster) releasePayloads() {
	c.t.Helper()
	for group := range statemachine.ShardID(len(c.groups)) {
		c.waitUntil("a release succeeds", 15*time.Second, func() bool {
			_, a := c.findLeader(group)
			return c.tryCommand(a, 0, 16) == nil
		})
	}
}

// checkRead fails the test if a linearizable read on a succeeds and lacks an acknowledged command.
func (c *testCluster) checkRead(a *testApplication) error {
	c.mutex.Lock()
	expectedIDs := c.acknowledgedIDs[a.replica.group]
	c.mutex.Unlock()
	commands, err := a.readCommands()
	if err != nil {
		return err
	}
	isApplied := make([]bool, c.lastCommandID.Load()+1)
	for _, command := range commands {
		if isApplied[command.ID] && command.ID != 0 {
			c.t.Errorf("group=%d applied command=%d twice", a.replica.group, command.ID)
		}
		isApplied[command.ID] = true
	}
	if i := slices.IndexFunc(expectedIDs, func(id uint64) bool { return !isApplied[id] }); i >= 0 {
		c.t.Errorf("group=%d lacks acknowledged command=%d", a.replica.group, expectedIDs[i])
	}
	return nil
}

// isConverged reports whether exactly the group's nodes have replicas, and all are voters with equal state.
func (c *testCluster) isConverged(group statemachine.ShardID) bool {
	_, leader := c.findLeader(group)
	if leader == nil || len(leader.replica.GetStatus().Members) != len(c.groups[group]) {
		return false
	}
	expected, _ := leader.getCommands()
	for _, n := range c.nodes {
		a := n.getApplication(group)
		if (a != nil) != slices.Contains(c.groups[group], n.Node) {
			return false
		}
		if a != nil {
			actual, _ := a.getCommands()
			voter := Member{Node: n.Node, ReplicaID: a.replica.id}
			if !slices.Contains(leader.replica.GetStatus().Members, voter) || !slices.Equal(actual, expected) {
				return false
			}
		}
	}
	return true
}

// checkConvergence requires equal replicas with every acknowledged command and every retained payload.
func (c *testCluster) checkConvergence() {
	c.t.Helper()
	c.writeToAllGroups(1, 64)
	for group := range c.groups {
		c.waitUntil(fmt.Sprintf("group=%d converges", group), time.Minute, func() bool {
			if c.obeysReclaimIndex {
				c.releaseReclaimedPayloads(group)
			}
			_, leader := c.findLeader(group)
			return leader != nil && c.checkRead(leader) == nil && c.isConverged(group) && c.readPayloads(group) == nil
		})
	}
}

// releaseReclaimedPayloads obeys LogStatus.ReclaimIndex, as an Application must, but only for a node of laggingGroup
// that has used its whole WAL budget. It releases only other groups, after it has verified their replicas and payloads.
func (c *testCluster) releaseReclaimedPayloads(laggingGroup statemachine.ShardID) {
	isAtBudget := func(n *testNode) bool {
		return slices.Contains(c.groups[laggingGroup], n.Node) && n.getDiskUsage() >= 1
	}
	if c.isConverged(laggingGroup) || !slices.ContainsFunc(c.nodes, isAtBudget) {
		return
	}
	for group := range c.groups {
		_, leader := c.findLeader(group)
		if group == laggingGroup || leader == nil {
			continue
		}
		_, retained := leader.getCommands()
		isRequested := len(retained) > 0 && retained[0].Location.Index < leader.replica.GetLogStatus().ReclaimIndex
		if isRequested && c.isConverged(group) && c.readPayloads(group) == nil {
			_ = c.tryCommand(leader, 0, 16) // The next call repeats a failed release.
		}
	}
}

func (c *testCluster) readPayloads(group statemachine.ShardID) error {
	for _, n := range c.nodes {
		a := n.getApplication(group)
		if a == nil {
			continue
		}
		_, retained := a.getCommands()
		for _, command := range retained {
			payload, err := a.replica.AppendPayload(nil, command.Location)
			if err != nil {
				return err
			}
			if !bytes.Equal(payload, encodeCommand(command.ID, int(command.Location.Length))) {
				c.t.Fatalf("node=%s group=%d has a wrong payload for command=%+v", n.Name, group, command)
			}
		}
	}
	return nil
}

// writeDuring writes to group 0 for duration, and returns the longest time without a success.
func (c *testCluster) writeDuring(duration time.Duration) (longestGap time.Duration) {
	startTime := time.Now()
	for successTime := startTime; time.Since(startTime) < duration; time.Sleep(20 * time.Millisecond) {
		err := c.tryWrite(0, 64)
		longestGap = max(longestGap, time.Since(successTime))
		if err == nil {
			successTime = time.Now()
		}
	}
	return longestGap
}

func (c *testCluster) checkWritesContinue(maxGap time.Duration) {
	c.t.Helper()
	if gap := c.writeDuring(4 * time.Second); gap > maxGap {
		c.t.Fatalf("writes paused for duration=%v, expected at most %v\n%s", gap, maxGap, c.formatStatuses())
	}
}

func (c *testCluster) checkNoWriteSucceeds() {
	c.t.Helper()
	acknowledgedCount := len(c.acknowledgedIDs[0])
	if c.writeDuring(5 * time.Second); len(c.acknowledgedIDs[0]) > acknowledgedCount {
		c.t.Fatalf("a write succeeded\n%s", c.formatStatuses())
	}
}

func (c *testCluster) cutPowerOfNodes(nodes ...*testNode) {
	for _, n := range nodes {
		c.cutPower(n, newRandom())
	}
}
