package statemachine

import (
	"context"
	"math"

	"github.com/cespare/xxhash/v2"
)

// OrderKey names the data that a user's write changes, within its shard. The zero value orders nothing.
//
// A command with an OrderKey is never applied after another command with that key that began after its CallerCheck
// started to fail, or after its Propose had returned or its process had ended. Equal keys of unrelated data cost only time.
type OrderKey uint64

// AllOrderKeys marks a command that counts as a write with every key, and waits for none.
const AllOrderKeys OrderKey = math.MaxUint64

// HashOrderKey returns the OrderKey of the data with that name or ID.
func HashOrderKey(name []byte) OrderKey {
	return min(max(OrderKey(xxhash.Sum64(name)), 1), AllOrderKeys-1)
}

// BindOrderKey returns the Propose method of client for commands with the OrderKey of name.
func BindOrderKey(client Client, name []byte) func(context.Context, Address, []byte) ([]byte, error) {
	return func(ctx context.Context, address Address, body []byte) ([]byte, error) {
		address.OrderKey = HashOrderKey(name)
		return client.Propose(ctx, address, body)
	}
}

// Deferrer is a Machine that lets the leader delay the admission of a slow client's commands with an OrderKey, by up to
// half of RequestTimeout, in favor of other clients' commands with that key.
type Deferrer interface {
	// IsDeferrable is false if the sender may hold a lock or a reservation, or needs further commands. It reads no state.
	IsDeferrable(kind Kind) bool
}

// CallerCheck returns an error once the caller of a write no longer waits for it, and at every later call. It does not
// block, and may run on any goroutine.
type CallerCheck func() error

type callerCheckKey struct{}

// AttachCallerCheck makes Propose call check for each command with an OrderKey. Propose returns the error of check only
// if the command was not applied and never will be.
func AttachCallerCheck(ctx context.Context, check CallerCheck) context.Context {
	return &CheckedContext{ctx, check}
}

// CheckedContext is the result of AttachCallerCheck, for a caller that allocates it together with its own state.
type CheckedContext struct {
	context.Context
	Check CallerCheck
}

// Value implements context.Context.
func (c *CheckedContext) Value(key any) any {
	if key == (callerCheckKey{}) {
		return c.Check
	}
	return c.Context.Value(key)
}

// CheckCaller runs the CallerCheck of ctx, if it has one.
func CheckCaller(ctx context.Context) error {
	if check, exists := ctx.Value(callerCheckKey{}).(CallerCheck); exists {
		return check()
	}
	return nil
}
