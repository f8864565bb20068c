package gateway

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// requestExpansionFactor counts a body, its decoded vectors and the encoded batch.
	requestExpansionFactor = 3
	// A body up to maxUnqueuedBodyBytes is decoded at once: that takes microseconds, so few overlap.
	maxUnqueuedBodyBytes = 16 << 10
	// Decoded memory up to maxUncountedBytes is covered by the limit on connections.
	maxUncountedBytes = 32 << 10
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

// reserveBytes adds sizeBytes to held, or returns Overloaded. Only a bulk request that holds nothing waits.
func (b *memoryBudget) reserveBytes(ctx context.Context, held *reservation, tenantName string, sizeBytes int) error {
	return b.growReservation(ctx, held, tenantName, sizeBytes, held.sizeBytes == 0 && sizeBytes > requestExpansionFactor*largeBodyBytes)
}

// growReservation caps held at a quarter of the limit, so that the largest valid request can run on a node
// that is half full.
func (b *memoryBudget) growReservation(ctx context.Context, held *reservation, tenantName string, sizeBytes int, mayWait bool) error {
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
		if !mayWait || ctx.Err() != nil {
			return errcode.Errorf(errcode.Overloaded,
				"too many bytes in flight: the tenant would hold %d, and only %d of the node's %d would be free",
				tenantUsedBytes, max(0, b.limitBytes-usedBytes), b.limitBytes)
		}
		time.Sleep(memoryPollInterval)
	}
	return nil
}

// shrinkReservation releases the part of held above sizeBytes.
func (b *memoryBudget) shrinkReservation(held *reservation, sizeBytes int) {
	if excessBytes := held.sizeBytes - int64(sizeBytes); excessBytes > 0 {
		held.tenantCounter.Add(-excessBytes)
		b.usedBytes.Add(-excessBytes)
		held.sizeBytes -= excessBytes
	}
}

// decodeBody calls parse, which uses e.parser, within the budget for decoded requests. A body of short IDs
// decodes to 60 times its size, far more than its own reservation. The worst case is reserved for the parse
// only, and the actual excess until the response. A holder never waits for either budget, so they cannot deadlock.
func decodeBody[T any](ctx context.Context, g *Gateway, e *exchange, parse func(body []byte) (T, error)) (decoded T, err error) {
	budget, held, bodyBytes := &g.decodedMemory, &e.decodedReservation, len(e.requestBody)
	coveredBytes := (requestExpansionFactor - 1) * bodyBytes
	if bodyBytes > maxUnqueuedBodyBytes {
		if err := budget.growReservation(ctx, held, e.reference.Tenant, payload.GetMaxDecodedBytes(bodyBytes)-coveredBytes, true); err != nil {
			return decoded, err
		}
	}
	decoded, err = parse(e.requestBody)
	excessBytes := max(0, e.parser.GetDecodedBytes()-coveredBytes-maxUncountedBytes)
	budget.shrinkReservation(held, excessBytes)
	if err == nil && excessBytes > 0 && held.sizeBytes == 0 {
		err = budget.growReservation(ctx, held, e.reference.Tenant, excessBytes, false)
	}
	return decoded, err
}
