package shard

import (
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestWaitingReservationsShareOnePacingDelay(t *testing.T) {
	const deleterCount, loadDuration, maxWaitDuration = 6, 15 * time.Second, 5 * time.Second
	// With a pause, one series serves all waiting deletes. Without one, the series must end so that appends proceed.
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
						if pauseDuration > 0 && (err != nil || time.Since(startTime) > maxWaitDuration) {
							f.Errorf("delete: error=%v after %v, expected success within %v", err, time.Since(startTime), maxWaitDuration)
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
