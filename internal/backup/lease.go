package backup

// The registry entry of an export or a manual backup has a lease, so that a killed command does not delay the purge of its shard. Renewals are
// reads, which the leader records in memory. A new leader starts a full lease.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const leaseRenewalInterval, minLeaseDuration = time.Second, 5 * time.Second

// maxSilenceDuration is how long an entry without a renewal stops slot moves. Its blobs stay for the whole lease.
const maxSilenceDuration = 2 * statemachine.RequestTimeout

// leaseState is not replicated. Only a node that leads the system shard uses it.
type leaseState struct {
	// renewedIDs has the ID of each readRenewLease since the leader's last poll.
	renewedIDs sync.Map
	// silentIDs is the result of listSilentIDs at that poll, or nil.
	silentIDs atomic.Pointer[[]ID]
}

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
	entry, err := c.beginEntry(ctx, timeout, false)
	if err != nil {
		return 0, func() {}, err
	}
	stopRenewals := c.startRenewals(ctx, entry)
	return entry.ID, func() {
		stopRenewals()
		_ = c.dropEntry(context.WithoutCancel(ctx), entry) // Otherwise it expires.
	}, nil
}

func (e *registryEntry) hasLease() bool {
	return e.Manifest == nil && !e.IsScheduled && getMarker(e.ExpireTime) == leaseMarker
}

// startRenewals renews the lease of entry, if it has one, until ctx ends or stop is called.
func (c Cluster) startRenewals(ctx context.Context, entry registryEntry) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for entry.hasLease() && clock.SleepFor(ctx, leaseRenewalInterval) {
			_, _ = callRegistry(ctx, c.Log.Read, readRenewLease, request{Entry: entry}) // The next one repeats it.
		}
	})
	return func() {
		cancel()
		renewals.Wait()
	}
}

// IsExpired reports whether the registry is known to have dropped the hold. It is false for the zero value.
func (h Hold) IsExpired(ctx context.Context) bool {
	if h.request.BackupID == 0 {
		return false
	}
	state, err := callRegistry(ctx, h.cluster.Log.Read, readRegistry, request{})
	return err == nil && state.Registry.isDropped(h.request.BackupID)
}
