package logclient

import (
	"github.com/nerola/logvec/internal/log/logproto"
)

func (r *shardRouting) getReceipt() logproto.Receipt {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	return r.receipt
}

// recordReceipt keeps the later receipt of one term. Only a leader that has checked the current receipt, which isChecked
// says, replaces it with one of another term.
func (c *Client) recordReceipt(routing *shardRouting, receipt logproto.Receipt, isChecked bool) {
	if receipt.Term == 0 {
		return
	}
	// A leader that has started without the object store knows no record.
	if lastID := c.lastRecordID.Load(); receipt.RecordID == 0 {
		receipt.RecordID = lastID
	} else if isChecked || lastID == 0 {
		c.lastRecordID.Store(receipt.RecordID)
	}
	routing.receiptMutex.Lock()
	defer routing.receiptMutex.Unlock()
	if isSameTerm := receipt.Term == routing.receipt.Term; isSameTerm && receipt.Index >= routing.receipt.Index || !isSameTerm && isChecked {
		routing.receipt = receipt
	}
}

// GetReceipts returns the latest receipts, indexed by shard.
func (c *Client) GetReceipts() []logproto.Receipt {
	receipts := make([]logproto.Receipt, len(c.shards))
	for shard := range c.shards {
		receipts[shard] = c.shards[shard].getReceipt()
	}
	return receipts
}

// RestoreReceipts takes the result of GetReceipts in an earlier process. It must precede all requests, so that each leader checks its receipt.
func (c *Client) RestoreReceipts(receipts []logproto.Receipt) {
	for shard := range min(len(receipts), len(c.shards)) {
		c.recordReceipt(&c.shards[shard], receipts[shard], true)
	}
}
