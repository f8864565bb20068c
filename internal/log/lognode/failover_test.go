package lognode_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxUnavailableTime is the target for the loss of one log node.
const maxUnavailableTime = 2 * time.Second

// separateFromPeers cuts a node of a three-node cluster off from the other log nodes, but not from clients.
func (c *testCluster) separateFromPeers(index int) {
	for peer := range 3 {
		if peer != index {
			c.Network.Block(c.GetAddress(index), c.GetAddress(peer))
			c.Network.Block(c.GetAddress(peer), c.GetAddress(index))
		}
	}
}

func TestLeaderFailureIsAbsorbed(t *testing.T) {
	for name, failNode := range map[string]func(*testCluster, int){
		"crashed":              (*testCluster).CrashNode,
		"isolated":             func(cluster *testCluster, index int) { cluster.Network.Isolate(cluster.GetAddress(index)) },
		"separated from peers": (*testCluster).separateFromPeers,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, lognodetest.Options{})
				load := cluster.startLoad()
				time.Sleep(time.Second)
				cluster.listValues(dataShard)
				failNode(cluster, cluster.FindLeader(dataShard))
				startTime := time.Now()
				cluster.listValues(dataShard)
				if elapsed := time.Since(startTime); elapsed > maxUnavailableTime {
					t.Errorf("a read took %s", elapsed)
				}
				time.Sleep(3 * time.Second)
				if taskCount := cluster.hooks.leaderTaskCount.Load(); taskCount != 2 {
					t.Errorf("%d leader tasks run, expected one per data shard", taskCount)
				}
				cluster.Network.Heal()
				time.Sleep(3 * time.Second)
				load.checkAvailability(maxUnavailableTime)
			})
		})
	}
}

// Each direction between two nodes has its own connection, so a leader can keep its followers from
// campaigning although none of their answers reaches it.
func TestLeaderThatOnlySendsIsReplacedInTime(t *testing.T) {
	// The leader's election timeout, a follower's longest one, and the client's discovery.
	const limit = (600 + 1150 + 100) * time.Millisecond
	var longest time.Duration
	for repetition := range 20 {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{})
			time.Sleep(time.Second + time.Duration(repetition)*30*time.Millisecond)
			cluster.listValues(dataShard)
			cluster.Network.RefuseConnections(cluster.GetAddress(cluster.FindLeader(dataShard)))
			startTime := time.Now()
			cluster.listValues(dataShard)
			longest = max(longest, time.Since(startTime))
		})
	}
	if t.Logf("the slowest read took %s", longest); longest > limit {
		t.Fail()
	}
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{ShardCount: 3})
		load := cluster.startLoad()
		for index := range 3 {
			time.Sleep(time.Second)
			cluster.ShutDownNode(index)
			time.Sleep(time.Second)
			cluster.StartNode(index)
			cluster.WaitUntilReady()
		}
		// No write waits for an election timeout.
		load.checkAvailability(500 * time.Millisecond)
		cluster.WaitUntil("each node leads one data shard again", func() bool {
			leaders := []int{cluster.FindLeader(1), cluster.FindLeader(2), cluster.FindLeader(3)}
			slices.Sort(leaders)
			return slices.Equal(leaders, []int{0, 1, 2})
		})
	})
}

func TestLostReplyIsAnsweredFromTheDeduplicationTable(t *testing.T) {
	for name, disturbCluster := range map[string]func(cluster *testCluster, leader int){
		"same leader": func(*testCluster, int) {},
		"new leader":  func(cluster *testCluster, leader int) { cluster.CrashNode(leader) },
		"restart from checkpoints": func(cluster *testCluster, _ int) {
			for index := range 3 {
				cluster.ShutDownNode(index)
			}
			for index := range 3 {
				cluster.StartNode(index)
			}
		},
		"leader restored from a snapshot": func(cluster *testCluster, leader int) {
			cluster.CrashNode(leader)
			cluster.EraseDisk(leader)
			cluster.StartNode(leader)
			cluster.WaitUntil("the erased node leads again", func() bool { return cluster.GetNode(leader).IsLeader(dataShard) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, lognodetest.Options{})
				client := cluster.NewClient("writer")
				if _, err := proposeValue(client, "first"); err != nil {
					t.Fatal(err)
				}
				for index := range 3 {
					cluster.Network.Block(cluster.GetAddress(index), "writer")
				}
				outcome := startProposal(client, "retried")
				time.Sleep(time.Second)
				cluster.checkValues("first", "retried")
				disturbCluster(cluster, cluster.FindLeader(dataShard))
				// Deduplication precedes admission, so the retry succeeds although new commands are refused.
				cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
					return statemachine.Admission{}, errcode.Errorf(errcode.Overloaded, "injected rejection")
				})
				cluster.Network.ResetConnections("writer")
				cluster.Network.Heal()
				if received := <-outcome; received.result != "2" || received.err != nil {
					t.Errorf("outcome=%+v, expected result 2", received)
				}
				cluster.checkValues("first", "retried")
			})
		})
	}
}

func TestRetryJoinsTheAttemptInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{Delay: 3 * time.Second}, nil
		})
		outcome := startProposal(cluster.Client, "delayed")
		time.Sleep(time.Second)
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			t.Error("the retry was admitted again")
			return statemachine.Admission{}, nil
		})
		cluster.Network.ResetConnections("client")
		if received := <-outcome; received.result != "1" || received.err != nil {
			t.Errorf("outcome=%+v, expected result 1", received)
		}
		cluster.checkValues("delayed")
	})
}

func TestCommandHeldPastItsDeadlineIsNeverApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client := cluster.NewClient("writer")
		if _, err := proposeValue(client, "first"); err != nil {
			t.Fatal(err)
		}
		// The network holds the request, and delivers it after Heal.
		cluster.Network.Isolate("writer")
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		startTime := time.Now()
		time.AfterFunc(time.Second, cancel)
		_, err := client.Propose(ctx, getAddress(dataShard, kindAppend), []byte("held"))
		checkCode(t, err, errcode.UnknownOutcome)
		if elapsed := time.Since(startTime); elapsed != 3*time.Second {
			t.Errorf("the unknown outcome was reported after %s, expected the deadline of 3s despite the cancellation", elapsed)
		}
		cluster.appendValue("later")
		cluster.Network.Heal()
		time.Sleep(time.Second)
		cluster.checkValues("first", "later")
	})
}

func TestRejectionOfARetryAlsoRefusesTheDelayedAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client := cluster.NewClient("writer")
		_, err := proposeValue(client, "first")
		checkCode(t, err, errcode.OK)
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{}, errcode.Errorf(errcode.NotFound, "injected rejection")
		})
		// The network holds the first attempt, and a follower relays the retry to the same leader.
		cluster.Network.Block("writer", cluster.GetAddress(cluster.FindLeader(dataShard)))
		startTime := time.Now()
		_, err = proposeValue(client, "held")
		checkCode(t, err, errcode.NotFound)
		if elapsed := time.Since(startTime); elapsed > 2*time.Second {
			t.Errorf("the rejection was reported after %s, expected at most 2s", elapsed)
		}
		cluster.hooks.setAdmit(nil)
		cluster.Network.Heal()
		time.Sleep(time.Second)
		cluster.checkValues("first")
	})
}

func TestCommandHeldAcrossTermsIsNeverApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client, leader := cluster.NewClient("writer"), cluster.FindLeader(dataShard)
		// The next term's clock lacks this idle time, so the deadline alone would still be in its future.
		time.Sleep(30 * time.Second)
		_, err := client.Read(t.Context(), getAddress(dataShard, kindList), nil)
		checkCode(t, err, errcode.OK)
		cluster.Network.Isolate("writer")
		_, err = proposeValue(client, "held")
		checkCode(t, err, errcode.UnknownOutcome)

		cluster.Network.Isolate(cluster.GetAddress(leader))
		cluster.appendValue("later")
		cluster.Network.Reconnect(cluster.GetAddress(leader))
		// The first leader is now the standby, which gets the shard from a leader that shuts down.
		time.Sleep(3 * time.Second)
		cluster.ShutDownNode(cluster.FindLeader(dataShard))
		cluster.WaitUntil("the first leader leads again", func() bool { return cluster.FindLeader(dataShard) == leader })
		cluster.Network.Heal()
		time.Sleep(time.Second)
		cluster.checkValues("later")
	})
}

func TestWithoutQuorumRequestsFailAndThenResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue("first")
		leader := cluster.FindLeader(dataShard)
		cluster.CrashNode((leader + 1) % 3)
		cluster.CrashNode((leader + 2) % 3)
		outcome := startProposal(cluster.Client, "ambiguous")
		startTime := time.Now()
		_, err := cluster.Client.Read(t.Context(), getAddress(dataShard, kindList), nil)
		checkCode(t, err, errcode.Unavailable)
		checkCode(t, (<-outcome).err, errcode.UnknownOutcome)
		if elapsed := time.Since(startTime); elapsed > statemachine.RequestTimeout {
			t.Errorf("the requests failed after %s", elapsed)
		}
		_, err = proposeValue(cluster.Client, "rejected")
		checkCode(t, err, errcode.Unavailable)

		// A restarted replica needs an answer from every other member.
		cluster.StartNode((leader + 1) % 3)
		_, err = proposeValue(cluster.Client, "rejected")
		checkCode(t, err, errcode.Unavailable)

		cluster.StartNode((leader + 2) % 3)
		cluster.appendValue("last")
		if values := cluster.listValues(dataShard); !slices.Equal(values, []string{"first", "ambiguous", "last"}) {
			cluster.checkValues("first", "last")
		}
	})
}

func TestRandomFaultsPreserveTheHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, delays := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
				cluster := startCluster(t, lognodetest.Options{})
				cluster.Network.SetDelay(func(_, _ string) time.Duration { return time.Duration(delays.IntN(20)) * time.Millisecond })
				load := cluster.startLoad()
				for range 12 {
					index := random.IntN(3)
					switch random.IntN(6) {
					case 0:
						cluster.CrashNode(index)
						cluster.StartNode(index)
					case 1:
						cluster.separateFromPeers(index)
					case 2:
						cluster.Network.Block(cluster.GetAddress(index), "load")
					case 3:
						cluster.Network.Block("load", cluster.GetAddress(index))
					case 4:
						cluster.Network.ResetConnections(cluster.GetAddress(index))
					case 5:
						cluster.Network.Heal()
					}
					time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				}
				cluster.Network.Heal()
				time.Sleep(3 * time.Second)
				load.checkHistory()
			})
		})
	}
}
