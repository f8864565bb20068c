package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestAppendWaitsForAnUnpacedAppendWhoseRecordsHaveExpired(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		var writes sync.WaitGroup
		f.cluster.DelayNextCommit(3 * time.Second)
		writes.Go(func() {
			if err := f.appendExpiring(1, 100*time.Millisecond); err != nil {
				f.Error(err)
			}
		})
		time.Sleep(2500 * time.Millisecond)
		f.appendRecords(f.reference, 1)
		writes.Wait()
		f.expectLastBatches("expiring", "expiry", "plain")
	})
}

func TestExpiredRecordDoesNotOvertakeAnUnpacedAppend(t *testing.T) {
	runWithExpiryFixture(t, Config{}, func(f expiryFixture) {
		time.Sleep(10 * time.Second) // The record below then expires after all earlier appends.
		var writes sync.WaitGroup
		f.cluster.DelayNextCommit(3 * time.Second)
		writes.Go(func() { f.appendRecords(f.reference, 1) })
		synctest.Wait()
		f.expectCode(f.appendExpiring(1, -5*time.Second), errcode.OK)
		writes.Wait()
		f.expectLastBatches("plain", "expiring", "expiry")
	})
}
