package localcluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestOnlyAnIncompleteRestoreDirectoryIsResumed(t *testing.T) {
	options, interruption := Options{DataDirectory: t.TempDir()}, errors.New("interrupted")
	err := RestoreDirectory(options, func(store objectstore.Store) error {
		return errors.Join(store.PutObject(t.Context(), "key", []byte("data")), interruption)
	})
	if !errors.Is(err, interruption) {
		t.Fatalf("first run: error = %v", err)
	}
	readObject := func(store objectstore.Store) error {
		_, err := store.GetObject(t.Context(), "key")
		return err
	}
	if err := RestoreDirectory(options, readObject); err != nil {
		t.Fatalf("second run: error = %v", err)
	}
	if err := RestoreDirectory(options, readObject); !strings.Contains(fmt.Sprint(err), "is not empty") {
		t.Fatalf("run after the completion: error = %v", err)
	}
}
