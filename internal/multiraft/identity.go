package multiraft

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wal"
	"github.com/nerola/logvec/internal/wire"
)

const (
	markerKeyPrefix = "nodes/"
	markerVersion   = 1
	// publishInterval bounds the rollback that the marker cannot expose.
	publishInterval     = 250 * time.Millisecond
	storeRequestTimeout = 5 * time.Second
)

// incarnation numbers the disks of a node. The high half counts them, and the low half is random, so that
// a marker restored by a delayed write cannot make two disks share a number.
type incarnation uint64

// initialIncarnation is fixed, so that the nodes of a new cluster compute equal configurations.
const initialIncarnation incarnation = 1 << 32

func (i incarnation) generateSuccessor() incarnation {
	return (i>>32+1)<<32 | incarnation(uint32(generateRandomID()))
}

// marker is a node's object in the store. It exists before the node sends its first Raft message, so an
// empty disk without a marker has never taken part in a cluster.
type marker struct {
	Version     int
	Incarnation incarnation
	Sequence    wal.Sequence
}

// peerRecord is the most that this node has seen of another node's disk.
type peerRecord struct {
	Address     string
	Incarnation incarnation
	BootID      uint64
	Sequence    wal.Sequence
}

// acceptIdentity records identity, or returns false if the peer has lost state that it had announced.
// It compares the sequence at the peer's start, because new writes would hide a rollback.
func (p *peerRecord) acceptIdentity(identity nodeIdentity) bool {
	if identity.Incarnation < p.Incarnation ||
		(identity.Incarnation == p.Incarnation && identity.BootID != p.BootID && identity.StartSequence < p.Sequence) {
		return false
	}
	if identity.Incarnation > p.Incarnation {
		p.Sequence = 0
	}
	p.Incarnation, p.BootID, p.Sequence = identity.Incarnation, identity.BootID, max(p.Sequence, identity.SyncedSequence)
	return true
}

func (s *session) getIdentity() nodeIdentity {
	return nodeIdentity{
		Incarnation: s.incarnation, BootID: s.bootID, StartSequence: s.startSequence, SyncedSequence: s.wal.GetSyncedSequence(),
	}
}

// announceSequence periodically sends a frame, whose header has the WAL sequence, to every other replica.
// Raft alone would tell only the leader, and its successor could neither confirm nor expose a rollback.
func (r *Replica) announceSequence() {
	if r.session.tickCount%int64(publishInterval/tickInterval) == 0 {
		for _, remote := range r.remotes {
			r.session.queuePeer(remote.peer, 0)
		}
	}
}

// rollbackError reports that a witness has seen a later state of this node. It has errcode.Corruption.
type rollbackError struct {
	cause       error
	incarnation incarnation
}

func (e *rollbackError) Error() string { return e.cause.Error() }
func (e *rollbackError) Unwrap() error { return e.cause }

func (s *session) newRollbackError(witness string, seenIncarnation incarnation, seenSequence wal.Sequence) error {
	return &rollbackError{incarnation: seenIncarnation, cause: errcode.Errorf(errcode.Corruption,
		"disk is rolled back: it started at sequence=%d, but %s has seen incarnation=%#x sequence=%d",
		s.startSequence, witness, uint64(seenIncarnation), seenSequence)}
}

// rejection tells the process with BootID that its disk is older than what Witness has seen.
type rejection struct {
	Witness string
	BootID  uint64
	Seen    peerRecord
}

func (s *session) sendRejection(address string, p *peer, bootID uint64) {
	body := wire.Marshal(rejection{Witness: s.config.Node.Name, BootID: bootID, Seen: p.peerRecord})
	_ = s.host.client.Send(address, methodReject, body) // repeated for each frame
}

func (s *session) handleRejection(body []byte) {
	var message rejection
	// A delayed frame of an earlier process is rejected too, which says nothing about this one.
	if wire.Unmarshal(body, &message) == nil && message.BootID == s.bootID {
		s.fail(s.newRollbackError("node "+message.Witness, message.Seen.Incarnation, message.Seen.Sequence))
	}
}

// retryStoreRequest repeats request until it succeeds or the session ends.
func (s *session) retryStoreRequest(request func(ctx context.Context, key string) error) error {
	key := markerKeyPrefix + s.config.Node.Name
	for attempt := 0; ; attempt++ {
		ctx, cancel := context.WithTimeout(s.ctx, storeRequestTimeout)
		err := request(ctx, key)
		cancel()
		if err == nil {
			return nil
		}
		if attempt%100 == 0 && s.ctx.Err() == nil {
			s.logger.Warn("object store request for the node marker failed; retrying", "key", key, "error", err)
		}
		if !clock.SleepFor(s.ctx, publishInterval) {
			return context.Cause(s.ctx)
		}
	}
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

func (s *session) publishMarker(own incarnation) (sequence wal.Sequence, err error) {
	err = s.retryStoreRequest(func(ctx context.Context, key string) error {
		sequence = s.wal.GetSyncedSequence()
		return s.config.Store.PutObject(ctx, key, wire.Marshal(marker{Version: markerVersion, Incarnation: own, Sequence: sequence}))
	})
	return sequence, err
}

func (s *session) checkMarker(own incarnation) (marker, error) {
	stored, err := s.fetchMarker()
	if err == nil && (stored.Incarnation > own || (stored.Incarnation == own && stored.Sequence > s.startSequence)) {
		err = s.newRollbackError("the object store", stored.Incarnation, stored.Sequence)
	}
	return stored, err
}

// runMarkerUpdates keeps the marker close to the WAL's sequence. An idle node sends no requests.
func (s *session) runMarkerUpdates(own incarnation, published marker) (err error) {
	ticker := time.NewTicker(publishInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return nil
		}
		if published.Incarnation != own || published.Sequence != s.wal.GetSyncedSequence() {
			published.Incarnation = own
			published.Sequence, err = s.publishMarker(own)
		}
	}
	return err
}

// establishIdentity returns once this node may send Raft messages: it has an incarnation with a marker,
// and its disk is not rolled back. It runs before any other user of s.state.
func (s *session) establishIdentity() error {
	if s.state.IsPublished {
		return s.verifyDisk(s.state.Incarnation)
	}
	var err error
	if s.state.Incarnation == 0 {
		err = s.createIncarnation()
	} else {
		_, err = s.checkMarker(s.state.Incarnation) // a crash interrupted the steps below
	}
	if err != nil {
		return err
	}
	own := s.state.Incarnation
	sequence, err := s.publishMarker(own)
	if err != nil {
		return err
	}
	s.state.IsPublished = true
	s.startTask(func() error { return s.runMarkerUpdates(own, marker{Incarnation: own, Sequence: sequence}) })
	return s.store.commitBatch(s.store.newBatch(), &s.state)
}

// createIncarnation decides whether an empty disk belongs to a new node or replaces a lost one.
func (s *session) createIncarnation() error {
	stored, err := s.fetchMarker()
	if err != nil {
		return err
	}
	if previous := max(stored.Incarnation, s.lostIncarnation); previous != 0 {
		s.state.Incarnation = previous.generateSuccessor()
		s.logger.Warn("the disk of this node was lost; replicas rejoin as learners", "incarnation", s.state.Incarnation>>32)
	} else {
		s.state.Incarnation = initialIncarnation
		replicas, err := s.createInitialReplicas()
		if err != nil {
			return err
		}
		s.runLocked(func() { maps.Copy(s.replicas, replicas) })
	}
	s.runLocked(func() { s.incarnation = s.state.Incarnation })
	return s.store.commitBatch(s.store.newBatch(), &s.state)
}
