package multiraft

import (
	"context"
	"slices"
)

// The commit records lack the entries since their last upload. A process that outlives a rollback still knows those: a client
// keeps the receipt of its last write, and a replica reports one in its poll answers. A receipt that a replica's history
// contradicts counts as a commit record, unless the operator has accepted the loss since.

// maxTermChangeCount bounds replicaState.TermChanges.
const maxTermChangeCount = 32

// An election raises the term by less than minRestartTermIncrease, unless a majority has restarted (generateUniqueTerm).
const minRestartTermIncrease = 100

// maxPolledReceiptCount bounds what one replica adds to a poll request.
const maxPolledReceiptCount = 4

// Receipt names an entry that was committed in its own term.
type Receipt struct {
	Term, Index uint64
	// RecordID is the ID of a commit record that existed before the receipt. Deleting that record voids the receipt, as does 0.
	RecordID uint64
}

func (r Receipt) getEntry() logPosition { return logPosition{Term: r.Term, Index: r.Index} }

// termChange says that the committed entry after LastEntry has NextTerm. It outlasts the truncation of both entries.
type termChange struct {
	LastEntry logPosition `cbor:"1,keyasint"`
	NextTerm  uint64      `cbor:"2,keyasint"`
}

func (c termChange) skipsEntry(entry logPosition) bool {
	return c.LastEntry.CompareTo(entry) < 0 && entry.Term < c.NextTerm
}

// appendTermChange returns a new slice. At maxTermChangeCount it drops a change of the older half, if possible not
// the restart of a majority, because that is where a rollback skips entries.
func appendTermChange(changes []termChange, added termChange) []termChange {
	changes = append(slices.Clip(changes), added)
	if len(changes) <= maxTermChangeCount {
		return changes
	}
	isElection := func(c termChange) bool { return c.NextTerm-c.LastEntry.Term < minRestartTermIncrease }
	index := max(0, slices.IndexFunc(changes[:maxTermChangeCount/2], isElection))
	return slices.Delete(changes, index, index+1)
}

// recordTermChange precedes the application of the first entry of nextTerm.
func (r *Replica) recordTermChange(nextTerm uint64) {
	r.termChanges.Store(new(appendTermChange(*r.termChanges.Load(), termChange{logPosition{Term: r.appliedTerm, Index: r.appliedIndex}, nextTerm})))
	r.stopIfRecordedEntryIsLost()
	r.checkPolledReceipts()
}

// addPolledReceipt keeps the latest receipt of each of the last maxPolledReceiptCount terms that polls have brought.
func (r *Replica) addPolledReceipt(receipt Receipt) {
	receipts := r.restart.polledReceipts
	switch i := slices.IndexFunc(receipts, func(other Receipt) bool { return other.Term == receipt.Term }); {
	case receipt.RecordID == 0:
	case i < 0:
		r.restart.polledReceipts = append(receipts[max(0, len(receipts)+1-maxPolledReceiptCount):], receipt)
	case receipt.Index > receipts[i].Index:
		receipts[i] = receipt
	}
}

func (r *Replica) checkPolledReceipts() {
	for _, receipt := range r.restart.polledReceipts {
		r.CheckReceipt(receipt)
	}
}

// hasSkippedEntry reports whether the applied entries have reached a later term without entry.
func (r *Replica) hasSkippedEntry(entry logPosition) bool {
	return slices.ContainsFunc(*r.termChanges.Load(), func(change termChange) bool { return change.skipsEntry(entry) })
}

// GetRecordID returns the Receipt.RecordID for an entry that this replica has applied.
func (r *Replica) GetRecordID() uint64 { return r.session.recorder.storedID.Load() }

// captureReceipt returns the last applied entry if that has the current term, and otherwise zero.
func (r *Replica) captureReceipt() Receipt {
	if r.appliedTerm != r.term || r.restart.isExcludedFromRaft() {
		return Receipt{}
	}
	return Receipt{r.appliedTerm, r.appliedIndex, r.GetRecordID()}
}

// CheckReceipt returns false if the replica must not serve the holder of receipt, because it has skipped the entry or leads
// an earlier term. The node then verifies the receipt in the background, and stops if the entry is lost.
func (r *Replica) CheckReceipt(receipt Receipt) bool {
	status := r.GetStatus()
	lacksEntry := r.hasSkippedEntry(receipt.getEntry()) || status.IsLeader && status.Term < receipt.Term
	if !lacksEntry || receipt.RecordID == 0 {
		return true
	}
	_, isVoid := r.session.recorder.deletedIDs.Load(receipt.RecordID)
	if !isVoid {
		r.unverifiedReceipt.Store(&receipt)
	}
	return isVoid
}

// verifyReceipts adds the unverified receipts whose records still exist to ownPoints and verifiedEntries.
func (c *commitRecorder) verifyReceipts(ctx context.Context) error {
	receipts := map[*Replica]*Receipt{}
	for _, r := range *c.session.host.replicas.Load() {
		if receipt := r.unverifiedReceipt.Load(); receipt != nil {
			receipts[r] = receipt
		}
	}
	if len(receipts) == 0 {
		return nil
	}
	records, err := c.readRecords(ctx, func([]storedRecord) {})
	for r, receipt := range receipts {
		hasRecord := slices.ContainsFunc(records, func(record storedRecord) bool { return record.id == receipt.RecordID })
		if !hasRecord && err != nil {
			continue
		}
		if r.unverifiedReceipt.CompareAndSwap(receipt, nil); !hasRecord {
			c.deletedIDs.Store(receipt.RecordID, true)
			continue
		}
		point := commitPoint{Entry: receipt.getEntry()}
		if r.hasSkippedEntry(point.Entry) {
			point.LostEntry = point.Entry
		}
		c.verifiedEntries[r.group] = point.Entry
		c.needsUpload = c.ownPoints.mergePoints(commitPoints{r.group: point}) || c.needsUpload
	}
	return err
}
