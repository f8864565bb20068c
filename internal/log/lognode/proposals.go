package lognode

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/staging"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// queueExpiryInterval is how late a command is rejected if Raft takes no entries. It is below the client's reply margin.
	queueExpiryInterval = 100 * time.Millisecond
	// maxPipelinedEntryCount lets a busy shard fill every batch of its node while replication takes three
	// batch intervals. Later commands stay queued, where a leader without a quorum can still reject them.
	maxPipelinedEntryCount = 3
	// pipelineBytes is the queue size at which an entry is built without waiting for any previous one.
	pipelineBytes = 256 << 10
)

// proposal is a command on its way through the leader: deduplication, admission, an optional delay,
// ordering, the queue, the Raft log, and Apply. One goroutine at a time advances it, but endLeadership may finish it at any step.
type proposal struct {
	// call is the first attempt. It owns command.Body.
	call        *rpc.ServerCall
	service     statemachine.ServiceID
	envelope    logproto.Envelope
	command     statemachine.Command
	arrivalTime statemachine.Time
	// changesStore is the result of statemachine.Service.NeedsCommitRecord for the command as it was sent.
	changesStore bool
	// stagedBody is nil, or command.Body as the followers at the rpc targets holders have it.
	stagedBody *staging.Body
	holders    []string

	// leadership.mutex guards the fields below.

	// replyCall is the latest attempt. It is nil while the proposal is unconfirmed.
	replyCall   *rpc.ServerCall
	release     func()
	enqueueTime statemachine.Time
	delayTimer  *time.Timer
	// isTenantCharged says that the proposal counts for the share of tenant in Node.commandBytes.
	tenant                           string
	isTenantCharged                  bool
	isUrgent, isAppended, isFinished bool
	// confirmationTimer is set while the proposal is unconfirmed, which it became at positionTime.
	confirmationTimer *time.Timer
	positionTime      statemachine.Time
	// receipt is zero until the command is applied, or permanently rejected by its machine.
	receipt logproto.Receipt
}

// submitProposal deduplicates an attempt, and starts the admission of a new command.
func (l *leadership) submitProposal(attempt *proposal) {
	attempt.changesStore = l.replica.node.changesStore(attempt)
	// The read lock spans both lookups: Apply records a result before the proposal leaves l.proposals.
	l.replica.stateMutex.RLock()
	recorded, isApplied := l.replica.results.findResult(getBucketNumber(attempt.envelope.FirstAttemptTime), attempt.envelope.ID)
	isNew := !isApplied && l.registerProposal(attempt)
	if isApplied {
		attempt.receipt = l.replica.getReceiptLocked(l)
	}
	l.replica.stateMutex.RUnlock()
	if isApplied {
		l.replica.node.metrics.duplicateCount.Inc()
		header := logproto.ReplyHeader{Status: recorded.status, Stamp: l.getStamp()}
		l.answerProposal(attempt, attempt.call, header, recorded.payload)
	}
	if isNew {
		l.countRequest()
		if attempt.service == statemachine.ServiceCollections {
			l.replica.handle.CountArrival()
		}
		l.admitProposal(attempt, false)
		if caller, isLocal := attempt.call.GetLocalContext().(logproto.LocalCaller); isLocal {
			caller.AnnounceTime(l.getStamp())
		}
	}
}

// registerProposal returns true if attempt became a new proposal. Otherwise it has been answered, or waits for an earlier attempt.
func (l *leadership) registerProposal(attempt *proposal) bool {
	node, now := l.replica.node, l.getTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rejections.expireBuckets(now)
	rejection, isRejected := l.rejections.findResult(getBucketNumber(attempt.envelope.FirstAttemptTime), attempt.envelope.ID)
	switch earlier := l.proposals[attempt.envelope.ID]; {
	case l.proposals == nil:
		sendReply(attempt.call, logproto.ReplyHeader{Status: logproto.StatusNotLeader}, nil)
	case earlier != nil && getBucketNumber(earlier.envelope.FirstAttemptTime) != getBucketNumber(attempt.envelope.FirstAttemptTime):
		// The next retry would not find the result of earlier. Its position expires, because its client cannot confirm it.
		l.sendStatus(attempt.call, logproto.StatusStaleEnvelope, nil)
	case earlier != nil && earlier.confirmationTimer != nil:
		earlier.replyCall = attempt.call
		l.resolveUnconfirmedLocked(earlier, &attempt.envelope)
	case earlier != nil:
		node.metrics.duplicateCount.Inc()
		l.sendStatus(earlier.replyCall, logproto.StatusAmbiguous, nil)
		earlier.replyCall = attempt.call
	case attempt.envelope.Deadline.Term != l.getStampTerm() || attempt.envelope.Deadline.RestoreID != l.replica.restoreID ||
		now >= attempt.envelope.Deadline.Time ||
		getBucketNumber(attempt.envelope.FirstAttemptTime) < getFirstLiveBucket(now):
		l.sendStatus(attempt.call, logproto.StatusStaleEnvelope, nil)
	case isRejected:
		node.metrics.duplicateCount.Inc()
		attempt.receipt = l.replica.getReceiptLocked(l)
		l.answerProposal(attempt, attempt.call, logproto.ReplyHeader{Status: logproto.StatusRejected, Stamp: l.getStamp()}, rejection.payload)
	case attempt.envelope.Order.Action == logproto.ActionWithdraw:
		l.rejections.recordResult(getBucketNumber(attempt.envelope.FirstAttemptTime), attempt.envelope.ID, nil, errWithdrawn)
		l.sendError(attempt.call, logproto.StatusRejected, errWithdrawn)
	case attempt.envelope.Order.Action != logproto.ActionPropose:
		l.sendStatus(attempt.call, logproto.StatusStaleEnvelope, nil)
	case !node.commandBytes.reserveRequest(attempt.call):
		node.metrics.rejectionCount.Inc()
		l.sendError(attempt.call, logproto.StatusRejected, createOverloadedError("log node=%q has more than %d bytes of commands in flight", node.config.Name, maxCommandBytes))
	default:
		attempt.replyCall, attempt.arrivalTime = attempt.call, now
		l.proposals[attempt.envelope.ID] = attempt
		return true
	}
	return false
}

func (l *leadership) enqueueProposalLocked(pending *proposal) {
	pending.enqueueTime = l.getTime()
	index := len(l.queue)
	for ; pending.isUrgent && index > 0 && !l.queue[index-1].isUrgent; index-- {
		pending.enqueueTime = l.queue[index-1].enqueueTime // The head of the queue keeps the oldest time.
	}
	l.queue = slices.Insert(l.queue, index, pending)
	l.queuedBytes += len(pending.command.Body)
	l.requestEntryLocked()
	if l.expiryTimer == nil {
		l.expiryTimer = time.AfterFunc(queueExpiryInterval, l.expireQueue)
	}
}

// isEntryDueLocked lets small commands accumulate while earlier entries are in flight, because most of
// an entry's cost is its frames and syncs. Unless the node pays for those anyway, each entry in flight asks for one more
// command in the next.
func (l *leadership) isEntryDueLocked() bool {
	minCommandCount := 1
	if l.unappliedEntryCount > 0 && !l.replica.handle.IsPaced() {
		minCommandCount += l.unappliedEntryCount
	}
	return len(l.queue) >= minCommandCount && l.unappliedEntryCount < maxPipelinedEntryCount || l.queuedBytes >= pipelineBytes
}

func (l *leadership) requestEntryLocked() {
	if l.isEntryDueLocked() {
		l.replica.handle.NotifyProposal()
	}
}

// expireQueue answers expired commands while Raft takes no entries, which turns unknown outcomes into rejections.
func (l *leadership) expireQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rejectExpiredLocked(l.getTime())
	l.expiryTimer = nil
	if len(l.queue) > 0 {
		l.expiryTimer = time.AfterFunc(queueExpiryInterval, l.expireQueue)
	}
}

func (l *leadership) rejectExpiredLocked(now statemachine.Time) {
	l.queue = slices.DeleteFunc(l.queue, func(pending *proposal) bool {
		if now >= pending.envelope.Deadline.Time {
			l.rejectProposalLocked(pending, errcode.Errorf(errcode.Unavailable, "shard=%d could not replicate the request before its deadline", l.replica.handle.GetGroup()))
		}
		if pending.isFinished {
			l.queuedBytes -= len(pending.command.Body)
		}
		return pending.isFinished
	})
}

// buildEntry encodes the head of the queue. This is the deadline check that I2 relies on: the entry's
// position in the log is already fixed, so a pause after the check cannot let a later command overtake.
func (l *leadership) buildEntry() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.getTime() // Under the mutex, it follows the admission of every queued command.
	if l.rejectExpiredLocked(now); !l.isEntryDueLocked() {
		return nil
	}
	commandCount, entryBytes := 0, maxShardHeaderBytes
	for _, pending := range l.queue {
		commandBytes := maxCommandOverheadBytes + len(pending.command.Body)
		if commandCount > 0 && entryBytes+commandBytes > targetEntryBytes {
			break
		}
		commandCount, entryBytes = commandCount+1, entryBytes+commandBytes
	}
	node := l.replica.node
	entry := appendShardHeader(slices.Grow(node.entryBuffer, entryBytes), shardHeader{time: now, shardCount: int(node.shardCount.Load())})
	for _, pending := range l.queue[:commandCount] {
		pending.isAppended = true
		l.queuedBytes -= len(pending.command.Body)
		entry = appendLoggedCommand(entry, loggedCommand{
			id: pending.envelope.ID, bucket: getBucketNumber(pending.envelope.FirstAttemptTime),
			service: pending.service, kind: pending.command.Kind, body: pending.command.Body,
		})
		node.elider.AddBody(pending.stagedBody, len(entry)-len(pending.command.Body), pending.holders)
	}
	l.queue = slices.Delete(l.queue, 0, commandCount)
	l.unappliedEntryCount++
	l.requestEntryLocked()
	l.replica.node.metrics.entryCount.Inc()
	return entry
}

// completeProposals answers the commands of an applied entry.
func (l *leadership) completeProposals(commands []appliedCommand, receipt logproto.Receipt) {
	stamp := l.getStamp()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unappliedEntryCount--
	l.requestEntryLocked()
	for _, applied := range commands {
		if pending := l.proposals[applied.id]; pending != nil {
			l.replica.node.metrics.proposalSeconds.Observe(time.Duration(stamp.Time - pending.arrivalTime).Seconds())
			pending.receipt = receipt
			l.finishProposalLocked(pending, logproto.ReplyHeader{Status: applied.result.status, Stamp: stamp}, applied.result.payload)
			// An unappended proposal, whose command came from an earlier leader, may still be in its admission.
			if pending.isAppended {
				pending.call.ReleaseBody()
			}
		}
	}
}

func (l *leadership) rejectProposalLocked(pending *proposal, err error) {
	l.replica.node.metrics.rejectionCount.Inc()
	if logproto.IsRejectionPermanent(err) {
		l.rejections.recordResult(getBucketNumber(pending.envelope.FirstAttemptTime), pending.envelope.ID, nil, err)
	}
	l.finishProposalLocked(pending, logproto.ReplyHeader{Status: logproto.StatusRejected, Stamp: l.getStamp()}, errcode.AppendError(nil, err))
}

// finishProposalLocked releases everything that pending holds and answers it, unless that has been done.
func (l *leadership) finishProposalLocked(pending *proposal, header logproto.ReplyHeader, payload []byte) {
	if pending.isFinished {
		return
	}
	pending.isFinished = true
	delete(l.proposals, pending.envelope.ID)
	l.replica.node.commandBytes.releaseRequest(pending.call)
	if pending.delayTimer != nil {
		pending.delayTimer.Stop()
	}
	l.releaseTenantChargeLocked(pending)
	if pending.release != nil {
		pending.release()
	}
	if pending.replyCall != nil {
		l.answerProposal(pending, pending.replyCall, header, payload)
	}
}
