package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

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
	// WaitForData means that every other member has answered from an empty disk.
	WaitForData WaitReason = "data"
	// WaitForLostEntries means that no member has an entry that the commit records show as committed,
	// or that another member has continued without committed entries.
	WaitForLostEntries WaitReason = "rollback"
	// WaitForStore means that the node has not read the commit records (awaitsCommitRecords).
	WaitForStore WaitReason = "store"
	// WaitForCheckpoint means that the replica has lost its keys, and no other one has sent them.
	WaitForCheckpoint WaitReason = "checkpoint"
)

const rollbackRemedy = "a majority of the shard's disks has lost committed writes; return to the latest disks with the procedure in docs/log.md, or restore the cluster " +
	"from a backup; to accept the loss instead, stop all log nodes and delete the objects below " + CommitRecordKeyPrefix +
	" (if a node logs that a replica has followed rolled-back disks, the shard stays stopped until step 3 of that procedure empties the data directories of that message's nodes_to_empty" +
	"; if it logs that a replica has committed entries that its leader lacks, save a copy of its data directory, and see docs/log.md, When a shard waits)"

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
		return fmt.Sprintf("the disks of %s are empty, so the shard has lost its majority; restore the cluster from a backup", awaited)
	case WaitForLostEntries:
		return rollbackRemedy
	case WaitForCheckpoint:
		return fmt.Sprintf("the checkpoint of %s was damaged, and no other replica has sent one that its log continues; "+
			"start all nodes of the shard, and restore the cluster from a backup if that does not help", w.Node)
	case WaitForStore:
		return fmt.Sprintf("restore the access of %s to the object store, which it needs while another voter's disk is empty", w.Node)
	default:
	}
	return fmt.Sprintf("start %s; if a disk is lost, use an empty one with the same name and address, "+
		"which is safe unless the disk of %s has lost data too", awaited, w.Node)
}

// listWaitingReplicas includes the confirmed replicas whose vote floor may be the reason that they have no leader.
func (poller *poller) listWaitingReplicas() (replicas []WaitingReplica) {
	s := poller.session
	for _, r := range s.replicas {
		if r.restart.contradictsMajority || r.restart.holdsLostEntries || r.restart.isRecordedEntryLost && !r.hasLiveLeader() {
			replicas = append(replicas, WaitingReplica{Node: s.config.Node.Name, Shard: r.group, Reason: WaitForLostEntries, AwaitedNodes: []Node{s.config.Node}})
			continue
		}
		if r.restart.hasFetchFailed {
			replicas = append(replicas, WaitingReplica{
				Node: s.config.Node.Name, Shard: r.group, Reason: WaitForCheckpoint, AwaitedNodes: []Node{s.config.Node},
			})
			continue
		}
		if round := r.restart.round; round == nil || s.tickCount-round.startTick < waitReportTicks || !r.restart.needsRounds() || r.hasLiveLeader() {
			continue
		}
		_, silentNodes, hasData := r.evaluateRound()
		waiting := WaitingReplica{Node: s.config.Node.Name, Shard: r.group, Reason: WaitForMembers, AwaitedNodes: silentNodes}
		if len(silentNodes) == 0 && !hasData {
			waiting.Reason = WaitForData
			for _, m := range r.restart.round.config.Members {
				if m.Name != waiting.Node && !containsNode(waiting.AwaitedNodes, m.Name) {
					waiting.AwaitedNodes = append(waiting.AwaitedNodes, s.transport.getPeer(m.Node).getNode())
				}
			}
		} else if len(silentNodes) == 0 {
			waiting.Reason, waiting.AwaitedNodes = WaitForStore, []Node{s.config.Node}
		}
		replicas = append(replicas, waiting)
	}
	return replicas
}

// reportWaitingReplicas publishes the waiting replicas to the log, the metrics and FetchWaitingReplicas.
func (poller *poller) reportWaitingReplicas() {
	s := poller.session
	h, replicas := s.host, poller.listWaitingReplicas()
	if s.tickCount%waitWarningTicks == 0 || len(*h.waitingReplicas.Load()) == 0 {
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
	s.recorder.allowsDeletions.Store(!s.mayHaveRollback())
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
