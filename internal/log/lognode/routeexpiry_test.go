package lognode_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// startUnfinalizedCluster returns a cluster at version.Floor whose nodes have version.Binary.
func startUnfinalizedCluster(t *testing.T) *testCluster {
	binaryVersion := version.Floor
	cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
		config.Build = version.Build{Release: "test", BinaryVersion: binaryVersion}
	}})
	binaryVersion = version.Binary
	for index := range 3 {
		cluster.ShutDownNode(index)
		cluster.StartNode(index)
		cluster.WaitUntilReady()
	}
	time.Sleep(time.Minute) // The leaderships are rebalanced after the restarts.
	cluster.appendValue("first")
	return cluster
}

func TestFinalizationInvalidatesTheCachedRouteOfAnOlderClient(t *testing.T) {
	const clientVersion = version.Floor
	synctest.Test(t, func(t *testing.T) {
		cluster := startUnfinalizedCluster(t)
		transport := rpc.NewClient(cluster.Network.GetHost("released"), rpc.ClientOptions{})
		defer transport.Close()
		leaderAddress := cluster.GetAddress(cluster.FindLeader(dataShard))
		fetchRoute := func() (route logproto.Route, err error) {
			request := logproto.AppendReceipt(logproto.AppendRequestHeader(nil, statemachine.Address{Shard: dataShard}), logproto.Receipt{})
			reply, err := transport.Call(t.Context(), leaderAddress, logproto.MethodGetRoute, wire.AppendUvarint(request, uint64(clientVersion)))
			if err == nil {
				err = wire.Unmarshal(reply, &route)
			}
			return route, err
		}
		sendRequest := func(method rpc.Method, request []byte) logproto.ReplyHeader {
			reply, err := transport.Call(t.Context(), leaderAddress, method, request)
			checkCode(t, err, errcode.OK)
			reader := wire.NewReader(reply)
			return logproto.ReadReplyHeader(&reader)
		}
		cached, err := fetchRoute()
		checkCode(t, err, errcode.OK)
		sendCommand := func(value string) logproto.Status {
			envelope := logproto.Envelope{ID: logproto.NewRequestID(), Deadline: cached.Stamp, FirstAttemptTime: cached.Stamp.Time}
			envelope.Deadline.Time += statemachine.Time(statemachine.RequestTimeout)
			header := logproto.AppendEnvelope(logproto.AppendRequestHeader(nil, getAddress(dataShard, kindAppend)), &envelope)
			return sendRequest(logproto.MethodPropose, append(header, value...)).Status
		}
		if status := sendCommand("before"); status != logproto.StatusSucceeded {
			t.Fatalf("status=%d before the finalization, expected StatusSucceeded", status)
		}

		_, err = membership.NewClient(cluster.Client).Finalize(t.Context())
		checkCode(t, err, errcode.OK)
		if status := sendCommand("after"); status != logproto.StatusStaleEnvelope {
			t.Errorf("client_version=%d: status=%d, expected StatusStaleEnvelope", clientVersion, status)
		}
		// Every release discards a read and its route at another term.
		for _, method := range []rpc.Method{logproto.MethodRead, logproto.MethodReadHint} {
			if stamp := sendRequest(method, logproto.AppendRequestHeader(nil, getAddress(dataShard, kindList))).Stamp; stamp.Term <= cached.Stamp.Term {
				t.Errorf("client_version=%d method=%#x: term=%d, expected more than the cached %d", clientVersion, method, stamp.Term, cached.Stamp.Term)
			}
		}
		_, err = fetchRoute()
		checkCode(t, err, errcode.NewerFormat)
		cluster.checkValues("first", "before")
	})
}

func TestFinalizationUnderLoadAppliesEachCommandOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startUnfinalizedCluster(t)
		cluster.Network.SetDelay(func(_, _ string) time.Duration { return 5 * time.Millisecond })
		var isFinalized atomic.Bool
		var writers sync.WaitGroup
		acknowledgedValues := make([][]string, 8)
		for writerIndex := range acknowledgedValues {
			client := cluster.NewClient(fmt.Sprint("writer", writerIndex))
			writers.Go(func() {
				for isLast := false; !isLast; {
					isLast = isFinalized.Load()
					value := fmt.Sprint(writerIndex, "-", len(acknowledgedValues[writerIndex]))
					err := proposeInOrder(t.Context(), client, value)
					if err == nil && writerIndex%2 == 0 {
						_, err = client.Read(t.Context(), getAddress(dataShard, kindGetTime), nil)
					}
					if err != nil {
						t.Errorf("value=%s: %v", value, err)
						return
					}
					acknowledgedValues[writerIndex] = append(acknowledgedValues[writerIndex], value)
				}
			})
		}
		_, err := membership.NewClient(cluster.Client).Finalize(t.Context())
		isFinalized.Store(true)
		writers.Wait()
		checkCode(t, err, errcode.OK)
		expected := slices.Sorted(slices.Values(append(slices.Concat(acknowledgedValues...), "first")))
		if values := slices.Sorted(slices.Values(cluster.listValues(dataShard))); !slices.Equal(values, expected) {
			t.Fatalf("values=%q, expected %q", values, expected)
		}
	})
}
