package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

// WaitReason says what a restarted replica lacks.
type WaitReason string

// The reasons of a WaitingReplica.
const (
	// WaitForWitnesses needs every awaited node, although a majority has answered.
	WaitForWitnesses WaitReason = "witness"
	// WaitForMajority needs enough of the awaited nodes for a majority.
	WaitForMajority WaitReason = "majority"
	// WaitForObjectStore needs the marker, or the awaited nodes.
	WaitForObjectStore WaitReason = "object_store"
)

// WaitingReplica stays out of Raft until other nodes confirm that its disk is not rolled back.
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
	case WaitForWitnesses:
		return fmt.Sprintf("start %s; if a disk is lost, use an empty one with the same name and address, "+
			"which is safe unless the disk of %s was restored from an older copy", awaited, w.Node)
	case WaitForObjectStore:
		return "restore access to the object store, or start " + awaited
	default:
		return "restore a majority with intact disks from " + awaited
	}
}

// reportWaitingReplicas publishes the replicas for the metrics and for FetchWaitingReplicas. One goroutine calls it.
func (h *Host) reportWaitingReplicas(replicas []WaitingReplica) {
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
