package gateway

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/errcode"
)

const (
	// requestExpansionFactor counts a body, its decoded vectors and the encoded batch.
	requestExpansionFactor = 3
	// tenantBucketCount is the number of per-tenant counters. Tenants that share one share a limit.
	tenantBucketCount = 4096
	// A bulk request waits for memory, because Chroma's clients do not retry. It holds none meanwhile.
	memoryPollInterval = 10 * time.Millisecond
)

// memoryBudget bounds the bytes that requests in progress hold, in total and per tenant.
type memoryBudget struct {
	limitBytes, tenantLimitBytes int64
	seed                         maphash.Seed
	usedBytes                    atomic.Int64
	tenantUsedBytes              [tenantBucketCount]atomic.Int64
}

// reservation is one request's part of a memoryBudget.
type reservation struct {
	sizeBytes     int64
	tenantCounter *atomic.Int64
}

func (b *memoryBudget) initialize(limitBytes int64) {
	b.limitBytes, b.tenantLimitBytes, b.seed = limitBytes, limitBytes/2, maphash.MakeSeed()
}

func (b *memoryBudget) getTenantCounter(tenantName string) *atomic.Int64 {
	return &b.tenantUsedBytes[maphash.String(b.seed, tenantName)%tenantBucketCount]
}

// reserveBytes adds sizeBytes to held, or returns Overloaded. A reservation is capped at the tenant
// limit, so that every valid request can run when it is its tenant's only one.
func (b *memoryBudget) reserveBytes(ctx context.Context, held *reservation, tenantName string, sizeBytes int) error {
	held.tenantCounter = b.getTenantCounter(tenantName)
	addedBytes := min(int64(sizeBytes), b.tenantLimitBytes-held.sizeBytes)
	for addedBytes > 0 {
		tenantUsedBytes, usedBytes := held.tenantCounter.Add(addedBytes), b.usedBytes.Add(addedBytes)
		if tenantUsedBytes <= b.tenantLimitBytes && usedBytes <= b.limitBytes {
			held.sizeBytes += addedBytes
			break
		}
		held.tenantCounter.Add(-addedBytes)
		b.usedBytes.Add(-addedBytes)
		if held.sizeBytes > 0 || sizeBytes <= requestExpansionFactor*largeBodyBytes || ctx.Err() != nil {
			return errcode.Errorf(errcode.Overloaded,
				"too many bytes in flight: the tenant needs %d of at most %d, and the node %d of at most %d",
				tenantUsedBytes, b.tenantLimitBytes, usedBytes, b.limitBytes)
		}
		time.Sleep(memoryPollInterval)
	}
	return nil
}

func (b *memoryBudget) releaseBytes(held *reservation) {
	if held.sizeBytes > 0 {
		held.tenantCounter.Add(-held.sizeBytes)
		b.usedBytes.Add(-held.sizeBytes)
	}
	*held = reservation{}
}
