package tenant

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestRateQuotaIsSharedByAllNodes(t *testing.T) {
	const quota, durationSeconds = 100, 60
	for _, testCase := range []struct {
		nodeCount, offeredRate int
		isLeaderless           bool
		minimum, maximum       float64
	}{
		{nodeCount: 1, offeredRate: 90, minimum: 90, maximum: 90},
		{nodeCount: 8, offeredRate: 90, minimum: 90, maximum: 90},
		{nodeCount: 1, offeredRate: 1000, minimum: 100, maximum: 103},
		{nodeCount: 8, offeredRate: 1000, minimum: 100, maximum: 104},
		{nodeCount: 50, offeredRate: 1000, minimum: 100, maximum: 104},
		{nodeCount: 2, offeredRate: 1000, isLeaderless: true, minimum: 200, maximum: 204},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{RequestsPerSecond: quota}), errcode.OK)
				clients := make([]*Client, testCase.nodeCount)
				for index := range clients {
					clients[index] = NewClient(Config{Client: f.cluster})
					defer clients[index].Close()
					time.Sleep(rateExchangeInterval / time.Duration(len(clients)))
				}
				synctest.Wait()
				if testCase.isLeaderless {
					f.cluster.SetInterceptor(failRequests)
				}
				admittedCount := 0
				for index := range durationSeconds * testCase.offeredRate {
					client := clients[index%len(clients)]
					if client.AdmitRequest(client.cache.lookUpTenant(DefaultName)) == nil {
						admittedCount++
					}
					time.Sleep(time.Second / time.Duration(testCase.offeredRate))
				}
				admittedRate := float64(admittedCount) / durationSeconds
				t.Logf("admitted_rate=%.1f", admittedRate)
				if admittedRate < testCase.minimum || admittedRate > testCase.maximum {
					t.Errorf("admitted_rate=%.1f, expected %v to %v", admittedRate, testCase.minimum, testCase.maximum)
				}
			})
		})
	}
}

func TestCachedKeysExpireWithoutSystemShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, secret := f.createTenantWithKey(t, "acme", false)
		requireAuthentication(t, f.remote, secret, errcode.OK)
		f.cluster.SetInterceptor(failRequests)
		time.Sleep(DefaultKeyCacheTimeout - time.Second)
		requireAuthentication(t, f.remote, secret, errcode.OK)
		time.Sleep(2 * time.Second)
		requireAuthentication(t, f.remote, secret, errcode.Unavailable)
		if f.remote.IsFresh() {
			t.Error("IsFresh() = true after the key cache timeout")
		}
		f.cluster.SetInterceptor(nil)
		requireAuthentication(t, f.remote, secret, errcode.OK)
	})
}
