package lognode_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestFollowerReadBesideAReplicaUsesNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var networks []rpc.Network
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.Network = rpc.NewProcessNetwork(config.Network)
			networks = append(networks, config.Network)
		}})
		cluster.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		for index, network := range networks {
			client, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: network})
			checkCode(t, err, errcode.OK)
			t.Cleanup(client.Close)
			_, err = proposeValue(client, "value")
			checkCode(t, err, errcode.OK)
			startTime, isLeader := time.Now(), index == cluster.FindLeader(dataShard)
			for selector := range 2 {
				_, err := client.ReadFollower(t.Context(), getAddress(dataShard, kindList), nil, statemachine.FollowerOptions{Selector: selector})
				if (err != nil) != isLeader || time.Since(startTime) > 0 {
					t.Fatalf("node=%d is_leader=%t: error=%v after %v", index, isLeader, err, time.Since(startTime))
				}
			}
		}
	})
}

func TestOnlyARemoteBackgroundReadCountsTowardTheRateOfFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var networks []rpc.Network
		registry := prometheus.NewRegistry()
		controller := overload.NewController(overload.Config{}, registry)
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.Network, config.Controller = rpc.NewProcessNetwork(config.Network), controller
			networks = append(networks, config.Network)
		}})
		cluster.appendValue(strings.Repeat("x", 1<<20))
		getFlushBytes := func() (byteCount float64) {
			families, _ := registry.Gather()
			for _, family := range families {
				for _, metric := range family.GetMetric() {
					if family.GetName() == "logvec_background_bytes_total" && metric.GetLabel()[0].GetValue() == "flush" {
						byteCount += metric.GetCounter().GetValue()
					}
				}
			}
			return byteCount
		}
		for index, network := range networks {
			client, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: network})
			checkCode(t, err, errcode.OK)
			t.Cleanup(client.Close)
			previousBytes, isLocal := getFlushBytes(), index == cluster.FindLeader(dataShard)
			_, err = client.ReadBulk(t.Context(), getAddress(dataShard, kindList), []byte("background"))
			checkCode(t, err, errcode.OK)
			if countedBytes := getFlushBytes() - previousBytes; (countedBytes == 0) != isLocal {
				t.Errorf("node=%d is_local=%t: counted_bytes=%.0f", index, isLocal, countedBytes)
			}
		}
	})
}
