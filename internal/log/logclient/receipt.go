package logclient

import (
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (r *shardRouting) getReceipt() logproto.Receipt {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	return r.receipt
}

// recordReceipt keeps the later receipt of one term. Only a leader that has checked the current receipt, which isChecked
// says, replaces it with one of another term.
func (c *Client) recordReceipt(shard statemachine.ShardID, receipt logproto.Receipt, isChecked bool) {
	if receipt.Term == 0 {
		return
	}
	// A leader that has started without the object store knows no record.
	if lastID := c.lastRecordID.Load(); receipt.RecordID == 0 {
		receipt.RecordID = lastID
	} else if isChecked || lastID == 0 {
		c.lastRecordID.Store(receipt.RecordID)
	}
	routing := &c.shards[shard]
	routing.receiptMutex.Lock()
	if isSameTerm := receipt.Term == routing.receipt.Term; isSameTerm && receipt.Index >= routing.receipt.Index || !isSameTerm && isChecked {
		routing.receipt = receipt
	}
	routing.receiptMutex.Unlock()
	if c.storeReceipt != nil {
		c.storeReceipt(shard)
	}
}

// GetReceipt returns the latest receipt of shard.
func (c *Client) GetReceipt(shard statemachine.ShardID) logproto.Receipt {
	return c.shards[shard].getReceipt()
}

// RestoreReceipts takes the receipts of an earlier process, indexed by shard. It must precede all requests, so that each leader checks
// its receipt. The client then calls storeReceipt after each new receipt of a shard, before it returns the result of that command.
func (c *Client) RestoreReceipts(receipts []logproto.Receipt, storeReceipt func(statemachine.ShardID)) {
	for shard := range min(len(receipts), len(c.shards)) {
		c.recordReceipt(statemachine.ShardID(shard), receipts[shard], true)
	}
	c.storeReceipt = storeReceipt
}
