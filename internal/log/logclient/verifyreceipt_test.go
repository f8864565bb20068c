package logclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

func TestLeaderChecksAnotherNodesReceiptOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ownReceipt, currentReceipt := logproto.Receipt{Term: 7, Index: 20}, logproto.Receipt{Term: 7, Index: 30}
		keptReceipt, lostReceipt := logproto.Receipt{Term: 3, Index: 10}, logproto.Receipt{Term: 3, Index: 11}
		var checkCount atomic.Int64
		network, server := rpctest.NewNetwork(), rpc.NewServer()
		server.Handle(logproto.MethodGetRoute, func(call *rpc.ServerCall) {
			reader := wire.NewReader(call.Body)
			logproto.ReadRequestHeader(&reader)
			route := logproto.Route{ShardCount: 1, Stamp: logproto.Stamp{Term: logproto.ComputeStampTerm(7, version.Floor)}, Receipt: ownReceipt}
			switch logproto.ReadReceipt(&reader) {
			case currentReceipt, keptReceipt:
				checkCount.Add(1)
			case lostReceipt:
				route = logproto.Route{ShardCount: 1}
			}
			call.Reply(nil, wire.Marshal(route))
		})
		listener, err := network.Listen("log:1")
		if err != nil {
			t.Fatal(err)
		}
		server.Serve(listener)
		defer server.Close()
		client, err := Connect(t.Context(), Config{Seeds: []string{"log:1"}, Network: network})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for _, step := range []struct {
			receipt            logproto.Receipt
			expectedCode       errcode.Code
			expectedCheckCount int64
		}{{currentReceipt, errcode.OK, 0}, {keptReceipt, errcode.OK, 1}, {keptReceipt, errcode.OK, 1}, {lostReceipt, errcode.Unavailable, 1}} {
			err := client.VerifyReceipt(t.Context(), 1, step.receipt)
			if errcode.GetCode(err) != step.expectedCode || checkCount.Load() != step.expectedCheckCount {
				t.Errorf("error=%v check_count=%d, expected %+v", err, checkCount.Load(), step)
			}
		}
		if receipt := client.GetReceipt(1); receipt != ownReceipt {
			t.Errorf("receipt=%+v, expected %+v", receipt, ownReceipt)
		}
	})
}
