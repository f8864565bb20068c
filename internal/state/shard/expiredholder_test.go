package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// The paced append finds no expired record, because it follows their expiry.
func TestReservedAppendWithAnExpiredRecordPrecedesAPacedAppend(t *testing.T) {
	const reservationDuration = 2 * time.Second
	for lifetime, expectedBatches := range map[time.Duration][]string{time.Hour: {"expiring", "plain"}, -5 * time.Second: {"expiring", "expiry", "plain"}} {
		runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
			f.appendRecords(f.reference, 8000)
			var writes sync.WaitGroup
			writes.Go(func() { f.appendRecords(f.reference, 1990) })
			time.Sleep(2500 * time.Millisecond)
			expiryTime := record.AppendFloatValue(nil, float64(time.Now().Add(lifetime).UnixMilli())/1000)
			batch := requireResult(record.ActivateExpiry(makeBatch(record.OperationUpsert, 1, 2), record.TTL{DefaultTime: expiryTime}))
			startTime := time.Now()
			condition := shardproto.AppendCondition{Token: 1, ReadOffset: requireResult(f.client.ReserveAppend(f.Context(), f.reference, 1, reservationDuration))}
			_, err := f.client.AppendWithOptions(f.Context(), f.reference, batch, shardclient.AppendOptions{Condition: &condition, IsChecked: true})
			if duration := time.Since(startTime); duration >= reservationDuration {
				f.Errorf("lifetime=%v: duration=%v, expected less than the reservation", lifetime, duration)
			}
			writes.Wait()
			f.expectCode(err, errcode.OK)
			f.expectLastBatches(expectedBatches...)
		})
	}
}

func TestPacedAppendFollowsTheExpiryOfAnAppendThatOvertookIt(t *testing.T) {
	runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
		f.appendRecords(f.reference, 8000)
		var writes sync.WaitGroup
		writes.Go(func() { f.appendRecords(f.reference, 1990) })
		synctest.Wait()
		headOffset := requireResult(f.client.WaitForEarlierWrites(f.Context(), f.reference))
		expiryTime := record.AppendFloatValue(nil, float64(time.Now().Unix()-5))
		batch := requireResult(record.ActivateExpiry(makeBatch(record.OperationUpsert, 1, 2), record.TTL{DefaultTime: expiryTime}))
		// A small conditional append is not paced for the others.
		condition := shardproto.AppendCondition{ReadOffset: headOffset, Keys: []shardproto.ConflictKey{1}}
		_, err := f.client.AppendWithOptions(f.Context(), f.reference, batch, shardclient.AppendOptions{Condition: &condition, IsChecked: true})
		writes.Wait()
		f.expectCode(err, errcode.OK)
		f.expectLastBatches("expiring", "expiry", "plain")
	})
}

// The records of each append expire during its pacing delay. If the appends waited for each other's delays, those
// would add up to the deadline.
func TestPacedAppendsWithAShortLifetimeDoNotWaitForEachOther(t *testing.T) {
	runWithExpiryFixture(t, Config{MaxBacklogRecords: 100_000, CompactionRate: 40}, func(f expiryFixture) {
		f.appendRecords(f.reference, 79_000)
		f.appendRecords(f.reference, 15_000)
		var writes sync.WaitGroup
		defer writes.Wait()
		for range 12 {
			writes.Go(func() {
				startTime := time.Now()
				if err := f.appendExpiring(400, time.Second); err != nil || time.Since(startTime) > admission.MaxPacingDelay+time.Second {
					f.Errorf("error=%v after %v of virtual time, expected one pacing delay", err, time.Since(startTime))
				}
			})
			time.Sleep(700 * time.Millisecond)
		}
	})
}
