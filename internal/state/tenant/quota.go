package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// measurementInterval is the time between measurements of a writing tenant that has a storage quota.
	// Each measurement is one read per data shard.
	measurementInterval    = 2 * time.Second
	measurementConcurrency = 4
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
	storedBytes         atomic.Int64
	nextMeasurementTime atomic.Int64
	isRepeatScheduled   atomic.Bool
}

// AdmitWrite checks the storage quota of a tenant that this Client returned, against the latest
// measurement. It never blocks.
func (c *Client) AdmitWrite(tenant *Tenant) error {
	maxStoredBytes := tenant.Quota.MaxStoredBytes
	if maxStoredBytes == 0 || c.config.GetStoredBytes == nil {
		return nil
	}
	now := int64(time.Since(tenant.usage.creationTime))
	if due := tenant.usage.nextMeasurementTime.Load(); now >= due &&
		tenant.usage.nextMeasurementTime.CompareAndSwap(due, now+int64(measurementInterval)) {
		c.queueMeasurement(tenant)
	}
	if storedBytes := tenant.usage.storedBytes.Load(); storedBytes >= maxStoredBytes {
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: tenant [%s] has stored_bytes=%d and max_stored_bytes=%d", tenant.Name, storedBytes, maxStoredBytes)
	}
	return nil
}

func (c *Client) runMeasurements(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case tenant := <-c.measurementQueue:
			// After a failure the previous measurement stays in effect.
			if storedBytes, err := c.config.GetStoredBytes(ctx, tenant); err == nil {
				tenant.usage.storedBytes.Store(storedBytes)
			}
			c.repeatMeasurementAtQuota(tenant)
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
	if u.storedBytes.Load() >= tenant.Quota.MaxStoredBytes && idleTime < repeatPeriod && u.isRepeatScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(repeatInterval, func() {
			u.isRepeatScheduled.Store(false)
			c.queueMeasurement(tenant)
		})
	}
}
