package logclient

import (
	"testing"

	"github.com/nerola/logvec/internal/log/logproto"
)

// A repeated command can reach its node after another election. The client cannot keep a receipt of that term before
// the leader has checked the previous one.
func TestResultOfAnUncheckedTermIsNotAcknowledged(t *testing.T) {
	for term, expected := range map[uint64]logproto.Status{2: logproto.StatusSucceeded, 3: logproto.StatusAmbiguous} {
		client, leader := &Client{shards: make([]shardRouting, 1)}, &leaderRoute{stamp: logproto.Stamp{Term: 2}}
		client.recordReceipt(0, logproto.Receipt{Term: 2, Index: 1, RecordID: 7}, true)
		header := logproto.ReplyHeader{Status: logproto.StatusApplied, Stamp: logproto.Stamp{Term: term}}
		receipt := logproto.Receipt{Term: term, Index: 5, RecordID: 7}
		reply := append(logproto.AppendReceipt(logproto.AppendReplyHeader(nil, header), receipt), byte(logproto.StatusSucceeded))
		status, _ := client.decodeReply(0, leader, reply, false)
		if status != expected || (status == logproto.StatusSucceeded) != (client.GetReceipt(0) == receipt) {
			t.Errorf("term=%d: status=%d with receipt=%+v, expected status %d", term, status, client.GetReceipt(0), expected)
		}
	}
}
