package backup

// The registry entry of an export has a lease, so that a killed export does not delay the purge of its shard. Renewals are
// reads, which the leader records in memory. A new leader starts a full lease, and one of an earlier release waits for the deadline.

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const leaseRenewalInterval, minLeaseDuration = time.Second, 5 * time.Second

// ComputeLeaseDuration returns how long the cluster keeps data for an export that is silent. purgeAge is 0 for its default.
func ComputeLeaseDuration(purgeAge time.Duration) time.Duration {
	// A pack is rewritten after 4/5 of the purge age, so the lease fits the remainder.
	const purgeAgeDivisor, defaultLeaseDuration = 8, 3 * time.Hour
	if purgeAge == 0 {
		return defaultLeaseDuration
	}
	return max(purgeAge/purgeAgeDivisor, minLeaseDuration)
}

// beginLeasedEntry renews the lease until ctx ends or release is called, which drops the entry.
func (c Cluster) beginLeasedEntry(ctx context.Context, timeout time.Duration) (_ ID, release func(), _ error) {
	entry := registryEntry{ExpireTime: encodeDeadline(timeout).Add(leaseMarker - timeoutMarker)}
	result, err := callRegistry(ctx, c.Log.Propose, commandBegin, request{Entry: entry})
	if entry.ID = result.ID; err != nil {
		return 0, func() {}, err
	}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for clock.SleepFor(renewalContext, leaseRenewalInterval) {
			_, _ = callRegistry(renewalContext, c.Log.Read, readRenewLease, request{Entry: entry}) // The next one repeats it.
		}
	})
	return entry.ID, func() {
		stopRenewals()
		renewals.Wait()
		_ = c.dropEntry(context.WithoutCancel(ctx), entry) // Otherwise it expires.
	}, nil
}

// IsExpired reports whether the registry is known to have dropped the hold. It is false for the zero value.
func (h Hold) IsExpired(ctx context.Context) bool {
	if h.request.BackupID == 0 {
		return false
	}
	state, err := callRegistry(ctx, h.cluster.Log.Read, readRegistry, request{})
	return err == nil && state.Registry.isDropped(h.request.BackupID)
}
