package lognode_test

import (
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestPanicInAReadFailsOnlyThatRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var networks []rpc.Network
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.Network = rpc.NewProcessNetwork(config.Network)
			networks = append(networks, config.Network)
		}})
		cluster.appendValue("first")
		// The reads of localClient run on their caller's goroutine.
		localClient, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: networks[cluster.FindLeader(dataShard)]})
		checkCode(t, err, errcode.OK)
		t.Cleanup(localClient.Close)
		for _, kind := range []statemachine.Kind{kindPanicInRead, kindPanicInComplete} {
			_, err = cluster.Client.Read(t.Context(), getAddress(dataShard, kind), nil)
			checkCode(t, err, errcode.Internal)
			_, err = localClient.Read(t.Context(), getAddress(dataShard, kind), nil)
			checkCode(t, err, errcode.Internal)
			_, err = cluster.Client.ReadFollower(t.Context(), getAddress(dataShard, kind), nil, statemachine.FollowerOptions{})
			checkCode(t, err, errcode.Internal)
		}
		cluster.appendValue("second")
		cluster.checkValues("first", "second")
	})
}
