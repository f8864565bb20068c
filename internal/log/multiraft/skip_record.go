package multiraft

import (
	"slices"

	"github.com/nerola/logvec/internal/statemachine"
)

// checkMajorityHistory needs the latest disks of a majority in one round. A disk that returns alone equals that of a deposed leader,
// so its replica is truncated or destroyed. It first leaves a skipRecord on its node and on those that it polls, so that it still
// counts when the other disks return. The replica that completes a majority keeps its log, as does each later one.

// skipRecord says that a replica had a term below NextTerm, after the leader of NextTerm had skipped its last entry.
// So that disk has not voted for the leader. Without a rollback, this never holds for a majority.
type skipRecord struct {
	ReplicaID uint64 `cbor:"1,keyasint"`
	NextTerm  uint64 `cbor:"2,keyasint"`
}

// addSkipRecords keeps as many records of group as a replica keeps changes of the term, and starts a checkpoint if one is new.
func (poller *poller) addSkipRecords(group statemachine.ShardID, records ...skipRecord) {
	for _, record := range records {
		if known := poller.skipRecords[group]; !slices.Contains(known, record) {
			poller.skipRecords[group] = append(slices.Clip(known[max(0, len(known)+1-maxTermChangeCount):]), record)
			poller.session.checkpointer.wakeSignal.send()
		}
	}
}

// recordOwnSkip adds the record that gap proves for an unconfirmed replica, and reports whether its requests have lacked it so far.
func (r *Replica) recordOwnSkip(gap logGap) bool {
	state, record := &r.restart, skipRecord{r.id, gap.Change.NextTerm}
	if !state.isUnconfirmed || r.term >= record.NextTerm || !gap.Change.skipsEntry(r.getLastEntry()) || slices.Contains(state.ownSkips, record) {
		return false
	}
	state.ownSkips = append(slices.Clip(state.ownSkips), record)
	r.session.poller.addSkipRecords(r.group, record)
	return true
}

// isInSkippedMajority reports whether the gap of answer has skipped the last entries of a majority that includes this replica.
func (r *Replica) isInSkippedMajority(answer replicaSummary) bool {
	isSkipped := func(id uint64) bool {
		record := skipRecord{id, answer.Gap.Change.NextTerm}
		return slices.Contains(answer.SkipRecords, record) || slices.Contains(r.session.poller.skipRecords[r.group], record)
	}
	return answer.Gap.Change.skipsEntry(r.getLastEntry()) && isSkipped(r.id) &&
		r.getCommittedConfig().HasMajority(func(m member) bool { return isSkipped(m.ReplicaID) })
}
