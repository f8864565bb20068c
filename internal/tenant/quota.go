package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/errcode"
)

const (
	// requestBurst is how much of its request rate an idle tenant may use at once.
	requestBurst = time.Second
	// measurementInterval is the time between measurements of a writing tenant that has a storage quota.
	// Each measurement is one read per data shard.
	measurementInterval    = 2 * time.Second
	measurementConcurrency = 4
	// maxQueuedMeasurements bounds the queue. When it is full, a later write requests the measurement again.
	maxQueuedMeasurements = 4096
)

// usage is one node's view of a tenant's consumption. Times are nanoseconds since creationTime.
type usage struct {
	creationTime time.Time
	// arrivalTime is the theoretical arrival time of the generic cell rate algorithm.
	arrivalTime         atomic.Int64
	storedBytes         atomic.Int64
	nextMeasurementTime atomic.Int64
}

// AdmitRequest counts one request against the rate quota of a tenant that this Client returned.
func (c *Client) AdmitRequest(tenant *Tenant) error {
	requestsPerSecond := tenant.Quota.RequestsPerSecond
	if requestsPerSecond == 0 {
		return nil
	}
	now := int64(time.Since(tenant.usage.creationTime))
	for {
		previous := tenant.usage.arrivalTime.Load()
		next := max(previous, now) + int64(time.Second)/requestsPerSecond
		if excess := time.Duration(next-now) - requestBurst; excess > 0 {
			err := errcode.Errorf(errcode.Overloaded,
				"Quota exceeded: tenant [%s] is limited to requests_per_second=%d", tenant.Name, requestsPerSecond)
			err.RetryAfter = excess
			return err
		}
		if tenant.usage.arrivalTime.CompareAndSwap(previous, next) {
			return nil
		}
	}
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
		select {
		case c.measurementQueue <- tenant:
		default:
		}
	}
	if storedBytes := tenant.usage.storedBytes.Load(); storedBytes >= maxStoredBytes {
		err := errcode.Errorf(errcode.Overloaded,
			"Quota exceeded: tenant [%s] has stored_bytes=%d and max_stored_bytes=%d", tenant.Name, storedBytes, maxStoredBytes)
		err.RetryAfter = measurementInterval
		return err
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
			if storedBytes, err := c.config.GetStoredBytes(ctx, tenant.Name); err == nil {
				tenant.usage.storedBytes.Store(storedBytes)
			}
		}
	}
}
