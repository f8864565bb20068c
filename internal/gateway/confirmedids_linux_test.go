package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

func TestUnconfirmedVersion4IDRefreshesTheTenantCache(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		revoked := s.createTenant("acme")
		confirmedPath := revoked.databasePath + "/collections/" + uuid.NewString() + "/count"
		s.requireResponse(revoked.key, "GET", confirmedPath, "", 404)
		otherNode := tenant.NewClient(tenant.Config{Client: s.log})
		defer otherNode.Close()
		target, err := otherNode.ReadTenant(t.Context(), "acme")
		requireNoError(t, err)
		synctest.Wait()
		requireNoError(t, otherNode.RevokeKey(t.Context(), target, revoked.keyID))
		// 404 shows that the stale cache accepted the key without a refresh.
		s.requireResponse(revoked.key, "GET", confirmedPath, "", 404)
		s.requireResponse(revoked.key, "GET", revoked.databasePath+"/collections/"+uuid.NewString()+"/count", "", 401)
	})
}

func TestVersion4IDDoesNotRequireTheSystemShard(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Service == statemachine.ServiceTenants {
				clock.SleepFor(ctx, statemachine.RequestTimeout)
				return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
			}
			return execute()
		})
		startTime := time.Now()
		for range 20 {
			s.requireResponse(owner.key, "GET", owner.databasePath+"/collections/"+uuid.NewString()+"/count", "", 404)
		}
		if elapsed := time.Since(startTime); elapsed >= 2*time.Second {
			t.Errorf("20 requests took elapsed=%v, expected less than 2s", elapsed)
		}
	})
}
