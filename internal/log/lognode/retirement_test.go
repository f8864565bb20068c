package lognode_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestOnlyRemovedNameIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 4})
		administrator := membership.NewClient(cluster.Client)
		cluster.CrashNode(3)
		cluster.EraseDisk(3)
		cluster.StartNode(3)
		cluster.WaitUntilReady()

		checkCode(t, administrator.DrainNode(t.Context(), "log-3"), errcode.OK)
		cluster.waitUntilSettled("log-3 is drained", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-3"].State == membership.StateDrained
		})
		cluster.ShutDownNode(3)
		time.Sleep(membership.LivenessTimeout)
		checkCode(t, administrator.RemoveNode(t.Context(), "log-3"), errcode.OK)

		requireRefusal := func() {
			t.Helper()
			cluster.StartNode(3)
			cluster.WaitUntil("log-3 fails", func() bool { return cluster.GetNode(3).Err() != nil })
			if err := cluster.GetNode(3).Err(); !strings.Contains(err.Error(), "retired") {
				t.Errorf("error=%v does not name the cause", err)
			}
			cluster.CrashNode(3)
		}
		requireRefusal()
		// An empty node must not answer restart polls, which precede any quorum.
		for index := range 3 {
			cluster.CrashNode(index)
		}
		cluster.EraseDisk(3)
		requireRefusal()
	})
}
