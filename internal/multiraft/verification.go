package multiraft

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

const (
	// witnessGracePeriod is how long a restart waits for further witnesses when it already has enough.
	// Each may know a later sequence: a peer forgets up to a checkpoint interval when it restarts, and the
	// marker lags by a publishInterval.
	witnessGracePeriod = 500 * time.Millisecond
	verificationRetry  = 50 * time.Millisecond
)

type verificationRequest struct {
	Name     string
	Identity nodeIdentity
}

type verificationReply struct {
	IsAccepted bool
	Seen       peerRecord
	// Incarnation is the witness's own. With a new disk it remembers nothing about the groups it was in.
	Incarnation incarnation
	// CommitIndexes has the groups that the witness leads.
	CommitIndexes map[statemachine.ShardID]uint64
}

// handleVerification also answers before this node is verified itself, so that a whole cluster can restart.
func (s *session) handleVerification(body []byte) ([]byte, error) {
	var request verificationRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	reply := verificationReply{CommitIndexes: map[statemachine.ShardID]uint64{}}
	s.runLocked(func() {
		reply.IsAccepted, reply.Incarnation = true, s.incarnation
		if p := s.peers[request.Name]; p != nil {
			reply.IsAccepted, reply.Seen = p.acceptIdentity(request.Identity), p.peerRecord
		}
		for group, r := range s.replicas {
			if r.leadership.IsLeader {
				reply.CommitIndexes[group] = r.commitIndex
			}
		}
	})
	return wire.Marshal(reply), context.Cause(s.ctx)
}

// witnesses collects the confirmations of this node's WAL sequence. It is guarded by the loopLock.
type witnesses struct {
	isStoreConfirmed bool
	replies          map[string]verificationReply
	changed          signal
}

// verifyDisk returns when every group has a sufficient witness: all its other replicas, its leader, or the
// marker. A witness that has seen a later sequence ends the session, also after the return.
func (s *session) verifyDisk(own incarnation) error {
	w := &witnesses{replies: map[string]verificationReply{}, changed: make(signal, 1)}
	s.startTask(func() error {
		stored, err := s.checkMarker(own)
		if err != nil {
			return err
		}
		s.runLocked(func() {
			w.isStoreConfirmed = true
			clear(s.voteFloors)
		})
		w.changed.send()
		return s.runMarkerUpdates(own, stored)
	})
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.runLocked(func() {
		isQueried := map[string]bool{s.config.Node.Name: true}
		for _, r := range s.replicas {
			for _, m := range r.config.Members {
				if !isQueried[m.Name] {
					isQueried[m.Name] = true
					node, identity := Node{Name: m.Name, Address: s.getPeer(m.Node).Address}, s.getIdentity()
					s.startTask(func() error { return s.queryWitness(ctx, node, identity, w) })
				}
			}
		}
	})
	graceEnd, isGraceOver := time.After(witnessGracePeriod), false
	for isVerified := false; !isVerified; {
		select {
		case <-w.changed:
		case <-graceEnd:
			isGraceOver = true
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
		s.runLocked(func() { isVerified = s.evaluateWitnesses(w, isGraceOver) })
	}
	return nil
}

// queryWitness asks repeatedly, because the node may become a leader later.
func (s *session) queryWitness(ctx context.Context, node Node, identity nodeIdentity, w *witnesses) error {
	request := wire.Marshal(verificationRequest{Name: s.config.Node.Name, Identity: identity})
	for {
		var reply verificationReply
		if body, err := s.host.client.Call(ctx, node.Address, methodVerify, request); err == nil && wire.Unmarshal(body, &reply) == nil {
			if !reply.IsAccepted {
				return s.newRollbackError("node "+node.Name, reply.Seen.Incarnation, reply.Seen.Sequence)
			}
			s.runLocked(func() { w.replies[node.Name] = reply })
			w.changed.send()
		}
		if !clock.SleepFor(ctx, verificationRetry) {
			return nil
		}
	}
}

func (s *session) evaluateWitnesses(w *witnesses, isGraceOver bool) bool {
	if !isGraceOver && !w.isStoreConfirmed {
		return false
	}
	clear(s.voteFloors)
	for group, r := range s.replicas {
		isConfirmedByAll, leaderCommitIndex := true, uint64(0)
		for _, m := range r.config.Members {
			reply := w.replies[m.Name]
			isConfirmedByAll = isConfirmedByAll && (m.Name == s.config.Node.Name || reply.Incarnation == m.Incarnation)
			leaderCommitIndex = max(leaderCommitIndex, reply.CommitIndexes[group])
		}
		switch {
		case isConfirmedByAll, isGraceOver && w.isStoreConfirmed:
		case isGraceOver && leaderCommitIndex > 0:
			// The leader does not know what this replica acknowledged to its predecessors, but has all of
			// that which was committed.
			s.voteFloors[group] = leaderCommitIndex
		default:
			return false
		}
	}
	return true
}
