package blobcache

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/platform/overload"
)

// priority says whether a reader waits for a fetch.
type priority bool

const (
	priorityBackground priority = false
	priorityForeground priority = true
)

// WithPacing returns a context for downloads that no request waits for.
func (c *Cache) WithPacing(ctx context.Context) context.Context {
	return c.config.Controller.GetFlow(overload.ClassCacheFill).AttachTo(ctx)
}

// startDownload waits until a fetch with priorityBackground may start.
func (c *Cache) startDownload(ctx context.Context, byteCount int64) (finish func(), _ error) {
	return cmp.Or(overload.GetFlow(ctx), c.config.Controller.GetFlow(overload.ClassUrgent)).StartRead(ctx, byteCount)
}

// startRead makes downloads yield to a fetch with priorityForeground, unless its reader is itself background work.
func (c *Cache) startRead(ctx context.Context, byteCount int64) (finish func()) {
	if overload.GetFlow(ctx) != nil {
		return func() {}
	}
	return c.config.Controller.StartForegroundRead(byteCount)
}
