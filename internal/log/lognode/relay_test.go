package lognode_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestClientThatCannotReachTheLeaderUsesARelay(t *testing.T) {
	t.Parallel()
	for name, blockLink := range map[string]func(c *testCluster, leader string){
		"requests held": func(c *testCluster, leader string) { c.Network.Block("load", leader) },
		"replies held":  func(c *testCluster, leader string) { c.Network.Block(leader, "load") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, lognodetest.Options{})
				load := cluster.startLoad()
				time.Sleep(time.Second)
				leader := cluster.FindLeader(dataShard)
				blockLink(cluster, cluster.GetAddress(leader))
				time.Sleep(2 * statemachine.RequestTimeout)
				// One of the two followers is the relay.
				for _, follower := range []int{(leader + 1) % 3, (leader + 2) % 3} {
					cluster.CrashNode(follower)
					time.Sleep(3 * time.Second)
					cluster.StartNode(follower)
					time.Sleep(3 * time.Second)
				}
				cluster.Network.Heal() // The held attempts arrive late.
				time.Sleep(3 * time.Second)
				load.checkAvailability(maxUnavailableTime)
			})
		})
	}
}

func TestRelayedClientReturnsToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = time.Millisecond
		cluster := startCluster(t, lognodetest.Options{})
		client := cluster.NewClient("reader")
		cluster.Network.SetDelay(func(string, string) time.Duration { return delay })
		measureRead := func() (latency time.Duration) {
			for range 5 {
				time.Sleep(time.Second)
				startTime := time.Now()
				_, err := client.ReadHint(t.Context(), getAddress(dataShard, kindList), nil)
				checkCode(t, err, errcode.OK)
				if latency = time.Since(startTime); latency > maxUnavailableTime {
					t.Errorf("a read took %s", latency)
				}
			}
			return latency
		}
		direct := measureRead()
		cluster.Network.Block("reader", cluster.GetAddress(cluster.FindLeader(dataShard)))
		relayed := measureRead()
		cluster.Network.Heal()
		if healed := measureRead(); direct != 2*delay || relayed != 4*delay || healed != direct {
			t.Errorf("latencies are direct=%s relayed=%s healed=%s, expected 2, 4 and 2 times delay=%s", direct, relayed, healed, delay)
		}
	})
}

// The leader applies the command, and neither its relay nor the client hears from it again.
func TestLostRelayReplyIsNotARejection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client, leader := cluster.NewClient("writer"), cluster.GetAddress(cluster.FindLeader(dataShard))
		cluster.Network.Block("writer", leader)
		_, err := proposeValue(client, "first")
		checkCode(t, err, errcode.OK)
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			cluster.Network.Isolate(leader)
			return statemachine.Admission{}, nil
		})
		outcomes := startProposal(client, "second")
		time.Sleep(100 * time.Millisecond)
		cluster.hooks.setAdmit(nil)
		// The relay stays reachable, but no majority forms.
		cluster.separateFromPeers((cluster.FindLeader(dataShard) + 1) % 3)
		checkCode(t, (<-outcomes).err, errcode.UnknownOutcome)
		cluster.Network.Heal()
	})
}

func TestRelayRefusesOtherMethodsAndShortRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		transport := rpc.NewClient(cluster.Network, rpc.ClientOptions{})
		defer transport.Close()
		for _, body := range [][]byte{
			nil,
			logproto.AppendRelayHeader(nil, logproto.MethodRead),
			logproto.AppendRequestHeader(logproto.AppendRelayHeader(nil, logproto.MethodRelay), getAddress(dataShard, kindList)),
		} {
			_, err := transport.Call(t.Context(), cluster.GetAddress(0), logproto.MethodRelay, body)
			checkCode(t, err, errcode.InvalidArgument)
		}
	})
}
