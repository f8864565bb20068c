// Package objectstoretest has object stores for tests of other packages.
package objectstoretest

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nerola/logvec/internal/objectstore"
)

// RevocableStore refuses the writes of a crashed node.
type RevocableStore struct {
	objectstore.Store
	IsRevoked atomic.Bool
}

// PutObject fails once IsRevoked is set.
func (s *RevocableStore) PutObject(ctx context.Context, key string, data []byte) error {
	if s.IsRevoked.Load() {
		return fmt.Errorf("put key=%q: the node has crashed", key)
	}
	return s.Store.PutObject(ctx, key, data)
}
