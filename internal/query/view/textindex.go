package view

import (
	"context"

	"github.com/nerola/logvec/internal/statemachine"
)

// RequestTextIndex asks in the background for a stored text index of the collection. After a failure, the next call repeats that.
func (v *View) RequestTextIndex() {
	if !v.isTextIndexRequested.CompareAndSwap(false, true) {
		return
	}
	v.cache.StartTask(func(ctx context.Context) {
		ctx, cancel := statemachine.LimitDeadline(ctx)
		defer cancel()
		v.isTextIndexRequested.Store(v.cache.config.Shards.RequestTextIndex(ctx, v.key.Collection) == nil)
	})
}
