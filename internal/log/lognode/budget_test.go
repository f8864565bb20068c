package lognode_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestDelayedCommandsOfOtherTenantsLeaveRoomForASingleClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.GetNode(cluster.FindLeader(dataShard)).SetPacedBytesLimit(100_000)
		cluster.hooks.setAdmit(func(command *statemachine.Command, _ int) (statemachine.Admission, error) {
			return statemachine.Admission{Delay: time.Second, Tenant: string(command.Body[:1])}, nil
		})
		for _, tenant := range []string{"a", "b", "c", "d"} {
			for range 50 {
				startProposal(cluster.Client, strings.Repeat(tenant, 2000))
			}
			time.Sleep(100 * time.Millisecond)
		}
		_, err := proposeValue(cluster.Client, strings.Repeat("n", 5000))
		checkCode(t, err, errcode.OK)
	})
}

func TestDelayedCommandsOfManyTenantsLeaveRoomForCompactors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.GetNode(cluster.FindLeader(dataShard)).SetCommandBytesLimit(100_000)
		commit := strings.Repeat("c", 4000)
		cluster.hooks.setAdmit(func(command *statemachine.Command, _ int) (statemachine.Admission, error) {
			if string(command.Body) == commit {
				return statemachine.Admission{IsUrgent: true}, nil
			}
			return statemachine.Admission{Delay: time.Second, Tenant: string(command.Body)}, nil
		})
		for index := range 100 {
			startProposal(cluster.Client, fmt.Sprintf("%2000d", index))
			time.Sleep(time.Millisecond)
		}
		_, err := proposeValue(cluster.Client, commit)
		checkCode(t, err, errcode.OK)
	})
}

func TestWritesOfOneTenantBehindASlowDiskLeaveRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		options := lognodetest.Options{NodeCount: 1, Configure: func(config *lognode.Config) { config.FS = disk }}
		cluster := startCluster(t, options)
		cluster.hooks.setAdmit(func(command *statemachine.Command, _ int) (statemachine.Admission, error) {
			return statemachine.Admission{Tenant: string(command.Body[:1])}, nil
		})
		cluster.appendValue("before")
		cluster.GetNode(cluster.FindLeader(dataShard)).SetCommandBytesLimit(100_000)
		disk.SyncDelay.Store(int64(500 * time.Millisecond))
		defer disk.SyncDelay.Store(0)
		for range 100 {
			startProposal(cluster.Client, strings.Repeat("a", 2000))
			time.Sleep(time.Millisecond)
		}
		_, err := proposeValue(cluster.Client, strings.Repeat("n", 4000))
		checkCode(t, err, errcode.OK)
	})
}
