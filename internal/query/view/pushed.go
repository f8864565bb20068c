package view

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/push"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// pushTimeout is how long a partition waits for a gateway to send a logged batch, before it reads the log.
const pushTimeout = 150 * time.Millisecond

// AddPushedMessage keeps a gateway's message for the partitions of its collection.
func (c *Cache) AddPushedMessage(message push.Message) { c.pushed.AddMessage(message) }

func (v *View) receivesBatches() bool { return v.cache.pushed.IsReceiving(v.key.Collection) }

// applyPushedBatches advances rows towards headOffset, which the view's lineage must cover, and reports whether it got there.
func (v *View) applyPushedBatches(ctx context.Context, rows *table.Table, headOffset collection.Offset) bool {
	// A log that was rolled back assigns the offsets of earlier batches again.
	v.cache.pushed.RemoveBefore(v.key.Collection, v.getLineage().instanceTime)
	for offset := rows.GetOffset(); offset < headOffset; offset = rows.GetOffset() {
		waitContext, cancel := context.WithTimeout(ctx, pushTimeout)
		batch := v.cache.pushed.WaitForBatch(waitContext, v.key.Collection, v.key.Hashes, offset)
		cancel()
		// The log read that follows a failed fold reports the error.
		if (batch == nil && rows.GetOffset() == offset) || rows.ApplyBatches(ctx, offset, batch) != nil {
			return false
		}
		v.cache.pushedCount.Add(float64(min(len(batch), 1)))
	}
	return true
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
