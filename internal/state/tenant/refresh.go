package tenant

import (
	"context"
	"time"
)

// RefreshCacheIfReachable reports whether the cache now reflects every change that completed before the call.
// After one such wait has failed, it returns at once until the system shard answers again.
func (c *Client) RefreshCacheIfReachable(ctx context.Context) bool {
	return !c.cache.isUnreachable.Load() && c.cache.tryRefresh(ctx)
}

// IsCacheNewerThan reports whether the cache reflects every change that is at least age old, by a clock up to 1% faster.
func (c *Client) IsCacheNewerThan(age time.Duration) bool {
	return c.cache.getAge() < age-age/100
}
