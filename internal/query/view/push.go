package view

import (
	"context"

	"github.com/nerola/logvec/internal/collection"
)

// ApplyPushedBatch folds an acknowledged batch if key's view is resident and ends exactly at startOffset.
func (c *Cache) ApplyPushedBatch(ctx context.Context, key Key, startOffset collection.Offset, batch []byte) {
	if _, isResident := c.GetBarrierTime(key); !isResident {
		return
	}
	view := c.AcquireView(key)
	defer view.Release()
	if rows := view.table.Load(); rows != nil && rows.GetOffset() == startOffset {
		_ = rows.ApplyBatches(ctx, startOffset, batch) // The next barrier repeats a failed fold.
	}
}
