package shard

import (
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// This asserts the known issue B61. A batch with an expired record waits for the paced append, which waits for the
// reservation of that batch. The expected result is an immediate success for both lifetimes.
func TestKnownIssueReservedAppendWithAnExpiredRecordWaitsUntilItsReservationEnds(t *testing.T) {
	const reservationDuration = 2 * time.Second
	for lifetime, isWaitExpected := range map[time.Duration]bool{time.Hour: false, -5 * time.Second: true} {
		runWithExpiryFixture(t, pacedConfig, func(f expiryFixture) {
			f.appendRecords(f.reference, 8000)
			var writes sync.WaitGroup
			defer writes.Wait()
			writes.Go(func() { f.appendRecords(f.reference, 1990) })
			time.Sleep(2500 * time.Millisecond)
			expiryTime := record.AppendFloatValue(nil, float64(time.Now().Add(lifetime).UnixMilli())/1000)
			batch := requireResult(record.ActivateExpiry(makeBatch(record.OperationUpsert, 1, 2), expiryTime))
			startTime := time.Now()
			condition := shardproto.AppendCondition{Token: 1, ReadOffset: requireResult(f.client.ReserveAppend(f.Context(), f.reference, 1, reservationDuration))}
			_, err := f.client.AppendWithOptions(f.Context(), f.reference, batch, shardclient.AppendOptions{Condition: &condition, IsChecked: true})
			if duration := time.Since(startTime); (duration >= reservationDuration) != isWaitExpected {
				f.Errorf("lifetime=%v: duration=%v error=%v, expected is_waiting=%t; without the wait, remove the known issue B61 from README.md", lifetime, duration, err, isWaitExpected)
			}
			if isWaitExpected {
				f.expectCode(err, errcode.Conflict)
			} else {
				f.expectCode(err, errcode.OK)
			}
		})
	}
}
