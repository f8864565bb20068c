package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wal"
	"github.com/nerola/logvec/internal/wire"
)

const (
	markerKeyPrefix = "nodes/"
	markerVersion   = 1
	publishInterval = 250 * time.Millisecond
	// markerProbeInterval is how often an idle node reads its marker. It must notice an outage while it
	// can still tell all its peers.
	markerProbeInterval = 500 * time.Millisecond
	// markerLateTimeout is the duration of a request after which the peers take over from the marker. Twice
	// this duration leaves them a third of maxUnwitnessedAge.
	markerLateTimeout   = 300 * time.Millisecond
	storeRequestTimeout = 5 * time.Second
)

// marker is a node's object in the store, as CBOR. It exists before the node sends its first Raft message,
// so an empty disk without a marker has never taken part in a cluster.
type marker struct {
	Version     int
	Incarnation incarnation
	Sequence    wal.Sequence
	Records     []witnessRecord
}

// sendStoreRequest calls request with the marker's key, and logs every hundredth consecutive failure.
func (s *session) sendStoreRequest(failureCount *int, request func(ctx context.Context, key string) error) error {
	key := markerKeyPrefix + s.config.Node.Name
	ctx, cancel := context.WithTimeout(s.ctx, storeRequestTimeout)
	defer cancel()
	err := request(ctx, key)
	if err == nil {
		*failureCount = 0
		return nil
	}
	if *failureCount%100 == 0 && s.ctx.Err() == nil {
		s.logger.Warn("object store request for the node marker failed; retrying", "key", key, "error", err)
	}
	*failureCount++
	return err
}

// retryStoreRequest repeats request until it succeeds or the session ends.
func (s *session) retryStoreRequest(request func(ctx context.Context, key string) error) error {
	for failureCount := 0; s.sendStoreRequest(&failureCount, request) != nil; {
		if !clock.SleepFor(s.ctx, publishInterval) {
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// fetchMarker returns a zero marker if there is none.
func (s *session) fetchMarker() (marker, error) {
	var stored marker
	err := s.retryStoreRequest(func(ctx context.Context, key string) error {
		data, err := s.config.Store.GetObject(ctx, key)
		if errcode.GetCode(err) == errcode.NotFound {
			return nil
		}
		if err == nil {
			err = wire.Unmarshal(data, &stored)
		}
		if err == nil && stored.Version != markerVersion {
			err = fmt.Errorf("marker has format version=%d, expected %d", stored.Version, markerVersion)
		}
		return err
	})
	return stored, err
}

func (s *session) checkMarker(own incarnation) (marker, error) {
	stored, err := s.fetchMarker()
	if err == nil && (stored.Incarnation > own || (stored.Incarnation == own && stored.Sequence > s.startSequence)) {
		err = s.newRollbackError("the object store", stored.Incarnation, stored.Sequence)
	}
	return stored, err
}

func (s *session) encodeMarker(own incarnation, publications []*publication) []byte {
	current := marker{Version: markerVersion, Incarnation: own, Sequence: s.wal.GetSyncedSequence()}
	for _, p := range publications {
		current.Records = append(current.Records, p.record)
	}
	return wire.Marshal(current)
}

func (s *session) setMarkerLate(isLate bool) {
	if s.isMarkerLate.Store(isLate); isLate {
		s.markerLateSignal.send()
		s.host.metrics.lateMarkers.Inc()
	}
}

// runMarkerUpdates keeps the marker current, and maintains isMarkerLate.
func (s *session) runMarkerUpdates(own incarnation) error {
	ticker := time.NewTicker(publishInterval)
	defer ticker.Stop()
	var stored []byte // nil if unknown
	var failureCount, idleTickCount int
	for {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return nil
		}
		var publications []*publication
		if s.runLocked(func() { publications = s.capturePublications() }); s.ctx.Err() != nil {
			return nil
		}
		current := s.encodeMarker(own, publications)
		isChanged := !bytes.Equal(current, stored)
		if idleTickCount++; !isChanged && idleTickCount < int(markerProbeInterval/publishInterval) {
			continue
		}
		idleTickCount = 0
		lateTimer := time.AfterFunc(markerLateTimeout, func() { s.setMarkerLate(true) })
		err := s.sendStoreRequest(&failureCount, func(ctx context.Context, key string) (err error) {
			if isChanged {
				stored = current
				return s.config.Store.PutObject(ctx, key, current)
			}
			// This also finds a marker that a delayed upload has overwritten.
			stored, err = s.config.Store.GetObject(ctx, key)
			return err
		})
		if lateTimer.Stop() {
			s.setMarkerLate(err != nil)
		}
		if err != nil {
			stored = nil
		} else if isChanged {
			s.runLocked(func() {
				for _, p := range publications {
					p.recordMarkerCopy()
				}
			})
		}
	}
}
