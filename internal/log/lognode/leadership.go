package lognode

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

// leadership serves one shard for one Raft term. It starts after the replica has applied every entry of
// earlier terms, so a request ID that is neither in the deduplication table nor in proposals is not in the log.
type leadership struct {
	replica *replica
	term    uint64
	// The clock continues from the shard time of the last entry.
	startShardTime statemachine.Time
	startTime      time.Time
	// ctx is canceled when the leadership ends.
	ctx      context.Context
	cancel   context.CancelFunc
	reads    readQueue
	requests rateMeter

	mutex sync.Mutex // guards the fields below and the mutable fields of the proposals
	// proposals holds each command from its arrival until it is answered. It is nil after the leadership has ended.
	proposals map[logproto.RequestID]*proposal
	// rejections holds this term's permanent rejections, and refuses the delayed attempts of those commands. Only this
	// leadership can append an attempt of its term, so they need no replication.
	rejections *deduplicationTable
	order      orderTable
	// queue holds admitted proposals in the order in which they enter the log.
	queue       []*proposal
	queuedBytes int
	// unappliedEntryCount is the number of built entries that are not applied yet.
	unappliedEntryCount int
	// expiryTimer is set while a call of expireQueue is scheduled.
	expiryTimer *time.Timer
}

func startLeadership(replica *replica, term uint64, shardTime statemachine.Time) *leadership {
	node := replica.node
	l := &leadership{
		replica: replica, term: term, startShardTime: shardTime, startTime: time.Now(),
		reads: readQueue{wake: make(chan struct{}, 1)}, proposals: map[logproto.RequestID]*proposal{},
		rejections: newDeduplicationTable(), order: newOrderTable(),
	}
	l.ctx, l.cancel = context.WithCancel(node.ctx)
	node.goroutines.Go(l.runReads)
	for _, service := range replica.listServices() {
		if service.RunLeader != nil {
			node.goroutines.Go(func() {
				select {
				case <-node.connected:
					service.RunLeader(l.ctx, replica.handle.GetGroup(), leaderClient{node.client, node})
				case <-l.ctx.Done():
				}
			})
		}
	}
	return l
}

// endLeadership answers every proposal at once, so that its client continues with the next leader.
func (l *leadership) endLeadership() {
	l.cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, pending := range l.proposals {
		status := logproto.StatusNotLeader
		if pending.isAppended {
			status = logproto.StatusAmbiguous
		}
		l.finishProposalLocked(pending, logproto.ReplyHeader{Status: status}, nil)
	}
	if l.expiryTimer != nil {
		l.expiryTimer.Stop()
	}
	l.proposals, l.queue = nil, nil
}

// countRequest records a read barrier, or a command.
func (l *leadership) countRequest() {
	l.requests.count.Add(1)
	l.replica.node.config.Controller.CountRequest()
}

func (l *leadership) getTime() statemachine.Time {
	return l.startShardTime + statemachine.Time(time.Since(l.startTime))
}

func (l *leadership) getStampTerm() uint64 {
	return logproto.ComputeStampTerm(l.term, l.replica.versions.GetVersion())
}

func (l *leadership) getStamp() logproto.Stamp {
	return logproto.Stamp{Term: l.getStampTerm(), Time: l.getTime(), RestoreID: l.replica.restoreID}
}

func (l *leadership) sendStatus(call *rpc.ServerCall, status logproto.Status, payload []byte) {
	sendReply(call, logproto.ReplyHeader{Status: status, Stamp: l.getStamp()}, payload)
}

func (l *leadership) sendError(call *rpc.ServerCall, status logproto.Status, err error) {
	l.sendStatus(call, status, errcode.AppendError(nil, err))
}
