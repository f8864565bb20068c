package tenant

import (
	"context"
	"sync"
	"sync/atomic"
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
				finish, err := client.AdmitFork(t.Context(), tenant, 1, func() (int64, error) { return 600, nil })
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
			finish, err := client.AdmitFork(t.Context(), tenant, 1, func() (int64, error) { return forkBytes, nil })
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

func TestForkBurstAtHalfOfTheQuotaIsAdmitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.storedBytes.Store(500)
		if counts := f.runForkBurst(t, 1000, 1); counts[errcode.OK] != 150 {
			t.Errorf("counts=%v by code, expected 150 admitted forks", counts)
		}
	})
}

// Each fork outlasts several measurements. The source has 1 byte until growthTime.
func TestForksOnSeveralNodesExceedTheQuotaByAtMostOneEach(t *testing.T) {
	const forkBytes, maxStoredBytes = 29, 1000
	for _, growthTime := range []time.Duration{0, 75 * time.Millisecond} {
		for _, nodeCount := range []int{1, 5, 20} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var forks sync.WaitGroup
				startTime := time.Now()
				readForkBytes := func() (int64, error) {
					if time.Since(startTime) < growthTime {
						return 1, nil
					}
					return forkBytes, nil
				}
				for range nodeCount {
					client, tenant := f.startSlowClient(t, 100*time.Millisecond), newLimitedTenant(1)
					tenant.usage.storage.Store(&storageUsage{isComplete: true})
					for range 60 {
						forks.Go(func() {
							if finish, err := client.AdmitFork(t.Context(), tenant, nodeCount, readForkBytes); err == nil {
								time.Sleep(250 * time.Millisecond)
								f.storedBytes.Add(forkBytes)
								finish()
							}
						})
					}
				}
				forks.Wait()
				if storedBytes, limit := f.storedBytes.Load(), int64(maxStoredBytes+nodeCount*forkBytes); storedBytes >= limit || storedBytes < maxStoredBytes/2 {
					t.Errorf("node_count=%d growth_time=%v: stored_bytes=%d, expected %d to %d", nodeCount, growthTime, storedBytes, maxStoredBytes/2, limit)
				}
			})
		}
	}
}

// One of five nodes gets exactly the forks that fit the quota, and each takes 500 ms. The expected result is that all are admitted.
func TestKnownIssueSlowForksOnOneOfSeveralNodesAreRefusedBelowTheQuota(t *testing.T) {
	const forkBytes, forkCount = 29, 34
	for nodeCount, isRefusalExpected := range map[int]bool{1: false, 5: true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			client, tenant := f.startSlowClient(t, 50*time.Millisecond), newLimitedTenant(1)
			var forks sync.WaitGroup
			var refusedCount atomic.Int64
			for range forkCount {
				forks.Go(func() {
					finish, err := client.AdmitFork(t.Context(), tenant, nodeCount, func() (int64, error) { return forkBytes, nil })
					if err == nil {
						time.Sleep(500 * time.Millisecond)
						f.storedBytes.Add(forkBytes)
						finish()
					} else if errcode.GetCode(err) == errcode.Overloaded {
						refusedCount.Add(1)
					}
				})
			}
			if forks.Wait(); (refusedCount.Load() > 0) != isRefusalExpected {
				t.Errorf("node_count=%d: refused_count=%d; if it is 0, remove the known issue R9 from docs/known-issues.md", nodeCount, refusedCount.Load())
			}
		})
	}
}
