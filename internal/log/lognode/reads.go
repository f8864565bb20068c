package lognode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// largeReadBytes is the reply size from which a read gets its own goroutine, so that it does not delay barriers.
	largeReadBytes = 256 << 10
	// largeReadConcurrency bounds the large replies that a node assembles at once.
	largeReadConcurrency = 8
	// maxPooledReplyBytes holds a page of a compactor's log read.
	maxPooledReplyBytes = 4 << 20
	// replySlackBytes holds the checksums and chunk remainders that a read from the WAL puts after its result.
	replySlackBytes = 16 << 10
	// maxPacedDiskUsage is the share of the WAL budget above which freeing space comes before latency.
	maxPacedDiskUsage = 0.7
	// maxBackgroundDelay keeps a paced read well within its request's timeout.
	maxBackgroundDelay = 2 * time.Second
)

type read struct {
	leadership *leadership
	call       *rpc.ServerCall
	// ctx ends when the caller no longer waits.
	ctx         context.Context
	service     statemachine.ServiceID
	query       statemachine.Query
	arrivalTime statemachine.Time
	hasBarrier  bool
}

// readQueue passes reads whose barrier is complete from the Raft goroutine, which serves every shard
// and must not wait for a disk, to the leadership's read goroutine. Node.readBytes bounds it.
type readQueue struct {
	wake chan struct{}

	mutex    sync.Mutex // guards reads and isClosed
	reads    []*read
	isClosed bool
}

func (q *readQueue) pushRead(ready *read) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	if q.reads = append(q.reads, ready); len(q.reads) == 1 {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// takeReads returns the queued reads, and reuses buffer for the next.
func (q *readQueue) takeReads(buffer []*read, shouldClose bool) []*read {
	clear(buffer)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reads := q.reads
	q.reads, q.isClosed = buffer[:0], shouldClose
	return reads
}

func (l *leadership) submitRead(pending *read, needsBarrier bool) {
	if node := l.replica.node; !node.readBytes.reserveRequest(pending.call) {
		node.metrics.rejectionCount.Inc()
		l.sendError(pending.call, logproto.StatusFailed, createOverloadedError("log node=%q has more than %d bytes of reads in flight", node.config.Name, maxReadBytes))
		return
	}
	if !needsBarrier {
		l.enqueueRead(pending)
		return
	}
	l.countRequest()
	pending.arrivalTime, pending.hasBarrier = l.getTime(), true
	// Reads share a round only if it starts after their arrival (I9).
	pending.setRoundPending(true)
	l.replica.handle.StartRead(pending)
}

func (r *read) setRoundPending(isPending bool) {
	if caller, isLocal := r.call.GetLocalContext().(logproto.LocalCaller); isLocal {
		caller.SetRoundPending(isPending)
	}
}

// BeginRound implements multiraft.Read.
func (r *read) BeginRound() { r.setRoundPending(false) }

// FinishRound implements multiraft.Read.
func (r *read) FinishRound(err error) {
	switch l := r.leadership; {
	case err == nil:
		l.enqueueRead(r)
	case errcode.GetCode(err) == errcode.Overloaded:
		l.finishRead(r, nil, err)
	default:
		l.redirectRead(r)
	}
}

// RunTask implements rpc.Task.
func (r *read) RunTask() { r.leadership.executeRead(r) }

func (l *leadership) enqueueRead(pending *read) {
	if !pending.call.RunOnCaller(pending) && !l.reads.pushRead(pending) {
		l.redirectRead(pending)
	}
}

func (l *leadership) runReads() {
	var batch []*read
	for {
		select {
		case <-l.reads.wake:
			batch = l.reads.takeReads(batch, false)
			for _, ready := range batch {
				l.executeRead(ready)
			}
		case <-l.ctx.Done():
			for _, ready := range l.reads.takeReads(nil, true) {
				l.redirectRead(ready)
			}
			return
		}
	}
}

func (l *leadership) executeRead(ready *read) {
	replica, node := l.replica, l.replica.node
	replica.stateMutex.RLock()
	ready.query.Time, ready.query.Log = l.getTime(), replica.handle.GetLogStatus()
	ready.query.Version = replica.versions.GetVersion()
	ready.query.UnloggedDuration = time.Duration(ready.query.Time - replica.header.time)
	reply, err := replica.readMachineLocked(ready.service, &ready.query)
	replica.stateMutex.RUnlock()
	if ready.hasBarrier {
		node.recordBarrier(time.Duration(ready.query.Time - ready.arrivalTime))
	}
	switch {
	case err == nil && reply.Await != nil:
		l.startLongPoll(ready, reply.Await)
	case err == nil && len(reply.Body)+reply.PayloadBytes >= largeReadBytes:
		l.startLargeRead(ready, reply)
	case err != nil || reply.Complete == nil:
		l.finishRead(ready, reply.Body, err)
	default:
		l.completeRead(ready, reply)
	}
}

// readMachineLocked recovers from a panic, because the client would repeat the query on each replica. Read changes no replicated
// state, and releases the machine's own locks with defer. The caller holds stateMutex for reading.
func (r *replica) readMachineLocked(service statemachine.ServiceID, query *statemachine.Query) (_ statemachine.Reply, err error) {
	defer panics.Recover(&err)
	return r.machines[service].Read(query)
}

func (l *leadership) startLongPoll(ready *read, await func(context.Context) []byte) {
	l.replica.node.goroutines.Go(func() {
		if body := await(l.ctx); l.ctx.Err() == nil {
			l.finishRead(ready, body, nil)
		} else {
			l.redirectRead(ready)
		}
	})
}

func (l *leadership) startLargeRead(ready *read, reply statemachine.Reply) {
	node := l.replica.node
	var flow *overload.Flow
	// A local read uses no link. Counting it would double the rate that the flow grows to, and with it the bursts of uploads.
	if reply.IsBackground && ready.call.GetLocalContext() == nil && ready.query.Log.DiskUsage < maxPacedDiskUsage {
		flow = node.config.Controller.GetFlow(overload.ClassFlush)
	}
	node.goroutines.Go(func() {
		ctx, cancel := context.WithCancel(ready.ctx)
		defer cancel()
		defer context.AfterFunc(l.ctx, cancel)()
		_ = flow.AcquireBytesWithin(ctx, reply.PayloadBytes, maxBackgroundDelay) // acquireReadSlot reports the end of ctx.
		switch err := node.acquireReadSlot(ctx, ready.call, reply); {
		case err == nil:
			defer node.releaseReadSlot()
			l.completeRead(ready, reply)
		case l.ctx.Err() != nil:
			l.redirectRead(ready)
		default:
			l.finishRead(ready, nil, err)
		}
	})
}

// acquireReadSlot waits for the connection of call before it takes one of largeReadSlots, so that a slow link delays no
// other caller.
func (n *Node) acquireReadSlot(ctx context.Context, call *rpc.ServerCall, reply statemachine.Reply) error {
	if call.ReserveReply(ctx, len(reply.Body)+reply.PayloadBytes) == nil && ctx.Err() == nil {
		select {
		case n.largeReadSlots <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	return errcode.Errorf(errcode.Unavailable, "log node=%q was sending other replies until the read of %d bytes ended: %v", n.config.Name, reply.PayloadBytes, ctx.Err())
}

func (n *Node) releaseReadSlot() { <-n.largeReadSlots }

func (l *leadership) completeRead(ready *read, reply statemachine.Reply) {
	buffers := &l.replica.node.replyBuffers
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	body, err := l.replica.assembleReply(ready.call, buffer, reply)
	if err != nil && (l.ctx.Err() != nil || errors.Is(err, raftstore.ErrValueUnreadable)) {
		// The replica may have been removed with its entries. The next leader has them, or the rebuilt checkpoint store.
		l.redirectRead(ready)
		return
	}
	l.finishRead(ready, body, err)
}

func (l *leadership) finishRead(ready *read, body []byte, err error) {
	l.replica.node.readBytes.releaseRequest(ready.call)
	if err != nil {
		l.sendError(ready.call, logproto.StatusFailed, err)
	} else {
		l.sendStatus(ready.call, logproto.StatusSucceeded, body)
	}
}

func (l *leadership) redirectRead(pending *read) {
	l.replica.node.readBytes.releaseRequest(pending.call)
	sendReply(pending.call, logproto.ReplyHeader{Status: logproto.StatusNotLeader}, nil)
}
