package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func (f *fixture) startFeed(spec shardproto.CollectionSpec) shardproto.CursorHold {
	f.Helper()
	status, err := f.client.HoldCursor(f.Context(), shardproto.CursorHold{Reference: spec.Reference})
	f.expectCode(err, errcode.OK)
	return shardproto.CursorHold{Reference: spec.Reference, FeedID: status.FeedID, Offset: status.HeadOffset}
}

func (f *fixture) expectHold(hold shardproto.CursorHold, expected errcode.Code) {
	f.Helper()
	_, err := f.client.HoldCursor(f.Context(), hold)
	f.expectCode(err, expected)
}

func TestOnlyAFeedRetainsTombstonesAlsoAfterASlotMoveAndARestart(t *testing.T) {
	for _, hasFeed := range []bool{false, true} {
		runWithMoveFixture(t, func(f *moveFixture) {
			reference, _ := f.createFlushedCollection()
			if hasFeed {
				defer f.expectHold(f.startFeed(makeSpec(1, "tenant")), errcode.OK)
			}
			f.appendRecords(reference, 2)
			f.moveSlot(reference.ID, f.getNextShard(reference.ID))
			f.cluster.Restart()
			time.Sleep(2 * time.Second)
			f.runJob(shardproto.ClassFlush)
			time.Sleep(10 * time.Second)
			offset := f.startJob(f.findOwner(reference.ID), shardproto.ClassPackMerge).Inputs[0].RetainedOffset
			if (offset != nil) != hasFeed || hasFeed && *offset != 3 {
				f.Errorf("has_feed=%t: retained_offset=%v", hasFeed, offset)
			}
		})
	}
}

func TestAcceptedLossInvalidatesCursorsPermanently(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference, _ := f.createFlushedCollection()
		hold := f.startFeed(makeSpec(1, "tenant"))
		_, err := shardproto.CallControl[shardproto.Empty](f.Context(), f.cluster.Propose, f.findOwner(reference.ID), shardproto.CommandStartHistory, 1)
		f.expectCode(err, errcode.OK)
		f.cluster.Restart()
		f.expectHold(hold, errcode.StaleRead)
		f.expectHold(f.startFeed(makeSpec(1, "tenant")), errcode.OK)
		f.expectHold(hold, errcode.StaleRead)
	})
}

func TestShardIssuesNoCursorWhileAHistoryIsPending(t *testing.T) {
	m := NewService(Config{
		PrepareHistory: func(context.Context, statemachine.Client, statemachine.ShardID, statemachine.HistoryNumber) error {
			return nil
		},
	}).NewMachine(1)
	applyCommand := func(kind statemachine.Kind, request any) {
		if _, err := m.Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(request), Version: version.Binary}); err != nil {
			t.Fatal(err)
		}
	}
	spec := makeSpec(1, "tenant")
	hold := shardproto.CursorHold{Reference: spec.Reference}
	expectReadCode := func(history statemachine.HistoryNumber, expected errcode.Code) {
		t.Helper()
		_, err := m.Read(&statemachine.Query{
			Kind: shardproto.ReadCursorHold, Body: wire.Marshal(hold), Version: version.Binary, Log: statemachine.LogStatus{History: history},
		})
		if errcode.GetCode(err) != expected {
			t.Errorf("history=%d: error=%v, expected code=%d", history, err, expected)
		}
	}
	applyCommand(shardproto.CommandCreateCollection, spec)
	expectReadCode(0, errcode.OK)
	expectReadCode(1, errcode.Moved)
	applyCommand(shardproto.CommandStartHistory, 1)
	expectReadCode(1, errcode.OK)
}

func TestCursorIsValidUpToTheDocumentedLagAndNotUntilThePurge(t *testing.T) {
	for purgeAge, period := range map[time.Duration]time.Duration{2 * time.Minute: 15 * time.Second, 4 * time.Hour: 15 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			service := NewService(Config{PurgeAge: purgeAge})
			service.RunLeader = nil
			cluster := statemachinetest.NewCluster(1, service)
			defer cluster.Close()
			f := &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
			reference := f.createCollection(1, "tenant")
			f.startFeed(makeSpec(1, "tenant"))
			time.Sleep(period - time.Second)
			f.appendRecords(reference, 1)
			hold, startTime := f.startFeed(makeSpec(1, "tenant")), time.Now()
			useCursorUntil := func(lag time.Duration) (err error) {
				for ; err == nil && time.Since(startTime) <= lag; time.Sleep(period / 15) {
					f.appendRecords(reference, 1)
					_, err = f.client.HoldCursor(f.Context(), hold)
				}
				return err
			}
			f.expectCode(useCursorUntil(purgeAge/8*5), errcode.OK)
			f.expectCode(useCursorUntil(purgeAge/8*7), errcode.StaleRead)
		})
	}
}
