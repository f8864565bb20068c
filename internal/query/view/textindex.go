package view

import (
	"context"

	"github.com/nerola/logvec/internal/statemachine"
)

// RequestTextIndex asks in the background for a stored text index of the collection. After a failure, the next call repeats that.
func (v *View) RequestTextIndex(needsCaseFolding bool) {
	isRequested, requestIndex := &v.isTextIndexRequested, v.cache.config.Shards.RequestTextIndex
	if needsCaseFolding {
		isRequested, requestIndex = &v.isCaseFoldedTextRequested, v.cache.config.Shards.RequestCaseFoldedText
	}
	if !isRequested.CompareAndSwap(false, true) {
		return
	}
	v.cache.StartTask(func(ctx context.Context) {
		ctx, cancel := statemachine.LimitDeadline(ctx)
		defer cancel()
		isRequested.Store(requestIndex(ctx, v.key.Collection) == nil)
	})
}
