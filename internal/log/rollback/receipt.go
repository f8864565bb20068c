package rollback

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/statemachine"
)

// The commit records lack the entries since their last upload. A process that outlives a rollback still knows those: a
// client keeps the receipt of its last write, and a replica reports one in its poll answers. A receipt that a replica's
// log contradicts counts as a commit record, unless a loss of its shard was accepted since.

// maxPolledReceiptCount bounds what one replica adds to a poll request.
const maxPolledReceiptCount = 4

// Receipt names an entry that was committed in its own term.
type Receipt struct {
	Term, Index uint64
	// RecordID identifies the history of the receipt. The receipt is void unless the ID is among the result of
	// listRecordIDs for the latest history, or among the shard's Point.RecordIDs.
	RecordID uint64
}

// getFallbackRecordID returns the Receipt.RecordID of a node that knows no object of history with an ID. The random ID of
// an object is preferred: release 7af6b8b accepts only those, and a bucket that returns to a copy repeats history numbers.
func getFallbackRecordID(history statemachine.HistoryNumber) uint64 {
	return math.MaxUint64 - uint64(history)
}

// listRecordIDs returns each known Receipt.RecordID of l.History, in the order of preference. A history object is first,
// because it is never overwritten.
func (l *Listing) listRecordIDs() (recordIDs []uint64) {
	for _, record := range l.Records {
		if record.id != 0 {
			recordIDs = append(recordIDs, record.id)
		}
	}
	return append(recordIDs, getFallbackRecordID(l.History))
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
