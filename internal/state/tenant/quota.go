package tenant

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// measurementInterval is the time between measurements of a writing tenant that has a storage quota.
	measurementInterval = 2 * time.Second
	// firstMeasurementTimeout bounds the time for which an unavailable shard delays a tenant's first writes on a node.
	firstMeasurementTimeout = 500 * time.Millisecond
	// A tenant at its quota is also measured every repeatInterval, until repeatPeriod after its last write.
	repeatInterval = 30 * time.Second
	repeatPeriod   = 2 * time.Hour
)

// usage is one node's view of a tenant's consumption. Times are nanoseconds since creationTime.
type usage struct {
	creationTime time.Time
	// arrivalTime is the theoretical arrival time of the generic cell rate algorithm.
	arrivalTime atomic.Int64
	// unreportedDebt is what this node admitted since its last exchange, and isActive says that it is in activeTenants.
	unreportedDebt      atomic.Int64
	isActive            atomic.Bool
	storage             atomic.Pointer[storageUsage]
	nextMeasurementTime atomic.Int64
	isRepeatScheduled   atomic.Bool
	// forks is created by the first fork.
	forks atomic.Pointer[forkQueue]
}

// Measurement has a tenant's stored bytes in each part of the cluster that can fail separately.
type Measurement []int64

// UnknownBytes is the value of a part that did not answer.
const UnknownBytes = -1

// SumKnownBytes returns a lower bound of the tenant's stored bytes.
func (m Measurement) SumKnownBytes() (storedBytes int64) {
	for _, partBytes := range m {
		storedBytes += max(0, partBytes)
	}
	return storedBytes
}

// storageUsage is the immutable result of a measurement.
type storageUsage struct {
	startTime, finishTime time.Time
	// parts has the last known value of each part, and storedBytes is their sum.
	parts       Measurement
	storedBytes int64
	// confirmedBytes is the sum of the parts that answered this measurement.
	confirmedBytes int64
	// isComplete is set if every part answered.
	isComplete bool
}

// reachesQuota is false for a nil s, which precedes the first measurement.
func (s *storageUsage) reachesQuota(quota Quota) bool {
	return s != nil && quota.MaxStoredBytes > 0 && s.storedBytes >= quota.MaxStoredBytes
}

// AdmitWrite checks the storage quota of a tenant that this Client returned, against the latest measurement. It waits
// for a new one only if it has none, or if it would otherwise refuse because of one that is older than measurementInterval.
func (c *Client) AdmitWrite(tenant *Tenant) error {
	maxStoredBytes := tenant.Quota.MaxStoredBytes
	if maxStoredBytes == 0 || c.config.GetStoredBytes == nil {
		return nil
	}
	now, due := int64(time.Since(tenant.usage.creationTime)), tenant.usage.nextMeasurementTime.Load()
	isDue := now >= due && tenant.usage.nextMeasurementTime.CompareAndSwap(due, now+int64(measurementInterval))
	switch storage := tenant.usage.storage.Load(); {
	case storage == nil:
		c.waitForFirstMeasurement(tenant)
	case storage.reachesQuota(tenant.Quota) && time.Since(storage.finishTime) >= measurementInterval:
		<-c.startMeasurement(tenant)
	case isDue:
		c.startMeasurement(tenant)
	}
	switch storage := tenant.usage.storage.Load(); {
	case !storage.reachesQuota(tenant.Quota):
		return nil
	case storage.confirmedBytes < maxStoredBytes:
		return errcode.Errorf(errcode.Unavailable, "tenant [%s] has reached max_stored_bytes=%d, including stored_bytes=%d that unavailable shards did not confirm",
			tenant.Name, maxStoredBytes, storage.storedBytes-storage.confirmedBytes)
	default:
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: tenant [%s] has stored_bytes=%d and max_stored_bytes=%d", tenant.Name, storage.confirmedBytes, maxStoredBytes)
	}
}

// waitForNewMeasurement returns a measurement that has started after the call.
func (c *Client) waitForNewMeasurement(ctx context.Context, tenant *Tenant) (*storageUsage, error) {
	for startTime := time.Now(); ; {
		select {
		case result := <-c.startMeasurement(tenant):
			if storage, _ := result.Val.(*storageUsage); !storage.startTime.Before(startTime) {
				return storage, nil
			}
		case <-ctx.Done():
			return nil, errcode.Errorf(errcode.Unavailable, "measure the tenant's stored bytes before the fork: %v", ctx.Err())
		}
	}
}

// waitForFirstMeasurement returns at the latest firstMeasurementTimeout after the write that made the measurement due.
func (c *Client) waitForFirstMeasurement(tenant *Tenant) {
	dueTime := tenant.usage.creationTime.Add(time.Duration(tenant.usage.nextMeasurementTime.Load()) - measurementInterval)
	select {
	case <-c.startMeasurement(tenant):
	case <-time.After(firstMeasurementTimeout - time.Since(dueTime)):
	}
}

// startMeasurement joins the tenant's running measurement if it has one, so the tenant count bounds the concurrency.
// A measurement never waits for that of another tenant.
func (c *Client) startMeasurement(tenant *Tenant) <-chan singleflight.Result {
	return c.measurements.DoChan(strconv.FormatUint(tenant.Incarnation, 10), func() (any, error) {
		startTime := time.Now()
		parts := c.config.GetStoredBytes(c.lifetime, tenant)
		storage := &storageUsage{startTime: startTime, finishTime: time.Now(), parts: parts, confirmedBytes: parts.SumKnownBytes()}
		storage.isComplete = !slices.Contains(parts, UnknownBytes)
		if previous := tenant.usage.storage.Load(); previous != nil {
			for index := range min(len(parts), len(previous.parts)) {
				if parts[index] == UnknownBytes {
					parts[index] = previous.parts[index]
				}
			}
		}
		storage.storedBytes = parts.SumKnownBytes()
		tenant.usage.storage.Store(storage)
		if queue := tenant.usage.forks.Load(); queue != nil {
			queue.wakeWaiter()
		}
		c.repeatMeasurementAtQuota(tenant)
		return storage, nil
	})
}

// repeatMeasurementAtQuota lets a tenant that deletes and then waits succeed with its next write.
func (c *Client) repeatMeasurementAtQuota(tenant *Tenant) {
	u := tenant.usage
	idleTime := time.Since(u.creationTime) - time.Duration(u.nextMeasurementTime.Load())
	if u.storage.Load().reachesQuota(tenant.Quota) && idleTime < repeatPeriod && u.isRepeatScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(repeatInterval, func() {
			u.isRepeatScheduled.Store(false)
			if latest := c.cache.lookUpTenant(tenant.Name); c.lifetime.Err() == nil && latest != nil && latest.usage.storage.Load().reachesQuota(latest.Quota) {
				c.startMeasurement(latest)
			}
		})
	}
}
