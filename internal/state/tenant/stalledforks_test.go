package tenant

import (
	"sync"
	"testing"
	"time"
)

// This asserts the known issue R9. The forks of one of two nodes stall after their admission, while the other node fills
// the quota. The expected excess is below one fork per node, as it is without the stall.
func TestKnownIssueStalledForksExceedTheQuotaByTheShareOfTheirNode(t *testing.T) {
	const forkBytes, maxStoredBytes, nodeCount = 20, 1000, 2
	for stallDuration, isExcessExpected := range map[time.Duration]bool{time.Millisecond: false, 8 * time.Second: true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var forks sync.WaitGroup
			startForks := func(forkCount int, forkDuration time.Duration) {
				client, tenant := f.startSlowClient(t, 50*time.Millisecond), newLimitedTenant(1)
				tenant.usage.storage.Store(&storageUsage{isComplete: true})
				for range forkCount {
					forks.Go(func() {
						if finish, err := client.AdmitFork(t.Context(), tenant, nodeCount, func() (int64, error) { return forkBytes, nil }); err == nil {
							time.Sleep(forkDuration)
							f.storedBytes.Add(forkBytes)
							finish()
						}
					})
				}
			}
			startForks(14, stallDuration)
			time.Sleep(time.Second)
			startForks(60, time.Millisecond)
			forks.Wait()
			excessBytes := f.storedBytes.Load() - maxStoredBytes
			if excessBytes < 0 || excessBytes > maxStoredBytes/nodeCount || (excessBytes >= nodeCount*forkBytes) != isExcessExpected {
				t.Errorf("stall_duration=%v: excess_bytes=%d, expected is_excess=%t; without an excess, narrow the known issue R9 in docs/known-issues.md", stallDuration, excessBytes, isExcessExpected)
			}
		})
	}
}

// Until the tenant's first measurement, the budget of its forks is 0.
func TestStalledFirstForkDoesNotBlockForksThatFitItsMeasurement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, tenant := f.startSlowClient(t, 50*time.Millisecond), newLimitedTenant(1)
		var forks sync.WaitGroup
		defer forks.Wait()
		for index := range 10 {
			forks.Go(func() {
				finish, err := client.AdmitFork(t.Context(), tenant, 1, func() (int64, error) { return 20, nil })
				if err != nil {
					t.Errorf("fork=%d: error=%v, expected its admission", index, err)
					return
				}
				time.Sleep(2 * forkQueueTimeout)
				finish()
			})
		}
	})
}
