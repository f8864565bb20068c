package view

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// postponementIdleFactor bounds the share of the time in which a view searches its next expiry.
const postponementIdleFactor = 20

// containsExpiry reports whether one of the concatenated batches is an expiry.
func containsExpiry(batches []byte) bool {
	for len(batches) > 0 {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil || filter.IsExpiry(batch.Filter) {
			return err == nil
		}
		batches = remaining
	}
	return false
}

// containsExpiredRecord reports whether the batches of page, or with needsSegments its segments after tableOffset, may have
// a record that has expired at dueSecond. That is 0 if the shard has not reported its time.
func containsExpiredRecord(page *shardproto.Tail, needsSegments bool, tableOffset collection.Offset, dueSecond collection.ExpirySecond) bool {
	hasPassed := func(second collection.ExpirySecond) bool {
		return second != 0 && (dueSecond == 0 || second <= dueSecond)
	}
	if needsSegments && slices.ContainsFunc(page.Manifest.Segments, func(entry collection.Segment) bool {
		return entry.Offsets.End > tableOffset && hasPassed(entry.FirstExpiry)
	}) {
		return true
	}
	for batches := page.Batches; len(batches) > 0; {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil || hasPassed(batch.FirstExpiry) {
			return err == nil
		}
		batches = remaining
	}
	return false
}

// startPostponement follows the barrier of a root view that has folded an expiry. A shard reads no record, so it would
// log another one in each second of use until a merge. This tells it in the background when the next record expires.
func (v *View) startPostponement(state *State) {
	if startTime := v.postponementTime.Load(); startTime != nil && time.Now().Before(*startTime) {
		return
	}
	v.postponementTime.Store(new(time.Now().Add(statemachine.RequestTimeout)))
	rows, head := state.Table, shardproto.LogMark{Offset: state.HeadOffset, Fingerprint: state.HeadFingerprint}
	v.startPinnedTask(func(ctx context.Context) {
		searchDuration, _ := v.postponeExpiry(ctx, rows, head) // The next expiry repeats a failed attempt.
		v.postponementTime.Store(new(time.Now().Add(postponementIdleFactor * searchDuration)))
	})
}

// postponeExpiry may read rows beyond head. The shard's head is then later too, and it ignores the result.
func (v *View) postponeExpiry(ctx context.Context, rows *table.Table, head shardproto.LogMark) (searchDuration time.Duration, err error) {
	defer panics.Recover(&err)
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	shards := v.cache.config.Shards
	startTime := time.Now()
	next, err := rows.FindNextExpiry(ctx)
	if searchDuration = time.Since(startTime); err != nil {
		return searchDuration, err
	}
	return searchDuration, shards.PostponeExpiry(ctx, shardproto.Postponement{Reference: v.key.Collection, Head: head, NextExpiry: next})
}
