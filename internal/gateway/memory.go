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

// memoryBudget bounds the bytes that requests in progress hold. A tenant may hold no more than remains
// free, so one tenant gets half of the limit, two get a third each, and some is always left for the next.
type memoryBudget struct {
	limitBytes      int64
	seed            maphash.Seed
	usedBytes       atomic.Int64
	tenantUsedBytes [tenantBucketCount]atomic.Int64
}

// reservation is one request's part of a memoryBudget.
type reservation struct {
	sizeBytes     int64
	tenantCounter *atomic.Int64
}

func (b *memoryBudget) initialize(limitBytes int64) {
	b.limitBytes, b.seed = limitBytes, maphash.MakeSeed()
}

func (b *memoryBudget) getTenantCounter(tenantName string) *atomic.Int64 {
	return &b.tenantUsedBytes[maphash.String(b.seed, tenantName)%tenantBucketCount]
}

// reserveBytes adds sizeBytes to held, or returns Overloaded. A reservation is capped at a quarter of
// the limit, so that the largest valid request can run on a node that is half full.
func (b *memoryBudget) reserveBytes(ctx context.Context, held *reservation, tenantName string, sizeBytes int) error {
	held.tenantCounter = b.getTenantCounter(tenantName)
	addedBytes := min(int64(sizeBytes), b.limitBytes/4-held.sizeBytes)
	for addedBytes > 0 {
		tenantUsedBytes, usedBytes := held.tenantCounter.Add(addedBytes), b.usedBytes.Add(addedBytes)
		if tenantUsedBytes <= b.limitBytes-usedBytes {
			held.sizeBytes += addedBytes
			break
		}
		held.tenantCounter.Add(-addedBytes)
		b.usedBytes.Add(-addedBytes)
		if held.sizeBytes > 0 || sizeBytes <= requestExpansionFactor*largeBodyBytes || ctx.Err() != nil {
			return errcode.Errorf(errcode.Overloaded,
				"too many bytes in flight: the tenant would hold %d, and only %d of the node's %d would be free",
				tenantUsedBytes, max(0, b.limitBytes-usedBytes), b.limitBytes)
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
