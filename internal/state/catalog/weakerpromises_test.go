package catalog

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestKnownIssueCollectionQuotaNeedsTheCatalogsShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Shard != statemachine.SystemShard {
				return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
			}
			return execute()
		})
		if f.setMaxCollections(1) == nil {
			t.Error("the change has succeeded; remove that case of R11 from docs/known-issues.md")
		}
		f.cluster.SetInterceptor(nil)
		requireCode(t, f.setMaxCollections(1), errcode.OK)
	})
}
