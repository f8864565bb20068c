package rollback

import (
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// CheckMajorityHistory needs the latest disks of a majority in one round. A disk that returns alone equals that of a
// deposed leader, so its replica is truncated or destroyed. It first leaves a SkipRecord on its node and on those that
// it polls, so that it still counts when the other disks return. The replica that completes a majority keeps its log,
// as does each later one.

// SkipRecord says that a replica had a term below NextTerm, after the leader of NextTerm had skipped its last entry.
// So that disk has not voted for the leader. Without a rollback, this never holds for a majority.
type SkipRecord struct {
	ReplicaID uint64 `cbor:"1,keyasint"`
	NextTerm  uint64 `cbor:"2,keyasint"`
	// FollowsRestart is set if a majority had restarted in the gap, so that the entry may have been committed.
	FollowsRestart bool `cbor:"3,keyasint,omitempty"`
}

// SkipRecords is an immutable list of the latest records of one shard.
type SkipRecords []SkipRecord

// AppendRecords keeps as many records of elections as a replica keeps changes of the term. It keeps all others: the vote
// floor of a restart covers every voter's last entry, so each of those needs an operator to exchange or remove a disk.
func (s SkipRecords) AppendRecords(records SkipRecords) (_ SkipRecords, isChanged bool) {
	for _, record := range records {
		if slices.Contains(s, record) {
			continue
		}
		s, isChanged = append(slices.Clip(s), record), true
		if len(s)-len(s.SelectRestarts()) > MaxTermChangeCount {
			index := slices.IndexFunc(s, func(other SkipRecord) bool { return !other.FollowsRestart })
			s = slices.Delete(s, index, index+1)
		}
	}
	return s, isChanged
}

// SelectRestarts returns the records with FollowsRestart.
func (s SkipRecords) SelectRestarts() SkipRecords {
	return slices.DeleteFunc(slices.Clone(s), func(record SkipRecord) bool { return !record.FollowsRestart })
}

// ObserveGap takes an answer to the unconfirmed replica own. It reports whether its gap proves a new record,
// which the node must store and pass on in a new round.
func (c *Checker) ObserveGap(own, answer Answer) (hasNewRecord bool) {
	change := answer.Gap.Change
	if own.Term >= change.NextTerm || !change.skipsEntry(own.LastEntry) {
		return false
	}
	records := SkipRecords{{own.ReplicaID, change.NextTerm, !change.isElection()}}
	// An expired gap grows, so an earlier record may name any term within it.
	for _, other := range slices.Concat(answer.SkipRecords, own.SkipRecords).SelectRestarts() {
		if own.Term < other.NextTerm && other.NextTerm < change.NextTerm {
			records = append(records, SkipRecord{own.ReplicaID, other.NextTerm, true})
		}
	}
	c.ownSkips, hasNewRecord = c.ownSkips.AppendRecords(records)
	return hasNewRecord
}

// MayHoldLostEntries reports whether the restart of a majority has skipped the replica's last entry. Its log must then
// stay until all members have stored its record, and have answered with theirs.
func (c *Checker) MayHoldLostEntries() bool { return len(c.ownSkips.SelectRestarts()) > 0 }

// GetOwnSkips returns the records that ObserveGap has proved.
func (c *Checker) GetOwnSkips() SkipRecords { return c.ownSkips }

// isInSkippedMajority reports whether the gap of answer has skipped the last entries of a majority that includes the
// polling replica.
func (r Round) isInSkippedMajority(answer Answer) bool {
	change, records := answer.Gap.Change, slices.Concat(answer.SkipRecords, r.Own.SkipRecords)
	return change.skipsEntry(r.Own.LastEntry) && slices.ContainsFunc(records, func(own SkipRecord) bool {
		isSkipped := func(m raftgroup.Member) bool {
			return slices.ContainsFunc(records, func(other SkipRecord) bool {
				return other.ReplicaID == m.ReplicaID && other.NextTerm == own.NextTerm
			})
		}
		isInGap := r.Own.LastEntry.Term < own.NextTerm && own.NextTerm <= change.NextTerm
		return own.ReplicaID == r.Own.ReplicaID && isInGap && r.Own.Config.HasMajority(isSkipped)
	})
}
