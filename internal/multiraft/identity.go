package multiraft

import (
	"context"
	"maps"

	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wal"
	"github.com/nerola/logvec/internal/wire"
)

// incarnation numbers the disks of a node. The high half counts them, and the low half is random, so that
// two disks that succeed the same marker do not share a number.
type incarnation uint64

// initialIncarnation is fixed, so that the nodes of a new cluster compute equal configurations.
const initialIncarnation incarnation = 1 << 32

func (i incarnation) generateSuccessor() incarnation {
	return (i>>32+1)<<32 | incarnation(uint32(generateRandomID()))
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

// establishIdentity returns once this node may send Raft messages: it has an incarnation with a marker,
// and no witness has exposed a rollback. It runs before any other user of s.state.
func (s *session) establishIdentity() error {
	s.state.StartCount++
	s.runLocked(func() { s.lastRecordVersion = s.state.StartCount << 32 })
	if s.state.IsPublished {
		if err := s.store.commitBatch(s.store.newBatch(), &s.state); err != nil {
			return err
		}
		return s.verifyDisk(s.state.Incarnation)
	}
	var err error
	if s.state.Incarnation == 0 {
		err = s.createIncarnation()
	} else {
		_, err = s.checkMarker(s.state.Incarnation, s.startSequence) // a crash interrupted the steps below
	}
	if err != nil {
		return err
	}
	own := s.state.Incarnation
	err = s.retryStoreRequest(func(ctx context.Context, key string) error {
		return s.uploadMarker(ctx, key, s.buildMarker(own, nil))
	})
	if err != nil {
		return err
	}
	s.state.IsPublished = true
	s.startTask(func() error { return s.runMarkerUpdates(own) })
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
