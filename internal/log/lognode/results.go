package lognode

import (
	"bytes"
	"slices"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func (l *leadership) createReceipt(index statemachine.RaftIndex) logproto.Receipt {
	return logproto.Receipt{Term: l.term, Index: uint64(index), RecordID: l.replica.handle.GetRecordID()}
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
	if !isOutcome || !l.needsCommitRecord(p) {
		sendResult(call, header, receipt, needsReceipt, payload)
		return
	}
	go l.sendRecordedResult(call, header, receipt, needsReceipt, bytes.Clone(payload))
}

func (l *leadership) sendRecordedResult(
	call *rpc.ServerCall, header logproto.ReplyHeader, receipt logproto.Receipt, needsReceipt bool, payload []byte,
) {
	waitForRecord := l.replica.handle.WaitForFirstRecord
	if l.replica.node.config.SyncsCommitRecords {
		waitForRecord = l.replica.handle.WaitUntilRecorded
	}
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
