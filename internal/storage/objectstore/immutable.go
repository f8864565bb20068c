package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// conflictRetryDelay follows an upload that the store has refused for a concurrent request, and that left no object.
const conflictRetryDelay = 100 * time.Millisecond

// ErrOtherContent is the error of a PutObject that would overwrite an object despite WithoutOverwrite.
var ErrOtherContent = errors.New("the key has an object with other content")

type withoutOverwriteKey struct{}

// WithoutOverwrite returns a context in which PutObject replaces no object, however late its request arrives. It
// succeeds if the key already has the same content, as after an attempt whose response was lost.
func WithoutOverwrite(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutOverwriteKey{}, true)
}

func forbidsOverwrite(ctx context.Context) bool { return ctx.Value(withoutOverwriteKey{}) != nil }

func putWithoutOverwrite(ctx context.Context, store Store, key string, data []byte) error {
	for {
		if _, err := store.PutObjectIfMatch(ctx, key, data, ""); errcode.GetCode(err) != errcode.Fenced {
			return err
		}
		stored, err := store.GetObject(ctx, key)
		if err == nil && !bytes.Equal(stored, data) {
			return fmt.Errorf("upload key=%s: %w", key, ErrOtherContent)
		}
		if err == nil {
			return nil
		} else if errcode.GetCode(err) != errcode.NotFound {
			return fmt.Errorf("object store request put key=%s found an object, which could not be compared: %w", key, err)
		}
		if !clock.SleepFor(ctx, conflictRetryDelay) {
			return ctx.Err()
		}
	}
}
