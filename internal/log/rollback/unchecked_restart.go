package rollback

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// MaxUncheckedRestartCount bounds the restarts that a node keeps per shard and member, while a record stays unreadable.
	// Each further one needs Detector.ObserveOverride, because none may be dropped.
	MaxUncheckedRestartCount = 16
	// EndOfTermIndex stands for any entries of a term after the last one that a log has. Every log that continues in a
	// later term has skipped that position.
	EndOfTermIndex = math.MaxInt64
)

// UncheckedRestart is the poll that confirmed a replica after the restart of a majority, while commit records were
// unread. The logs then catch up, so only these answers can show a rolled-back majority when the records arrive.
type UncheckedRestart struct {
	Config raftgroup.Config
	// Logs is keyed by node name, and includes the polling replica.
	Logs map[string]PolledLog
}

// PolledLog is a member's log at the time of its answer.
type PolledLog struct {
	ReplicaID uint64
	LastEntry raftgroup.Position
	// RecordLimit separates the entries that the member has recorded before its answer from the later ones, which exceed it.
	RecordLimit raftgroup.Position
}

// IsEqual reports whether both restarts have the same verdict for any records.
func (u UncheckedRestart) IsEqual(other UncheckedRestart) bool {
	return u.Config.GetVersion() == other.Config.GetVersion() && maps.Equal(u.Logs, other.Logs)
}

// IsContinuedBy reports whether later has the same replicas, none of which has lost entries since u.
func (u UncheckedRestart) IsContinuedBy(later UncheckedRestart) bool {
	return maps.EqualFunc(u.Logs, later.Logs, func(log, laterLog PolledLog) bool {
		return log.ReplicaID == laterLog.ReplicaID && log.LastEntry.CompareTo(laterLog.LastEntry) <= 0
	})
}

// SelectPossiblyLostEntries returns the results of FindLostEntry among recorded, and the first entry that no polled log reaches.
// If the restart has skipped any later entry, it has skipped that one too.
func (u UncheckedRestart) SelectPossiblyLostEntries(recorded RecordedEntries) (entries RecordedEntries) {
	var lastPolled raftgroup.Position
	for _, log := range u.Logs {
		lastPolled = raftgroup.SelectLaterPosition(lastPolled, log.LastEntry)
	}
	for _, entry := range slices.SortedFunc(slices.Values(recorded), raftgroup.Position.CompareTo) {
		if entry.Index == EndOfTermIndex || entry.CompareTo(lastPolled) > 0 && entries.GetLast().CompareTo(lastPolled) <= 0 {
			entries = append(entries, entry)
		}
	}
	return entries
}

// IsMajorityRolledBack reports whether a majority of the voters in round lack the Point.SyncedEntry of their own
// records. That majority may have acknowledged later entries, which no other log and no record has.
// With NeedsEveryVoter, the records cover all of those. A voter without its replica counts, but a majority of such
// voters elects no leader anyway.
func (d *Detector) IsMajorityRolledBack(shard statemachine.ShardID, config raftgroup.Config, round Round) bool {
	noLimit := raftgroup.Position{Term: math.MaxUint64}
	logs := map[string]PolledLog{}
	for name, answer := range round.Answers {
		logs[name] = PolledLog{answer.ReplicaID, answer.LastEntry, noLimit}
	}
	logs[round.NodeName] = PolledLog{round.Own.ReplicaID, round.Own.LastEntry, noLimit}
	_, isRolledBack := d.FindLostEntry(shard, UncheckedRestart{config, logs})
	return isRolledBack
}

// FindLostEntry is IsMajorityRolledBack for records that were read after the poll. The result is a Point.LostEntry
// with EndOfTermIndex, because no evidence names the lost entries.
func (d *Detector) FindLostEntry(shard statemachine.ShardID, restart UncheckedRestart) (_ raftgroup.Position, isFound bool) {
	var lostTerm uint64
	hasMajority := restart.Config.HasMajority(func(m raftgroup.Member) bool {
		term, isRolledBack := d.findLostTerm(shard, restart, m)
		lostTerm = max(lostTerm, term)
		return isRolledBack
	})
	return raftgroup.Position{Term: lostTerm, Index: EndOfTermIndex}, hasMajority && lostTerm != 0 && !d.NeedsEveryVoter
}

// IsOwnDiskRolledBack reports whether the node's own record counts toward the majority of FindLostEntry.
func (d *Detector) IsOwnDiskRolledBack(shard statemachine.ShardID, restart UncheckedRestart) bool {
	return slices.ContainsFunc(restart.Config.Members, func(m raftgroup.Member) bool {
		_, isRolledBack := d.findLostTerm(shard, restart, m)
		return isRolledBack && m.Name == d.NodeName
	})
}

// findLostTerm returns the term of the recorded entry that the polled log of m lacks. It is 0 if m had no replica.
func (d *Detector) findLostTerm(shard statemachine.ShardID, restart UncheckedRestart, m raftgroup.Member) (term uint64, isRolledBack bool) {
	log, point := restart.Logs[m.Name], d.pointsByNode[m.Name][shard]
	syncedEntry := selectLatestUpTo(log.RecordLimit,
		point.SyncedEntry, point.PreviousSyncedEntry, d.historyPoints[shard].SyncedEntries[m.Name])
	if log.ReplicaID == m.ReplicaID && log.LastEntry.CompareTo(syncedEntry) < 0 {
		return syncedEntry.Term, true
	}
	return 0, log.ReplicaID < m.ReplicaID && syncedEntry != raftgroup.Position{}
}

// ReadListing reads all records again. It returns nil if the listing fails, and marks the records whose read fails.
func (r *Recorder) ReadListing(ctx context.Context) *Listing {
	listing, _ := r.reader.readRecords(ctx, func(*Listing) {})
	return listing
}

// HasReadRecords reports whether no further listing can change the result of FindLostEntry for config.
func (d *Detector) HasReadRecords(config raftgroup.Config) bool {
	isUnread := func(m raftgroup.Member) bool { return d.unreadNodes[m.Name] }
	return d.recordedEntries != nil && !d.unreadNodes[historyOwner] && !slices.ContainsFunc(config.Members, isUnread)
}

// selectLatestUpTo returns the latest of entries that does not exceed limit, or zero.
func selectLatestUpTo(limit raftgroup.Position, entries ...raftgroup.Position) (latest raftgroup.Position) {
	for _, entry := range entries {
		if entry.CompareTo(limit) <= 0 {
			latest = raftgroup.SelectLaterPosition(latest, entry)
		}
	}
	return latest
}
