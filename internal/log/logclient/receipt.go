package logclient

import (
	"context"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReceiptStore keeps the latest receipt of each shard beyond the process.
type ReceiptStore interface {
	// QueueReceipt adds a receipt to the next write, so that the commands of a Raft batch share one. It does not block.
	QueueReceipt(shard statemachine.ShardID, receipt logproto.Receipt)
	// StoreReceipt returns when the command that has receipt may be acknowledged.
	StoreReceipt(shard statemachine.ShardID, receipt logproto.Receipt)
}

func (r *shardRouting) getReceipt() logproto.Receipt {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	return r.receipt
}

// recordReceipt is updateReceipt that also waits for the ReceiptStore.
func (c *Client) recordReceipt(shard statemachine.ShardID, receipt logproto.Receipt, isChecked bool) {
	if receipt.Term == 0 {
		return
	}
	if latest := c.updateReceipt(shard, receipt, isChecked); c.receipts != nil {
		c.receipts.StoreReceipt(shard, latest)
	}
}

// updateReceipt keeps and returns the later receipt of one term. Only a leader that has checked the current receipt, which
// isChecked says, replaces it with one of another term.
func (c *Client) updateReceipt(shard statemachine.ShardID, receipt logproto.Receipt, isChecked bool) logproto.Receipt {
	// A leader of release 7af6b8b or earlier has no ID before its first upload in a history.
	if lastID := c.lastRecordID.Load(); receipt.RecordID == 0 {
		receipt.RecordID = lastID
	} else if isChecked || lastID == 0 {
		c.lastRecordID.Store(receipt.RecordID)
	}
	routing := &c.shards[shard]
	routing.receiptMutex.Lock()
	defer routing.receiptMutex.Unlock()
	if isSameTerm := receipt.Term == routing.receipt.Term; isSameTerm && receipt.Index >= routing.receipt.Index || !isSameTerm && isChecked {
		routing.receipt = receipt
	}
	return routing.receipt
}

// GetReceipt returns the latest receipt of shard.
func (c *Client) GetReceipt(shard statemachine.ShardID) logproto.Receipt {
	return c.shards[shard].getReceipt()
}

// VerifyReceipt returns nil once the leader of shard has accepted receipt, which belongs to another node. A receipt of the
// leader's term needs no request, and any other needs one per route. A refused one has errcode.Unavailable at the deadline.
func (c *Client) VerifyReceipt(ctx context.Context, shard statemachine.ShardID, receipt logproto.Receipt) error {
	if err := c.checkShard(shard); err != nil {
		return err
	}
	routing := &c.shards[shard]
	if leader := routing.leader.Load(); leader != nil && leader.acceptsReceipt(receipt) {
		return nil
	}
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for attemptIndex := 0; ; attemptIndex++ {
		leader := c.prepareAttempt(ctx, shard, attemptIndex)
		if leader == nil {
			return c.createUnavailableError(ctx, shard)
		}
		if leader.acceptsReceipt(receipt) {
			return nil
		}
		probe := c.probeWithReceipt(ctx, leader.path, shard, routing, receipt)
		if stamp := probe.route.Stamp; probe.err == nil && stamp.Term == leader.stamp.Term && stamp.RestoreID == leader.stamp.RestoreID {
			leader.verifiedReceipts.Store(receipt, nil)
			return nil
		}
		if ctx.Err() == nil {
			c.invalidateLeader(shard, leader) // A refusal has the same reply as the end of the leader's term.
		}
	}
}

// acceptsReceipt reports whether the leader has issued receipt, or has accepted it in VerifyReceipt.
func (l *leaderRoute) acceptsReceipt(receipt logproto.Receipt) bool {
	if receipt.Term == l.raftTerm {
		return true
	}
	_, isVerified := l.verifiedReceipts.Load(receipt)
	return isVerified
}

// RestoreReceipts takes the receipts of an earlier process, indexed by shard. It must precede all requests, so that each leader checks
// its receipt. The client then passes each new receipt to store, before it returns the result of that command.
func (c *Client) RestoreReceipts(receipts []logproto.Receipt, store ReceiptStore) {
	for shard := range min(len(receipts), len(c.shards)) {
		c.recordReceipt(statemachine.ShardID(shard), receipts[shard], true)
	}
	c.receipts = store
}
