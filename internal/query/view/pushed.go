package view

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/push"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// pushTimeout is how long a partition waits for a gateway to send a logged batch, before it reads the log. It counts from
// the last message: after a bulk load, gateways send no more batches, while the buffer keeps the earlier ones for seconds.
const pushTimeout = 150 * time.Millisecond

// AddPushedMessage keeps a gateway's message for the partitions of its collection.
func (c *Cache) AddPushedMessage(message push.Message) { c.pushed.AddMessage(message) }

func (v *View) receivesBatches() bool { return v.cache.pushed.IsReceiving(v.key.Collection) }

// applyPushedBatches advances rows towards headOffset, which the view's lineage must cover, and reports whether it got there.
func (v *View) applyPushedBatches(ctx context.Context, rows *table.Table, headOffset collection.Offset) bool {
	// A log that was rolled back assigns the offsets of earlier batches again.
	v.cache.pushed.RemoveBefore(v.key.Collection, v.getLineage().instanceTime)
	for offset := rows.GetOffset(); offset < headOffset; offset = rows.GetOffset() {
		timeout := pushTimeout - time.Since(v.cache.pushed.GetLastMessageTime(v.key.Collection))
		if headOffset-offset <= push.MaxUnawaitedOffsetCount {
			timeout = 0
		}
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		span := stages.BeginSpan(ctx, stages.Log)
		batch := v.cache.pushed.WaitForBatch(waitContext, v.key.Collection, v.key.Hashes, offset)
		span.End()
		cancel()
		v.cache.pushedCount.Add(float64(min(len(batch), 1)))
		if batch == nil && rows.GetOffset() == offset {
			batch = v.readGap(ctx, offset, headOffset)
		}
		// The log read that follows a failed fold reports the error.
		if (batch == nil && rows.GetOffset() == offset) || rows.ApplyBatches(ctx, offset, batch) != nil {
			return false
		}
	}
	return true
}

// readGap returns the log from offset to the next pushed batch, or nil unless that is near and precedes headOffset.
func (v *View) readGap(ctx context.Context, offset, headOffset collection.Offset) []byte {
	endOffset, isFound := v.cache.pushed.FindGapEnd(v.key.Collection, v.key.Hashes, offset)
	if !isFound || endOffset >= headOffset {
		return nil
	}
	tail, err := v.readTail(ctx, shardproto.TailRequest{
		Reference: v.key.Collection, Hashes: v.key.Hashes, Cursor: offset, EndOffset: endOffset, MinHeadOffset: endOffset,
		OmitManifest: true, IsHint: true, MaxBytes: firstPageBytes, OnLargeReply: func() error { return errPageTooLarge },
	})
	if err != nil || tail.IsReset || len(tail.Batches) == 0 {
		return nil
	}
	return tail.Batches
}

// readPushedPage is readCommittedPage that takes only the head and the manifest from the log, if gateways have sent the records.
func (v *View) readPushedPage(ctx context.Context, rows *table.Table, request shardproto.TailRequest) (shardproto.Tail, error) {
	head := request
	head.OmitBatches, head.IsBulk, head.PrefersFollower = true, false, false
	tail, err := v.readCommittedPage(ctx, max(request.Cursor, collection.Offset(v.requiredOffset.Load())), request.KnownVersion, head)
	if err != nil || v.applyPushedBatches(ctx, rows, tail.HeadOffset) {
		tail.Offsets = collection.OffsetRange{Start: tail.HeadOffset, End: tail.HeadOffset}
		return tail, err
	}
	request.Cursor = rows.GetOffset()
	return v.readCommittedPage(ctx, tail.HeadOffset, request.KnownVersion, request)
}
