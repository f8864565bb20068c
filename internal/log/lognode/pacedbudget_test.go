package lognode_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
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
