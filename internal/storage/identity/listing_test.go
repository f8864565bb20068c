package identity

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestStoreThatDoesNotListItsRecordIsRefused(t *testing.T) {
	err := checkAccess(t.Context(), objectstore.NewMemory(), []prefixRecord{{ClusterID: "cluster", EndpointCount: 1}}, ReadOnly)
	if !strings.Contains(fmt.Sprint(err), "--s3-prefix") {
		t.Fatalf("error = %v, expected a refusal of the prefix", err)
	}
}

// lockedStore refuses to delete an existing object, as a bucket with Object Lock does.
type lockedStore struct{ objectstore.Store }

func (s lockedStore) DeleteObject(ctx context.Context, key string) error {
	if _, err := s.GetObject(ctx, key); err == nil {
		return objectstore.ErrMisconfigured
	}
	return nil
}

func TestStoreWithObjectLockIsRefused(t *testing.T) {
	store, records := lockedStore{objectstore.NewMemory()}, []prefixRecord{{ClusterID: "cluster", EndpointCount: 1}}
	if err := putRecord(t.Context(), store, records[0], ""); err != nil {
		t.Fatal(err)
	}
	if err := checkAccess(t.Context(), store, records, ReadWrite); !isPermanentError(err) {
		t.Fatalf("error = %v, expected a refusal", err)
	}
}
