package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// expiryFixture has one collection, and a shard whose clock is set.
type expiryFixture struct {
	*fixture
	reference collection.Reference
}

// runWithExpiryFixture runs test before and after the finalization of an upgrade.
func runWithExpiryFixture(t *testing.T, config Config, test func(f expiryFixture)) {
	for _, clusterVersion := range []version.Version{version.CreationFences, version.Binary} {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewClusterAtVersion(clusterVersion, 1, NewService(config))
			defer cluster.Close()
			f := expiryFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
			f.reference = f.createCollection(1, "tenant")
			f.expectCode(f.appendExpiring(1, time.Hour), errcode.OK)
			f.readTail(shardproto.TailRequest{Reference: f.reference})
			test(f)
		})
	}
}

// appendExpiring sends a checked append of records that expire after lifetime.
func (f expiryFixture) appendExpiring(recordCount int, lifetime time.Duration) error {
	expiryTime := record.AppendFloatValue(nil, float64(time.Now().Add(lifetime).UnixMilli())/1000)
	batch, err := record.ActivateExpiry(makeBatch(record.OperationUpsert, recordCount, 2), record.TTL{DefaultTime: expiryTime})
	if err == nil {
		_, err = f.client.AppendWithOptions(f.Context(), f.reference, batch, shardclient.AppendOptions{IsChecked: true})
	}
	return err
}

// expectLastBatches compares the end of a barrier's log with expected, which consists of "expiry", "expiring" and "plain".
func (f expiryFixture) expectLastBatches(expected ...string) {
	f.Helper()
	var kinds []string
	for batches := f.readTail(shardproto.TailRequest{Reference: f.reference}).Batches; len(batches) > 0; {
		batch, remaining, err := record.ReadBatch(batches)
		f.expectCode(err, errcode.OK)
		switch batches = remaining; {
		case filter.IsExpiry(batch.Filter):
			kinds = append(kinds, "expiry")
		case batch.FirstExpiry != 0:
			kinds = append(kinds, "expiring")
		default:
			kinds = append(kinds, "plain")
		}
	}
	if !slices.Equal(kinds[max(0, len(kinds)-len(expected)):], expected) {
		f.Errorf("the log has batches=%v, expected it to end with %v", kinds, expected)
	}
}

// runAfterEachExpiry calls action between the Apply of an expiry and its reply.
func (f expiryFixture) runAfterEachExpiry(action func()) {
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		reply, err := execute()
		if isCommand && address.Kind == shardproto.CommandExpireRecords {
			action()
		}
		return reply, err
	})
}

func TestCheckedAppendFollowsTheExpiryOfAConcurrentWrite(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		_, err := f.client.PrepareCheckedAppend(f.Context(), f.reference)
		f.expectCode(err, errcode.OK)
		f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
		_, err = f.client.AppendWithOptions(f.Context(), f.reference, makeBatch(record.OperationAdd, 1, 2), shardclient.AppendOptions{IsChecked: true})
		f.expectCode(err, errcode.OK)
		f.expectLastBatches("expiring", "expiry", "plain")
	})
}

// pacedConfig delays the last 1,990 records of a backlog by 3 s.
var pacedConfig = Config{MaxBacklogRecords: 10_000, CompactionRate: 400}

func TestReservedAppendPrecedesAPacedAppendWhoseRecordsHaveExpired(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.appendRecords(f.reference, 8000)
		var writes sync.WaitGroup
		writes.Go(func() {
			if err := f.appendExpiring(1990, 100*time.Millisecond); err != nil {
				f.Error(err)
			}
		})
		time.Sleep(2500 * time.Millisecond)
		condition := shardproto.AppendCondition{Token: 1, ReadOffset: requireResult(f.client.ReserveAppend(f.Context(), f.reference, 1, 2*time.Second))}
		options := shardclient.AppendOptions{Condition: &condition, IsChecked: true}
		_, err := f.client.AppendWithOptions(f.Context(), f.reference, makeBatch(record.OperationUpdate, 1, 2), options)
		writes.Wait()
		f.expectCode(err, errcode.OK)
		f.expectLastBatches("plain", "expiring", "expiry")
	})
}

func TestAppendWaitsForAnAppendInFlightWhoseRecordsHaveExpired(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.cluster.MovePacingAfterProposal()
		f.appendRecords(f.reference, 8000)
		var writes sync.WaitGroup
		defer writes.Wait()
		writes.Go(func() {
			if err := f.appendExpiring(1990, 100*time.Millisecond); err != nil {
				f.Error(err)
			}
		})
		time.Sleep(2500 * time.Millisecond)
		offsets := f.appendRecords(f.reference, 1)
		if expected := collection.Offset(1 + 8000 + 1990 + 1); offsets.Start != expected {
			f.Errorf("offset=%d, expected %d, which follows the expiring batch and its expiry", offsets.Start, expected)
		}
	})
}

// Deletes never wait for an expiry, so a collection may always have other appends in flight.
func TestAppendDoesNotWaitForAppendsInFlightWithoutExpiry(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.cluster.MovePacingAfterProposal()
		f.appendRecords(f.reference, 8000)
		var writes sync.WaitGroup
		defer writes.Wait()
		writes.Go(func() {
			if err := f.appendExpiring(500, 100*time.Millisecond); err != nil {
				f.Error(err)
			}
		})
		synctest.Wait()
		writes.Go(func() { f.appendRecords(f.reference, 1490) })
		time.Sleep(2 * time.Second)
		f.expectLastBatches("expiring", "expiry")
		headOffset, err := f.client.WaitForEarlierWrites(f.Context(), f.reference)
		f.expectCode(err, errcode.OK)
		// A small conditional append is not paced for the others.
		options := shardclient.AppendOptions{Condition: &shardproto.AppendCondition{ReadOffset: headOffset, Keys: []shardproto.ConflictKey{1}}}
		offsets, err := f.client.AppendWithOptions(f.Context(), f.reference, makeBatch(record.OperationUpsert, 1, 2), options)
		if err != nil || offsets.Start != headOffset {
			f.Errorf("offset=%d and error=%v, expected offset=%d, which precedes the paced append", offsets.Start, err, headOffset)
		}
	})
}

func TestExpiredRecordDoesNotOvertakeAnAppendInFlight(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.cluster.MovePacingAfterProposal()
		f.appendRecords(f.reference, 8000)
		var writes sync.WaitGroup
		defer writes.Wait()
		writes.Go(func() { f.appendRecords(f.reference, 1990) })
		synctest.Wait()
		f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
		f.expectLastBatches("plain", "plain", "expiring", "expiry")
	})
}

// A query node of release 7af6b8b does not replace expired records.
func TestExpiredRecordIsAdmittedBesideContinuousAppends(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.cluster.MovePacingAfterProposal()
		f.appendRecords(f.reference, 9000) // Each later append is in flight for its pacing delay.
		var writes sync.WaitGroup
		defer writes.Wait()
		endTime := time.Now().Add(time.Second)
		for writerIndex := range 8 {
			writes.Go(func() {
				for time.Sleep(time.Duration(writerIndex) * time.Millisecond); time.Now().Before(endTime); {
					f.appendRecords(f.reference, 1)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
		if duration := time.Since(startTime); duration > 100*time.Millisecond {
			f.Errorf("the append took %v of virtual time, expected at most 100ms", duration)
		}
	})
}

func TestBarrierIncludesTheExpiryOfAConcurrentWrite(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
		var expiryCount atomic.Int32
		f.runAfterEachExpiry(func() {
			if expiryCount.Add(1) <= 3 {
				f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
			}
		})
		f.expectLastBatches("expiring", "expiry")
	})
}

func TestRequestsCompleteIfEachExpiryOutlastsTheInterval(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		for _, lifetime := range []time.Duration{1, 3, 5, 7, 9} {
			f.expectCode(f.appendExpiring(1, lifetime*time.Second), errcode.OK)
		}
		time.Sleep(3 * time.Second)
		const replyDelay = 2500 * time.Millisecond
		f.runAfterEachExpiry(func() { time.Sleep(replyDelay) })
		startTime := time.Now()
		f.readTail(shardproto.TailRequest{Reference: f.reference})
		if duration := time.Since(startTime); duration != replyDelay {
			f.Errorf("the barrier took %v, expected one expiry of %v", duration, replyDelay)
		}
	})
}

func TestNewLeaderThatCannotCommitAnswersReadsUntilAnExpiryIsDue(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		f.cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand {
				return nil, errcode.Errorf(errcode.Unavailable, "the disk is full")
			}
			return execute()
		})
		f.cluster.Restart()
		time.Sleep(time.Second)
		f.expectLastBatches("expiring")
		time.Sleep(time.Hour + time.Second)
		_, err := f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: f.reference})
		f.expectCode(err, errcode.Unavailable)
	})
}

func TestFirstExpiringWriteOfAShardWaitsForNoMaintenancePoll(t *testing.T) {
	runWithFixture(t, Config{}, func(base *fixture) {
		f := expiryFixture{base, base.createCollection(1, "tenant")}
		time.Sleep(time.Second)
		synctest.Wait()
		startTime := time.Now()
		f.expectCode(f.appendExpiring(1, time.Hour), errcode.OK)
		f.expectLastBatches("expiring")
		if duration := time.Since(startTime); duration > 20*time.Millisecond {
			t.Errorf("the write and its read took %v of virtual time, expected at most 20ms", duration)
		}
	})
}

func TestPurgeRequestLogsTheExpiryOfAnIdleCollection(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		time.Sleep(time.Hour + 2*time.Minute)
		request := shardproto.TailRequest{Reference: f.reference, IsHint: true}
		headOffset := f.readTail(request).HeadOffset
		for range 3 {
			f.expectCode(f.client.RequestPurge(f.Context(), 1, "tenant"), errcode.OK)
			time.Sleep(5 * time.Second)
		}
		if expiryCount := f.readTail(request).HeadOffset - headOffset; expiryCount != 1 {
			f.Errorf("expiry_count=%d, expected 1", expiryCount)
		}
	})
}

func TestPostponementNeedsTheVersionAndTheCurrentHead(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		tail := f.readTail(shardproto.TailRequest{Reference: f.reference})
		request := shardproto.Postponement{Reference: f.reference, Head: shardproto.LogMark{Offset: tail.HeadOffset, Fingerprint: tail.HeadFingerprint}}
		if f.client.RequireVersion(f.Context(), f.reference, version.StateValidation, "") != nil {
			f.expectCode(f.client.PostponeExpiry(f.Context(), request), errcode.VersionNotActive)
			return
		}
		lostHead, earlier := request, request
		lostHead.Head.Fingerprint += 2
		earlier.NextExpiry = 1
		f.expectCode(f.client.PostponeExpiry(f.Context(), lostHead), errcode.Conflict)
		f.expectCode(f.client.PostponeExpiry(f.Context(), earlier), errcode.Conflict)
		f.expectCode(f.appendExpiring(1, time.Hour), errcode.OK)
		f.expectCode(f.client.PostponeExpiry(f.Context(), request), errcode.Conflict)
		time.Sleep(time.Hour + 2*time.Second)
		f.expectLastBatches("expiring", "expiry")
	})
}

func TestExpiriesAreCountedFromStateValidation(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		expectedCount := uint32(1)
		if f.client.RequireVersion(f.Context(), f.reference, version.StateValidation, "") != nil {
			expectedCount = 0
		}
		time.Sleep(time.Hour + 2*time.Second)
		f.expectLastBatches("expiring", "expiry")
		f.cluster.Restart()
		if description := f.describeCollection(f.reference); description.ExpiryCount != expectedCount || description.HeadOffset != 2 {
			f.Errorf("description=%+v, expected expiry_count=%d and head_offset=2", description, expectedCount)
		}
	})
}

func TestMoveKeepsTheExpiryCount(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		expiring := expiryFixture{fixture: f.fixture, reference: f.createCollection(1, "tenant")}
		f.expectCode(expiring.appendExpiring(1, 10*time.Second), errcode.OK)
		time.Sleep(12 * time.Second)
		expiring.expectLastBatches("expiring", "expiry")
		f.moveSlot(expiring.reference.ID, f.getNextShard(expiring.reference.ID))
		if description := f.describeCollection(expiring.reference); description.HeadOffset-collection.Offset(description.ExpiryCount) != 1 {
			f.Errorf("description=%+v, expected one offset that is no expiry", description)
		}
	})
}
