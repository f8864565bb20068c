package identity

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// storeCheckTimeout bounds one attempt to check a prefix.
	storeCheckTimeout = 10 * time.Second
	// startCheckTimeout is how long a stalled object store delays the start of a node.
	startCheckTimeout = time.Second
)

// GuardedStore is an objectstore.Store whose requests wait until the prefix has shown the node's cluster ID.
// Writes also wait for AuthorizeWrites. It lets a node start while the object store is down.
type GuardedStore struct {
	config *Config
	id     ClusterID
	access Access
	// attempted is closed after the first check, and verified once the prefix has shown id.
	attempted, verified chan struct{}
	// compared is closed once the reachable log nodes have not refused the bucket, and writable once writes may pass.
	compared, writable chan struct{}
	lastErr            atomic.Pointer[error]
}

// NewGuardedStore wraps config.Store. The caller runs VerifyPrefix once.
func NewGuardedStore(config *Config, id ClusterID, access Access) *GuardedStore {
	store := &GuardedStore{
		config: config, id: id, access: access,
		attempted: make(chan struct{}), verified: make(chan struct{}), compared: make(chan struct{}), writable: make(chan struct{}),
	}
	store.lastErr.Store(new(error))
	return store
}

// VerifyPrefix checks the prefix until it passes, the check returns ErrRefused, or ctx ends. It retries
// after denied access, because an operator can correct that at the object store.
func (g *GuardedStore) VerifyPrefix(ctx context.Context) error {
	recordAttempt := sync.OnceFunc(func() { close(g.attempted) })
	var records []prefixRecord
	return retryCheck(ctx, g.config.Logger, "waiting for the object store", isRefusal, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		defer cancel()
		defer recordAttempt()
		if !g.IsVerified() {
			if records, err = checkPrefix(ctx, g.config.Store, g.id); err == nil {
				close(g.verified)
			}
		}
		if err == nil {
			err = checkAccess(ctx, g.config.Store, records, g.access)
		}
		g.lastErr.Store(new(err))
		return err
	})
}

// GetConfigurationError returns the error of the last check, unless that is an outage.
func (g *GuardedStore) GetConfigurationError() error {
	if err := *g.lastErr.Load(); isPermanentError(err) {
		return err
	}
	return nil
}

// WaitForFirstCheck is GetConfigurationError after the first check, or after startCheckTimeout.
func (g *GuardedStore) WaitForFirstCheck(ctx context.Context) error {
	select {
	case <-g.attempted:
	case <-time.After(startCheckTimeout):
	case <-ctx.Done():
	}
	return g.GetConfigurationError()
}

// IsVerified reports whether the prefix has passed the check.
func (g *GuardedStore) IsVerified() bool { return isClosed(g.verified) }

// WaitUntilVerified returns errcode.Unavailable if ctx ends first.
func (g *GuardedStore) WaitUntilVerified(ctx context.Context) error {
	return waitForCheck(ctx, g.verified, "the object store has not answered since this node started")
}

// WaitUntilWritable waits for AuthorizeWrites. It returns errcode.Unavailable if ctx ends first.
func (g *GuardedStore) WaitUntilWritable(ctx context.Context) error {
	return waitForCheck(ctx, g.writable, "this node has not yet shown that it may write to the object store")
}

func waitForCheck(ctx context.Context, passed <-chan struct{}, message string) error {
	if isClosed(passed) || waitUntilClosed(ctx, passed) == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errcode.Errorf(errcode.Unavailable, "%s", message), ctx.Err())
}

// PutObject implements objectstore.Store.
func (g *GuardedStore) PutObject(ctx context.Context, key string, data []byte) error {
	if err := g.WaitUntilWritable(ctx); err != nil {
		return err
	}
	return g.config.Store.PutObject(ctx, key, data)
}

// GetObject implements objectstore.Store.
func (g *GuardedStore) GetObject(ctx context.Context, key string) ([]byte, error) {
	if err := g.WaitUntilVerified(ctx); err != nil {
		return nil, err
	}
	return g.config.Store.GetObject(ctx, key)
}

// GetObjectWithETag implements objectstore.Store.
func (g *GuardedStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	if err := g.WaitUntilVerified(ctx); err != nil {
		return nil, "", err
	}
	return g.config.Store.GetObjectWithETag(ctx, key)
}

// PutObjectIfMatch implements objectstore.Store.
func (g *GuardedStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if err := g.WaitUntilWritable(ctx); err != nil {
		return "", err
	}
	return g.config.Store.PutObjectIfMatch(ctx, key, data, expected)
}

// ReadRange implements objectstore.Store.
func (g *GuardedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if err := g.WaitUntilVerified(ctx); err != nil {
		return err
	}
	return g.config.Store.ReadRange(ctx, key, position, destination)
}

// DeleteObject implements objectstore.Store.
func (g *GuardedStore) DeleteObject(ctx context.Context, key string) error {
	if err := g.WaitUntilWritable(ctx); err != nil {
		return err
	}
	return g.config.Store.DeleteObject(ctx, key)
}

// ListObjects implements objectstore.Store.
func (g *GuardedStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]objectstore.Object, error) {
	if err := g.WaitUntilVerified(ctx); err != nil {
		return nil, err
	}
	return g.config.Store.ListObjects(ctx, prefix, startAfter, limit)
}

// ReadTime implements objectstore.Store. It reads no object, so it needs no verified prefix.
func (g *GuardedStore) ReadTime(ctx context.Context) (objectstore.ServerTime, error) {
	return g.config.Store.ReadTime(ctx)
}
