// Package objectstoretest has object stores for tests of other packages.
package objectstoretest

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

// RevocableStore refuses the writes of a crashed node.
type RevocableStore struct {
	objectstore.Store
	IsRevoked atomic.Bool
}

func (s *RevocableStore) checkWritable(key string) error {
	if s.IsRevoked.Load() {
		return fmt.Errorf("put key=%q: the node has crashed", key)
	}
	return nil
}

// PutObjectIfMatch fails once IsRevoked is set.
func (s *RevocableStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if err := s.checkWritable(key); err != nil {
		return "", err
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

// PutObject fails once IsRevoked is set.
func (s *RevocableStore) PutObject(ctx context.Context, key string, data []byte) error {
	if err := s.checkWritable(key); err != nil {
		return err
	}
	return s.Store.PutObject(ctx, key, data)
}
