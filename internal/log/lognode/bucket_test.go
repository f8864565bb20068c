package lognode_test

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A client of release 7af6b8b keeps its request ID and renews FirstAttemptTime until an attempt is ambiguous.
func TestRetryWithAnotherBucketIsAppliedOnce(t *testing.T) {
	runOrderTest(t, func(t *testing.T, cluster *testCluster, _ statemachine.Client) {
		transport := rpc.NewClient(cluster.Network.GetHost("released"), rpc.ClientOptions{})
		defer transport.Close()
		envelope := logproto.Envelope{ID: logproto.NewRequestID(), Order: logproto.Order{Key: 7}}
		sendAttempt := func(action logproto.Action) logproto.ReplyHeader {
			envelope.Order.Action = action
			header := logproto.AppendEnvelope(logproto.AppendRequestHeader(nil, getAddress(dataShard, kindAppend)), &envelope)
			var body []byte
			if action == logproto.ActionPropose {
				body = []byte("retried")
			}
			reply, err := transport.Call(t.Context(), cluster.GetAddress(cluster.FindLeader(dataShard)), logproto.MethodPropose, header, body)
			checkCode(t, err, errcode.OK)
			reader := wire.NewReader(reply)
			return logproto.ReadReplyHeader(&reader)
		}
		envelope.Deadline = sendAttempt(logproto.ActionPropose).Stamp
		envelope.FirstAttemptTime = envelope.Deadline.Time
		envelope.Deadline.Time += statemachine.Time(statemachine.RequestTimeout)
		if reply := sendAttempt(logproto.ActionPropose); reply.Status != logproto.StatusUnconfirmed {
			t.Fatalf("status=%d, expected StatusUnconfirmed", reply.Status)
		}
		envelope.FirstAttemptTime += statemachine.Time(time.Second)
		// The client loses the first result.
		for resultCount := 0; resultCount < 2; time.Sleep(20 * time.Millisecond) {
			reply := sendAttempt(logproto.ActionPropose)
			if reply.Status == logproto.StatusUnconfirmed {
				envelope.Order.CheckTime = reply.Stamp.Time
				reply = sendAttempt(logproto.ActionConfirm)
			}
			if reply.Status == logproto.StatusSucceeded {
				resultCount++
			} else if reply.Stamp.Time >= envelope.Deadline.Time {
				t.Fatalf("status=%d at the deadline, expected StatusSucceeded", reply.Status)
			}
		}
		cluster.checkValues("first", "retried")
	})
}
