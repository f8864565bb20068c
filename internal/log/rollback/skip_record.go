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
}

// SkipRecords is an immutable list of the latest records of one shard.
type SkipRecords []SkipRecord

// AppendRecords keeps as many records as a replica keeps changes of the term.
func (s SkipRecords) AppendRecords(records SkipRecords) (_ SkipRecords, isChanged bool) {
	for _, record := range records {
		if !slices.Contains(s, record) {
			s, isChanged = append(slices.Clip(s[max(0, len(s)+1-MaxTermChangeCount):]), record), true
		}
	}
	return s, isChanged
}

// ObserveGap takes the gap of an answer to the unconfirmed replica own. It reports whether that proves a new record,
// which the node must store and pass on in a new round.
func (c *Checker) ObserveGap(own Answer, gap Gap) (hasNewRecord bool) {
	if own.Term >= gap.Change.NextTerm || !gap.Change.skipsEntry(own.LastEntry) {
		return false
	}
	c.ownSkips, hasNewRecord = c.ownSkips.AppendRecords(SkipRecords{{own.ReplicaID, gap.Change.NextTerm}})
	return hasNewRecord
}

// GetOwnSkips returns the records that ObserveGap has proved.
func (c *Checker) GetOwnSkips() SkipRecords { return c.ownSkips }

// isInSkippedMajority reports whether the gap of answer has skipped the last entries of a majority that includes the
// polling replica.
func (r Round) isInSkippedMajority(answer Answer) bool {
	isSkipped := func(id uint64) bool {
		record := SkipRecord{id, answer.Gap.Change.NextTerm}
		return slices.Contains(answer.SkipRecords, record) || slices.Contains(r.Own.SkipRecords, record)
	}
	return answer.Gap.Change.skipsEntry(r.Own.LastEntry) && isSkipped(r.Own.ReplicaID) &&
		r.Own.Config.HasMajority(func(m raftgroup.Member) bool { return isSkipped(m.ReplicaID) })
}
