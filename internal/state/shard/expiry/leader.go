package expiry

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	checkInterval = time.Second
	// retryInterval follows a failed check of the clock, for which requests may be waiting.
	retryInterval = 50 * time.Millisecond
)

type leader struct {
	shardID statemachine.ShardID
	client  statemachine.Client
}

// RunLeader keeps the clock of a shard right, and removes the expired records of its idle collections, until ctx ends.
// client is the argument of statemachine.Service.RunLeader.
func RunLeader(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client) {
	l := leader{shardID, client}
	// The interval doubles up to checkInterval, because the first readings of a new process are up to 1 s wide.
	interval := checkInterval / 8
	for delay := time.Duration(0); clock.SleepFor(ctx, delay); {
		status, err := l.checkClock(ctx)
		if err != nil {
			delay = retryInterval
			continue
		}
		var proposals sync.WaitGroup
		for _, id := range status.OverdueIDs {
			proposals.Go(func() { proposeExpiry(ctx, shardID, client, id) })
		}
		proposals.Wait()
		delay, interval = clock.GetPollDelay(interval), min(2*interval, checkInterval)
	}
}

func (l leader) readStatus(ctx context.Context) (shardproto.ExpiryStatus, error) {
	return shardproto.CallControl[shardproto.ExpiryStatus](
		ctx, l.client.ReadHint, l.shardID, shardproto.ReadExpiryStatus, shardproto.Empty{})
}

// checkClock compares the shard's clock with those of its voters, and corrects it.
func (l leader) checkClock(ctx context.Context) (shardproto.ExpiryStatus, error) {
	status, err := l.readStatus(ctx)
	if err != nil {
		return status, err
	}
	measured, leadership := measurement{startTime: status.ShardTime}, status.Leadership
	measured.readings, measured.voterCount = l.client.(statemachine.ClockReader).ReadClocks(ctx, l.shardID)
	if status, err = l.readStatus(ctx); err != nil {
		return status, err
	}
	measured.endTime = status.ShardTime
	corrected, hasMajority := measured.correctClock(status.Clock)
	if !hasMajority || status.Leadership != leadership {
		return status, errcode.Errorf(errcode.Unavailable,
			"one leader has read the clocks of %d of %d voters", len(measured.readings), measured.voterCount)
	}
	if status.IsEntryDue || corrected.IsUnconfirmed != status.Clock.IsUnconfirmed ||
		(corrected.ExpiryOffset-status.Clock.ExpiryOffset).Abs() >= minCorrection ||
		(corrected.WriteOffset-status.Clock.WriteOffset).Abs() >= minCorrection {
		update := shardproto.ClockUpdate{Clock: corrected, Leadership: leadership}
		// Without the announcement, reads wait for the command.
		_, _ = shardproto.CallControl[shardproto.Empty](ctx, l.client.ReadHint, l.shardID, shardproto.ReadAnnounceClock, update)
		_, err = shardproto.CallControl[shardproto.Empty](ctx, l.client.Propose, l.shardID, shardproto.CommandSetWallClock, update)
	}
	return status, err
}
