package multiraft

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// One call carries the polls of all groups (package restart) from one node to another. A reply belongs to its call,
// so it counts only for the rounds that existed when the request was sent.

const pollTimeout = 5 * time.Second

type pollRequest struct {
	// Configs holds the committed configuration of each polled round.
	Configs map[statemachine.ShardID]groupConfig
	// Receipts holds the receipts that the sender's polls have brought.
	Receipts map[statemachine.ShardID][]rollback.Receipt `cbor:",omitempty"`
	// LastEntries holds the last entry of each unconfirmed replica of the sender.
	LastEntries map[statemachine.ShardID]logPosition `cbor:",omitempty"`
	// SkipRecords holds the own records of those replicas.
	SkipRecords map[statemachine.ShardID]rollback.SkipRecords `cbor:",omitempty"`
	// UncheckedRestarts holds those of the same groups.
	UncheckedRestarts uncheckedRestarts `cbor:",omitempty"`
	// History is the sender's, as in pollReply. The node with the earlier one adopts the other.
	History statemachine.HistoryNumber `cbor:",omitempty"`
}

type pollReply struct {
	Name string
	// Replicas lacks the groups for which the node is empty.
	Replicas map[statemachine.ShardID]replicaSummary
	// SyncDuration is the recent median of the node's WAL.
	SyncDuration time.Duration `cbor:",omitempty"`
	// SilentNodes names the peers that the node has not heard within the election timeout, or only beyond maxElectionRoundTrip.
	SilentNodes []string                   `cbor:",omitempty"`
	History     statemachine.HistoryNumber `cbor:",omitempty"`
	// IsDiscarding is set while methodRepairIntent fails.
	IsDiscarding bool `cbor:",omitempty"`
	// UncheckedRestarts holds those of the groups in pollRequest.LastEntries, whose disks may have lost them.
	UncheckedRestarts uncheckedRestarts `cbor:",omitempty"`
}

type replicaSummary = restart.Answer

// poller sends and answers polls. It is guarded by the loopLock.
type poller struct {
	session *session
	// learnedConfigs holds the newest committed configurations that polls have brought, also of destroyed replicas.
	learnedConfigs map[statemachine.ShardID]groupConfig
	// skipRecords also outlasts a replica. Its slices are immutable.
	skipRecords map[statemachine.ShardID]rollback.SkipRecords
	// storedSkipRecords is the immutable copy in the checkpoint.
	storedSkipRecords map[statemachine.ShardID]rollback.SkipRecords
	uncheckedRestarts uncheckedRestarts
	// capturedRestarts is the immutable copy of the last checkpoint, which stores it if the cluster version allows that.
	capturedRestarts uncheckedRestarts
	// These are redundancy.missingVoters of the last check of a superseded disk, and of the quarantine.
	supersededGroups, quarantinedGroups map[statemachine.ShardID][]Node
}

// learnConfig records a committed configuration of a group of which this node has a replica.
func (poller *poller) learnConfig(group statemachine.ShardID, config groupConfig) {
	poller.learnedConfigs[group] = raftgroup.SelectNewerConfig(poller.learnedConfigs[group], config)
}

func (r *Replica) getNewestConfig() groupConfig {
	return raftgroup.SelectNewerConfig(r.getCommittedConfig(), r.session.poller.learnedConfigs[r.group])
}

// handlePoll also answers for unconfirmed replicas and from an empty disk, so that a whole cluster can restart.
// A disk without a marker does not answer, because its node's name may be retired.
func (poller *poller) handlePoll(body []byte) ([]byte, error) {
	s := poller.session
	if !s.isRunning.Load() {
		return nil, errHostClosed
	}
	var request pollRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	reply := pollReply{Name: s.config.Node.Name, Replicas: map[statemachine.ShardID]replicaSummary{}, UncheckedRestarts: uncheckedRestarts{}}
	areSkipRecordsStored := true
	s.runLocked(func() {
		for group, records := range request.SkipRecords {
			poller.addSkipRecords(group, records)
			areSkipRecordsStored = areSkipRecordsStored && poller.hasStoredSkipRecords(group, records)
		}
		s.adoptHistory(request.History)
		for group, restarts := range request.UncheckedRestarts {
			poller.addUncheckedRestarts(group, restarts...)
		}
		for group, restarts := range poller.uncheckedRestarts {
			if _, isUnconfirmed := request.LastEntries[group]; isUnconfirmed {
				reply.UncheckedRestarts[group] = restarts
			}
		}
		reply.History = s.guard.Load().history
		if request.History < reply.History {
			request.Configs = nil // They may come from void commit records.
		}
		for name, p := range s.transport.peers {
			isDistant := getKnownLatency(p.latency.getRoundTrip(time.Now())) > maxElectionRoundTrip
			if (isDistant || !s.isRecent(p.lastHeardTick)) && name != reply.Name {
				reply.SilentNodes = append(reply.SilentNodes, name)
			}
		}
		reply.SyncDuration, reply.IsDiscarding = s.getSyncDuration(), s.host.checkRepairIntent() != nil
		for group, config := range request.Configs {
			s.detectLostVoter(group, config)
		}
		for group, config := range poller.learnedConfigs {
			reply.Replicas[group] = replicaSummary{NewestConfig: config}
		}
		// A replica that a snapshot is replacing still answers for what it has acknowledged.
		for _, replicas := range []map[statemachine.ShardID]*Replica{s.replacedReplicas, s.replicas} {
			for group, r := range replicas {
				if r == nil {
					continue
				}
				poller.learnConfig(group, request.Configs[group])
				for _, receipt := range request.Receipts[group] {
					r.restart.checker.ObserveReceipt(receipt)
				}
				summary := replicaSummary{
					ReplicaID: r.id, Term: r.term, LastEntry: r.getLastEntry(), Config: r.getCommittedConfig(),
					NewestConfig: poller.learnedConfigs[group], StoredConfigVersion: r.checkpoint.Config.GetVersion(),
					Release: r.checkpoint.getReleasePoint(), Receipt: r.captureReceipt(), IsUnconfirmed: r.restart.IsUnconfirmed(),
					LacksLeader: !r.hasLiveLeader(), Gap: r.describeLog().FindGap(request.LastEntries[group]),
					IsBelowVoteFloor:    r.getLastEntry().CompareTo(r.restart.GetVoteFloor()) < 0,
					HasUnstoredRestarts: !poller.hasStoredRestarts(group, request.UncheckedRestarts[group]...),
				}
				if summary.Gap != (rollback.Gap{}) {
					summary.SkipRecords = poller.skipRecords[group]
				}
				reply.Replicas[group] = summary
			}
		}
	})
	if !areSkipRecordsStored { // An answer would let the sender discard its log.
		return nil, errcode.Errorf(errcode.Unavailable, "node=%s has not stored the skip records of the poll yet", reply.Name)
	}
	return wire.Marshal(reply), context.Cause(s.ctx)
}

// queuePolls also asks the desired nodes and every replica that has sent a message. Their answers only supply a
// newer configuration, because the members of an old one may be gone.
func (poller *poller) queuePolls(r *Replica) {
	s, desired := r.session, r.session.host.getDesiredNodes(r.group)
	s.transport.updateSilentAddresses(desired)
	for _, node := range desired {
		poller.queuePoll(s.transport.getPeer(node), r)
	}
	for _, m := range r.restart.GetRound().Config.Members {
		poller.queuePoll(s.transport.getPeer(m.Node), r)
	}
	for _, remote := range r.remotes {
		poller.queuePoll(remote.peer, r)
	}
}

// queuePoll adds the current round of r to the next request to p.
func (poller *poller) queuePoll(p *peer, r *Replica) {
	if p.name == poller.session.config.Node.Name {
		return
	}
	if p.queuedRounds == nil {
		p.queuedRounds = map[statemachine.ShardID]*restart.Round{}
	}
	p.queuedRounds[r.group] = r.restart.GetRound()
}

// sendPolls starts a call to each peer that has queued rounds and no call in flight.
func (poller *poller) sendPolls() {
	s := poller.session
	for _, p := range s.transport.peers {
		if p.queuedRounds == nil || p.isPollInFlight {
			continue
		}
		rounds, target := p.queuedRounds, p.getTarget()
		p.queuedRounds, p.isPollInFlight = nil, true
		s.startTask(func() error {
			reply, err := poller.fetchAnswers(target, rounds)
			s.runLocked(func() {
				p.isPollInFlight = false
				if err != nil || reply.Name != p.name {
					return // tickRestart repeats the request
				}
				s.adoptHistory(reply.History)
				if reply.History < s.guard.Load().history {
					return // A node that knows no histories would reuse the keys of the earlier one.
				}
				for group, round := range rounds {
					poller.addUncheckedRestarts(group, reply.UncheckedRestarts[group]...)
					if r := s.replicas[group]; r != nil && r.restart.GetRound() == round {
						r.recordAnswer(p.name, reply.Replicas[group])
					}
				}
				poller.sendPolls()
				s.runIteration()
			})
			return nil
		})
	}
}

func (poller *poller) buildRequest(rounds map[statemachine.ShardID]*restart.Round) pollRequest {
	request := pollRequest{
		Configs: map[statemachine.ShardID]groupConfig{}, Receipts: map[statemachine.ShardID][]rollback.Receipt{}, LastEntries: map[statemachine.ShardID]logPosition{},
		SkipRecords: map[statemachine.ShardID]rollback.SkipRecords{}, UncheckedRestarts: uncheckedRestarts{}, History: poller.session.guard.Load().history,
	}
	for group, round := range rounds {
		request.Configs[group] = round.Config
		r, exists := poller.session.replicas[group]
		if !exists {
			continue
		}
		if receipts := r.restart.checker.ListReceipts(); len(receipts) > 0 {
			request.Receipts[group] = receipts
		}
		if r.restart.IsUnconfirmed() {
			request.LastEntries[group] = r.getLastEntry()
			if skips := r.restart.checker.GetOwnSkips(); len(skips) > 0 {
				request.SkipRecords[group] = skips
			}
			if restarts := poller.uncheckedRestarts[group]; len(restarts) > 0 {
				request.UncheckedRestarts[group] = restarts
			}
		}
	}
	return request
}

func (poller *poller) fetchAnswers(target string, rounds map[statemachine.ShardID]*restart.Round) (reply pollReply, err error) {
	var request pollRequest
	poller.session.runLocked(func() { request = poller.buildRequest(rounds) })
	ctx, cancel := context.WithTimeout(poller.session.ctx, pollTimeout)
	defer cancel()
	body, err := poller.session.host.client.Call(ctx, target, methodPoll, wire.Marshal(request))
	if err == nil {
		err = wire.Unmarshal(body, &reply)
	}
	return reply, err
}
