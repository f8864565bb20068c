package lognode_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// floorMachine fails its test at any read or command below version.Floor.
type floorMachine struct {
	counterMachine
	t *testing.T
}

func (m *floorMachine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	if query.Version < version.Floor {
		m.t.Errorf("a read has version=%d, expected at least %d", query.Version, version.Floor)
	}
	return statemachine.Reply{}, nil
}

func TestShardOfAnEarlierReleaseIsRaisedBeforeItsFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		c := lognodetest.Start(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			// A restore ID keeps the cluster from starting at version.Binary.
			config.LoadInitialKeys = func(_ context.Context, _ statemachine.ShardID, writer statemachine.ChangeWriter) error {
				writer.SetKey([]byte(lognode.VersionKey), wire.Marshal(version.CreationFences))
				writer.SetKey([]byte(lognode.RestoreIDKey), wire.AppendUint64(nil, 1))
				return nil
			}
			config.Services = []statemachine.Service{{
				ID:         statemachine.ServiceCollections,
				NewMachine: func(statemachine.ShardID) statemachine.Machine { return &floorMachine{t: t} },
				RunLeader: func(ctx context.Context, shard statemachine.ShardID, client statemachine.Client) {
					if _, err := client.Read(ctx, getAddress(shard, 0), nil); err == nil {
						readCount.Add(1)
					}
				},
			}}
		}})
		for _, shard := range []statemachine.ShardID{statemachine.SystemShard, dataShard} {
			if active, err := statemachine.ReadVersion(t.Context(), c.Client, shard); active != version.Floor {
				t.Errorf("shard=%d has version=%d with error=%v, expected %d", shard, active, err, version.Floor)
			}
		}
		c.WaitUntil("a leader task has read its shard", func() bool { return readCount.Load() > 0 })
	})
}

func TestSystemShardIsNotRaisedBesideAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each possible leader has an older peer.
		c := lognodetest.Start(t, lognodetest.Options{SkipsWait: true, Configure: func(config *lognode.Config) {
			if config.Name != "log-0" {
				config.Build = version.Build{Release: "released", BinaryVersion: version.CreationFences}
			}
		}})
		time.Sleep(10 * time.Second)
		refusalCount := 0
		for index := range 3 {
			if err := c.GetNode(index).Err(); errors.Is(err, version.ErrBelowFloor) {
				refusalCount++
			} else if err != nil {
				t.Errorf("node index=%d has stopped with error=%v, expected no raise", index, err)
			}
		}
		if refusalCount == 0 {
			t.Error("no node has failed with ErrBelowFloor")
		}
	})
}

func TestClientRefusesALeaderBelowTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := lognodetest.Start(t, lognodetest.Options{})
		const address = "released:1"
		server := rpc.NewServer()
		defer server.Close()
		server.Handle(logproto.MethodGetRoute, func(call *rpc.ServerCall) {
			call.Reply(nil, wire.Marshal(logproto.Route{ShardCount: 1, Stamp: logproto.Stamp{Term: uint64(time.Now().UnixMilli())}}))
		})
		listener, err := c.Network.GetHost("released").Listen(address)
		checkCode(t, err, errcode.OK)
		server.Serve(listener)

		var isReported atomic.Bool
		client, err := logclient.Connect(t.Context(), logclient.Config{
			Seeds: []string{address}, Network: c.Network.GetHost("upgraded"), OnBelowFloor: func(error) { isReported.Store(true) },
		})
		checkCode(t, err, errcode.OK)
		defer client.Close()
		if _, err = client.Read(t.Context(), getAddress(dataShard, kindList), nil); !errors.Is(err, version.ErrBelowFloor) || !isReported.Load() {
			t.Fatalf("error=%v is_reported=%t, expected ErrBelowFloor and its report", err, isReported.Load())
		}
	})
}
