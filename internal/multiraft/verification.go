package multiraft

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wal"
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
	// LastEntry and Term are raised to the replica's vote floor. If IsConfirmed, they cover all that it has acknowledged.
	LastEntry   logPosition
	Term        uint64
	IsConfirmed bool
	Config      groupConfig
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
			summary := replicaSummary{ReplicaID: r.id, AppliedIndex: r.appliedIndex, LastEntry: r.getLastEntry(), Term: r.term, Config: r.config}
			if w := r.witness; w != nil && !w.isUnconfirmed {
				floor := w.getVoteFloor().raiseTo(voteFloor{summary.LastEntry, summary.Term})
				summary.IsConfirmed, summary.LastEntry, summary.Term = true, floor.logPosition, floor.UsedTerm
			}
			reply.Replicas[group] = summary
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
	// waitingReplicas is rebuilt by each pass over the replicas.
	waitingReplicas []WaitingReplica
	changed         signal
}

// verifyDisk returns when the replicas may start: every one is confirmed, or the marker exposes no rollback.
// A replica that is not confirmed yet stays out of Raft, and does not delay other groups. A witness that has
// seen a later state ends the session, also after the return.
func (s *session) verifyDisk(own incarnation) error {
	start, err := s.loadUncheckedStart()
	if err != nil {
		return err
	}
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
		stored, err := s.checkMarker(own, start.sequence)
		if err == nil {
			err = start.markChecked()
		}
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
		err = wal.RetryWhileFull(s.ctx, start.storeUnlessChecked, sync.OnceFunc(func() { s.logger.Warn("disk is full; the start waits for space") }))
	case <-s.ctx.Done():
		cancel()
	}
	return cmp.Or(context.Cause(s.ctx), err)
}

func (v *verification) acceptMarker(stored marker) {
	v.isMarkerFetched = true
	for _, record := range stored.Records {
		v.markerRecords[record.Group] = record
		v.skipRecordVersions(record.Version)
		// The next markers must name the same witnesses until those have answered.
		switch w := v.witnessStates[record.Group]; {
		case w == nil || w.record.ReplicaID != record.ReplicaID:
		case w.isUnconfirmed:
			w.record = record
		default:
			w.record.VoteFloor = w.record.VoteFloor.raiseTo(record.VoteFloor)
		}
	}
	for _, w := range v.witnessStates {
		w.voteFloor = voteFloor{}
	}
}

// skipRecordVersions skips all versions of the start that has used version. A rollback repeats a start count,
// and a silent peer may hold a later record of that start.
func (v *verification) skipRecordVersions(version uint64) {
	v.lastRecordVersion = max(v.lastRecordVersion, (version>>32+1)<<32)
}

// confirmReplicas returns when no replica is unconfirmed.
func (v *verification) confirmReplicas(startSignal signal) {
	ticker := time.NewTicker(verificationRetry)
	defer ticker.Stop()
	defer v.host.reportWaitingReplicas(nil)
	graceEndTime, warningTime := time.Now().Add(witnessGracePeriod), time.Now()
	for isDone := false; ; {
		v.runLocked(func() {
			isGraceOver := !time.Now().Before(graceEndTime)
			unconfirmedCount := 0
			v.waitingReplicas = nil
			for _, r := range v.replicas {
				if r.witness.isUnconfirmed && !v.tryConfirmReplica(r, isGraceOver) {
					unconfirmedCount++
				}
			}
			v.host.reportWaitingReplicas(v.waitingReplicas)
			if time.Since(warningTime) >= verificationWarningInterval {
				warningTime = time.Now()
				for _, w := range v.waitingReplicas {
					v.logger.Warn("replica waits for other nodes to confirm its restart",
						"group", w.Shard, "reason", w.Reason, "awaited_nodes", w.FormatAwaitedNames(), "remedy", w.FormatRemedy())
				}
			}
			isDone = unconfirmedCount == 0 && (isGraceOver || v.isMarkerFetched)
			if isDone && !v.isMarkerFetched {
				v.recordLateMarker(true)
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

// mergeRecords returns the later record. It keeps the higher positions of the same replica, because a start
// without the marker has not carried those over.
func mergeRecords(left, right witnessRecord) witnessRecord {
	if left.compareTo(&right) < 0 {
		left, right = right, left
	}
	if left.ReplicaID == right.ReplicaID {
		left.Acknowledged = selectLaterPosition(left.Acknowledged, right.Acknowledged)
		left.VoteFloor = left.VoteFloor.raiseTo(right.VoteFloor)
	}
	return left
}

// tryConfirmReplica needs either the marker, the rest of a quorum and the witnesses that the latest record names,
// or so many voters that every quorum has one of them that is intact or confirmed.
func (v *verification) tryConfirmReplica(r *Replica, isGraceOver bool) bool {
	// The stored configuration may be so old that its members are gone.
	config, configIndex := r.config, r.appliedIndex
	latest, floor := v.markerRecords[r.group], voteFloor{}
	for _, reply := range v.replies {
		latest = mergeRecords(latest, reply.Records[r.group])
		summary := reply.Replicas[r.group]
		if summary.AppliedIndex > configIndex {
			config, configIndex = summary.Config, summary.AppliedIndex
		}
		floor = floor.raiseTo(voteFloor{summary.LastEntry, summary.Term})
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
	var silentWitnesses, silentVoters []Node
	for _, node := range latest.Witnesses {
		if v.startQueries(node); !v.replies[node.Name].IsAccepted {
			silentWitnesses = append(silentWitnesses, v.getCurrentNode(node))
		}
	}
	readCount, noticeCount := getQuorumSizes(len(voters))
	confirmedCount := 0
	for _, m := range voters {
		if summary := v.replies[m.Name].Replicas[r.group]; summary.ReplicaID != m.ReplicaID {
			silentVoters = append(silentVoters, v.getCurrentNode(m.Node))
		} else if summary.IsConfirmed {
			confirmedCount++
		}
	}
	replyCount := len(voters) - len(silentVoters)
	switch {
	case !isGraceOver && (!v.isMarkerFetched || replyCount < len(voters)):
		return false
	case v.isMarkerFetched && (replyCount >= noticeCount || (replyCount >= readCount && len(silentWitnesses) == 0)):
	case replyCount >= noticeCount:
		// What only the marker has witnessed may be undetected, but the longest of these logs has all that was committed.
		r.witness.voteFloor = floor
	case confirmedCount > len(voters)-readCount:
		// A confirmed voter may still have lost the only reachable copy of a record, so the marker cannot lift this floor.
		latest.VoteFloor = latest.VoteFloor.raiseTo(floor)
	default:
		waiting := WaitingReplica{Node: v.config.Node.Name, Shard: r.group, Reason: WaitForMajority, AwaitedNodes: silentVoters}
		if !v.isMarkerFetched {
			waiting.Reason = WaitForObjectStore
		} else if replyCount >= readCount {
			waiting.Reason, waiting.AwaitedNodes = WaitForWitnesses, silentWitnesses
		}
		v.waitingReplicas = append(v.waitingReplicas, waiting)
		return false
	}
	v.skipRecordVersions(latest.Version)
	r.witness.isUnconfirmed, r.witness.isNamingWitnesses = false, len(latest.Witnesses) > 0
	r.witness.record = witnessRecord{Group: r.group, ReplicaID: r.id, Acknowledged: latest.Acknowledged, VoteFloor: latest.VoteFloor}
	return true
}

// getCurrentNode returns node with the address at which it is queried.
func (v *verification) getCurrentNode(node Node) Node {
	return Node{Name: node.Name, Address: v.getPeer(node).Address}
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
