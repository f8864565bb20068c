package tenant

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// startSlowClient returns a client whose measurements take measurementTime.
func (f *fixture) startSlowClient(t *testing.T, measurementTime time.Duration) *Client {
	client := NewClient(Config{Client: f.cluster, GetStoredBytes: func(ctx context.Context, _ *Tenant) Measurement {
		clock.SleepFor(ctx, measurementTime)
		return Measurement{f.storedBytes.Load()}
	}})
	t.Cleanup(client.Close)
	return client
}

func newLimitedTenant(incarnation int) *Tenant {
	return &Tenant{Incarnation: uint64(incarnation), Quota: Quota{MaxStoredBytes: 1000}, usage: &usage{creationTime: time.Now()}}
}

func TestMeasurementDoesNotWaitForOtherTenants(t *testing.T) {
	const measurementTime = 30 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, tenants := f.startSlowClient(t, measurementTime), make([]*Tenant, 5000)
		f.storedBytes.Store(1000)
		for index := range tenants {
			tenants[index] = newLimitedTenant(index)
			tenants[index].usage.storage.Store(&storageUsage{})
			requireCode(t, client.AdmitWrite(tenants[index]), errcode.OK)
		}
		time.Sleep(2 * measurementTime)
		for _, tenant := range tenants {
			requireCode(t, client.AdmitWrite(tenant), errcode.QuotaExceeded)
		}
	})
}

func TestWritesShareOneTimeoutForTheFirstMeasurement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, tenant, startTime := f.startSlowClient(t, 2*time.Second), newLimitedTenant(1), time.Now()
		for range 3 {
			requireCode(t, client.AdmitWrite(tenant), errcode.OK)
		}
		if duration := time.Since(startTime); duration != 500*time.Millisecond {
			t.Errorf("three writes took %v, expected 500ms", duration)
		}
	})
}

// An unavailable shard makes each measurement take 2 s.
func TestNoForkIsAdmittedWithoutAMeasurementOfTheEarlierOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, tenant := f.startSlowClient(t, 2*time.Second), newLimitedTenant(1)
		f.storedBytes.Store(600)
		var forks sync.WaitGroup
		for range 20 {
			forks.Go(func() {
				finish, err := client.AdmitFork(t.Context(), tenant)
				if err == nil {
					f.storedBytes.Add(600)
					finish()
				} else if code := errcode.GetCode(err); code != errcode.QuotaExceeded && code != errcode.Overloaded {
					t.Error(err)
				}
			})
		}
		if forks.Wait(); f.storedBytes.Load() != 1200 {
			t.Errorf("stored_bytes=%d, expected 1200 after one fork", f.storedBytes.Load())
		}
	})
}

// runForkBurst sends 150 concurrent forks of forkBytes each, with measurements of 50 ms, and counts their results.
func (f *fixture) runForkBurst(t *testing.T, maxStoredBytes, forkBytes int64) map[errcode.Code]int {
	client, tenant := f.startSlowClient(t, 50*time.Millisecond), newLimitedTenant(1)
	tenant.Quota.MaxStoredBytes = maxStoredBytes
	codes, counts := make(chan errcode.Code), map[errcode.Code]int{}
	for range 150 {
		go func() {
			finish, err := client.AdmitFork(t.Context(), tenant)
			if err == nil {
				time.Sleep(time.Millisecond)
				f.storedBytes.Add(forkBytes)
				finish()
			}
			codes <- errcode.GetCode(err)
		}()
	}
	for range 150 {
		counts[<-codes]++
	}
	return counts
}

func TestForksFarBelowTheQuotaRunConcurrently(t *testing.T) {
	for _, storedBytes := range []int64{150, 50_000} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.storedBytes.Store(storedBytes)
			if counts := f.runForkBurst(t, 1_000_000, storedBytes/150); counts[errcode.OK] != 150 {
				t.Errorf("stored_bytes=%d: counts=%v by code, expected 150 admitted forks", storedBytes, counts)
			}
		})
	}
}

func TestConcurrentForksExceedTheQuotaByAtMostOne(t *testing.T) {
	for _, forkBytes := range []int64{7, 15, 31, 63, 127, 333, 600} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.storedBytes.Store(forkBytes)
			if f.runForkBurst(t, 1000, forkBytes); f.storedBytes.Load() >= 1000+forkBytes {
				t.Errorf("fork_bytes=%d: stored_bytes=%d, expected less than %d", forkBytes, f.storedBytes.Load(), 1000+forkBytes)
			}
		})
	}
}

// The expected result is 150 admitted forks.
func TestKnownIssueForkBurstAtHalfOfTheQuotaIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.storedBytes.Store(500)
		if counts := f.runForkBurst(t, 1000, 1); counts[errcode.Overloaded] == 0 {
			t.Errorf("counts=%v by code; remove the known issue R9 from README.md", counts)
		}
	})
}
