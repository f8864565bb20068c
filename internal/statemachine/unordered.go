package statemachine

import "context"

type reorderingKey struct{}

// AllowReordering is for a caller whose commands are correct in any order, such as those that an epoch fences. When ctx
// is canceled, Propose returns at once, with errcode.UnknownOutcome if the command may still be applied.
func AllowReordering(ctx context.Context) context.Context {
	return context.WithValue(ctx, reorderingKey{}, true)
}

// IsReorderingAllowed reports whether ctx derives from a result of AllowReordering.
func IsReorderingAllowed(ctx context.Context) bool { return ctx.Value(reorderingKey{}) != nil }
