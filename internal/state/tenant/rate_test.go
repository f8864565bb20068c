package tenant

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRateQuotaIsSharedByAllNodes(t *testing.T) {
	const quota, durationSeconds = 100, 60
	for _, testCase := range []struct {
		nodeCount, offeredRate      int
		isLeaderless, changesLeader bool
		minimum, maximum            float64
	}{
		{nodeCount: 1, offeredRate: 90, minimum: 90, maximum: 90},
		{nodeCount: 8, offeredRate: 90, minimum: 90, maximum: 90},
		{nodeCount: 1, offeredRate: 1000, minimum: 100, maximum: 103},
		{nodeCount: 8, offeredRate: 1000, minimum: 100, maximum: 104},
		{nodeCount: 50, offeredRate: 1000, minimum: 100, maximum: 104},
		{nodeCount: 8, offeredRate: 1000, changesLeader: true, minimum: 100, maximum: 104},
		{nodeCount: 8, offeredRate: 90, changesLeader: true, minimum: 90, maximum: 90},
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
					if testCase.changesLeader && index%(5*testCase.offeredRate+7) == 0 {
						f.cluster.Restart()
					}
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

// pausedLog executes the reads that it receives from pauseTime on at resumeTime, even if their callers have timed out.
type pausedLog struct {
	statemachine.Client
	pauseTime, resumeTime time.Time
}

func (l pausedLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Read(ctx, address, body)
}

func (l pausedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	var reply []byte
	done := make(chan error, 1)
	go func() {
		if time.Now().After(l.pauseTime) {
			time.Sleep(time.Until(l.resumeTime))
		}
		var err error
		reply, err = l.Client.Read(context.WithoutCancel(ctx), address, body)
		done <- err
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestLeaderPauseRefusesNoRequestBelowTheRateQuota(t *testing.T) {
	const quota, offeredRate = 100, 80
	for _, pauseDuration := range []time.Duration{900 * time.Millisecond, 1900 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		t.Run(pauseDuration.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{RequestsPerSecond: quota}), errcode.OK)
				log := pausedLog{f.cluster, time.Now().Add(time.Second), time.Now().Add(time.Second + pauseDuration)}
				clients := make([]*Client, 3)
				for index := range clients {
					clients[index] = NewClient(Config{Client: log})
					defer clients[index].Close()
				}
				for index := 0; time.Since(log.resumeTime) < 3*time.Second; index++ {
					time.Sleep(time.Second / offeredRate)
					client := clients[index%len(clients)]
					requireCode(t, client.AdmitRequest(client.cache.lookUpTenant(DefaultName)), errcode.OK)
				}
			})
		})
	}
}

func TestOutstandingDebtReachesOtherNodesAfterALeaderPause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{RequestsPerSecond: 100}), errcode.OK)
		log := pausedLog{f.cluster, time.Now().Add(time.Second), time.Now().Add(4 * time.Second)}
		client := NewClient(Config{Client: log})
		defer client.Close()
		sendBurst := func(target *Client) (admittedCount int) {
			for target.AdmitRequest(target.cache.lookUpTenant(DefaultName)) == nil {
				admittedCount++
			}
			return admittedCount
		}
		time.Sleep(time.Until(log.resumeTime) - 150*time.Millisecond)
		sendBurst(client)
		time.Sleep(400 * time.Millisecond)
		requireCode(t, f.local.AdmitRequest(f.local.cache.lookUpTenant(DefaultName)), errcode.OK)
		time.Sleep(rateExchangeInterval)
		if admittedCount := sendBurst(f.local); admittedCount > 50 {
			t.Errorf("admitted_count=%d 500 ms after a full burst on another node, expected at most 50", admittedCount)
		}
	})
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
