package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	markerKeyPrefix     = "nodes/"
	markerVersion       = 1
	storeRequestTimeout = 5 * time.Second
	storeRetryDelay     = 250 * time.Millisecond
)

// marker is a node's object in the store, as CBOR. It changes once per incarnation, before its first Raft
// message, so an empty disk without a marker has never taken part in a cluster.
type marker struct {
	Version     int
	Incarnation incarnation
	// IsRetired forbids another disk under this name. An empty one would hide a group's later members from a poll.
	IsRetired bool `cbor:",omitempty"`
}

// RetireNode makes every later start of the named node with an empty disk fail. It makes one attempt, and is idempotent.
func RetireNode(ctx context.Context, store objectstore.Store, name string) error {
	stored, tag, err := readMarker(ctx, store, markerKeyPrefix+name)
	if err == nil && !stored.IsRetired {
		stored.Version, stored.IsRetired = markerVersion, true
		_, err = store.PutObjectIfMatch(ctx, markerKeyPrefix+name, wire.Marshal(stored), tag)
	}
	return err
}

// IsNodeRetired reports whether RetireNode has succeeded for name.
func IsNodeRetired(ctx context.Context, store objectstore.Store, name string) (bool, error) {
	stored, _, err := readMarker(ctx, store, markerKeyPrefix+name)
	return stored.IsRetired, err
}

// ReadLatestIncarnation returns the incarnation in the marker of the named node, or 0 without a marker.
func ReadLatestIncarnation(ctx context.Context, store objectstore.Store, name string) (raftgroup.Incarnation, error) {
	stored, _, err := readMarker(ctx, store, markerKeyPrefix+name)
	return stored.Incarnation, err
}

// retryStoreRequest calls request with the marker's key until it succeeds or the session ends.
func (s *session) retryStoreRequest(request func(ctx context.Context, key string) error) error {
	key := markerKeyPrefix + s.config.Node.Name
	for failureCount := 0; ; failureCount++ {
		ctx, cancel := context.WithTimeout(s.ctx, storeRequestTimeout)
		err := request(ctx, key)
		cancel()
		if err == nil || !clock.SleepFor(s.ctx, storeRetryDelay) {
			return context.Cause(s.ctx)
		}
		if failureCount%100 == 0 {
			s.logger.Warn("object store request for the node marker failed; retrying", "key", key, "error", err)
		}
	}
}

// readMarker returns a zero marker if there is none.
func readMarker(ctx context.Context, store objectstore.Store, key string) (marker, objectstore.ETag, error) {
	data, tag, err := store.GetObjectWithETag(ctx, key)
	if errcode.GetCode(err) == errcode.NotFound {
		return marker{}, "", nil
	}
	if err != nil {
		return marker{}, "", err
	}
	var stored marker
	if err = wire.Unmarshal(data, &stored); err == nil && stored.Version != markerVersion {
		err = fmt.Errorf("marker has format version=%d, expected %d", stored.Version, markerVersion)
	}
	return stored, tag, err
}

func (s *session) fetchMarker() (stored marker, err error) {
	err = s.retryStoreRequest(func(ctx context.Context, key string) (err error) {
		stored, _, err = readMarker(ctx, s.config.Store, key)
		return err
	})
	return stored, err
}

// publishMarker stores own in the marker, or ends the session if a later disk of this node has a marker. The upload
// is conditional, so that a delayed one cannot replace a later one.
func (s *session) publishMarker(own incarnation) error {
	return s.retryStoreRequest(func(ctx context.Context, key string) error {
		stored, tag, err := readMarker(ctx, s.config.Store, key)
		switch {
		case err != nil:
		case stored.IsRetired:
			s.fail(errcode.Errorf(errcode.Fenced, "node=%q was removed from the cluster and its name is retired; start this node with a new name", s.config.Node.Name))
		case stored.Incarnation > own:
			s.fail(newSupersededDiskError("the object store", stored.Incarnation))
		case stored.Incarnation < own:
			_, err = s.config.Store.PutObjectIfMatch(ctx, key, wire.Marshal(marker{Version: markerVersion, Incarnation: own}), tag)
		}
		return err
	})
}

// rewriteMarker makes one attempt at the requests that a rejoin needs. An existing marker keeps its content.
func (s *session) rewriteMarker() error {
	_, err := s.updateMarker(func(stored incarnation) incarnation { return cmp.Or(stored, s.getIncarnation()) })
	return err
}

// updateMarker makes one attempt to store the result of update, which gets 0 without a marker.
func (s *session) updateMarker(update func(stored incarnation) incarnation) (incarnation, error) {
	ctx, cancel := context.WithTimeout(s.ctx, storeRequestTimeout)
	defer cancel()
	key := markerKeyPrefix + s.config.Node.Name
	stored, tag, err := readMarker(ctx, s.config.Store, key)
	if err != nil {
		return 0, err
	}
	stored.Version, stored.Incarnation = markerVersion, update(stored.Incarnation)
	_, err = s.config.Store.PutObjectIfMatch(ctx, key, wire.Marshal(stored), tag)
	return stored.Incarnation, err
}
