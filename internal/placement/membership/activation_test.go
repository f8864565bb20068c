package membership

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

var (
	oldBuild = version.Build{Release: "old", BinaryVersion: version.Floor}
	newBuild = version.Build{Release: "new", BinaryVersion: version.Binary}
)

// upgradeCluster has three log nodes and a compactor, which start with oldBuild.
type upgradeCluster struct {
	*statemachinetest.Cluster
	t        *testing.T
	nodes    []Node
	members  map[int]*Member
	refusals chan error
}

func startUpgradeCluster(t *testing.T, finalizationDelay time.Duration) *upgradeCluster {
	service := NewService(ServiceConfig{
		InitialCluster: InitialCluster{LogNodes: createLogNodes(3, 3)}, Build: oldBuild, FinalizationDelay: finalizationDelay,
	})
	c := &upgradeCluster{
		Cluster: statemachinetest.NewClusterAtVersion(version.Floor, 2, service), t: t, members: map[int]*Member{},
		nodes: append(createLogNodes(3, 3), Node{Name: "compactor", Role: RoleCompactor}), refusals: make(chan error, 4),
	}
	t.Cleanup(c.Close)
	c.restartNodes(oldBuild, 0, 1, 2, 3)
	return c
}

func (c *upgradeCluster) restartNodes(build version.Build, indexes ...int) {
	for _, index := range indexes {
		if running := c.members[index]; running != nil {
			running.Close()
		}
		c.members[index] = StartMember(MemberConfig{
			Node: c.nodes[index], Client: c, Build: build, OnRefused: func(err error) { c.refusals <- err },
		})
		c.t.Cleanup(c.members[index].Close)
	}
	time.Sleep(2 * HeartbeatInterval)
}

func (c *upgradeCluster) requireVersion(expected version.Version, expectedText string) {
	c.t.Helper()
	status, err := NewClient(c).GetStatus(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	if description := status.DescribeVersion(); status.Version != expected || !strings.Contains(description, expectedText) {
		c.t.Fatalf("description=%q, expected version=%d and text=%q", description, expected, expectedText)
	}
}

func TestFinalizeNeedsEveryRegisteredNodeAndThenRefusesOlderBinaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUpgradeCluster(t, ManualFinalization)
		requireRefusal := func(expectedText string) {
			t.Helper()
			_, err := NewClient(c).Finalize(t.Context())
			if errcode.GetCode(err) != errcode.VersionNotActive || !strings.Contains(err.Error(), expectedText) {
				t.Fatalf("error=%v, expected VersionNotActive with text=%q", err, expectedText)
			}
			c.requireVersion(version.Floor, expectedText)
		}
		c.restartNodes(newBuild, 2)
		requireRefusal("log-00 (release old), log-01")
		c.restartNodes(newBuild, 0, 1, 2)
		requireRefusal("compactor (release old)")
		c.restartNodes(newBuild, 3)
		c.restartNodes(oldBuild, 2)
		c.members[2].Close()
		requireRefusal("log-02 (release old)")
		c.Restart() // The leader loses its heartbeats.
		requireRefusal("log-02 (release not reported)")

		c.restartNodes(newBuild, 2)
		c.requireVersion(version.Floor, "waits for 'logvec cluster finalize'")
		if active, err := NewClient(c).Finalize(t.Context()); err != nil || active != version.Binary {
			t.Fatalf("version=%d error=%v, expected version=%d", active, err, version.Binary)
		}
		requireShardVersions(t, c, version.Binary)
		if c.restartNodes(oldBuild, 3); len(c.refusals) != 1 {
			t.Fatalf("refusal_count=%d, expected 1", len(c.refusals))
		}
	})
}

func TestFinalizeAfterAnElectionWaitsForTheReportsOfBinaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUpgradeCluster(t, ManualFinalization)
		c.restartNodes(newBuild, 0, 1, 2, 3)
		time.Sleep(HeartbeatInterval / 4)
		c.Restart() // The leader loses its heartbeats.
		if active, err := NewClient(c).Finalize(t.Context()); err != nil || active != version.Binary {
			t.Fatalf("version=%d error=%v, expected version=%d", active, err, version.Binary)
		}
	})
}

func TestFinalizeFailsIfReportsAreMissingAtItsDeadline(t *testing.T) {
	// With the restart delay 0, the command never sees a report of newBuild.
	for _, restartDelay := range []time.Duration{0, LivenessTimeout} {
		synctest.Test(t, func(t *testing.T) {
			c := startUpgradeCluster(t, ManualFinalization)
			c.restartNodes(newBuild, 0, 1, 2)
			c.restartNodes(version.Build{Release: "previous", BinaryVersion: version.Floor}, 3)
			discardReports := func() {
				for index := range 3 {
					c.members[index].Close()
				}
				c.Restart()
			}
			if restartDelay == 0 {
				discardReports()
			} else {
				time.AfterFunc(restartDelay, discardReports)
			}
			active, err := NewClient(c).Finalize(t.Context())
			expectedText := fmt.Sprintf("cannot activate cluster_version=%d", version.Binary)
			if errcode.GetCode(err) != errcode.VersionNotActive || !strings.Contains(err.Error(), expectedText) {
				t.Fatalf("restart_delay=%s: version=%d error=%v, expected text=%q", restartDelay, active, err, expectedText)
			}
		})
	}
}

func TestFinalizeReportsItsTimeoutAndNoRunningNodeAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUpgradeCluster(t, ManualFinalization)
		c.restartNodes(newBuild, 0, 1, 2, 3)
		time.Sleep(HeartbeatInterval / 4)
		ctx, cancel := context.WithTimeout(t.Context(), HeartbeatInterval/4)
		defer cancel()
		_, err := NewClient(c).Finalize(ctx)
		if !errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "silent") {
			t.Fatalf("error=%v, expected DeadlineExceeded without a silent node", err)
		}
		c.requireVersion(version.Floor, "waits for 'logvec cluster finalize'")
	})
}

func TestDowngradeRestartsTheFinalizationDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = time.Minute
		c := startUpgradeCluster(t, delay)
		c.restartNodes(newBuild, 0, 1, 2)
		time.Sleep(2 * delay)
		c.restartNodes(newBuild, 3)
		time.Sleep(delay * 3 / 4)
		c.restartNodes(oldBuild, 1)
		c.requireVersion(version.Floor, "waits for log-01")
		c.restartNodes(newBuild, 1)
		time.Sleep(delay * 3 / 4)
		c.requireVersion(version.Floor, "is activated in 1")
		c.restartNodes(newBuild, 0, 3)
		time.Sleep(delay / 4)
		c.requireVersion(version.Binary, "")
	})
}

func TestReportOfANodeThatStoppedForADowngradeActivatesNothing(t *testing.T) {
	for _, delay := range []time.Duration{ManualFinalization, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := startUpgradeCluster(t, delay)
			c.restartNodes(newBuild, 0)
			c.members[0].Close()
			c.restartNodes(newBuild, 1, 2, 3)
			if _, err := NewClient(c).Finalize(t.Context()); errcode.GetCode(err) != errcode.VersionNotActive {
				t.Fatalf("error=%v with delay=%s, expected VersionNotActive", err, delay)
			}
			c.requireVersion(version.Floor, "log-00 (silent)")
		})
	}
}

func TestNewClusterHasTheNewestVersionBeforeANodeJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(ServiceConfig{InitialCluster: InitialCluster{LogNodes: createLogNodes(3, 3)}})
		runLeader := service.RunLeader
		service.RunLeader = func(ctx context.Context, shard statemachine.ShardID, client statemachine.Client) {
			runLeader(ctx, shard, slowDataShards{client})
		}
		cluster := statemachinetest.NewClusterAtVersion(version.Floor, 2, service)
		defer cluster.Close()
		joinMember(t, cluster, "query-a", RoleQuery)
		requireShardVersions(t, cluster, version.Binary)
	})
}

type slowDataShards struct{ statemachine.Client }

func (s slowDataShards) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	time.Sleep(time.Duration(address.Shard) * time.Second)
	return s.Client.Propose(ctx, address, body)
}

func requireShardVersions(t *testing.T, client statemachine.Client, expected version.Version) {
	t.Helper()
	for shard := range statemachine.ShardID(client.GetShardCount() + 1) {
		if active, err := statemachine.ReadVersion(t.Context(), client, shard); err != nil || active != expected {
			t.Fatalf("shard=%d has version=%d, expected %d; error=%v", shard, active, expected, err)
		}
	}
}
