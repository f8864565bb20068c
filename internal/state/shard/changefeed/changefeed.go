// Package changefeed records which tombstones the cursors of change feeds need. A collection whose feed nobody reads
// has no state here. See journal/decisions/change-feed.md.
//
// Invariants:
//
//  1. A job drops only tombstones below the RetainedOffset at its acquisition. So a page is complete if its cursor is
//     accepted after it was read, however long that took.
//  2. A job keeps no tombstone that is older than MaxLag at its acquisition.
//  3. A feed ends where offsets can be reused: at a restore and at an accepted loss.
package changefeed

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	maxCursorAge = time.Hour
	// A consumer that keeps up logs periodsPerCursorAge commands per CursorAge.
	periodsPerCursorAge = 4
	// maxLag bounds the periods of one feed to 193.
	maxLag = 48 * time.Hour
)

// Table holds the feeds of one shard.
type Table struct {
	config     *policy.Config
	registry   *registry.Registry
	feeds      map[collection.ID]*shardproto.FeedState
	changedIDs map[collection.ID]struct{}
}

// NewTable returns a table for the members of collections.
func NewTable(config *policy.Config, collections *registry.Registry) *Table {
	return &Table{config, collections, map[collection.ID]*shardproto.FeedState{}, map[collection.ID]struct{}{}}
}

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandHoldCursor, version.ChangeFeed, t.holdCursor)
	dispatch.AddRead(table, shardproto.ReadCursorHold, t.readHold)
	table.AddLoader(checkpoint.KeyChangeFeed, version.ChangeFeed, len(collection.ID{}), func(identifier, value []byte) error {
		feed := new(shardproto.FeedState)
		t.feeds[collection.ID(identifier)] = feed
		if err := wire.Unmarshal(value, feed); err != nil || len(feed.Periods) > 0 {
			return err
		}
		return checkpoint.ErrInconsistentKey
	})
}

// MarkAllKeysChanged makes the next WriteChanges write every feed.
func (t *Table) MarkAllKeysChanged() {
	for id := range t.feeds {
		t.changedIDs[id] = struct{}{}
	}
}

// WriteChanges writes the feeds that have changed or ended.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	compareIDs := func(left, right collection.ID) int { return slices.Compare(left[:], right[:]) }
	for _, id := range slices.SortedFunc(maps.Keys(t.changedIDs), compareIDs) {
		if key := append([]byte{checkpoint.KeyChangeFeed}, id[:]...); t.feeds[id] == nil {
			writer.DeleteKey(key)
		} else {
			writer.SetKey(key, checkpoint.EncodeRecord(t.feeds[id]))
		}
	}
	clear(t.changedIDs)
}

// getPolicy adds one period to the documented lag, because MaxLag counts from the start of the cursor's period. MaxLag stays
// below the age at which a merge purges, so that this merge makes progress.
func (t *Table) getPolicy() shardproto.FeedPolicy {
	cursorAge := min(maxCursorAge, t.config.PurgeAge/2)
	lag := min(maxLag, t.config.PurgeAge/8*5) + cursorAge/periodsPerCursorAge
	return shardproto.FeedPolicy{CursorAge: cursorAge, MaxLag: min(lag, t.config.PurgeAge/4*3-time.Nanosecond)}
}

// checkHold sets the Offset of a new cursor. It returns errcode.StaleRead if a deletion of another one may be missing.
func (t *Table) checkHold(c *registry.Collection, hold *shardproto.CursorHold) error {
	if hold.FeedID == 0 {
		hold.Offset = c.Stored.HeadOffset
	} else if feed := t.feeds[c.ID]; feed == nil || feed.ID != hold.FeedID || hold.Offset < feed.RetainedOffset || hold.Offset > c.Stored.HeadOffset {
		return errcode.Errorf(errcode.StaleRead,
			"cursor: it has expired, or the cluster was restored since; discard the copy, and read the feed again without a cursor")
	}
	return nil
}

func getEndTime(feed *shardproto.FeedState, period *shardproto.FeedPeriod) statemachine.Time {
	return period.StartTime + statemachine.Time(feed.Policy.CursorAge/periodsPerCursorAge)
}

// findCurrentPeriod returns nil if feed is nil, or its last period has ended.
func findCurrentPeriod(feed *shardproto.FeedState, now statemachine.Time) *shardproto.FeedPeriod {
	if feed == nil || now >= getEndTime(feed, &feed.Periods[len(feed.Periods)-1]) {
		return nil
	}
	return &feed.Periods[len(feed.Periods)-1]
}

func (t *Table) readHold(hold shardproto.CursorHold, query *statemachine.Query) (shardproto.FeedStatus, error) {
	c, err := t.registry.ResolveReference(&shardproto.EncodedReference{
		ID: hold.Reference.ID, Tenant: []byte(hold.Reference.Tenant), Database: []byte(hold.Reference.Database),
	})
	if err == nil {
		err = t.checkHold(c, &hold)
	}
	if err != nil {
		return shardproto.FeedStatus{}, err
	}
	status, feed := shardproto.FeedStatus{HeadOffset: c.Stored.HeadOffset, Policy: t.getPolicy()}, t.feeds[c.ID]
	if period := findCurrentPeriod(feed, query.Time); period != nil {
		status.FeedID, status.IsHeld = feed.ID, period.HeldOffset <= hold.Offset && feed.Policy == status.Policy
	}
	return status, nil
}

func (t *Table) holdCursor(hold shardproto.CursorHold, now statemachine.Time) (shardproto.FeedStatus, error) {
	c, err := t.registry.RequireCollection(hold.Reference)
	if err == nil {
		err = t.checkHold(c, &hold)
	}
	if err != nil {
		return shardproto.FeedStatus{}, err
	}
	feed := t.feeds[c.ID]
	if period := findCurrentPeriod(feed, now); period != nil {
		period.HeldOffset = min(period.HeldOffset, hold.Offset)
	} else {
		if feed == nil {
			feed = &shardproto.FeedState{ID: hold.NewFeedID, RetainedOffset: hold.Offset}
			t.feeds[c.ID] = feed
		}
		feed.Periods = append(feed.Periods, shardproto.FeedPeriod{StartTime: now, HeadOffset: c.Stored.HeadOffset, HeldOffset: hold.Offset})
	}
	feed.Policy, t.changedIDs[c.ID] = hold.Policy, struct{}{}
	releaseHolds(feed, now)
	return shardproto.FeedStatus{FeedID: feed.ID, HeadOffset: c.Stored.HeadOffset, IsHeld: true}, nil
}

// releaseHolds advances the RetainedOffset of feed, and reports whether a hold remains.
func releaseHolds(feed *shardproto.FeedState, now statemachine.Time) (isHeld bool) {
	firstHeld := slices.IndexFunc(feed.Periods, func(period shardproto.FeedPeriod) bool {
		return now < getEndTime(feed, &period)+statemachine.Time(feed.Policy.CursorAge)
	})
	if firstHeld < 0 {
		return false
	}
	heldOffset := feed.Periods[firstHeld].HeldOffset
	for _, period := range feed.Periods[firstHeld:] {
		heldOffset = min(heldOffset, period.HeldOffset)
	}
	first := 0
	for first < firstHeld &&
		(feed.Periods[first+1].HeadOffset <= heldOffset || now-feed.Periods[first].StartTime > statemachine.Time(feed.Policy.MaxLag)) {
		first++
	}
	feed.Periods = slices.Delete(feed.Periods, 0, first)
	feed.RetainedOffset = max(feed.RetainedOffset, heldOffset, feed.Periods[0].HeadOffset)
	return true
}

// PlanRetentions belongs to the acquisition of a job. It ends the expired holds of the collections of tasks.
func (t *Table) PlanRetentions(tasks shardproto.TaskList, now statemachine.Time) (retentions shardproto.TombstoneRetentions) {
	for index, task := range tasks {
		feed := t.feeds[task.ID]
		if feed == nil || !tasks.IsLastOfCollection(index) || task.Kind == shardproto.TaskFlushDelta {
			continue
		}
		t.changedIDs[task.ID] = struct{}{}
		if releaseHolds(feed, now) {
			retentions = append(retentions, shardproto.TombstoneRetention{ID: task.ID, Offset: feed.RetainedOffset, Time: feed.Periods[0].StartTime})
		} else {
			t.RemoveFeed(task.ID)
		}
	}
	return retentions
}

// RemoveFeed invalidates the cursors of a collection.
func (t *Table) RemoveFeed(id collection.ID) {
	if t.feeds[id] != nil {
		delete(t.feeds, id)
		t.changedIDs[id] = struct{}{}
	}
}

// RemoveAllFeeds invalidates every cursor.
func (t *Table) RemoveAllFeeds() {
	t.MarkAllKeysChanged()
	clear(t.feeds)
}

func cloneFeed(feed *shardproto.FeedState, shift shardproto.TimeShift) *shardproto.FeedState {
	if feed == nil {
		return nil
	}
	cloned := *feed
	cloned.Periods = slices.Clone(feed.Periods)
	for index := range cloned.Periods {
		cloned.Periods[index].StartTime = shift.ConvertTime(cloned.Periods[index].StartTime)
	}
	return &cloned
}

// ExportFeed returns the copy of a collection's feed for a slot move, or nil.
func (t *Table) ExportFeed(id collection.ID) *shardproto.FeedState { return cloneFeed(t.feeds[id], 0) }

// ImportFeed adds a result of ExportFeed.
func (t *Table) ImportFeed(id collection.ID, feed *shardproto.FeedState, shift shardproto.TimeShift) {
	if feed != nil {
		t.feeds[id], t.changedIDs[id] = cloneFeed(feed, shift), struct{}{}
	}
}
