package rollback

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/statemachine"
)

// noticeDuration is how long another node's notice of a rollback lasts. It covers a restart of the sender.
const noticeDuration = 10 * time.Minute

// Detector holds what one node knows of the commit records of one history, and decides which restarts must wait for
// them. It is not safe for concurrent use.
type Detector struct {
	NodeName string
	// ExpectsOwnRecord is set if the node's disk says that it has uploaded a record in this history.
	ExpectsOwnRecord bool
	// NeedsEveryVoter is set if leaders use Recorder.WaitUntilRecorded, so that one record may be the only evidence.
	NeedsEveryVoter bool

	// recordedEntries is nil until the first listing. It has the entries of each record, because after a rollback the
	// latest one does not imply the others.
	recordedEntries map[statemachine.ShardID][]raftgroup.Position
	// recordedPoints merges all records, and pointsByNode those of each node.
	recordedPoints Points
	pointsByNode   map[string]Points
	// historyPoints is the unmerged content of the history object.
	historyPoints Points
	// loadedNodes has the nodes whose records are in recordedEntries, and unreadNodes the other listed ones.
	loadedNodes, unreadNodes                        map[string]bool
	hasReadFailed, isOverridden, isOwnRecordMissing bool
	noticeEndTime                                   time.Time
}

// ObserveListing takes the records of each node once, when all of them are read. It returns their merged points.
func (d *Detector) ObserveListing(listing *Listing) Points {
	if d.recordedEntries == nil {
		d.recordedEntries, d.loadedNodes = map[statemachine.ShardID][]raftgroup.Position{}, map[string]bool{}
		d.recordedPoints, d.pointsByNode = Points{}, map[string]Points{}
		isOwn := func(record Record) bool { return record.NodeName == d.NodeName }
		d.isOwnRecordMissing = d.ExpectsOwnRecord && !slices.ContainsFunc(listing.Records, isOwn)
	}
	isLoaded := func(record Record) bool { return d.loadedNodes[record.NodeName] }
	records := slices.DeleteFunc(slices.Clone(listing.Records), isLoaded)
	d.unreadNodes = map[string]bool{}
	for _, record := range records {
		if record.IsUnread {
			d.unreadNodes[record.NodeName] = true
		}
	}
	points := Points{}
	for _, record := range records {
		if d.unreadNodes[record.NodeName] {
			continue
		}
		d.loadedNodes[record.NodeName] = true
		if record.NodeName == historyOwner {
			d.historyPoints = record.Points
		}
		points.mergePoints(record.Points)
		d.recordedPoints.mergePoints(record.Points)
		if d.pointsByNode[record.NodeName] == nil {
			d.pointsByNode[record.NodeName] = Points{}
		}
		d.pointsByNode[record.NodeName].mergePoints(record.Points)
		for shard, point := range record.Points {
			d.ObserveCommittedEntry(shard, point.Entry)
			d.ObserveCommittedEntry(shard, point.LostEntry)
		}
	}
	return points
}

// HasListing reports whether ObserveListing was called.
func (d *Detector) HasListing() bool { return d.recordedEntries != nil }

// ObserveCommittedEntry adds the entry of a verified receipt. It must follow ObserveListing.
func (d *Detector) ObserveCommittedEntry(shard statemachine.ShardID, entry raftgroup.Position) {
	if entry != (raftgroup.Position{}) && !slices.Contains(d.recordedEntries[shard], entry) {
		d.recordedEntries[shard] = append(d.recordedEntries[shard], entry)
	}
}

// ObserveReadFailure says that a request has failed, or that ReadTimeout has passed.
func (d *Detector) ObserveReadFailure() { d.hasReadFailed = true }

// ObserveOverride says that the operator lets the node's replicas resume without the unread records.
func (d *Detector) ObserveOverride() { d.isOverridden = true }

// ObserveNotice says that another node reports a rollback. It returns true unless an earlier notice still lasts.
func (d *Detector) ObserveNotice(now time.Time) (isFirst bool) {
	isFirst, d.noticeEndTime = !now.Before(d.noticeEndTime), now.Add(noticeDuration)
	return isFirst
}

// GetRecordedEntries returns the entries that the records and the verified receipts show as committed.
func (d *Detector) GetRecordedEntries(shard statemachine.ShardID) RecordedEntries {
	return d.recordedEntries[shard]
}

// GetRecordedConfig returns the newest recorded configuration of shard, and whether the node's own record may have
// the shard. The configuration is zero while that record is unread.
func (d *Detector) GetRecordedConfig(shard statemachine.ShardID) (_ raftgroup.Config, wasHosted bool) {
	if d.recordedEntries == nil || d.unreadNodes[d.NodeName] {
		return raftgroup.Config{}, true
	}
	_, wasHosted = d.pointsByNode[d.NodeName][shard]
	return d.recordedPoints[shard].Config, wasHosted
}

// RecordedEntries are committed entries of one shard.
type RecordedEntries []raftgroup.Position

// GetLast returns the latest entry, or zero.
func (e RecordedEntries) GetLast() (last raftgroup.Position) {
	for _, entry := range e {
		last = raftgroup.SelectLaterPosition(last, entry)
	}
	return last
}

// Restart is what a restarted replica's poll has found so far.
type Restart struct {
	Config raftgroup.Config
	// IsMajority is set if a majority of the voters has restarted, so that no running replica need have the last commit.
	IsMajority bool
	// HasEmptyVoter is set if a voter has answered from an empty disk, which may have been the only path to the
	// current members.
	HasEmptyVoter bool
	// UncheckedRestartCount is the number that the node keeps for the shard.
	UncheckedRestartCount int
}

// exceedsLimit allows one UncheckedRestart per member for each restart, because their polls can get different answers.
func (r Restart) exceedsLimit() bool {
	return r.UncheckedRestartCount > MaxUncheckedRestartCount*len(r.Config.Members)
}

// GateDecision says whether a restarted replica may be confirmed, as far as the presence of the records decides that.
type GateDecision uint8

// The results of Detector.CheckRestart.
const (
	GateOpen GateDecision = iota
	// AwaitStore ends when the node has read the records, or with ObserveOverride.
	AwaitStore
	// AwaitHistory means that the records were deleted. It ends with a new history.
	AwaitHistory
)

// CheckRestart is the start gate. A minority waits only until a read fails, because its poll reaches a running
// holder of every committed entry.
func (d *Detector) CheckRestart(restart Restart) GateDecision {
	hasAllRecords := d.recordedEntries != nil && len(d.unreadNodes) == 0
	switch {
	case restart.IsMajority && d.isOwnRecordMissing:
		return AwaitHistory
	case hasAllRecords || d.isOverridden:
		return GateOpen
	case !d.hasReadFailed || restart.HasEmptyVoter || restart.IsMajority && d.lacksRecords(restart.Config):
		return AwaitStore
	case restart.IsMajority && restart.exceedsLimit() && !d.HasReadRecords(restart.Config):
		return AwaitStore
	}
	return GateOpen
}

// lacksRecords reports whether the unread records may be the only ones with a committed entry. A majority of the
// voters holds each such entry, and each holder records it.
func (d *Detector) lacksRecords(config raftgroup.Config) bool {
	isUnread := func(m raftgroup.Member) bool { return d.unreadNodes[m.Name] }
	return d.recordedEntries == nil || d.unreadNodes[historyOwner] || config.HasMajority(isUnread) ||
		d.NeedsEveryVoter && slices.ContainsFunc(config.Members, isUnread)
}

// MayHaveRollback reports whether a notice lasts, or the node lacks the records of a replica with config.
func (d *Detector) MayHaveRollback(config raftgroup.Config, now time.Time) bool {
	return now.Before(d.noticeEndTime) || d.lacksRecords(config)
}
