package rollback

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// Checker compares one replica's log with the recorded entries and with the answers to its polls. It belongs to a
// replica ID, so it outlasts a snapshot. Its state is not stored: every start finds the same again.
// The zero value is ready for use. It is not safe for concurrent use.
//
// Voters that ran on earlier copies of their disks can elect a leader that lacks a committed entry. When they return to
// their latest disks, any replica that has followed that leader would win the next election, and truncate the entry.
// So no replica is confirmed while it belongs to a majority whose last entries another log has skipped. It then keeps
// its log and its term, until the operator empties the other replica.
type Checker struct {
	// lacksHolder is set if no member has the last recorded entry, or none need have the last acknowledged one.
	lacksHolder bool
	// skipsRecordedEntry is set if this replica has continued without a recorded entry.
	skipsRecordedEntry bool
	// holdsLostEntries is set if this replica has committed entries that its leader lacks.
	holdsLostEntries bool
	// contradictsMajority is the result of the last complete round.
	contradictsMajority bool
	// lastAnsweredEntry is the latest last entry of any answer.
	lastAnsweredEntry raftgroup.Position
	polledReceipts    []Receipt
	// ownSkips holds this replica's records since the start. The slice is immutable.
	ownSkips SkipRecords
}

// Answer describes a member's replica.
type Answer struct {
	ReplicaID, Term uint64
	LastEntry       raftgroup.Position
	// Config is as of the replica's commit index.
	Config raftgroup.Config
	// Gap is where its log has skipped the last entry of the polling replica. SkipRecords accompanies it.
	Gap         Gap
	SkipRecords SkipRecords
}

// Round is a replica and the answers to its current poll.
type Round struct {
	NodeName string
	Log      Log
	// Own describes the polling replica, with the skip records that its node has stored.
	Own Answer
	// Answers is keyed by node name.
	Answers map[string]Answer
}

// HasLoss reports whether the replica reports a rollback.
func (c *Checker) HasLoss() bool { return c.lacksHolder || c.contradictsMajority || c.IsDiverged() }

// IsDiverged reports whether the replica must take no part in Raft.
func (c *Checker) IsDiverged() bool { return c.skipsRecordedEntry || c.holdsLostEntries }

// HoldsLostEntries reports whether the replica may be the last one with some committed entries. It is then neither
// destroyed nor replaced by a snapshot.
func (c *Checker) HoldsLostEntries() bool { return c.holdsLostEntries }

// LacksRecordedEntry reports whether the replica has a loss that a new history would accept.
func (c *Checker) LacksRecordedEntry() bool { return c.lacksHolder || c.skipsRecordedEntry }

// ObserveHistory discards the conclusions from records and receipts, because a new history has started.
func (c *Checker) ObserveHistory() {
	c.lacksHolder, c.skipsRecordedEntry, c.polledReceipts = false, false, nil
}

// ObserveCatchUp says that the confirmed replica has reached its vote floor, and so the recorded entries.
func (c *Checker) ObserveCatchUp() { c.lacksHolder = false }

// ObserveLastEntry takes the last entry of an answer.
func (c *Checker) ObserveLastEntry(entry raftgroup.Position) {
	c.lastAnsweredEntry = raftgroup.SelectLaterPosition(c.lastAnsweredEntry, entry)
}

// HasSeenHolder reports whether the replica's log, which ends at lastEntry, or any answer so far reaches recorded.
func (c *Checker) HasSeenHolder(lastEntry raftgroup.Position, recorded RecordedEntries) bool {
	return c.GetLastKnownEntry(lastEntry).CompareTo(recorded.GetLast()) >= 0
}

// GetLastKnownEntry returns the later of the replica's lastEntry and the last entries of all answers so far.
func (c *Checker) GetLastKnownEntry(lastEntry raftgroup.Position) raftgroup.Position {
	return raftgroup.SelectLaterPosition(lastEntry, c.lastAnsweredEntry)
}

// ObserveLostEntry takes a result of Log.FindLostEntry for a replica that takes no part in Raft. Its polls pass the
// entry on as a receipt, because running members do not read the records again.
func (c *Checker) ObserveLostEntry(entry raftgroup.Position, recordID uint64) {
	c.skipsRecordedEntry = true
	c.ObserveReceipt(Receipt{Term: entry.Term, Index: entry.Index, RecordID: recordID})
}

// getLastEntry returns the latest last entry of the polling replica and the answers.
func (r Round) getLastEntry() raftgroup.Position {
	last := r.Log.LastEntry
	for _, answer := range r.Answers {
		last = raftgroup.SelectLaterPosition(last, answer.LastEntry)
	}
	return last
}

// CheckRecordedEntries takes a complete round, in which some log must reach the last recorded entry.
func (c *Checker) CheckRecordedEntries(round Round, recorded RecordedEntries) {
	c.lacksHolder = round.getLastEntry().CompareTo(recorded.GetLast()) < 0
}

// ObserveRolledBackMajority takes a result of Detector.IsMajorityRolledBack, after CheckRecordedEntries of that round.
func (c *Checker) ObserveRolledBackMajority() { c.lacksHolder = true }

// CheckMajorityHistory takes a complete round of an unconfirmed replica. It returns the nodes that the operator must
// empty, and whether the previous round had none.
func (c *Checker) CheckMajorityHistory(round Round) (nodesToEmpty []string, isNew bool) {
	nodesToEmpty = round.listContradictingNodes()
	isNew = len(nodesToEmpty) > 0 && !c.contradictsMajority
	c.contradictsMajority = len(nodesToEmpty) > 0
	return nodesToEmpty, isNew
}

// IsContradictedByOtherNode reports whether another log has skipped the last entries of a majority that includes the
// polling replica. It needs no complete round.
func (r Round) IsContradictedByOtherNode() bool {
	return slices.ContainsFunc(r.listContradictingNodes(), func(name string) bool { return name != r.NodeName })
}

// contradictsVoter reports whether the gap has skipped the last entry of voter. In Raft that never holds for a
// majority: one has stored Change.NextTerm before its first entry exists, and stores that entry before it is committed.
func (g Gap) contradictsVoter(voter Answer) bool {
	return g.Change.skipsEntry(voter.LastEntry) && (g.IsCommitted || voter.Term < g.Change.NextTerm)
}

// listContradictingNodes returns the nodes whose logs have skipped the last entries of a majority that includes the
// polling replica, and the polling node if its log has skipped those of any majority.
func (r Round) listContradictingNodes() (names []string) {
	answers := map[string]Answer{r.NodeName: r.Own}
	maps.Copy(answers, r.Answers)
	// The voters are those that holder knows, because the other log may have changed the configuration.
	contradictsMajority := func(gap Gap, holder Answer) bool {
		return gap.contradictsVoter(holder) && holder.Config.HasMajority(func(m raftgroup.Member) bool {
			return answers[m.Name].ReplicaID == m.ReplicaID && gap.contradictsVoter(answers[m.Name])
		})
	}
	for name, answer := range r.Answers {
		if contradictsMajority(answer.Gap, r.Own) {
			names = append(names, name)
		}
		if contradictsMajority(r.Log.FindGap(answer.LastEntry), answer) {
			names = append(names, r.NodeName)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindReplacingNode returns a node whose log has skipped an entry that the polling replica has committed, or that a
// majority has held. A comparison of appended entries misses the former if the leader sends a snapshot instead.
func (r Round) FindReplacingNode() (name string, isFound bool) {
	committedEntry := r.Log.getPosition(r.Log.CommitIndex)
	for name, answer := range r.Answers {
		if answer.Gap.IsCommitted && answer.Gap.Change.skipsEntry(committedEntry) || r.isInSkippedMajority(answer) {
			return name, true
		}
	}
	return "", false
}

// ObserveReplacedEntries says that another log has replaced committed entries of this replica. It returns true once.
func (c *Checker) ObserveReplacedEntries() (isNew bool) {
	isNew, c.holdsLostEntries = !c.holdsLostEntries, true
	return isNew
}
