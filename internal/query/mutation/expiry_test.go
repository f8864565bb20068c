package mutation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// expiringCollection has one record that expires at expiryTime.
type expiringCollection struct {
	*Coordinator
	t          *testing.T
	ctx        context.Context
	expiryTime time.Time
}

func encodeUpserts(recordCount int) []byte {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index := range recordCount {
		builder.AddRecord(&record.Record{ID: fmt.Append(nil, index), Vector: []float32{1}})
	}
	return builder.FinishBatch()
}

func createExpiringCollection(t *testing.T, config shard.Config, lifetime time.Duration) *expiringCollection {
	ctx, shards := startConfiguredShard(t, config)
	c := &expiringCollection{NewCoordinator(shards, nil), t, ctx, time.Now().Add(lifetime)}
	unixSeconds := record.AppendFloatValue(nil, float64(c.expiryTime.UnixMilli())/1000)
	batch, err := record.ActivateExpiry(encodeUpserts(1), record.TTL{DefaultTime: unixSeconds})
	c.checkError(err)
	c.appendBatch(batch)
	_, err = c.readHeadOffset(ctx, reference, false) // It waits until the shard has a clock.
	c.checkError(err)
	return c
}

func (c *expiringCollection) checkError(err error) {
	if c.t.Helper(); err != nil {
		c.t.Error(err)
	}
}

func (c *expiringCollection) appendBatch(batch []byte) {
	_, err := c.shards.Append(c.ctx, reference, batch)
	c.checkError(err)
}

// checkLateBarrier expects an expiry between the head at expiryTime and that of a barrier 2 s later.
func (c *expiringCollection) checkLateBarrier() {
	time.Sleep(time.Until(c.expiryTime))
	startOffset, err := c.readHeadOffset(c.ctx, reference, true)
	c.checkError(err)
	time.Sleep(2 * time.Second)
	endOffset, err := c.readHeadOffset(c.ctx, reference, false)
	c.checkError(err)
	offsets := collection.OffsetRange{Start: startOffset, End: endOffset}
	if _, hasExpiry := readChanges(c.ctx, c.shards, reference, offsets)[expiryMarker]; !hasExpiry {
		c.t.Errorf("offsets=%v have no expiry 2 s after the record's expiry time", offsets)
	}
}

func TestReservationBesidePacedAppendsDelaysNoExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createExpiringCollection(t, shard.Config{MaxBacklogRecords: 10_000, CompactionRate: 400}, 3*time.Second)
		c.appendBatch(encodeUpserts(8000))
		time.Sleep(time.Until(c.expiryTime))
		var writes sync.WaitGroup
		defer writes.Wait()
		writes.Go(func() {
			if c.appendBatch(encodeUpserts(1990)); time.Since(c.expiryTime) < 3*time.Second {
				t.Errorf("append: delay=%v, expected a pacing delay of at least 3s", time.Since(c.expiryTime))
			}
		})
		synctest.Wait()
		writes.Go(func() {
			_, err := c.shards.ReserveAppend(c.ctx, reference, 1, shardproto.MinReservation)
			if delay := time.Since(c.expiryTime); err != nil || delay > 0 {
				t.Errorf("reservation: delay=%v error=%v, expected no delay", delay, err)
			}
		})
		if c.checkLateBarrier(); time.Since(c.expiryTime) > 2100*time.Millisecond {
			t.Errorf("the barrier ended %v after the expiry time, expected at most 2.1s", time.Since(c.expiryTime))
		}
	})
}

// commitSlowMutation expects the success of a mutation whose rounds take 3 s, and whose first round has a conflict.
func (c *expiringCollection) commitSlowMutation() {
	slow := &singleMutation{coordinator: c.Coordinator, reference: reference}
	slow.computeWrite = func(ctx context.Context, _ *round) (conditionalWrite, error) {
		_, err := c.readHeadOffset(ctx, reference, false)
		time.Sleep(3 * time.Second)
		return conditionalWrite{batch: encodeUpserts(1)}, err
	}
	_, err := c.commitMutation(c.ctx, Target{Collection: reference, Append: c.appendAfterChecks}, newPreparedRound(0), slow)
	c.checkError(err)
}

func TestSlowMutationDoesNotConflictWithTheExpiryOfItsOwnRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { createExpiringCollection(t, shard.Config{}, 0).commitSlowMutation() })
}

func TestLongReservationShowsNoExpiredRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createExpiringCollection(t, shard.Config{}, 3100*time.Millisecond)
		var reads sync.WaitGroup
		defer reads.Wait()
		reads.Go(c.checkLateBarrier)
		c.commitSlowMutation()
	})
}

// appendAfterChecks is an AppendFunc that handles errcode.CheckRequired as the gateway does.
func (c *expiringCollection) appendAfterChecks(
	ctx context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions,
) (collection.OffsetRange, error) {
	offsets, err := c.shards.AppendWithOptions(ctx, reference, batch, options)
	if options.IsChecked = errcode.GetCode(err) == errcode.CheckRequired; !options.IsChecked {
		return offsets, err
	}
	if _, err := c.shards.PrepareCheckedAppend(ctx, reference); err != nil {
		return offsets, err
	}
	return c.shards.AppendWithOptions(ctx, reference, batch, options)
}
