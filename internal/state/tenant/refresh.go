package tenant

import "context"

// RefreshCacheIfReachable reports whether the cache now reflects every change that completed before the call.
// After one such wait has failed, it returns at once until the system shard answers again.
func (c *Client) RefreshCacheIfReachable(ctx context.Context) bool {
	return !c.cache.isUnreachable.Load() && c.cache.tryRefresh(ctx)
}
