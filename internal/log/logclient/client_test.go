package logclient

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// scriptedLeader answers the attempts of a command with a list of statuses, of which the last repeats.
// Unless terms lists them, each attempt starts a new term whose clock is an hour ahead of the previous one.
type scriptedLeader struct {
	statuses  []logproto.Status
	startTime time.Time

	mutex     sync.Mutex // guards the fields below
	errorCode errcode.Code
	terms     []int
	envelopes []logproto.Envelope
}

func (l *scriptedLeader) getStampLocked() logproto.Stamp {
	term := len(l.envelopes) + 1
	if l.terms != nil {
		term = l.terms[min(len(l.envelopes), len(l.terms)-1)]
	}
	return logproto.Stamp{Term: logproto.ComputeStampTerm(uint64(term), version.Floor), Time: statemachine.Time(time.Duration(term)*time.Hour + time.Since(l.startTime))}
}

func connectToScriptedLeader(t *testing.T, statuses ...logproto.Status) (*Client, *scriptedLeader) {
	network, server := rpctest.NewNetwork(), rpc.NewServer()
	leader := &scriptedLeader{statuses: statuses, startTime: time.Now(), errorCode: errcode.Overloaded}
	server.Handle(logproto.MethodGetRoute, func(call *rpc.ServerCall) {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		call.Reply(nil, wire.Marshal(logproto.Route{ShardCount: 1, Stamp: leader.getStampLocked(), Replicas: []string{"log:1"}}))
	})
	server.Handle(logproto.MethodPropose, func(call *rpc.ServerCall) {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		reader := wire.NewReader(call.Body[logproto.RequestHeaderBytes:])
		status := statuses[min(len(leader.envelopes), len(statuses)-1)]
		leader.envelopes = append(leader.envelopes, logproto.ReadEnvelope(&reader))
		call.Reply(nil, logproto.AppendReplyHeader(nil, logproto.ReplyHeader{Status: status, Stamp: leader.getStampLocked()}),
			errcode.AppendError(nil, errcode.Errorf(leader.errorCode, "scripted error")))
	})
	listener, err := network.Listen("log:1")
	if err != nil {
		t.Fatal(err)
	}
	server.Serve(listener)
	t.Cleanup(server.Close)
	client, err := Connect(t.Context(), Config{Seeds: []string{"stopped:1", "log:1"}, Network: network})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client, leader
}

func TestOutcomeDependsOnEarlierAmbiguity(t *testing.T) {
	for name, test := range map[string]struct {
		statuses []logproto.Status
		expected errcode.Code
	}{
		"rejected after redirects":        {[]logproto.Status{logproto.StatusNotLeader, logproto.StatusStaleEnvelope, logproto.StatusRejected}, errcode.Overloaded},
		"never appended":                  {[]logproto.Status{logproto.StatusNotLeader}, errcode.Unavailable},
		"rejected after ambiguity":        {[]logproto.Status{logproto.StatusAmbiguous, logproto.StatusRejected}, errcode.UnknownOutcome},
		"expired after ambiguity":         {[]logproto.Status{logproto.StatusAmbiguous, logproto.StatusStaleEnvelope}, errcode.UnknownOutcome},
		"recorded error after ambiguity":  {[]logproto.Status{logproto.StatusAmbiguous, logproto.StatusFailed}, errcode.Overloaded},
		"recorded result after ambiguity": {[]logproto.Status{logproto.StatusAmbiguous, logproto.StatusRejected, logproto.StatusSucceeded}, errcode.OK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, _ := connectToScriptedLeader(t, test.statuses...)
				startTime := time.Now()
				_, err := client.Propose(context.Background(), statemachine.Address{Shard: 1}, nil)
				if errcode.GetCode(err) != test.expected {
					t.Errorf("error=%v, expected code=%d", err, test.expected)
				}
				if elapsed := time.Since(startTime); test.expected == errcode.UnknownOutcome && elapsed != statemachine.RequestTimeout {
					t.Errorf("the unknown outcome was reported after %s", elapsed)
				}
			})
		})
	}
}

// A deposed leader knows nothing about the attempts of later terms.
func TestLeaderOfAnEarlierTermCannotRejectAnAmbiguousCommand(t *testing.T) {
	for rejectingTerm, expected := range map[int]errcode.Code{1: errcode.UnknownOutcome, 2: errcode.NotFound, 3: errcode.NotFound} {
		synctest.Test(t, func(t *testing.T) {
			client, leader := connectToScriptedLeader(t, logproto.StatusStaleEnvelope, logproto.StatusAmbiguous, logproto.StatusNotLeader, logproto.StatusRejected)
			leader.mutex.Lock()
			leader.errorCode, leader.terms = errcode.NotFound, []int{1, 2, 2, rejectingTerm}
			leader.mutex.Unlock()
			if _, err := client.Propose(context.Background(), statemachine.Address{Shard: 1}, nil); errcode.GetCode(err) != expected {
				t.Errorf("rejecting_term=%d: error=%v, expected code=%d", rejectingTerm, err, expected)
			}
		})
	}
}

func TestEnvelopeFollowsTheLeaderAndFreezesItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, leader := connectToScriptedLeader(t, logproto.StatusStaleEnvelope, logproto.StatusAmbiguous, logproto.StatusSucceeded)
		if _, err := client.Propose(context.Background(), statemachine.Address{Shard: 1}, nil); err != nil {
			t.Fatal(err)
		}
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		for index, expectedFirstAttemptTime := range []time.Duration{time.Hour, 2 * time.Hour, 2 * time.Hour} {
			envelope, leaderTime := leader.envelopes[index], time.Duration(index+1)*time.Hour
			timeout := time.Duration(envelope.Deadline.Time) - leaderTime
			hasFinalID := envelope.ID == leader.envelopes[2].ID
			if hasFinalID != (index > 0) || envelope.Deadline.Term != logproto.ComputeStampTerm(uint64(index+1), version.Floor) ||
				time.Duration(envelope.FirstAttemptTime) != expectedFirstAttemptTime ||
				timeout >= statemachine.RequestTimeout-maxReplyMargin || timeout < statemachine.RequestTimeout-time.Second {
				t.Errorf("attempt index=%d has envelope=%+v and timeout=%s", index, envelope, timeout)
			}
		}
	})
}

func TestConnectFailsAtItsDeadlineWithoutLogNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := Connect(ctx, Config{Seeds: []string{"stopped:1"}, Network: rpctest.NewNetwork()}); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("error=%v, expected Unavailable", err)
		}
	})
}
