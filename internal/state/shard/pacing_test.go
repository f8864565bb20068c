package shard

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestReservationsDoNotWaitForPacedAppends(t *testing.T) {
	const deleterCount, loadDuration, maxWaitDuration = 6, 15 * time.Second, 5 * time.Second
	// Each delete is paced for under 0.3 s.
	const maxDeleteDuration = 2 * time.Second
	// Without a pause, the deletes must still let the appends proceed.
	for _, pauseDuration := range []time.Duration{1500 * time.Millisecond, 0} {
		runWithFixture(t, Config{MaxBacklogRecords: 100_000, CompactionRate: 1}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 86_000)
			endTime := time.Now().Add(loadDuration)
			var deleters sync.WaitGroup
			defer deleters.Wait()
			for token := range uint64(deleterCount) {
				deleters.Go(func() {
					for time.Sleep(time.Millisecond); time.Now().Before(endTime); time.Sleep(pauseDuration) {
						startTime := time.Now()
						headOffset, err := f.client.ReserveAppend(f.Context(), reference, token+1, shardproto.MinReservation)
						if time.Sleep(20 * time.Millisecond); err == nil {
							err = f.appendIf(reference, makeBatch(record.OperationDeleteWhere, 1, 0), shardproto.AppendCondition{Token: token + 1, ReadOffset: headOffset})
						}
						if pauseDuration > 0 && (err != nil || time.Since(startTime) > maxDeleteDuration) {
							f.Errorf("delete: error=%v after %v, expected success within %v", err, time.Since(startTime), maxDeleteDuration)
						}
					}
				})
			}
			for time.Now().Before(endTime) {
				startTime := time.Now()
				err := f.tryAppend(reference, record.OperationUpsert, 100)
				if elapsed := time.Since(startTime); err != nil || elapsed < admission.MaxPacingDelay || elapsed > maxWaitDuration {
					f.Errorf("append: error=%v after %v, expected success after %v to %v", err, elapsed, admission.MaxPacingDelay, maxWaitDuration)
					return
				}
			}
		})
	}
}

func TestConditionalDeleteDoesNotWaitForAPacedLoad(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 100_000, CompactionRate: 5000}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 80_000)
		var loaders sync.WaitGroup
		defer loaders.Wait()
		for range 4 {
			loaders.Go(func() { f.appendRecords(reference, 4900) })
		}
		time.Sleep(time.Millisecond)
		startTime, condition := time.Now(), shardproto.AppendCondition{Keys: []shardproto.ConflictKey{1}}
		condition.ReadOffset = requireResult(f.client.WaitForEarlierWrites(f.Context(), reference))
		err := f.appendIf(reference, makeBatch(record.OperationDeleteWhere, 1, 0), condition)
		if elapsed := time.Since(startTime); err != nil || elapsed > 10*time.Millisecond {
			f.Errorf("delete: error=%v after %v of virtual time, expected success within 10ms", err, elapsed)
		}
	})
}

// runWithPacedLoad starts four appends that are paced for 0.2 s, 1.6 s, 3 s and 3 s.
func runWithPacedLoad(t *testing.T, test func(f *fixture, reference collection.Reference, cancelLoad func())) {
	for _, clusterVersion := range []version.Version{version.Floor, version.Binary} {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewClusterAtVersion(clusterVersion, 1, NewService(Config{MaxBacklogRecords: 100_000, CompactionRate: 5000}))
			defer cluster.Close()
			f := &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 80_000)
			var loaders sync.WaitGroup
			defer loaders.Wait()
			ctx, cancel := context.WithCancel(f.Context())
			defer cancel()
			for range 4 {
				loaders.Go(func() {
					if _, err := f.client.Append(ctx, reference, makeBatch(record.OperationUpsert, 4900, 2)); err != nil && ctx.Err() == nil {
						f.Errorf("append: %v", err)
					}
				})
			}
			synctest.Wait()
			test(f, reference, cancel)
			loaders.Wait()
		})
	}
}

func TestPacedAppendsFollowAReservation(t *testing.T) {
	runWithPacedLoad(t, func(f *fixture, reference collection.Reference, _ func()) {
		startTime := time.Now()
		readOffset := requireResult(f.client.ReserveAppend(f.Context(), reference, 1, admission.MaxReservation))
		if elapsed := time.Since(startTime); elapsed > 0 {
			f.Errorf("the reservation waited for %v, expected no delay", elapsed)
		}
		time.Sleep(admission.MaxPacingDelay + time.Second)
		condition := shardproto.AppendCondition{Token: 1, ReadOffset: readOffset}
		f.expectCode(f.appendIf(reference, makeBatch(record.OperationDeleteWhere, 1, 0), condition), errcode.OK)
		time.Sleep(2 * admission.WaitPollInterval)
		if headOffset, expected := f.describeCollection(reference).HeadOffset, readOffset+1+4*4900; headOffset != expected {
			f.Errorf("head_offset=%d after the reservation, expected %d", headOffset, expected)
		}
	})
}

// Below version.ConditionalWrites, only this order keeps the condition true until the append is applied.
func TestPacedAppendsFollowAnExclusiveAppend(t *testing.T) {
	runWithPacedLoad(t, func(f *fixture, reference collection.Reference, _ func()) {
		const recordCount = 9000 // It is paced for longer than the first two appends.
		condition := shardproto.AppendCondition{ReadOffset: f.describeCollection(reference).HeadOffset}
		batch := makeBatch(record.OperationDelete, recordCount, 0)
		offsets, err := f.client.AppendWithOptions(f.Context(), reference, batch, shardclient.AppendOptions{Condition: &condition})
		if err != nil || offsets.Start != condition.ReadOffset {
			f.Errorf("offsets=%v error=%v, expected success at read_offset=%d", offsets, err, condition.ReadOffset)
		}
	})
}

func TestAbandonedPacedAppendsLeaveAnotherAppendExclusive(t *testing.T) {
	runWithPacedLoad(t, func(f *fixture, reference collection.Reference, cancelLoad func()) {
		condition := shardproto.AppendCondition{ReadOffset: f.describeCollection(reference).HeadOffset}
		var writers sync.WaitGroup
		defer writers.Wait()
		writers.Go(func() {
			f.expectCode(f.appendIf(reference, makeBatch(record.OperationDelete, 9000, 0), condition), errcode.OK)
		})
		synctest.Wait()
		cancelLoad()
		synctest.Wait()
		if offsets := f.appendRecords(reference, 1); offsets.Start != condition.ReadOffset+9000 {
			f.Errorf("offsets=%v, expected them after the exclusive append at read_offset=%d", offsets, condition.ReadOffset)
		}
	})
}

func TestPacingEndsWithTheLongestWait(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 100_000, CompactionRate: 1}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 86_000)
		requireResult(f.client.ReserveAppend(f.Context(), reference, 1, admission.MaxReservation))
		startTime := time.Now()
		if f.appendRecords(reference, 100); time.Since(startTime) != time.Duration(admission.MaxWaitTime) {
			f.Errorf("the append waited for %v, expected %v", time.Since(startTime), time.Duration(admission.MaxWaitTime))
		}
	})
}
