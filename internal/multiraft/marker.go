package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/objectstore"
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
	markerLateTimeout = 300 * time.Millisecond
	// markerOutageTimeout is the duration of a request after which the records name witnesses. It expires just
	// before the third publication to the peers.
	markerOutageTimeout = markerLateTimeout + 2*publishInterval - tickInterval
	storeRequestTimeout = 5 * time.Second
	// markerUploadAttemptLimit allows for a conflict with a delayed upload, and one with an attempt whose reply was lost.
	markerUploadAttemptLimit = 3
)

// marker is a node's object in the store, as CBOR. It exists before the node sends its first Raft message,
// so an empty disk without a marker has never taken part in a cluster.
//
// Each upload is conditional on the marker that it replaces, so a delayed one cannot replace a later one.
type marker struct {
	Version int
	// Revision counts the uploads, so that an ETag never returns.
	Revision    uint64 `cbor:",omitempty"`
	Incarnation incarnation
	Sequence    wal.Sequence
	Records     []witnessRecord
}

// markerState is what a session knows about its marker.
type markerState struct {
	// lastMarker and lastMarkerETag are from the latest request. Only one goroutine at a time sends requests.
	lastMarker     marker
	lastMarkerETag objectstore.ETag
	// isMarkerLate is set from a failed or slow request for the marker until a fast one.
	isMarkerLate atomic.Bool
	// isStoreOutage is set with isMarkerLate, except after a single request below markerOutageTimeout.
	isStoreOutage    atomic.Bool
	markerLateSignal signal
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

// readMarker sets lastMarker, to a zero marker if there is none.
func (s *session) readMarker(ctx context.Context, key string) error {
	data, tag, err := s.config.Store.GetObjectWithETag(ctx, key)
	if errcode.GetCode(err) == errcode.NotFound {
		s.lastMarker, s.lastMarkerETag = marker{}, ""
		return nil
	}
	if err != nil {
		return err
	}
	s.lastMarker, s.lastMarkerETag = marker{}, tag
	if err = wire.Unmarshal(data, &s.lastMarker); err == nil && s.lastMarker.Version != markerVersion {
		err = fmt.Errorf("marker has format version=%d, expected %d", s.lastMarker.Version, markerVersion)
	}
	return err
}

// uploadMarker replaces lastMarker with current. It ends the session if a later disk of this node has a marker.
func (s *session) uploadMarker(ctx context.Context, key string, current marker) error {
	for attemptCount := 1; ; attemptCount++ {
		if s.lastMarker.Incarnation > current.Incarnation {
			s.fail(s.newRollbackError("the object store", s.lastMarker.Incarnation, s.lastMarker.Sequence))
			return context.Cause(s.ctx)
		}
		current.Revision = s.lastMarker.Revision + 1
		tag, err := s.config.Store.PutObjectIfMatch(ctx, key, wire.Marshal(current), s.lastMarkerETag)
		if err == nil {
			s.lastMarker, s.lastMarkerETag = current, tag
		}
		if errcode.GetCode(err) != errcode.Fenced || attemptCount == markerUploadAttemptLimit {
			return err
		}
		if err := s.readMarker(ctx, key); err != nil {
			return err
		}
	}
}

// fetchMarker returns a zero marker if there is none.
func (s *session) fetchMarker() (marker, error) {
	err := s.retryStoreRequest(s.readMarker)
	return s.lastMarker, err
}

// checkMarker returns a rollbackError if the marker is later than sequence, with which this disk has started.
func (s *session) checkMarker(own incarnation, sequence wal.Sequence) (marker, error) {
	stored, err := s.fetchMarker()
	if err == nil && (stored.Incarnation > own || (stored.Incarnation == own && stored.Sequence > sequence)) {
		err = s.newRollbackError("the object store", stored.Incarnation, stored.Sequence)
	}
	return stored, err
}

func (s *session) buildMarker(own incarnation, publications []*publication) marker {
	current := marker{Version: markerVersion, Incarnation: own, Sequence: s.wal.GetSyncedSequence()}
	for _, p := range publications {
		current.Records = append(current.Records, p.record)
	}
	return current
}

// recordLateMarker makes the peers take over from the marker. Two late requests in a row are an outage too.
func (s *session) recordLateMarker(isOutage bool) {
	if wasLate := s.isMarkerLate.Swap(true); wasLate || isOutage {
		s.isStoreOutage.Store(true)
	}
	s.markerLateSignal.send()
	s.host.metrics.lateMarkers.Inc()
}

// sendTimedRequest is sendStoreRequest, and maintains isMarkerLate and isStoreOutage.
func (s *session) sendTimedRequest(failureCount *int, request func(ctx context.Context, key string) error) error {
	lateTimer := time.AfterFunc(markerLateTimeout, func() { s.recordLateMarker(false) })
	outageTimer := time.AfterFunc(markerOutageTimeout, func() { s.isStoreOutage.Store(true) })
	err := s.sendStoreRequest(failureCount, request)
	outageTimer.Stop()
	switch isFast := lateTimer.Stop(); {
	case isFast && err == nil:
		s.isMarkerLate.Store(false)
		s.isStoreOutage.Store(false)
	case isFast:
		s.recordLateMarker(true)
	case err != nil:
		s.isStoreOutage.Store(true)
	}
	return err
}

// runMarkerUpdates keeps the marker current.
func (s *session) runMarkerUpdates(own incarnation) error {
	ticker := time.NewTicker(publishInterval)
	defer ticker.Stop()
	var uploaded []byte // without its revision; nil unless the marker is known to equal it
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
		current := s.buildMarker(own, publications)
		encoded := wire.Marshal(current)
		if bytes.Equal(encoded, uploaded) {
			if idleTickCount++; idleTickCount >= int(markerProbeInterval/publishInterval) {
				idleTickCount = 0
				if tag := s.lastMarkerETag; s.sendTimedRequest(&failureCount, s.readMarker) != nil || s.lastMarkerETag != tag {
					uploaded = nil
				}
			}
			continue
		}
		uploaded, idleTickCount = nil, 0
		if s.sendTimedRequest(&failureCount, func(ctx context.Context, key string) error { return s.uploadMarker(ctx, key, current) }) == nil {
			uploaded = encoded
			s.runLocked(func() {
				for _, p := range publications {
					p.recordMarkerCopy()
				}
			})
		}
	}
}
