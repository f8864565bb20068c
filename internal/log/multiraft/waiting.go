package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// WaitReason says what a restarted replica lacks.
type WaitReason string

// The reasons of a WaitingReplica.
const (
	// WaitForMembers needs an answer from every awaited node.
	WaitForMembers WaitReason = "member"
	// WaitForData means that a majority of the voters has answered from disks without their replicas.
	WaitForData WaitReason = "data"
	// WaitForLostEntries means that a shard of the node has lost committed entries, or that the commit records
	// were deleted.
	WaitForLostEntries WaitReason = "rollback"
	// WaitForStore means that the node has not read the commit records (rollback.AwaitStore).
	WaitForStore WaitReason = "store"
	// WaitForDisks means that no majority of the voters has stored a rollback.UncheckedRestart.
	WaitForDisks WaitReason = "disk"
	// WaitForCheckpoint means that the replica has lost its keys, and no other one has sent them.
	WaitForCheckpoint WaitReason = "checkpoint"
	// WaitWithSupersededDisk means that the node has had a later disk, and that the shard has no majority without this one.
	WaitWithSupersededDisk WaitReason = "superseded"
	// WaitWithQuarantine means that the node's quarantine may be the last copy of the shard.
	WaitWithQuarantine WaitReason = "quarantine"
)

const rollbackRemedy = "a majority of a shard's disks has lost committed writes, or the commit records were deleted; " +
	"restart the nodes on their latest disks, or restore the cluster from a backup, or run 'logvec cluster accept-loss'; " +
	"if a node logs that a replica has followed rolled-back disks, or has committed entries that its leader lacks, " +
	"follow docs/operations/rollback.md, Returning to the latest disks"

const (
	// waitReportTicks is the age of an incomplete round from which its replica is reported as waiting.
	waitReportTicks = electionTicks
	// waitWarningTicks separates the log messages of a waiting replica.
	waitWarningTicks = 200
)

// WaitingReplica cannot serve until other nodes tell it what it may have acknowledged before its restart.
type WaitingReplica struct {
	Node         string
	Shard        statemachine.ShardID
	Reason       WaitReason
	AwaitedNodes []Node
	// Loss is set if a new history would accept a loss in this shard.
	Loss *Loss `cbor:",omitempty"`
}

// Loss describes the entries that a shard lacks.
type Loss struct {
	// LastEntry is the end of the longest log of its members.
	LastEntry, RecordedEntry raftgroup.Position
}

// FormatAwaitedNames returns the names of the awaited nodes, sorted and separated by commas.
func (w WaitingReplica) FormatAwaitedNames() string {
	var names []string
	for _, node := range w.AwaitedNodes {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// FormatRemedy returns the operator's step that ends the wait.
func (w WaitingReplica) FormatRemedy() string {
	var descriptions []string
	for _, node := range w.AwaitedNodes {
		descriptions = append(descriptions, node.Name+" at "+node.Address)
	}
	slices.Sort(descriptions)
	awaited := strings.Join(descriptions, ", ")
	switch w.Reason {
	case WaitForData:
		return fmt.Sprintf("the disks of %s are empty or older than their replicas, so the shard has lost its majority; "+
			"stop all of those nodes before starting any on their latest disks, or restore the cluster from a backup", awaited)
	case WaitWithSupersededDisk:
		return fmt.Sprintf("%s has had a later disk, and keeps this one because the shard has no majority without it; "+
			"start all nodes of the shard on their latest disks, or restore the cluster from a backup", w.Node)
	case WaitWithQuarantine:
		return fmt.Sprintf("%s keeps its quarantine directory, which may be the last copy of the shard; start all nodes of the shard, "+
			"or follow docs/internals/log.md, The quarantine, or restore the cluster from a backup", w.Node)
	case WaitForLostEntries:
		return rollbackRemedy
	case WaitForDisks:
		return fmt.Sprintf("the disks of %s are full or stalled, and a majority must store a restart without the commit records; "+
			"free or repair them, or restore the access of %s to all commit records", awaited, w.Node)
	case WaitForCheckpoint:
		return fmt.Sprintf("the checkpoint of %s was damaged, and no other replica has sent one that its log continues; "+
			"start all nodes of the shard, and restore the cluster from a backup if that does not help", w.Node)
	case WaitForStore:
		return fmt.Sprintf("restore the access of %s to the object store, which it needs after the restart of a majority "+
			"or beside an empty voter; if no log disk was restored from a copy, "+
			"'logvec cluster resume --without-records' also ends the wait", w.Node)
	default:
	}
	return fmt.Sprintf("start %s; if a disk is lost, use an empty one with the same name and address, "+
		"which is safe unless the disk of %s has lost data too", awaited, w.Node)
}

// listWaitingReplicas includes the confirmed replicas whose vote floor may be the reason that they have no leader.
func (poller *poller) listWaitingReplicas() (replicas []WaitingReplica) {
	s, hasLoss := poller.session, poller.session.isBlockedByRollback(false)
	for _, r := range s.replicas {
		if reason := r.getGateReason(hasLoss); reason != "" {
			replicas = append(replicas, WaitingReplica{
				Node: s.config.Node.Name, Shard: r.group, Reason: reason, AwaitedNodes: []Node{s.config.Node}, Loss: r.describeLoss(reason),
			})
			continue
		}
		if r.restart.hasFetchFailed {
			replicas = append(replicas, WaitingReplica{
				Node: s.config.Node.Name, Shard: r.group, Reason: WaitForCheckpoint, AwaitedNodes: []Node{s.config.Node},
			})
			continue
		}
		round := r.restart.GetRound()
		if nodes := r.listLostMajority(); len(nodes) > 0 {
			replicas = append(replicas, WaitingReplica{Node: s.config.Node.Name, Shard: r.group, Reason: WaitForData, AwaitedNodes: nodes})
			continue
		}
		if round == nil || s.tickCount-round.StartTick < waitReportTicks || !r.restart.NeedsRounds() || r.hasLiveLeader() {
			continue
		}
		waiting := WaitingReplica{Node: s.config.Node.Name, Shard: r.group, Reason: WaitForMembers}
		nodes := round.ListSilentNodes()
		if round.IsComplete() {
			if waiting.Reason, nodes = WaitForDisks, r.listAwaitedDisks(); len(nodes) == 0 {
				continue // Another replica of the node still polls.
			}
		} else if len(nodes) == 0 {
			waiting.Reason, nodes = WaitForData, round.ListPolledNodes()
			waiting.Loss = r.describeLostMove(round)
		}
		for _, node := range nodes {
			waiting.AwaitedNodes = append(waiting.AwaitedNodes, s.transport.getPeer(node).getNode())
		}
		replicas = append(replicas, waiting)
	}
	replicas = poller.appendKeptGroups(replicas, WaitWithSupersededDisk, poller.supersededGroups)
	return poller.appendKeptGroups(replicas, WaitWithQuarantine, poller.quarantinedGroups)
}

// appendKeptGroups omits the groups that have another reason to wait, or a leader.
func (poller *poller) appendKeptGroups(
	replicas []WaitingReplica, reason WaitReason, missingVoters map[statemachine.ShardID][]Node,
) []WaitingReplica {
	s := poller.session
	for group, nodes := range missingVoters {
		isListed := slices.ContainsFunc(replicas, func(w WaitingReplica) bool { return w.Shard == group })
		if r := s.replicas[group]; isListed || r != nil && r.hasLiveLeader() {
			continue
		}
		if len(nodes) == 0 {
			nodes = []Node{s.config.Node}
		}
		replicas = append(replicas, WaitingReplica{Node: s.config.Node.Name, Shard: group, Reason: reason, AwaitedNodes: nodes})
	}
	return replicas
}

// listLostMajority returns the voters that have answered a confirmed replica from disks without their replicas, if the
// others are no majority. Those nodes have no replica that could report it.
func (r *Replica) listLostMajority() (nodes []Node) {
	round, config := r.restart.GetRound(), r.getNewestConfig()
	if round == nil || r.restart.NeedsRounds() || r.hasLiveLeader() || !config.IsVoter(r.id) {
		return nil
	}
	isLost := func(m member) bool {
		answer, hasAnswered := round.Answers[m.Name]
		return hasAnswered && !m.IsLearner && answer.ReplicaID < m.ReplicaID
	}
	if config.HasMajority(func(m member) bool { return !isLost(m) }) {
		return nil
	}
	for _, m := range config.Members {
		if isLost(m) {
			nodes = append(nodes, r.session.transport.getPeer(m.Node).getNode())
		}
	}
	return nodes
}

// getGateReason returns "" unless the replica waits for the start gate. hasLoss is set if any replica of the node has one.
func (r *Replica) getGateReason(hasLoss bool) WaitReason {
	state := &r.restart
	if state.checker.HasLoss() {
		return WaitForLostEntries
	}
	if !state.NeedsRounds() || r.hasLiveLeader() {
		return ""
	}
	round := &restart.Round{Config: r.getNewestConfig()}
	if !r.getNewestConfig().IsOnlyMember(r.id) {
		round = state.GetRound()
		if round == nil || !round.IsComplete() {
			return ""
		}
	}
	switch decision := r.checkStartGate(round.Config, round.Answers); {
	case state.IsUnconfirmed() && (hasLoss || decision == rollback.AwaitHistory):
		return WaitForLostEntries
	case decision == rollback.AwaitStore && r.session.tickCount-round.StartTick >= waitReportTicks:
		return WaitForStore
	}
	return ""
}

// describeLoss takes a result of getGateReason. A group whose logs are all empty on rolled-back disks has lost any entry
// that it had, as after its founders have created it again, so that needs no record.
func (r *Replica) describeLoss(reason WaitReason) *Loss {
	checker := &r.restart.checker
	lastEntry := checker.GetLastKnownEntry(r.getLastEntry())
	isGroupEmpty := reason == WaitForLostEntries && !checker.HasLoss() && lastEntry.Index <= initialIndex
	if !checker.LacksRecordedEntry() && !isGroupEmpty {
		return nil
	}
	recorded := r.getRecordedEntries()
	skippedEntry, _ := r.describeLog().FindLostEntry(recorded)
	return &Loss{LastEntry: lastEntry, RecordedEntry: cmp.Or(skippedEntry, recorded.GetLast())}
}

// describeLostMove takes a round whose polled nodes are all empty. If only the commit records have moved the shard to
// those nodes, a new history lets it continue on its earlier members.
func (r *Replica) describeLostMove(round *restart.Round) *Loss {
	if round.Config.GetVersion() <= r.getCommittedConfig().GetVersion() || !r.lacksKnownHolder() {
		return nil
	}
	lastEntry := r.restart.checker.GetLastKnownEntry(r.getLastEntry())
	return &Loss{LastEntry: lastEntry, RecordedEntry: r.getRecordedEntries().GetLast()}
}

// reportWaitingReplicas publishes the waiting replicas to the log, the metrics and FetchWaitingReplicas.
func (poller *poller) reportWaitingReplicas() {
	s := poller.session
	h, replicas := s.host, poller.listWaitingReplicas()
	if s.tickCount%waitWarningTicks == 0 || hasNewReason(*h.waitingReplicas.Load(), replicas) {
		for _, w := range replicas {
			s.logger.Warn("replica waits for other nodes to confirm its restart",
				"group", w.Shard, "reason", w.Reason, "awaited_nodes", w.FormatAwaitedNames(), "remedy", w.FormatRemedy())
		}
	}
	slices.SortFunc(replicas, func(a, b WaitingReplica) int { return cmp.Compare(a.Shard, b.Shard) })
	counts := map[[2]string]float64{}
	for _, w := range replicas {
		counts[[2]string{string(w.Reason), w.FormatAwaitedNames()}]++
	}
	for labels, count := range counts {
		h.metrics.unconfirmedReplicas.WithLabelValues(labels[:]...).Set(count)
	}
	for _, w := range *h.waitingReplicas.Swap(&replicas) {
		if labels := [2]string{string(w.Reason), w.FormatAwaitedNames()}; counts[labels] == 0 {
			h.metrics.unconfirmedReplicas.DeleteLabelValues(labels[:]...)
		}
	}
	s.allowsDeletions.Store(!s.mayHaveRollback())
}

func hasNewReason(previous, current []WaitingReplica) bool {
	isKnown := map[WaitReason]bool{}
	for _, w := range previous {
		isKnown[w.Reason] = true
	}
	return slices.ContainsFunc(current, func(w WaitingReplica) bool { return !isKnown[w.Reason] })
}

func (s *session) handleWaitingRequest([]byte) ([]byte, error) {
	return wire.Marshal(*s.host.waitingReplicas.Load()), nil
}

// FetchWaitingReplicas asks the node at address, which needs no quorum to answer. The replicas are ordered by shard.
func FetchWaitingReplicas(ctx context.Context, client *rpc.Client, address string) (replicas []WaitingReplica, err error) {
	body, err := client.Call(ctx, address, methodWaiting)
	if err == nil {
		err = wire.Unmarshal(body, &replicas)
	}
	return replicas, err
}
