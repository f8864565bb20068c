package registry

import (
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
)

// CheckLastChange checks the collection that was marked last, in constant time.
func (r *Registry) CheckLastChange() error {
	if c := r.lastMarked; c != nil && c.table != nil {
		return c.checkTailBounds()
	}
	return nil
}

// checkTailBounds requires that the tail begins where the manifest ends. A gap would shorten the results of reads.
// A request decides only the offset count of its batch, and a batch without offsets is not added.
func (c *Collection) checkTailBounds() error {
	start, last, count := c.Stored.HeadOffset, collection.Offset(0), 0
	if c.Activity != nil {
		if tail := c.Activity.batches[c.Activity.compactedCount:]; len(tail) > 0 {
			start, last, count = tail[0].StartOffset, tail[len(tail)-1].StartOffset, len(tail)
		}
	}
	if start != c.Stored.CompactedOffset || count > 0 && last >= c.Stored.HeadOffset {
		return fmt.Errorf("collection_id=%s has a tail of batch_count=%d that start from offset=%d to %d, with compacted_offset=%d and head_offset=%d",
			c.ID, count, start, last, c.Stored.CompactedOffset, c.Stored.HeadOffset)
	}
	return nil
}

// CheckInvariants compares each tail with its offsets, and the totals of the shard and its tenants with the tails.
func (r *Registry) CheckInvariants() error {
	var logBytes uint64
	bytesByTenant, batchCountsByTenant := map[*Tenant]uint64{}, map[*Tenant]int{}
	for _, c := range r.ListCollections() {
		if err := c.checkTailBounds(); err != nil {
			return err
		}
		tail, tenant := c.GetTail(), c.GetDatabase().Tenant
		logBytes += SumBatchBytes(tail)
		bytesByTenant[tenant] += SumBatchBytes(tail)
		batchCountsByTenant[tenant] += len(tail)
	}
	for tenant, tenantBytes := range bytesByTenant {
		if tenant.LogBytes != tenantBytes || tenant.LogBatchCount != batchCountsByTenant[tenant] {
			return fmt.Errorf("a tenant has log_bytes=%d and log_batch_count=%d, expected %d and %d",
				tenant.LogBytes, tenant.LogBatchCount, tenantBytes, batchCountsByTenant[tenant])
		}
	}
	if r.logBytes != logBytes {
		return fmt.Errorf("the shard has log_bytes=%d, expected %d", r.logBytes, logBytes)
	}
	return nil
}
