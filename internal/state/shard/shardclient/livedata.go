package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// MeasureLiveData returns the totals by tenant name. It reads one page at a time, and each slot from its owner at that
// time, so a collection that moves meanwhile counts once.
func (c *Client) MeasureLiveData(ctx context.Context) (map[string]shardproto.LiveData, error) {
	totals := map[string]shardproto.LiveData{}
	for remaining := c.GetSlotTable().GetAllSlots(); remaining.GetLength() > 0; {
		page, err := c.readLiveDataPage(ctx, remaining)
		if err != nil {
			return nil, err
		}
		for tenantName, added := range page.Totals {
			totals[tenantName] = totals[tenantName].AddLiveData(added)
		}
		remaining.Start = page.EndSlot
	}
	return totals, nil
}

// readLiveDataPage returns a page that starts with the first of remaining, which ends with the last slot of the cluster.
func (c *Client) readLiveDataPage(ctx context.Context, remaining slottable.Range) (shardproto.LiveDataPage, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for retries := (retryTimer{}); ; {
		run := c.GetSlotTable().FindRun(remaining.Start)
		request := shardproto.LiveDataRequest{Slots: remaining.IntersectRange(run.GetRange()), SlotCount: int(remaining.End)}
		page, ownedRuns, err := readShardWide[shardproto.LiveDataPage](ctx, c, run.Owner, shardproto.ReadLiveData, request)
		if err != nil || len(c.listMismatchedShards(slottable.Range{Start: remaining.Start, End: page.EndSlot}, ownedRuns, false)) == 0 {
			return page, err
		}
		if _, err := c.readSlots(ctx, c.log.ReadHint, run.Owner, nil); err != nil {
			return page, err
		}
		if err := retries.waitForAttempt(ctx); err != nil {
			return page, err
		}
	}
}
