package tenant

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// measurementInterval is the time between measurements of a writing tenant that has a storage quota.
	// Each measurement is one read per data shard.
	measurementInterval    = 2 * time.Second
	measurementConcurrency = 4
	// After slowMeasurementTime a measurement no longer counts against measurementConcurrency, so that an unavailable
	// shard leaves a node 200 measurements per second.
	slowMeasurementTime = 20 * time.Millisecond
	// A tenant at its quota is also measured every repeatInterval, until repeatPeriod after its last write.
	repeatInterval = 30 * time.Second
	repeatPeriod   = 2 * time.Hour
	// maxQueuedMeasurements bounds the queue. When it is full, a later write requests the measurement again.
	maxQueuedMeasurements = 4096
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
	finishTime time.Time
	// parts has the last known value of each part, and storedBytes is their sum.
	parts       Measurement
	storedBytes int64
	// confirmedBytes is the sum of the parts that answered this measurement.
	confirmedBytes int64
}

// reachesQuota is false for a nil s, which precedes the first measurement.
func (s *storageUsage) reachesQuota(quota Quota) bool {
	return s != nil && quota.MaxStoredBytes > 0 && s.storedBytes >= quota.MaxStoredBytes
}

// AdmitWrite checks the storage quota of a tenant that this Client returned, against the latest measurement. It waits
// for a new one only if it would otherwise refuse because of one that is older than measurementInterval.
func (c *Client) AdmitWrite(tenant *Tenant) error {
	maxStoredBytes := tenant.Quota.MaxStoredBytes
	if maxStoredBytes == 0 || c.config.GetStoredBytes == nil {
		return nil
	}
	now, due := int64(time.Since(tenant.usage.creationTime)), tenant.usage.nextMeasurementTime.Load()
	isDue := now >= due && tenant.usage.nextMeasurementTime.CompareAndSwap(due, now+int64(measurementInterval))
	storage := tenant.usage.storage.Load()
	if storage.reachesQuota(tenant.Quota) && time.Since(storage.finishTime) >= measurementInterval {
		<-c.startMeasurement(context.Background(), tenant)
		storage = tenant.usage.storage.Load()
	} else if isDue {
		c.queueMeasurement(tenant)
	}
	switch {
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

// startMeasurement joins the tenant's running measurement if it has one.
func (c *Client) startMeasurement(ctx context.Context, tenant *Tenant) <-chan singleflight.Result {
	return c.measurements.DoChan(strconv.FormatUint(tenant.Incarnation, 10), func() (any, error) {
		parts := c.config.GetStoredBytes(ctx, tenant)
		storage := &storageUsage{finishTime: time.Now(), parts: parts, confirmedBytes: parts.SumKnownBytes()}
		if previous := tenant.usage.storage.Load(); previous != nil {
			for index := range min(len(parts), len(previous.parts)) {
				if parts[index] == UnknownBytes {
					parts[index] = previous.parts[index]
				}
			}
		}
		storage.storedBytes = parts.SumKnownBytes()
		tenant.usage.storage.Store(storage)
		c.repeatMeasurementAtQuota(tenant)
		return storage, nil
	})
}

func (c *Client) runMeasurements(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case tenant := <-c.measurementQueue:
			slotContext, releaseSlot := context.WithTimeout(ctx, slowMeasurementTime)
			c.goroutines.Go(func() {
				defer releaseSlot()
				<-c.startMeasurement(ctx, tenant)
			})
			<-slotContext.Done()
		}
	}
}

func (c *Client) queueMeasurement(tenant *Tenant) {
	select {
	case c.measurementQueue <- tenant:
	default:
	}
}

// repeatMeasurementAtQuota lets a tenant that deletes and then waits succeed with its next write.
func (c *Client) repeatMeasurementAtQuota(tenant *Tenant) {
	u := tenant.usage
	idleTime := time.Since(u.creationTime) - time.Duration(u.nextMeasurementTime.Load())
	if u.storage.Load().reachesQuota(tenant.Quota) && idleTime < repeatPeriod && u.isRepeatScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(repeatInterval, func() {
			u.isRepeatScheduled.Store(false)
			if latest := c.cache.lookUpTenant(tenant.Name); latest != nil && latest.usage.storage.Load().reachesQuota(latest.Quota) {
				c.queueMeasurement(latest)
			}
		})
	}
}
