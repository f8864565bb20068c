package lognode_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

// A load of 57 MB/s, or 30,000 records per second, arrives through several gateways.
func TestBulkLoadExceedsTheBandwidthOfOneLink(t *testing.T) {
	t.Parallel()
	const batchCount, batchInterval, linkBytesPerSecond = 60, time.Second / 30, 50e6
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{ShardCount: 6, Configure: func(config *lognode.Config) { config.WALBytes = 96 << 20 }})
		cluster.Network.SetDelay(func(string, string) time.Duration { return 1500 * time.Microsecond })
		cluster.Network.SetLinkBandwidth(linkBytesPerSecond)
		neighborShard := dataShard + 1
		for cluster.FindLeader(neighborShard) != cluster.FindLeader(dataShard) {
			neighborShard++
		}
		var gateways []statemachine.Client
		for index := range 4 {
			gateways = append(gateways, cluster.NewClient(fmt.Sprint("gateway-", index)))
		}
		var mutex sync.Mutex
		var requests sync.WaitGroup
		batch, maxLatencies := make([]byte, 1_900_000), map[string]time.Duration{}
		for index := range batchCount {
			propose := func(name string, client statemachine.Client, shard statemachine.ShardID, body []byte) {
				startTime := time.Now()
				if _, err := client.Propose(t.Context(), getAddress(shard, kindClear), body); err != nil {
					t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if index >= batchCount/2 {
					maxLatencies[name] = max(maxLatencies[name], time.Since(startTime))
				}
			}
			requests.Go(func() { propose("bulk", gateways[index%len(gateways)], dataShard, batch) })
			for range 4 {
				requests.Go(func() { propose("same shard", cluster.Client, dataShard, nil) })
				requests.Go(func() { propose("neighbor shard", cluster.Client, neighborShard, nil) })
				time.Sleep(batchInterval / 4)
			}
		}
		requests.Wait()
		t.Logf("maximum latencies in the last second, in virtual time: %v", maxLatencies)
		if maxLatencies["same shard"] > 20*time.Millisecond || maxLatencies["neighbor shard"] > 20*time.Millisecond {
			t.Error("small writes queue behind the load")
		}
	})
}

func createLargeValue(label string) string {
	return label + strings.Repeat("."+label, rpc.MinLargeMessageBytes/len(label))
}

// Each fault occurs while the followers hold the body, and its copy for the leader is in transit.
func TestStagedCommandSurvivesFaults(t *testing.T) {
	faults := map[string]func(cluster *testCluster, leader, follower int){
		"none": func(*testCluster, int, int) {},
		"follower loses its copy": func(cluster *testCluster, _, follower int) {
			cluster.CrashNode(follower)
			cluster.StartNode(follower)
		},
		"leader crashes": func(cluster *testCluster, leader, _ int) {
			cluster.CrashNode(leader)
			cluster.StartNode(leader)
		},
		"elided append is lost": func(cluster *testCluster, leader, follower int) {
			cluster.Network.Block(cluster.GetAddress(leader), cluster.GetAddress(follower))
			time.Sleep(time.Second)
			cluster.Network.ResetConnections(cluster.GetAddress(follower))
			cluster.Network.Heal()
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, lognodetest.Options{})
				values := []string{createLargeValue("before"), createLargeValue("during"), createLargeValue("after")}
				cluster.appendValue(values[0])
				leader := cluster.FindLeader(dataShard)
				follower := (leader + 1) % 3
				cluster.Network.SetDelay(func(from, to string) time.Duration {
					if from == "client" && strings.HasPrefix(cluster.GetAddress(leader), to) {
						return 200 * time.Millisecond
					}
					return 0
				})
				outcomes := startProposal(cluster.Client, values[1])
				cluster.WaitUntil("the follower has staged the body", func() bool { return cluster.GetNode(follower).GetStagedBytes() > 0 })
				injectFault(cluster, leader, follower)
				checkCode(t, (<-outcomes).err, errcode.OK)
				cluster.appendValue(values[2])
				time.Sleep(statemachine.RequestTimeout)
				for index := range 3 {
					cluster.checkReplicaValues(index, values)
				}
			})
		})
	}
}

func (c *testCluster) checkReplicaValues(index int, expected []string) {
	c.t.Helper()
	transport := rpc.NewClient(c.Network.GetHost("inspector"), rpc.ClientOptions{})
	defer transport.Close()
	reply, err := transport.Call(c.t.Context(), c.GetAddress(index), logproto.MethodReadFollower, logproto.AppendRequestHeader(nil, getAddress(dataShard, kindList)))
	checkCode(c.t, err, errcode.OK)
	if values := strings.Fields(string(reply[logproto.ReplyHeaderBytes:])); !slices.Equal(values, expected) {
		c.t.Errorf("node index=%d has values=%.20q, expected %.20q", index, values, expected)
	}
	if stagedBytes := c.GetNode(index).GetStagedBytes(); stagedBytes > 0 {
		c.t.Errorf("node index=%d has staged_bytes=%d", index, stagedBytes)
	}
}

func TestLeaderReplicatesToAFollowerThatTheClientCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		follower := (cluster.FindLeader(dataShard) + 1) % 3
		cluster.Network.Block("client", cluster.GetAddress(follower))
		values := []string{createLargeValue("first"), createLargeValue("second")}
		cluster.appendValue(values[0])
		startTime := time.Now()
		if cluster.appendValue(values[1]); time.Since(startTime) > 50*time.Millisecond {
			t.Errorf("the second command took %v of virtual time, so it waited for the follower again", time.Since(startTime))
		}
		time.Sleep(time.Second)
		cluster.checkReplicaValues(follower, values)
	})
}

func TestRejectedCommandLeavesNoStagedBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{}, errcode.Errorf(errcode.Overloaded, "the backlog is full")
		})
		_, err := proposeValue(cluster.Client, createLargeValue("rejected"))
		checkCode(t, err, errcode.Overloaded)
		time.Sleep(100 * time.Millisecond)
		for index := range 3 {
			cluster.checkReplicaValues(index, nil)
		}
	})
}

// The leader's link cannot carry a bulk load to the follower in time.
func TestFollowerBehindASlowLinkStillStagesEachCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 400 * time.Millisecond
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue(createLargeValue("connect"))
		followerAddress := cluster.GetAddress((cluster.FindLeader(dataShard) + 1) % 3)
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			if from == "client" && strings.HasPrefix(followerAddress, to) {
				return delay
			}
			return 0
		})
		for _, label := range []string{"first", "second"} {
			startTime := time.Now()
			if cluster.appendValue(createLargeValue(label)); time.Since(startTime) < delay {
				t.Errorf("the %s command did not wait for the follower", label)
			}
		}
	})
}

func TestNoBodyIsStagedWhileReplicationIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) { config.WALBytes = 96 << 20 }})
		leader := cluster.FindLeader(dataShard)
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			if from == "client" || to == "client" {
				return 0
			}
			return 100 * time.Millisecond
		})
		var outcomes []<-chan proposalOutcome
		for range 150 {
			outcomes = append(outcomes, startProposal(cluster.Client, strings.Repeat("x", rpc.MinLargeMessageBytes/2)))
		}
		time.Sleep(time.Second)
		outcomes = append(outcomes, startProposal(cluster.Client, createLargeValue("large")))
		time.Sleep(200 * time.Millisecond)
		if stagedBytes := cluster.GetNode((leader + 1) % 3).GetStagedBytes(); stagedBytes > 0 {
			t.Errorf("a follower has staged_bytes=%d", stagedBytes)
		}
		for _, outcome := range outcomes {
			checkCode(t, (<-outcome).err, errcode.OK)
		}
	})
}

// Release 49a45f1 answers an unknown method with a handler's error.
func TestLargeCommandReachesALeaderThatCannotStage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.RegisterHandlers = func(_ *lognode.Node, server *rpc.Server) {
				for _, method := range []rpc.Method{logproto.MethodAdmitStaging, logproto.MethodStage, logproto.MethodProposeStaged} {
					server.Handle(method, func(call *rpc.ServerCall) { call.Reply(errcode.Errorf(errcode.Unavailable, "no handler")) })
				}
			}
		}})
		cluster.appendValue(createLargeValue("large"))
		cluster.checkValues(createLargeValue("large"))
	})
}
