package lognode

import (
	"bytes"
	"slices"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func (l *leadership) createReceipt(index statemachine.RaftIndex) logproto.Receipt {
	return logproto.Receipt{Term: l.term, Index: uint64(index), RecordID: l.replica.handle.GetRecordID()}
}

func (n *Node) changesStore(p *proposal) bool {
	for index := range n.config.Services {
		if service := &n.config.Services[index]; service.ID == p.service {
			return service.NeedsCommitRecord != nil && service.NeedsCommitRecord(p.command.Kind, p.command.Body)
		}
	}
	return false
}

// needsCommitRecord applies Config.SyncsCommitRecords, and covers the time after a start in which no voter uploads.
// Membership is exempt, so that placement continues in an outage of the object store.
func (l *leadership) needsCommitRecord(p *proposal) bool {
	n := l.replica.node
	return (n.config.SyncsCommitRecords || l.replica.handle.NeedsFirstRecord()) && p.service != statemachine.ServiceMembership &&
		!slices.ContainsFunc(n.config.Services, func(service statemachine.Service) bool {
			return service.ID == p.service && slices.Contains(service.RepeatableKinds, p.command.Kind)
		})
}

// answerProposal treats a refusal like a success if it has a receipt. It depends on earlier entries, and a client may
// infer from it that an earlier request was applied.
func (l *leadership) answerProposal(p *proposal, call *rpc.ServerCall, header logproto.ReplyHeader, payload []byte) {
	receipt, needsReceipt := p.receipt, p.envelope.NeedsReceipt
	isOutcome := header.Status == logproto.StatusSucceeded || header.Status == logproto.StatusFailed ||
		header.Status == logproto.StatusRejected && receipt.Term != 0
	var waitForRecord func(raftgroup.Position) bool
	switch {
	case isOutcome && p.changesStore:
		waitForRecord = l.replica.handle.WaitUntilRecordedByAnyMember
	case !isOutcome || !l.needsCommitRecord(p):
		sendResult(call, header, receipt, needsReceipt, payload)
		return
	case l.replica.node.config.SyncsCommitRecords:
		waitForRecord = l.replica.handle.WaitUntilRecorded
	default:
		waitForRecord = l.replica.handle.WaitForFirstRecord
	}
	go l.sendRecordedResult(waitForRecord, call, header, receipt, needsReceipt, bytes.Clone(payload))
}

func (l *leadership) sendRecordedResult(
	waitForRecord func(raftgroup.Position) bool,
	call *rpc.ServerCall, header logproto.ReplyHeader, receipt logproto.Receipt, needsReceipt bool, payload []byte,
) {
	if receipt.Term != 0 && waitForRecord(rollback.Receipt(receipt).GetEntry()) {
		sendResult(call, header, receipt, needsReceipt, payload)
	} else {
		l.sendStatus(call, logproto.StatusAmbiguous, nil)
	}
}

// sendResult is sendReply with receipt, if the command has one and the client has asked for it.
func sendResult(
	call *rpc.ServerCall, header logproto.ReplyHeader, receipt logproto.Receipt, needsReceipt bool, payload []byte,
) {
	if !needsReceipt || receipt.Term == 0 {
		sendReply(call, header, payload)
		return
	}
	if caller, isLocal := call.GetLocalContext().(logproto.LocalCaller); isLocal {
		caller.AnnounceReceipt(header.Stamp, receipt)
	}
	var buffer [logproto.ReplyHeaderBytes + logproto.ReceiptBytes + 1]byte
	appliedHeader := logproto.ReplyHeader{Status: logproto.StatusApplied, Stamp: header.Stamp}
	prefix := logproto.AppendReceipt(logproto.AppendReplyHeader(buffer[:0], appliedHeader), receipt)
	call.Reply(nil, append(prefix, byte(header.Status)), payload)
}
