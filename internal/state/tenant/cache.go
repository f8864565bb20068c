package tenant

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/placement/uplink"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// refreshInterval lets another node accept a revoked key for at most uplink.BatchInterval. An idle refresh is a few bytes.
	refreshInterval = uplink.MaxRepeatInterval
	// maxRefreshGap is the time without a successful refresh after which a node also asks the system shard directly.
	maxRefreshGap = uplink.BatchInterval + 20*time.Millisecond
	// A request that can use the cache waits for a refresh for electionTimeout, and only for outageTimeout once one such
	// wait has failed. Their sum is below the 2 s of a failover.
	electionTimeout = 1500 * time.Millisecond
	outageTimeout   = 100 * time.Millisecond
	// maxRefreshesPerSecond bounds the load that a node's refreshes put on the system shard.
	maxRefreshesPerSecond = 500
	refreshBurst          = 100
)

// cache is a copy of all live tenants. Lookups take no lock.
type cache struct {
	client       statemachine.Client
	logger       *slog.Logger
	creationTime time.Time
	limiter      *rate.Limiter

	writeMutex sync.Mutex // orders the changes of the next six fields
	// refreshTime is when the latest successful refresh was sent, in nanoseconds since creationTime.
	refreshTime atomic.Int64

	version    atomic.Uint64
	checksum   uint64   // of the last applied changeSet; read under writeMutex
	tenants    sync.Map // name -> *Tenant
	principals sync.Map // KeyHash -> *Principal
	// clusterVersion is that of the last applied changeSet, and is stored after its tenants.
	clusterVersion atomic.Uint32

	// nextRefresh has not been sent yet, so its answer reflects every change before a waiter joined it.
	nextRefresh atomic.Pointer[refresh]
	demand      chan struct{}
	// gapTimer requests a refresh maxRefreshGap after the last successful one. It is nil before that. writeMutex guards it.
	gapTimer *time.Timer
	// isUnreachable is set from a failure of tryRefresh until the next successful refresh.
	isUnreachable atomic.Bool
	pauses        pauseDetector
	keyClock      keyClock
}

type refresh struct {
	done chan struct{}
	err  error
}

func newRefresh() *refresh { return &refresh{done: make(chan struct{})} }

func (r *refresh) finishRefresh(err error) {
	r.err = err
	close(r.done)
}

func newCache(client statemachine.Client, logger *slog.Logger) *cache {
	c := &cache{client: client, logger: logger, creationTime: time.Now(), demand: make(chan struct{}, 1)}
	c.limiter = rate.NewLimiter(maxRefreshesPerSecond, refreshBurst)
	c.nextRefresh.Store(newRefresh())
	c.pauses.lastTick.Store(&c.creationTime)
	return c
}

func (c *cache) lookUpTenant(name string) *Tenant {
	value, _ := c.tenants.Load(name)
	tenant, _ := value.(*Tenant)
	return tenant
}

func (c *cache) lookUpKey(hash KeyHash) (Principal, bool) {
	value, _ := c.principals.Load(hash)
	if principal, exists := value.(*Principal); exists {
		return *principal, true
	}
	return Principal{}, false
}

// getAge bounds the age of any change that the cache lacks.
func (c *cache) getAge() time.Duration {
	return time.Since(c.creationTime) - time.Duration(c.refreshTime.Load())
}

func (c *cache) requestRefresh() {
	select {
	case c.demand <- struct{}{}:
	default:
	}
}

// tryRefresh is waitForRefresh for a request that must not fail with the system shard. The second wait also covers a
// pause of this process during the first.
func (c *cache) tryRefresh(ctx context.Context) (isCurrent bool) {
	waitWithTimeout := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return c.waitForRefresh(ctx) == nil
	}
	isCurrent = !c.isUnreachable.Load() && waitWithTimeout(electionTimeout) || waitWithTimeout(outageTimeout)
	if !isCurrent && ctx.Err() == nil {
		c.isUnreachable.Store(true)
	}
	return isCurrent
}

// waitForRefresh returns once the cache reflects every change that completed before the call.
func (c *cache) waitForRefresh(ctx context.Context) error {
	pending := c.nextRefresh.Load()
	c.requestRefresh()
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		return errcode.Errorf(errcode.Unavailable, "read tenants from the system shard: %v", ctx.Err())
	}
}

// runRefreshes loads the tenants, and then serves waitForRefresh.
func (c *cache) runRefreshes(ctx context.Context) {
	defer func() {
		c.nextRefresh.Load().finishRefresh(errcode.Errorf(errcode.Unavailable, "tenant client is closed"))
	}()
	for c.limiter.Wait(ctx) == nil {
		pending := c.nextRefresh.Swap(newRefresh())
		pending.finishRefresh(c.fetchChanges(ctx, c.client.Read))
		select {
		case <-ctx.Done():
		case <-c.demand:
		}
	}
}

func (c *cache) runPeriodicRefreshes(ctx context.Context, read statemachine.ReadFunc) {
	for startTime, wasFailing := time.Now(), false; clock.SleepFor(ctx, refreshInterval-time.Since(startTime)); {
		var err error
		if startTime = time.Now(); c.version.Load() == 0 {
			err = c.waitForRefresh(ctx) // The first load has megabytes, so it is shared.
		} else if err = c.limiter.Wait(ctx); err == nil {
			err = c.fetchChanges(ctx, read)
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			c.logger.Warn("tenant refresh failed; serving cached tenants and keys", "version", c.version.Load(), "error", err)
		}
		wasFailing = err != nil
	}
}

func (c *cache) fetchChanges(ctx context.Context, read statemachine.ReadFunc) error {
	for {
		isCurrent, err := c.tryFetchChanges(ctx, read)
		if isCurrent || err != nil {
			return err
		}
		read = c.client.Read // A second batch would delay a revocation beyond uplink.BatchInterval.
	}
}

// tryFetchChanges returns false if a concurrent refresh has replaced the requested state, but not with a later one
// than the reply's. The reply applies only to the requested state, because a rollback may separate the two refreshes.
func (c *cache) tryFetchChanges(ctx context.Context, read statemachine.ReadFunc) (isCurrent bool, _ error) {
	c.writeMutex.Lock()
	version, checksum, startTime := c.version.Load(), c.checksum, time.Since(c.creationTime)
	c.writeMutex.Unlock()
	if version == 0 {
		read = c.client.ReadBulk
	}
	changes, err := readChangeSet(ctx, read, request{Version: version, Checksum: &checksum})
	if err != nil {
		return false, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	switch current := c.version.Load(); {
	case current == version && c.checksum == checksum:
		c.applyChangesLocked(&changes)
	case current < changes.Version || current == changes.Version && c.checksum != changes.Checksum:
		return false, nil
	}
	c.keyClock.setUnixTime(changes.UnixTime)
	c.refreshTime.Store(max(c.refreshTime.Load(), int64(startTime)))
	c.isUnreachable.Store(false)
	if c.gapTimer == nil {
		c.gapTimer = time.AfterFunc(maxRefreshGap, c.requestRefresh)
	}
	c.gapTimer.Reset(maxRefreshGap)
	return true, nil
}

func (c *cache) applyChangesLocked(changes *changeSet) {
	if changes.IsComplete {
		changes.DeletedNames = c.findAbsentNames(changes.Tenants)
	}
	for _, name := range changes.DeletedNames {
		c.deleteKeys(c.lookUpTenant(name), nil)
		c.tenants.Delete(name)
	}
	for _, tenant := range changes.Tenants {
		c.storeTenant(tenant)
	}
	c.version.Store(changes.Version)
	c.checksum = changes.Checksum
	c.clusterVersion.Store(uint32(changes.ClusterVersion))
}

// findAbsentNames returns the cached names that are not in tenants.
func (c *cache) findAbsentNames(tenants []*Tenant) (absentNames []string) {
	isPresent := make(map[string]bool, len(tenants))
	for _, tenant := range tenants {
		isPresent[tenant.Name] = true
	}
	c.tenants.Range(func(key, _ any) bool {
		if name, _ := key.(string); !isPresent[name] {
			absentNames = append(absentNames, name)
		}
		return true
	})
	return absentNames
}

// storeTenant replaces a tenant. A key of both versions is never absent in between.
func (c *cache) storeTenant(tenant *Tenant) {
	previous := c.lookUpTenant(tenant.Name)
	if previous != nil && previous.Incarnation == tenant.Incarnation {
		tenant.usage = previous.usage
	} else {
		tenant.usage = &usage{creationTime: time.Now()}
	}
	c.deleteKeys(previous, tenant.Keys)
	c.tenants.Store(tenant.Name, tenant)
	for _, key := range tenant.Keys {
		c.principals.Store(key.Hash, &Principal{Tenant: tenant, KeyID: key.ID, IsReadOnly: key.IsReadOnly, Restrictions: key.Restrictions, keyHash: key.Hash})
	}
}

// deleteKeys removes the keys of tenant, which may be nil, except retainedKeys and those that a restore has moved
// to another name.
func (c *cache) deleteKeys(tenant *Tenant, retainedKeys []Key) {
	if tenant == nil {
		return
	}
	for _, key := range tenant.Keys {
		if principal, exists := c.lookUpKey(key.Hash); exists && principal.Tenant.Name != tenant.Name {
			continue
		}
		if !slices.ContainsFunc(retainedKeys, func(retained Key) bool { return retained.Hash == key.Hash }) {
			c.principals.Delete(key.Hash)
		}
	}
}
