package multiraft

import (
	"context"
	"maps"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

const (
	// witnessGracePeriod is how long a restart waits for further witnesses when it already has enough.
	// Each may have seen a part of the last maxUnwitnessedAge.
	witnessGracePeriod          = 500 * time.Millisecond
	verificationRetry           = 50 * time.Millisecond
	verificationWarningInterval = 10 * time.Second
)

type verificationRequest struct {
	Name     string
	Identity nodeIdentity
}

type verificationReply struct {
	IsAccepted bool
	Seen       peerRecord
	Records    map[statemachine.ShardID]witnessRecord
	Replicas   map[statemachine.ShardID]replicaSummary
}

type replicaSummary struct {
	ReplicaID, AppliedIndex uint64
	LastEntry               logPosition
	Config                  groupConfig
}

// handleVerification also answers before this node is verified itself, so that a whole cluster can restart.
func (s *session) handleVerification(body []byte) ([]byte, error) {
	var request verificationRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	reply := verificationReply{Replicas: map[statemachine.ShardID]replicaSummary{}}
	s.runLocked(func() {
		reply.IsAccepted = true
		if p := s.peers[request.Name]; p != nil {
			reply.IsAccepted, reply.Seen = p.acceptIdentity(request.Identity), p.peerRecord
		}
		if held := s.copies.peers[request.Name]; held != nil {
			reply.Records = maps.Clone(held.Records)
		}
		for group, r := range s.replicas {
			reply.Replicas[group] = replicaSummary{ReplicaID: r.id, AppliedIndex: r.appliedIndex, LastEntry: r.getLastEntry(), Config: r.config}
		}
	})
	return wire.Marshal(reply), context.Cause(s.ctx)
}

// verification collects what the marker and the peers know about this node. It is guarded by the loopLock.
type verification struct {
	*session
	queryContext    context.Context
	isMarkerFetched bool
	markerRecords   map[statemachine.ShardID]witnessRecord
	replies         map[string]verificationReply
	isQueried       map[string]bool
	isWarningDue    bool
	changed         signal
}

// verifyDisk returns when the replicas may start: every one is confirmed, or the marker exposes no rollback.
// A replica that is not confirmed yet stays out of Raft, and does not delay other groups. A witness that has
// seen a later state ends the session, also after the return.
func (s *session) verifyDisk(own incarnation) error {
	ctx, cancel := context.WithCancel(s.ctx)
	v := &verification{
		session: s, queryContext: ctx, markerRecords: map[statemachine.ShardID]witnessRecord{},
		replies: map[string]verificationReply{}, isQueried: map[string]bool{s.config.Node.Name: true}, changed: make(signal, 1),
	}
	s.runLocked(func() {
		for _, r := range s.replicas {
			r.witness = s.getWitnessState(r)
			r.witness.isUnconfirmed = true
		}
	})
	s.startTask(func() error {
		stored, err := s.checkMarker(own)
		if err != nil {
			return err
		}
		s.runLocked(func() { v.acceptMarker(stored) })
		v.changed.send()
		return s.runMarkerUpdates(own)
	})
	startSignal := make(signal, 1)
	s.startTask(func() error {
		defer cancel()
		v.confirmReplicas(startSignal)
		return nil
	})
	select {
	case <-startSignal:
	case <-s.ctx.Done():
		cancel()
	}
	return context.Cause(s.ctx)
}

func (v *verification) acceptMarker(stored marker) {
	v.isMarkerFetched = true
	for _, record := range stored.Records {
		v.markerRecords[record.Group] = record
		v.lastRecordVersion = max(v.lastRecordVersion, record.Version)
		// The next markers must name the same witnesses until those have answered.
		if w := v.witnessStates[record.Group]; w != nil && w.isUnconfirmed && w.record.ReplicaID == record.ReplicaID {
			w.record = record
		}
	}
	for _, w := range v.witnessStates {
		w.voteFloor = logPosition{}
	}
}

// confirmReplicas returns when no replica is unconfirmed.
func (v *verification) confirmReplicas(startSignal signal) {
	ticker := time.NewTicker(verificationRetry)
	defer ticker.Stop()
	defer v.host.metrics.unconfirmedReplicas.Set(0)
	graceEndTime, warningTime := time.Now().Add(witnessGracePeriod), time.Now()
	for isDone := false; ; {
		v.runLocked(func() {
			isGraceOver := !time.Now().Before(graceEndTime)
			if v.isWarningDue = time.Since(warningTime) >= verificationWarningInterval; v.isWarningDue {
				warningTime = time.Now()
			}
			unconfirmedCount := 0
			for _, r := range v.replicas {
				if r.witness.isUnconfirmed && !v.tryConfirmReplica(r, isGraceOver) {
					unconfirmedCount++
				}
			}
			v.host.metrics.unconfirmedReplicas.Set(float64(unconfirmedCount))
			isDone = unconfirmedCount == 0 && (isGraceOver || v.isMarkerFetched)
			if isDone && !v.isMarkerFetched {
				v.setMarkerLate(true)
			}
			if isDone || (isGraceOver && v.isMarkerFetched) {
				startSignal.send()
			}
		})
		if isDone {
			return
		}
		select {
		case <-v.changed:
		case <-ticker.C:
		case <-v.ctx.Done():
			return
		}
	}
}

// tryConfirmReplica needs either the marker, the rest of a quorum and the witnesses that the latest record names,
// or so many voters that every quorum has one of them.
func (v *verification) tryConfirmReplica(r *Replica, isGraceOver bool) bool {
	// The stored configuration may be so old that its members are gone.
	config, configIndex := r.config, r.appliedIndex
	latest, voteFloor := v.markerRecords[r.group], logPosition{}
	for _, reply := range v.replies {
		if record := reply.Records[r.group]; record.compareTo(&latest) > 0 {
			latest = record
		}
		summary := reply.Replicas[r.group]
		if summary.AppliedIndex > configIndex {
			config, configIndex = summary.Config, summary.AppliedIndex
		}
		if summary.LastEntry.compareTo(voteFloor) > 0 {
			voteFloor = summary.LastEntry
		}
	}
	if latest.ReplicaID < r.id {
		latest = witnessRecord{}
	}
	// An unconfirmed replica's log does not grow, so unlike the WAL sequence this holds after any number of restarts.
	if own := (logPosition{r.term, r.log.getLastIndex()}); latest.ReplicaID > r.id || latest.Acknowledged.compareTo(own) > 0 {
		v.fail(&rollbackError{incarnation: v.incarnation, cause: errcode.Errorf(errcode.Corruption,
			"disk is rolled back: replica_id=%d is at %+v, but a witness has record=%+v", r.id, own, latest)})
		return false
	}

	voters := config.getOtherVoters(r.id)
	for _, m := range voters {
		v.startQueries(m.Node)
	}
	for _, remote := range r.remotes {
		v.startQueries(Node{Name: remote.peer.name})
	}
	// A witness with a new disk counts. If this disk was rolled back too, a majority of that quorum has lost state.
	var silentWitnesses []string
	for _, node := range latest.Witnesses {
		if v.startQueries(node); !v.replies[node.Name].IsAccepted {
			silentWitnesses = append(silentWitnesses, node.Name)
		}
	}
	readCount, noticeCount := getQuorumSizes(len(voters))
	replyCount := countMembers(voters, func(m member) bool { return v.replies[m.Name].Replicas[r.group].ReplicaID == m.ReplicaID })
	switch {
	case !isGraceOver && (!v.isMarkerFetched || replyCount < len(voters)):
		return false
	case v.isMarkerFetched && (replyCount >= noticeCount || (replyCount >= readCount && len(silentWitnesses) == 0)):
	case replyCount >= noticeCount:
		// What only the marker has witnessed may be undetected, but the longest of these logs has all that was committed.
		r.witness.voteFloor = voteFloor
	default:
		if v.isWarningDue {
			v.logger.Warn("replica waits for other nodes to confirm its restart", "group", r.group, "is_marker_fetched", v.isMarkerFetched,
				"voter_reply_count", replyCount, "silent_witnesses", silentWitnesses)
		}
		return false
	}
	v.lastRecordVersion = max(v.lastRecordVersion, latest.Version)
	r.witness.isUnconfirmed = false
	r.witness.record = witnessRecord{Group: r.group, ReplicaID: r.id, Acknowledged: latest.Acknowledged}
	return true
}

// startQueries asks node repeatedly, because its replicas and its address may change.
func (v *verification) startQueries(node Node) {
	if v.isQueried[node.Name] {
		return
	}
	v.isQueried[node.Name] = true
	witness, request := v.getPeer(node), wire.Marshal(verificationRequest{Name: v.config.Node.Name, Identity: v.getIdentity()})
	witness.isSilentSinceStart = true
	v.startTask(func() error {
		for {
			var address string
			var reply verificationReply
			v.runLocked(func() { address = witness.Address })
			delay := verificationRetry
			if body, err := v.host.client.Call(v.queryContext, address, methodVerify, request); err == nil && wire.Unmarshal(body, &reply) == nil {
				if !reply.IsAccepted {
					return v.newRollbackError("node "+node.Name, reply.Seen.Incarnation, reply.Seen.Sequence)
				}
				v.runLocked(func() { v.replies[node.Name], witness.isSilentSinceStart = reply, false })
				v.changed.send()
				delay = publishInterval
			}
			if !clock.SleepFor(v.queryContext, delay) {
				return nil
			}
		}
	})
}
