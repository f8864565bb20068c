package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestDeniedDeletionKeepsOnlyItsCheckpoint(t *testing.T) {
	store := objectstore.NewMemory()
	formatKey := func(id int) string { return fmt.Sprintf("%s%016x/part", checkpointPrefix, id) }
	for id := range 100 {
		if err := store.PutObject(t.Context(), formatKey(id), nil); err != nil {
			t.Fatal(err)
		}
	}
	store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
		if key == formatKey(0) {
			return objectstore.ErrMisconfigured
		}
		return execute()
	})
	_, err := deleteDroppedKeys(t.Context(), store, checkpointPrefix, func(ID, string) bool { return true })
	if keys, _ := listKeys(t.Context(), store, checkpointPrefix); !errors.Is(err, objectstore.ErrMisconfigured) || !slices.Equal(keys, []string{formatKey(0)}) {
		t.Fatalf("error=%v, key_count=%d; expected only the denied key", err, len(keys))
	}
}
