package lognode_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	kindIncrement statemachine.Kind = 1
	keyCounter    byte              = 'c'
)

// counterMachine has one command and one key, both of version.Binary.
type counterMachine struct {
	statemachine.Registry
	count byte
}

func newCounterMachine(hasCounter bool) *counterMachine {
	m := &counterMachine{}
	if !hasCounter {
		return m
	}
	m.AddCommand(kindIncrement, version.Binary, func(*statemachine.Command) ([]byte, error) {
		m.count++
		return nil, nil
	})
	m.AddKeyType(keyCounter, version.Binary, func(writer statemachine.ChangeWriter) {
		if m.count > 0 {
			writer.SetKey([]byte{keyCounter}, []byte{m.count})
		}
	}, func(_, value []byte) error {
		m.count = value[0]
		return nil
	})
	return m
}

func (m *counterMachine) Read(*statemachine.Query) (statemachine.Reply, error) {
	return statemachine.Reply{Body: []byte{m.count}}, nil
}
func (*counterMachine) MarkAllKeysChanged() {}
func (*counterMachine) FinishLoad() error   { return nil }

// testBinary is what the next start of a node runs.
type testBinary struct {
	version    version.Version
	hasCounter bool
}

var oldBinary, newBinary = testBinary{version.Floor, false}, testBinary{version.Binary, true}

type versionCluster struct {
	*lognodetest.Cluster
	t          *testing.T
	binary     testBinary
	lastConfig lognode.Config
}

func startVersionCluster(t *testing.T, binary testBinary) *versionCluster {
	c := &versionCluster{t: t, binary: binary}
	c.Cluster = lognodetest.Start(t, lognodetest.Options{Configure: c.configureNode})
	return c
}

func (c *versionCluster) configureNode(config *lognode.Config) {
	binary := c.binary
	config.Build = version.Build{Release: "test", BinaryVersion: binary.version}
	config.Services = []statemachine.Service{{
		ID:         statemachine.ServiceCollections,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return newCounterMachine(binary.hasCounter) },
	}}
	c.lastConfig = *config
}

func (c *versionCluster) restartNodes(binary testBinary, indexes ...int) {
	c.binary = binary
	for _, index := range indexes {
		c.ShutDownNode(index)
		c.StartNode(index)
		c.WaitUntilReady()
	}
}

func (c *versionCluster) incrementCounter() error {
	_, err := c.Client.Propose(c.t.Context(), getAddress(dataShard, kindIncrement), nil)
	return err
}

// requireCounters reads the state of each replica.
func (c *versionCluster) requireCounters(expected byte) {
	c.t.Helper()
	time.Sleep(time.Second)
	client := rpc.NewClient(c.Network.GetHost("client"), rpc.ClientOptions{})
	defer client.Close()
	for index := range 3 {
		header := logproto.AppendRequestHeader(nil, getAddress(dataShard, 0))
		reply, err := client.Call(c.t.Context(), c.GetAddress(index), logproto.MethodReadFollower, header)
		if err != nil || reply[logproto.ReplyHeaderBytes] != expected {
			c.t.Fatalf("node index=%d has reply=%x error=%v, expected count=%d", index, reply, err, expected)
		}
	}
}

func (c *versionCluster) waitForFailure(index int) error {
	c.t.Helper()
	c.WaitUntil("the node has stopped", func() bool { return c.GetNode(index).Err() != nil })
	return c.GetNode(index).Err()
}

func TestCommandIsRefusedUntilItsVersionIsActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVersionCluster(t, oldBinary)
		checkCode(t, c.incrementCounter(), errcode.NewerFormat)
		c.restartNodes(newBinary, 0, 1, 2)
		var versions statemachine.VersionCache
		requireVersion := func() error {
			return versions.RequireVersion(t.Context(), c.Client, dataShard, version.Binary, "the counter")
		}
		checkCode(t, requireVersion(), errcode.VersionNotActive)
		checkCode(t, c.incrementCounter(), errcode.VersionNotActive)
		c.restartNodes(oldBinary, 0, 1, 2)
		c.restartNodes(newBinary, 0, 1, 2)

		_, err := membership.NewClient(c.Client).Finalize(t.Context())
		checkCode(t, err, errcode.OK)
		checkCode(t, requireVersion(), errcode.OK)
		checkCode(t, c.incrementCounter(), errcode.OK)
		c.CrashNode(0)
		c.restartNodes(newBinary, 0, 1)
		c.CrashNode(2)
		c.EraseDisk(2)
		c.restartNodes(newBinary, 2)
		checkCode(t, c.incrementCounter(), errcode.OK)
		c.requireCounters(2)
	})
}

func TestDataShardsFollowAnInterruptedFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVersionCluster(t, oldBinary)
		c.restartNodes(newBinary, 0, 1, 2)
		checkCode(t, statemachine.RaiseVersion(t.Context(), c.Client, statemachine.SystemShard, version.Binary), errcode.OK)
		c.WaitUntil("the data shard accepts the command", func() bool { return c.incrementCounter() == nil })
	})
}

func TestReplicaStopsAtAnUnknownCommandAndAppliesItAfterAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVersionCluster(t, newBinary)
		follower := (c.FindLeader(dataShard) + 1) % 3
		c.restartNodes(testBinary{version: version.Binary}, follower)
		checkCode(t, c.incrementCounter(), errcode.OK)
		checkCode(t, c.waitForFailure(follower), errcode.NewerFormat)
		c.restartNodes(newBinary, follower)
		c.requireCounters(1)
	})
}

func TestOlderBinaryKeepsTheStateThatItCannotLoad(t *testing.T) {
	for name, binary := range map[string]testBinary{"lower version": {version.Floor, true}, "unknown key": {version: version.Binary}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startVersionCluster(t, newBinary)
				checkCode(t, c.incrementCounter(), errcode.OK)
				c.requireCounters(1)
				c.ShutDownNode(2)
				config := c.lastConfig
				c.binary = binary
				c.configureNode(&config)
				_, err := lognode.Start(config)
				checkCode(t, err, errcode.NewerFormat)
				if _, err := config.FS.Stat("data/quarantine"); err == nil {
					t.Fatal("the state was quarantined")
				}
				c.restartNodes(newBinary, 2)
				c.requireCounters(1)
			})
		})
	}
}

func TestOlderBinaryCannotJoinOrFindADataShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVersionCluster(t, newBinary)
		c.binary = oldBinary
		checkCode(t, c.waitForFailure(c.AddNode()), errcode.Fenced)
		time.Sleep(time.Second)
		client := rpc.NewClient(c.Network.GetHost("client"), rpc.ClientOptions{})
		defer client.Close()
		for shard, expected := range []errcode.Code{errcode.OK, errcode.NewerFormat} {
			request := logproto.AppendRequestHeader(nil, statemachine.Address{Shard: statemachine.ShardID(shard)})
			request = logproto.AppendReceipt(request, logproto.Receipt{})
			_, err := client.Call(t.Context(), c.GetAddress(0), logproto.MethodGetRoute, request)
			checkCode(t, err, expected)
		}
	})
}
