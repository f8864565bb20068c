// Package expiry removes expired records by a logged delete, and keeps the wall clock that times it. A request that
// finds such a delete due waits for it, so folds and reads need no clock. See journal/decisions/expiry.md.
//
// Invariants:
//
//  1. An expiry is a batch of its collection's log, so no clock, election or move returns a record (I16).
//  2. Its time is one that the confirmed clocks of a majority of the voters have reached.
//  3. The NextExpiry of a collection is at most 1 s + minInterval after the expiry time of any of its records.
//  4. No read or write finds a record whose expiry was due at the start of its request. shardclient repeats a barrier
//     until that holds for its reply, and admission delays an append until it holds for every batch that can precede it.
package expiry

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// minInterval is the least time between two deletes that no write has caused. A conditional write can complete in it.
	minInterval = 250 * time.Millisecond
	// Without a request, the delete follows after 1/idleDivisor of the purge age.
	idleDivisor     = 32
	maxOverdueCount = 256
	// maxTenantVisitCount bounds the time for which listDueExpiries holds the machine's lock to about a millisecond.
	maxTenantVisitCount = 16384
	// maxUnloggedDuration bounds the shard time that an election loses, which only confirmed clocks can restore.
	maxUnloggedDuration = time.Minute
)

// dueCollection is an element of Table.schedule.
type dueCollection struct {
	second collection.ExpirySecond
	slot   registry.Slot
}

func isEarlier(left, right dueCollection) bool {
	return cmp.Or(cmp.Compare(left.second, right.second), cmp.Compare(left.slot, right.slot)) < 0
}

// Table holds the clock of one shard, and changes the NextExpiry and HasTTL of its collections.
type Table struct {
	// Requests is local to the node, and is nil in a machine that no leader runs.
	Requests RequestQueue

	config   *policy.Config
	registry *registry.Registry
	// clock is all that is stored.
	clock          shardproto.WallClock
	isClockChanged bool
	// isClockVerified is false from an election, which loses shard time, until the clock is set again.
	isClockVerified atomic.Bool
	// announcedClock lets a leader that cannot commit answer the reads for which nothing is due. It may be nil.
	announcedClock atomic.Pointer[shardproto.ClockUpdate]
	// leadership is shardproto.ExpiryStatus.Leadership.
	leadership atomic.Uint64
	// schedule has the collections with a NextExpiry. isUsed is set once one had that or a TTL.
	schedule *btree.BTreeG[dueCollection]
	isUsed   bool
}

// NewTable returns a table for the members of collections.
func NewTable(config *policy.Config, collections *registry.Registry) *Table {
	return &Table{config: config, registry: collections, schedule: btree.NewG(registry.BtreeDegree, isEarlier)}
}

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandSetWallClock, version.Expiry, t.setClock)
	dispatch.AddCommand(table, shardproto.CommandEnableTTL, version.Expiry, t.enableTTL)
	dispatch.AddCommand(table, shardproto.CommandPostponeExpiry, version.StateValidation, t.postponeExpiry)
	dispatch.AddRead(table, shardproto.ReadExpiryStatus, t.readStatus)
	dispatch.AddRead(table, shardproto.ReadAnnounceClock, t.announceClock)
	dispatch.AddRead(table, shardproto.ReadDueExpiries, t.listDueExpiries)
	table.AddLoader(checkpoint.KeyWallClock, version.Expiry, 0, func(_, value []byte) error {
		return wire.Unmarshal(value, &t.clock)
	})
}

// MarkAllKeysChanged makes the next WriteChanges write the clock, if it is set.
func (t *Table) MarkAllKeysChanged() { t.isClockChanged = t.clock != shardproto.WallClock{} }

// WriteChanges writes the clock if it has changed.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	if t.isClockChanged {
		t.isClockChanged = false
		writer.SetKey([]byte{checkpoint.KeyWallClock}, checkpoint.EncodeRecord(t.clock))
	}
}

// ResetLeaderTimes implements statemachine.LeaderTimeKeeper.
func (t *Table) ResetLeaderTimes() {
	t.leadership.Store(rand.Uint64())
	t.isClockVerified.Store(false)
}

// NeedsClock reports whether the leader must call RunLeader.
func (t *Table) NeedsClock() bool { return t.isUsed || t.clock != shardproto.WallClock{} }

// IsClockVerified reports whether this leadership has set the clock.
func (t *Table) IsClockVerified() bool { return t.isClockVerified.Load() }

// AdmitClockUpdate refuses offsets from the shard time of another leadership, which may differ from this one's.
func (t *Table) AdmitClockUpdate(body []byte) error {
	var update shardproto.ClockUpdate
	err := shardproto.DecodeRequest(body, &update)
	if err == nil && update.Leadership != t.leadership.Load() {
		return errcode.Errorf(errcode.Fenced, "set wall clock: leadership=%d has ended", update.Leadership)
	}
	return err
}

func (t *Table) announceClock(update shardproto.ClockUpdate, _ *statemachine.Query) (shardproto.Empty, error) {
	if update.Leadership == t.leadership.Load() {
		t.announcedClock.Store(&update)
	}
	return shardproto.Empty{}, nil
}

func (t *Table) setClock(update shardproto.ClockUpdate, _ statemachine.Time) (shardproto.Empty, error) {
	t.clock, t.isClockChanged = update.Clock, true
	t.isClockVerified.Store(update.Leadership == t.leadership.Load())
	return shardproto.Empty{}, nil
}

func (t *Table) enableTTL(reference collection.Reference, _ statemachine.Time) (shardproto.Empty, error) {
	c, err := t.registry.RequireCollection(reference)
	if err == nil {
		c.Stored.HasTTL, t.isUsed = true, true
		t.registry.MarkCollection(c)
	}
	return shardproto.Empty{}, err
}

// GetExpiredSeconds returns a Unix time that has passed at the shard time now.
func (t *Table) GetExpiredSeconds(now statemachine.Time) float64 {
	return (time.Duration(now) + t.clock.ExpiryOffset).Seconds()
}

// getOverdueSeconds returns the latest expiry time for which the leader waits no longer for a request.
func (t *Table) getOverdueSeconds(now statemachine.Time) float64 {
	return t.GetExpiredSeconds(now - statemachine.Time(t.config.PurgeAge/idleDivisor))
}

// GetWriteSeconds returns the Unix time at which the TTL of a write at the shard time now starts, or 0 if it is unknown.
func (t *Table) GetWriteSeconds(now statemachine.Time) float64 {
	if t.clock.IsUnconfirmed {
		return 0
	}
	return (time.Duration(now) + t.clock.WriteOffset).Seconds()
}

// GetDueSecond returns the latest expiry time that has passed at the shard time now, and false if this leadership does
// not know it yet.
func (t *Table) GetDueSecond(now statemachine.Time) (collection.ExpirySecond, bool) {
	offset := t.clock.ExpiryOffset
	if !t.IsClockVerified() {
		announced := t.announcedClock.Load()
		if announced == nil || announced.Leadership != t.leadership.Load() {
			return 0, false
		}
		offset = announced.Clock.ExpiryOffset
	}
	return collection.ExpirySecond(max(0, min((time.Duration(now)+offset).Seconds(), math.MaxUint32))), true
}

// HasPassed reports whether second, which may be 0 for none, may have passed at the shard time now. Only the leader may use it.
func (t *Table) HasPassed(second collection.ExpirySecond, now statemachine.Time) bool {
	if second == 0 {
		return false
	}
	dueSecond, isKnown := t.GetDueSecond(now)
	return !isKnown || second <= dueSecond
}

// IsDue reports whether a request for c must wait for CommandExpireRecords. Only the leader may use it.
func (t *Table) IsDue(c *registry.Collection, now statemachine.Time) bool {
	return t.HasPassed(c.Stored.NextExpiry, now)
}

// isLongPast reports whether second had passed before any running request began, or the clock is unset. Unlike IsDue,
// it is equal on all replicas.
func (t *Table) isLongPast(second collection.ExpirySecond, now statemachine.Time) bool {
	return second != 0 && (t.clock == shardproto.WallClock{} ||
		float64(second) <= t.GetExpiredSeconds(now-statemachine.Time(statemachine.RequestTimeout)))
}

// CheckAppend returns errcode.CheckRequired, also for a checked append, if a concurrent write has stored an expiry
// time that isLongPast. It is part of Apply. Only leaders of release 7af6b8b admit such an append while the clock is set.
func (t *Table) CheckAppend(decoded *registry.Append, now statemachine.Time) error {
	if !t.isLongPast(decoded.Target.Stored.NextExpiry, now) || decoded.Batch.Operation.IsDelete() {
		return nil
	}
	return errcode.Errorf(errcode.CheckRequired, "collection_id=%s has expired records", decoded.Target.ID)
}

// AddCollection follows the creation, fork, move or load of c.
func (t *Table) AddCollection(c *registry.Collection) {
	if c.Stored.NextExpiry != 0 {
		t.schedule.ReplaceOrInsert(dueCollection{c.Stored.NextExpiry, c.Slot})
	}
	t.isUsed = t.isUsed || c.Stored.NextExpiry != 0 || c.Stored.HasTTL
}

// RemoveCollection precedes the removal of c from the registry.
func (t *Table) RemoveCollection(c *registry.Collection) {
	t.schedule.Delete(dueCollection{c.Stored.NextExpiry, c.Slot})
}

func (t *Table) setNextExpiry(c *registry.Collection, second collection.ExpirySecond) {
	if second != c.Stored.NextExpiry {
		t.RemoveCollection(c)
		c.Stored.NextExpiry = second
		t.AddCollection(c)
		t.registry.MarkCollection(c)
	}
}

// RecordBatch follows the append of batch to c.
func (t *Table) RecordBatch(c *registry.Collection, batch *record.Batch) {
	t.setNextExpiry(c, c.Stored.NextExpiry.SelectEarlier(batch.FirstExpiry))
}

// RecordManifest postpones the next delete to the first expiry of entries, the new manifest of c, unless the tail may
// have an expiring record.
func (t *Table) RecordManifest(c *registry.Collection, entries []manifest.Entry) {
	if c.Stored.NextExpiry == 0 {
		return
	}
	// The two keys of an expiring record are longer than a whole delete.
	mayExpire := func(batch registry.Batch) bool { return int(batch.Location.Length) > deleteBatchBytes }
	if tail, _ := c.FindBatches(c.Stored.CompactedOffset); slices.ContainsFunc(tail, mayExpire) {
		return
	}
	var first collection.ExpirySecond
	for index := range entries {
		first = first.SelectEarlier(entries[index].FirstExpiry)
	}
	if first == 0 || first > c.Stored.NextExpiry {
		t.setNextExpiry(c, first)
	}
}

func (t *Table) readStatus(_ shardproto.Empty, query *statemachine.Query) (shardproto.ExpiryStatus, error) {
	status := shardproto.ExpiryStatus{
		ShardTime: query.Time, Leadership: t.leadership.Load(), Clock: t.clock,
		IsEntryDue: !t.IsClockVerified() || query.UnloggedDuration >= maxUnloggedDuration,
	}
	overdueSeconds := t.getOverdueSeconds(query.Time)
	t.schedule.Ascend(func(due dueCollection) bool {
		isListed := float64(due.second) <= overdueSeconds && len(status.OverdueIDs) < maxOverdueCount
		if isListed {
			status.OverdueIDs = append(status.OverdueIDs, t.registry.GetSlot(due.slot).ID)
		}
		return isListed
	})
	return status, nil
}

// listDueExpiries omits a collection that had an expiry within the flush age, so that repeated calls reach the others.
func (t *Table) listDueExpiries(tenantName string, query *statemachine.Query) (ids []collection.ID, _ error) {
	visitCount := 0
	for c := range t.registry.IterateTenant(tenantName) {
		dueTime := query.Time
		if c.Stored.HeadOffset > c.Stored.CompactedOffset {
			dueTime -= statemachine.Time(t.config.FlushAge)
		}
		if t.IsDue(c, dueTime) {
			ids = append(ids, c.ID)
		}
		if visitCount++; visitCount == maxTenantVisitCount || len(ids) == maxOverdueCount {
			break
		}
	}
	return ids, nil
}
