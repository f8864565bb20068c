// Package lazy has a cancelable context and a timer for calls that usually end within a few milliseconds. Both are
// fields of the call's own state, and create their standard counterpart only for a call that is slow or blocks on Done
// (journal/decisions/rounds.md).
package lazy

import (
	"context"
	"sync/atomic"
	"time"
)

// Context behaves like the result of context.WithCancel(Parent), but has no channel and no entry in Parent until Done
// is called. Its user must call Cancel, and must neither copy nor reuse it.
type Context struct {
	Parent     context.Context
	isCanceled atomic.Bool
	standard   atomic.Pointer[standardContext]
}

type standardContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c *Context) getOrCreateStandard() context.Context {
	if c.standard.Load() == nil {
		ctx, cancel := context.WithCancel(c.Parent)
		if created := (&standardContext{ctx, cancel}); !c.standard.CompareAndSwap(nil, created) {
			cancel()
		}
	}
	standard := c.standard.Load()
	if c.isCanceled.Load() {
		standard.cancel()
	}
	return standard.Context
}

// Cancel ends the context. It is idempotent.
func (c *Context) Cancel() {
	c.isCanceled.Store(true)
	if standard := c.standard.Load(); standard != nil {
		standard.cancel()
	}
}

// Deadline implements context.Context.
func (c *Context) Deadline() (time.Time, bool) { return c.Parent.Deadline() }

// Done implements context.Context.
func (c *Context) Done() <-chan struct{} { return c.getOrCreateStandard().Done() }

// Err implements context.Context.
func (c *Context) Err() error {
	if !c.isCanceled.Load() && c.Parent.Err() == nil {
		return nil
	}
	return c.getOrCreateStandard().Err()
}

// Value implements context.Context.
func (c *Context) Value(key any) any {
	if standard := c.standard.Load(); standard != nil {
		return standard.Value(key)
	}
	return c.Parent.Value(key)
}
