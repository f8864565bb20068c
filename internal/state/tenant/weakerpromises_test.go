package tenant

import (
	"context"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestKnownIssueRateQuotaIsPerNodeBesideASlowSystemShard(t *testing.T) {
	const quota, offeredRate, durationSeconds, nodeCount = 100, 1000, 10, 3
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{RequestsPerSecond: quota}), errcode.OK)
		clients := make([]*Client, nodeCount)
		for index := range clients {
			clients[index] = NewClient(Config{Client: f.cluster})
			defer clients[index].Close()
		}
		time.Sleep(time.Second)
		f.cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(1500 * time.Millisecond)
			return execute()
		})
		admittedCount := 0
		for index := range durationSeconds * offeredRate {
			if client := clients[index%nodeCount]; client.AdmitRequest(client.cache.lookUpTenant(DefaultName)) == nil {
				admittedCount++
			}
			time.Sleep(time.Second / offeredRate)
		}
		if admittedCount < 2*quota*durationSeconds {
			t.Errorf("admitted_count=%d in %d s at quota=%d; remove that case of R11 from docs/known-issues.md", admittedCount, durationSeconds, quota)
		}
		f.cluster.SetInterceptor(nil)
		time.Sleep(2 * time.Second) // The delayed reads end.
	})
}
