package rollback

import (
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// The commit records lack the entries since their last upload. A process that outlives a rollback still knows those: a
// client keeps the receipt of its last write, and a replica reports one in its poll answers. A receipt that a replica's
// log contradicts counts as a commit record, unless a loss of its shard was accepted since.

// maxPolledReceiptCount bounds what one replica adds to a poll request.
const maxPolledReceiptCount = 4

// Receipt names an entry that was committed in its own term.
type Receipt struct {
	Term, Index uint64
	// RecordID is the ID of a record that existed before the receipt. The receipt is void unless that record belongs
	// to the latest history, or is among the shard's Point.RecordIDs.
	RecordID uint64
}

// GetEntry returns the position of the entry.
func (r Receipt) GetEntry() raftgroup.Position {
	return raftgroup.Position{Term: r.Term, Index: r.Index}
}

// ObserveReceipt keeps the latest receipt of each of the last maxPolledReceiptCount terms that polls have brought.
func (c *Checker) ObserveReceipt(receipt Receipt) {
	receipts := c.polledReceipts
	switch index := slices.IndexFunc(receipts, func(other Receipt) bool { return other.Term == receipt.Term }); {
	case receipt.RecordID == 0:
	case index < 0:
		c.polledReceipts = append(receipts[max(0, len(receipts)+1-maxPolledReceiptCount):], receipt)
	case receipt.Index > receipts[index].Index:
		receipts[index] = receipt
	}
}

// ListReceipts returns a copy of the observed receipts, which the replica checks and passes on in its poll requests.
func (c *Checker) ListReceipts() []Receipt { return slices.Clone(c.polledReceipts) }
