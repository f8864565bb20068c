package view

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// firstPageBytes bounds a barrier reply, which shares its connection with other barriers. Later pages
	// use the bulk connection, and are larger unless they load an assigned slice.
	firstPageBytes = 1 << 20
	bulkPageBytes  = 8 << 20
	// maxReplayRecordCount is how far a view may be behind the manifest and still replay the log. Further
	// behind, it is cheaper to open the indexed segments than to encode their rows again.
	maxReplayRecordCount = 32768
	// After a split, the alternative to the log is that every new owner downloads the view's segments.
	maxSplitReplayRecordCount = 8 * maxReplayRecordCount
	// For largePageTimeout after a page of largePageBytes, a view expects more of a bulk load, and reads it from a follower.
	largePageTimeout = time.Second
	largePageBytes   = 128 << 10
)

var errPageTooLarge = errors.New("a page of the log ends with an oversized batch")

// readLog sends a barrier and folds the log up to its head. previous is the result of the previous barrier.
func (v *View) readLog(ctx context.Context, previous *State, priority loadPriority) (_ State, err error) {
	defer panics.Recover(&err)
	isPrefetch := priority > priorityAssigned
	if v.isRetired.Load() && v.table.Load() != nil {
		v.closeTable()
	}
	isStale := v.isManifestStale.Swap(false)
	request := shardproto.TailRequest{Reference: v.key.Collection, Hashes: v.key.Hashes, MaxBytes: firstPageBytes << v.key.Hashes.Bits}
	request.OnLargeReply = v.getLargeReplyHandler(ctx)
	rows := v.table.Load()
	if rows != nil {
		request.Cursor = rows.GetOffset()
		if !isStale {
			request.KnownVersion = collection.ManifestVersion(v.knownVersion.Load())
		}
	} else if previous.PartitionBits > v.key.Hashes.Bits {
		return v.readSnapshot(ctx, previous, isPrefetch)
	}
	request.ReplyBuffer = &v.pageBuffer
	defer v.pageBuffer.Release()
	tail, err := v.readFirstPage(ctx, request, isStale, priority)
	if err != nil {
		return State{}, err
	}

	v.hasUnfoldedRecords = tail.HeadOffset > request.Cursor
	state := State{Snapshot: makeSnapshot(&tail), Space: tail.Space}
	// A large fold keeps its capacity until its last page, because its view cannot be evicted earlier.
	var releaseFold func()
	defer func() {
		if releaseFold != nil {
			v.updateCharge(0)
			releaseFold()
		}
	}()
	for hasExpiry, dueSecond := false, tail.DueSecond; ; {
		hasExpiry = hasExpiry || v.key.Hashes.Bits == 0 && priority <= priorityAssigned && containsExpiry(tail.Batches)
		state.PartitionBits = tail.PartitionBits
		// A table that was serving before a split continues from the log alone, until the new partitions
		// are ready. It cannot use their segments.
		isSplit := tail.PartitionBits > v.key.Hashes.Bits
		needsSegments := tail.Manifest != nil && (isStale || shouldSkipToManifest(&tail, request.Cursor, isSplit))
		if isSplit && (rows == nil || needsSegments) {
			v.closeTable()
			return state, nil
		}
		if rows == nil {
			if isPrefetch && needsSegments && !v.admitPrefetch(tail.Manifest, priority) {
				return State{}, errPrefetchSkipped
			}
			rows, state.Tier = v.createTable(&tail), TierDisk
			v.table.Store(rows)
		}
		// The wait precedes the load of the segments, which would otherwise be pinned meanwhile. The placement map
		// has budgeted an assigned load, which is paced.
		if releaseFold == nil && priority != priorityAssigned {
			if releaseFold, err = v.admitFold(ctx, &tail, rows, state.HeadOffset, needsSegments); err != nil {
				return State{}, err
			}
		}
		// A request that has the result of an earlier barrier must not read between such a record and its expiry.
		if v.key.Hashes.Bits == 0 && containsExpiredRecord(&tail, needsSegments, rows.GetOffset(), dueSecond) {
			rows.HideVersionsBefore(state.HeadOffset)
		}
		if needsSegments {
			tier, err := v.loadManifest(ctx, rows, tail.Manifest, priority)
			if err != nil {
				return State{}, err
			}
			state.Tier, isStale = max(state.Tier, tier), false
		}
		if v.key.Hashes.Bits == 0 {
			// Commits and feeds then need no segment for the unflushed deletions.
			rows.KeepDeletionsFrom(tail.CompactedOffset)
		}
		cursor := max(rows.GetOffset(), tail.Offsets.End)
		nextTail, err := v.foldPage(ctx, rows, &tail, cursor, state.HeadOffset, priority)
		if err != nil {
			return State{}, err
		}
		// The manifest is applied only once the log is folded up to it, so that the table needs none of its delta segments.
		if tail.Manifest != nil && cursor >= tail.CompactedOffset {
			if isSplit || needsSegments || !rows.NeedsManifest(tail.Manifest) {
				v.knownVersion.Store(uint64(tail.Version))
				v.seenVersion.Store(uint64(tail.Version))
			} else if v.updateManifest(rows, tail.Manifest) {
				v.seenVersion.Store(uint64(tail.Version))
			}
		}
		if cursor >= state.HeadOffset {
			if state.Table = rows; hasExpiry {
				v.startPostponement(&state)
			}
			return state, nil
		}
		if cursor <= request.Cursor {
			return State{}, errcode.Errorf(errcode.Internal, "read log of collection %v: no progress at cursor=%d, head_offset=%d",
				v.key.Collection.ID, cursor, state.HeadOffset)
		}
		v.updateCharge(0)
		request.Cursor, tail = cursor, *nextTail
	}
}

// getLargeReplyHandler returns the OnLargeReply of a barrier's first page.
func (v *View) getLargeReplyHandler(ctx context.Context) func() error {
	if v.onLargeReply == nil {
		v.onLargeReply = func() error {
			v.hasUnfoldedRecords = true
			return v.largeReplyErr
		}
	}
	v.largeReplyErr = checkLargeTransfer(ctx)
	return v.onLargeReply
}

// checkLargeTransfer allows the transfer of an oversized batch only to a background barrier.
func checkLargeTransfer(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return errNeedsBackgroundBarrier
	}
	return nil
}

// readFirstPage is the barrier of a root view. A partition answers at the offset of its coordinator's barrier,
// and needs none of its own.
func (v *View) readFirstPage(ctx context.Context, request shardproto.TailRequest, isStale bool, priority loadPriority) (tail shardproto.Tail, err error) {
	isLoading := time.Since(v.lastLargePageTime) < largePageTimeout || v.receivesBatches()
	// No query waits for a standby's refresh, so it can wait until its own machine's replica has applied the records. So does
	// the load of a root view, whose page would delay the replication on the leader's link.
	isRootLoad := request.Cursor == 0 && v.key.Hashes.Bits == 0
	hasLocalFollower := v.cache.config.HasLocalFollower
	isLocal := (priority == priorityPrefetch || isRootLoad) && hasLocalFollower != nil && hasLocalFollower(v.key.Collection.ID)
	request.IsBulk, request.PrefersFollower, request.IsBackground = isLoading, isLoading || isLocal, priority == priorityAssigned
	switch {
	case request.Cursor == 0 && (!isRootLoad || !isLocal), isStale, v.key.Hashes.Bits == 0 && !request.PrefersFollower, v.getLineage().needsQuorumRead:
		request.IsRoundPending = &v.isRoundPending
		tail, err = v.readTail(ctx, request)
	case v.key.Hashes.Bits > 0 && priority != priorityQuery && v.receivesBatches():
		tail, err = v.readPushedPage(ctx, v.table.Load(), request)
	case v.key.Hashes.Bits > 0:
		tail, err = v.readCommittedPage(ctx, collection.Offset(v.requiredOffset.Load()), request.KnownVersion, request)
	default:
		// The leader confirms the head, and a follower sends the records. Later ones may lack their expiry.
		barrier := request
		barrier.OmitBatches, barrier.IsBulk = true, false
		if tail, err = v.readTail(ctx, barrier); err == nil && tail.HeadOffset > request.Cursor {
			minVersion := request.KnownVersion
			if isRootLoad {
				minVersion = tail.Version
			}
			headOffset, fingerprint, dueSecond := tail.HeadOffset, tail.HeadFingerprint, tail.DueSecond
			request.EndOffset = headOffset
			if tail, err = v.readCommittedPage(ctx, headOffset, minVersion, request); err == nil && tail.CompactedOffset <= headOffset {
				tail.HeadOffset, tail.HeadFingerprint, tail.DueSecond = headOffset, fingerprint, dueSecond
			} else if err == nil {
				request.EndOffset = 0
				tail, err = v.readTail(ctx, request)
			}
		}
	}
	v.recordPageSize(&tail)
	return tail, err
}

func (v *View) recordPageSize(tail *shardproto.Tail) {
	if len(tail.Batches) >= largePageBytes>>min(v.key.Hashes.Bits, 3) {
		v.lastLargePageTime = time.Now()
	}
}

// readCommittedPage skips the quorum round, which under a bulk load waits behind the replication of large
// batches. It repeats the read with a quorum if the presumed leader lacks minHeadOffset or minVersion.
func (v *View) readCommittedPage(
	ctx context.Context, minHeadOffset collection.Offset, minVersion collection.ManifestVersion, request shardproto.TailRequest,
) (shardproto.Tail, error) {
	request.IsHint, request.MinHeadOffset = true, minHeadOffset
	tail, err := v.readTail(ctx, request)
	hasRecords := err == nil && tail.HeadOffset >= minHeadOffset
	if hasRecords && tail.Version >= minVersion {
		return tail, nil
	}
	if hasRecords && request.PrefersFollower && !tail.IsReset && request.Cursor > 0 {
		// The follower has the records, and has yet to apply a later commit.
		tail.Version, tail.Manifest = minVersion, nil
		return tail, nil
	}
	request.IsHint, request.MinHeadOffset = false, 0
	return v.readTail(ctx, request)
}

// foldPage applies the batches of tail. If cursor, the offset after them, is below headOffset, it reads the
// next page meanwhile and returns it.
func (v *View) foldPage(
	ctx context.Context, rows *table.Table, tail *shardproto.Tail, cursor, headOffset collection.Offset, priority loadPriority,
) (*shardproto.Tail, error) {
	if cursor >= headOffset {
		return nil, v.applyPage(ctx, rows, tail, priority)
	}
	v.recordPageSize(tail)
	pageBytes := bulkPageBytes
	if priority == priorityAssigned {
		pageBytes = firstPageBytes
	}
	var nextTail shardproto.Tail
	var read errgroup.Group
	minVersion := tail.Version
	read.Go(func() (err error) {
		defer panics.Recover(&err)
		request := shardproto.TailRequest{
			Reference: v.key.Collection, Hashes: v.key.Hashes, Cursor: cursor, IsBulk: true, PrefersFollower: time.Since(v.lastLargePageTime) < largePageTimeout,
			MaxBytes: pageBytes << v.key.Hashes.Bits, IsBackground: priority == priorityAssigned,
			KnownVersion: collection.ManifestVersion(v.knownVersion.Load()),
			OnLargeReply: func() error { return errPageTooLarge },
		}
		if v.key.Hashes.Bits == 0 {
			request.EndOffset = headOffset // A read sees all that a root view has folded, and later records may lack their expiry.
		}
		if nextTail, err = v.readCommittedPage(ctx, headOffset, minVersion, request); errors.Is(err, errPageTooLarge) {
			// The read that notices a flush during the transfer shares its connection with barriers, so it must be small.
			request.MaxBytes, request.PrefersFollower = firstPageBytes<<v.key.Hashes.Bits, false
			request.OnLargeReply = func() error { return checkLargeTransfer(ctx) }
			nextTail, err = v.readCommittedPage(ctx, headOffset, minVersion, request)
		}
		return err
	})
	err := v.applyPage(ctx, rows, tail, priority)
	return &nextTail, cmp.Or(read.Wait(), err)
}

// applyPage folds the batches of tail. A table reuses the vectors of replaced rows only in its next call, so a small one
// that follows the log in the background takes them in parts. It would otherwise grow by each page, and then copy its rows.
func (v *View) applyPage(ctx context.Context, rows *table.Table, tail *shardproto.Tail, priority loadPriority) error {
	const partBytes = 96 << 10
	offset, batches := tail.Offsets.Start, tail.Batches
	endOffset, remaining := offset, batches
	for isDivided := priority == priorityPrefetch && offset > 0 && v.IsSmall(); isDivided && len(remaining) > 0; {
		batch, rest, err := record.ReadBatch(remaining)
		if endOffset, remaining = endOffset+batch.GetOffsetCount(), rest; err == nil && len(batches)-len(remaining) >= partBytes {
			err = rows.ApplyBatches(ctx, offset, batches[:len(batches)-len(remaining)])
			offset, batches = endOffset, remaining
		}
		if err != nil {
			return v.ConvertTableError(err)
		}
	}
	return v.ConvertTableError(rows.ApplyBatches(ctx, offset, batches))
}

// shouldSkipToManifest reports whether a view at cursor loads segments instead of replaying the log. An
// empty view reads a young collection from the log, without any object, if one page reaches the manifest.
func shouldSkipToManifest(tail *shardproto.Tail, cursor collection.Offset, isSplit bool) bool {
	if cursor == 0 {
		return tail.IsReset || tail.Offsets.End < tail.CompactedOffset
	}
	if isSplit {
		return tail.IsReset || tail.Offsets.End+maxSplitReplayRecordCount < tail.CompactedOffset
	}
	return tail.IsReset || tail.Offsets.End+maxReplayRecordCount < tail.CompactedOffset
}

func (v *View) createTable(tail *shardproto.Tail) *table.Table {
	config := table.Config{
		Space: tail.Space, Dimension: tail.Dimension, Hashes: v.key.Hashes,
		Fetcher:  table.CacheFetcher{Cache: v.cache.config.Blobs, IsSecondary: v.isSecondary, IsPartial: v.isPartial},
		Searcher: v.cache.config.Searcher, Scheduler: v.cache.config.Scheduler, Tenant: v.key.Collection.Tenant, IndexBudget: v,
	}
	if v.key.Hashes.Bits > 0 {
		config.HistoryDuration = statemachine.RequestTimeout
		v.cache.markMapped(v)
	} else {
		v.cache.addRootView(v)
	}
	return table.New(config)
}
