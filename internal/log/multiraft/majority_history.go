package multiraft

import (
	"maps"
	"slices"
	"sort"
)

// Voters that ran on earlier copies of their disks can elect a leader that lacks a committed entry. When they return to their latest
// disks, any replica that has followed that leader would win the next election, and truncate the entry.
//
// Invariant: no replica is confirmed while it belongs to a majority whose last entries another log has skipped. It then keeps
// its log and its term, so every further poll and start finds the same, until the operator empties the other replica.

// logGap is the change of the term in which a log has skipped an entry. It is zero if there is none.
type logGap struct {
	Change termChange
	// IsCommitted describes the first entry of Change.NextTerm.
	IsCommitted bool `cbor:",omitempty"`
}

// contradictsVoter reports whether the gap has skipped the last entry of voter. In Raft that never holds for a majority:
// a majority has stored Change.NextTerm before its first entry exists, and stores that entry before it is committed.
func (g logGap) contradictsVoter(voter replicaSummary) bool {
	return g.Change.skipsEntry(voter.LastEntry) && (g.IsCommitted || voter.Term < g.Change.NextTerm)
}

// findGap returns where this replica's log has skipped entry. It includes uncommitted entries, because a crash loses the commit index.
func (r *Replica) findGap(entry logPosition) logGap {
	for _, change := range *r.termChanges.Load() {
		if change.skipsEntry(entry) {
			return logGap{change, true}
		}
	}
	index := r.log.firstIndex + uint64(sort.Search(len(r.log.slots), func(i int) bool { return r.log.slots[i].term > entry.Term }))
	change := termChange{logPosition{Term: r.log.getTerm(index - 1), Index: index - 1}, r.log.getTerm(index)}
	if change.LastEntry.Term == 0 || !change.skipsEntry(entry) {
		return logGap{}
	}
	return logGap{change, index <= r.commitIndex}
}

// listContradictingNodes returns the nodes whose logs have skipped the last entries of a majority that includes this replica,
// and this node if its log has skipped those of any majority. The latter protects voters that run an earlier release.
func (r *Replica) listContradictingNodes() (names []string) {
	ownName, answers := r.session.config.Node.Name, maps.Clone(r.restart.round.answers)
	answers[ownName] = replicaSummary{ReplicaID: r.id, Term: r.term, LastEntry: r.getLastEntry(), Config: r.getCommittedConfig()}
	// The voters are those that holder knows, because the other history may have changed the configuration.
	contradictsMajority := func(gap logGap, holder replicaSummary) bool {
		return gap.contradictsVoter(holder) && holder.Config.HasMajority(func(m member) bool {
			return answers[m.Name].ReplicaID == m.ReplicaID && gap.contradictsVoter(answers[m.Name])
		})
	}
	for name, answer := range r.restart.round.answers {
		if contradictsMajority(answer.Gap, answers[ownName]) {
			names = append(names, name)
		}
		if contradictsMajority(r.findGap(answer.LastEntry), answer) {
			names = append(names, ownName)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkMajorityHistory updates and returns restartState.contradictsMajority after a complete round.
func (r *Replica) checkMajorityHistory() bool {
	names := r.listContradictingNodes()
	if len(names) > 0 && !r.restart.contradictsMajority {
		r.session.logger.Error("a replica has followed rolled-back disks, and would erase entries that a majority of the voters has",
			"group", r.group, "nodes_to_empty", names, "last_entry", r.getLastEntry(), "remedy", "see docs/log.md, Returning to the latest disks")
	}
	r.restart.contradictsMajority = len(names) > 0
	return r.restart.contradictsMajority
}

// checkCommittedHistory excludes a replica that returns to its latest disk alone, if it has committed a skipped entry or
// isInSkippedMajority. conflictsWithCommittedEntries misses the former if the leader sends a snapshot instead of entries.
func (r *Replica) checkCommittedHistory(answers map[string]replicaSummary) {
	for name, answer := range answers {
		skipsCommittedEntry := answer.Gap.IsCommitted && answer.Gap.Change.skipsEntry(logPosition{Term: r.log.getTerm(r.commitIndex), Index: r.commitIndex})
		if skipsCommittedEntry || r.isInSkippedMajority(answer) {
			r.markDiverged(name)
			return
		}
	}
}

// checkRemovedHistory reports whether a removed replica must keep its log, because the history that removed it has lost entries.
// It needs no complete round, because a snapshot for a later replica of this node does not wait for one.
func (r *Replica) checkRemovedHistory() bool {
	r.checkCommittedHistory(r.restart.round.answers)
	isOtherNode := func(name string) bool { return name != r.session.config.Node.Name }
	return r.restart.holdsLostEntries || slices.ContainsFunc(r.listContradictingNodes(), isOtherNode)
}
