package overload

import (
	"context"
	"time"
)

// logReadLimiters bound the reads of the log by which mutations look for conflicts. All tenants share the connections to a
// log node, whose replies leave in order of arrival, so the capacity of a tenant bounds the delay that it causes.
type logReadLimiters struct {
	// small is for replies that use the connection of the barriers, and large for those that use the two bulk connections.
	small, large *Limiter
}

func newLogReadLimiters(s *Scheduler) logReadLimiters {
	// The queues hold every admitted request until its deadline.
	const maxQueueLength, queueTimeout = defaultMaxRequestCount, time.Minute
	return logReadLimiters{
		small: s.NewLimiter(LimiterConfig{Name: "reads of the log", Capacity: 128, TenantCapacity: 8, MaxQueueLength: maxQueueLength, QueueTimeout: queueTimeout}),
		large: s.NewLimiter(LimiterConfig{Name: "large reads of the log", Capacity: 8, TenantCapacity: 2, MaxQueueLength: maxQueueLength, QueueTimeout: queueTimeout}),
	}
}

// AcquireLogRead waits until the request may read pages of the log, one at a time. release is never nil. The request must
// not wait for memory before it calls release.
func (r *Request) AcquireLogRead(ctx context.Context, isLarge bool) (release func(), err error) {
	if r = r.getRoot(); r == nil {
		return func() {}, nil
	}
	limiter := r.scheduler.logReads.small
	if isLarge {
		limiter = r.scheduler.logReads.large
	}
	if release, err = limiter.AcquireCapacity(ctx, r.tenant, 1); err != nil {
		return func() {}, err
	}
	return release, nil
}
