package mutation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// DeleteMatches removes the first limit matches of selector, and returns their count. limit may be table.NoLimit.
// ctx must have a deadline. key may be nil; otherwise it is stored with the count, atomically with the removal.
func (c *Coordinator) DeleteMatches(
	ctx context.Context, reference collection.Reference, selector Selector, limit int, key *shardproto.WriteKey,
) (int, error) {
	if len(selector.Filter) == 0 {
		return 0, errcode.Errorf(errcode.InvalidArgument, "delete by filter in collection %v has an empty filter", reference.ID)
	}
	codec, err := c.ReadCodec(ctx, reference)
	if err != nil {
		return 0, err
	}
	headOffset, err := c.shards.WaitForEarlierWrites(ctx, reference)
	if err != nil {
		return 0, err
	}
	pending := &pendingDelete{
		ctx: ctx, reader: c.reader, reference: reference, selector: selector, limit: limit, validOffset: headOffset, isDone: make(chan struct{}),
		isFilterCheap: isFilterCheap(selector.Filter), key: key, historyKey: codec.historyKey,
	}
	unsubscribe := c.subscribeToChanges(pending)
	defer unsubscribe()
	if pending.evaluateAll(0); pending.isFilterLogged && !pending.isCounted && !c.canSkipFirstCount(pending) {
		pending.countLoggedMatches()
	}
	if pending.err != nil || len(pending.matches) == 0 && !pending.isFilterLogged {
		if pending.err == nil && key != nil {
			// A repetition must not delete the records that match later.
			return 0, c.shards.StoreKey(ctx, reference, copyKey(key, 0))
		}
		return 0, pending.err
	}
	if pending.isFilterLogged {
		c.commitGroup(reference, []*pendingDelete{pending})
	} else if !c.tryIndependentDelete(pending) {
		c.commitMatches(pending)
	}
	if pending.err != nil {
		return 0, pending.err
	}
	return pending.removedCount, nil
}

// commitMatches completes a delete that logs IDs.
func (c *Coordinator) commitMatches(pending *pendingDelete) {
	pending.relaxFilter()
	switch c.evaluateFeed(pending); {
	case pending.err != nil:
	case pending.estimateMatchBytes() > maxBatchMatchBytes:
		c.commitGroup(pending.reference, []*pendingDelete{pending})
	default:
		c.waitForGroup(pending)
	}
}

// independentDelete is the first round of a delete that depends on few keys.
type independentDelete struct{ *pendingDelete }

var errGroupRequired = errors.New("the delete continues in a group")

func (d independentDelete) buildWrite(ctx context.Context, current *round) (conditionalWrite, error) {
	if len(d.matches) > maxDependentRecordCount || len(d.selector.IDs) > shardproto.MaxConditionKeyCount {
		return conditionalWrite{}, errGroupRequired
	}
	matchIDs := make([][]byte, len(d.matches))
	for index, row := range d.matches {
		matchIDs[index] = row.id
	}
	keys, err := listConflictKeys(ctx, d.reader, d.reference, d.selector, matchIDs)
	if len(keys) == 0 {
		return conditionalWrite{}, cmp.Or(err, errGroupRequired)
	}
	batch := buildBatch([]*pendingDelete{d.pendingDelete}, current.ReadOffset, func(scan func()) { scan() })
	return conditionalWrite{batch: batch, conflictKeys: keys, key: copyKey(d.key, d.removedCount)}, nil
}

func (independentDelete) prepareRetry(context.Context, *round) (time.Duration, error) {
	return 0, errGroupRequired
}

// tryIndependentDelete returns false if pending is not complete.
func (c *Coordinator) tryIndependentDelete(pending *pendingDelete) (isComplete bool) {
	target := Target{Collection: pending.reference, Append: c.appendDelete}
	_, err := c.commitMutation(pending.ctx, target, newPreparedRound(pending.validOffset), independentDelete{pending})
	if isComplete = !errors.Is(err, errGroupRequired); isComplete {
		pending.err = err
	}
	return isComplete
}

func newPreparedRound(readOffset collection.Offset) round {
	return round{AppendCondition: shardproto.AppendCondition{ReadOffset: readOffset}, isPrepared: true}
}

// appendDelete is an AppendFunc.
func (c *Coordinator) appendDelete(
	ctx context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions,
) (collection.OffsetRange, error) {
	offsets, err := c.shards.AppendWithOptions(ctx, reference, batch, options)
	if err == nil {
		c.reader.NotifyWrite(reference, len(batch))
	}
	return offsets, err
}
