package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/routing"
)

// askNodes makes one call to each node that is the first of a partition's route, disregarding excludedNodes.
func (s *scatter) askNodes(
	ctx context.Context, op *operation, prefixes []uint32, method rpc.Method, excludedNodes []*routing.Node,
) ([]nodeAnswer, error) {
	var nodes []*routing.Node
	var groups [][]uint32
	for _, prefix := range prefixes {
		node := s.routes[prefix].SelectNode(excludedNodes...)
		if node == nil || method == methodHedge && !s.canHedgeOn(node, prefix) {
			return nil, errNoOtherNode
		}
		if index := slices.Index(nodes, node); index >= 0 {
			groups[index] = append(groups[index], prefix)
		} else {
			nodes, groups = append(nodes, node), append(groups, []uint32{prefix})
		}
	}
	if len(nodes) == 1 {
		return s.askNode(ctx, op, nil, nodes[0], groups[0], method, excludedNodes)
	}
	var round *attempt.Round
	if method != methodHedge {
		round = s.forwarder.policy.StartRound(len(nodes))
		defer round.Stop()
	}
	answers := make([][]nodeAnswer, len(nodes))
	calls, ctx := errgroup.WithContext(ctx)
	for index, node := range nodes {
		calls.Go(func() (err error) {
			defer panics.Recover(&err)
			hedgedRound := round
			if !s.hasWarmStandbys(groups[index]) {
				hedgedRound = nil
			}
			if answers[index], err = s.askNode(ctx, op, hedgedRound, node, groups[index], method, excludedNodes); err == nil && round != nil {
				round.RecordAnswer()
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(answers...), err
}

// canHedgeOn keeps the hedges of a large partition on the nodes that have its whole slice. Another node would read the object
// store, into the disk space of its own slices.
func (s *scatter) canHedgeOn(node *routing.Node, prefix uint32) bool {
	return s.state.HeadOffset>>s.partitionBits <= maxHedgedRecordCount || s.routes[prefix].HasWholeCopyOn(node)
}

// hasWarmStandbys reports whether all partitions have a whole standby that follows the log. None does during a bulk load.
// A partial standby would take longer than most stragglers, because it reads its results from the object store.
func (s *scatter) hasWarmStandbys(prefixes []uint32) bool {
	return s.assignment != nil && !s.assignment.Demand.IsLoading() && !slices.ContainsFunc(prefixes, func(prefix uint32) bool {
		return !s.assignment.FindSlice(collection.HashRange{Prefix: prefix, Bits: s.partitionBits}).HasWholeStandby()
	})
}

// askNode asks node for partitions, and the following nodes of their routes if it is slow or fails. This node is
// hedged like the others, because a partition may be cold here and warm on its previous owner.
func (s *scatter) askNode(
	ctx context.Context, op *operation, round *attempt.Round, node *routing.Node, prefixes []uint32, method rpc.Method, excludedNodes []*routing.Node,
) ([]nodeAnswer, error) {
	var body *[]byte
	var err error
	if stepErr := overload.RunStep(ctx, time.Duration(len(op.IDs))*idLookupCost, func() { body, err = s.encodeOperation(*op, node, prefixes) }); stepErr != nil || err != nil {
		return nil, cmp.Or(stepErr, err)
	}
	defer releaseBody(body)
	caller := partitionCaller{operationCaller{s.forwarder, op}, s, node, prefixes, *body}
	first := attempt.Attempt{Node: node, AskedNodes: excludedNodes, IsHedge: method == methodHedge}
	if first.IsHedge {
		return caller.SendAttempt(ctx, first)
	}
	request := attempt.Request{Route: s.routes[prefixes[0]], First: first, Round: round, DelegatesFailover: true}
	return attempt.RunUntilResponse(ctx, &s.forwarder.policy, request, caller)
}

// partitionCaller is the attempt.Caller of the partitions that share their first node.
type partitionCaller struct {
	operationCaller
	scatter   *scatter
	firstNode *routing.Node
	prefixes  []uint32
	// body is the request for firstNode.
	body []byte
}

// SendAttempt groups the partitions again for a later attempt, because their routes continue with different nodes.
func (c partitionCaller) SendAttempt(ctx context.Context, sent attempt.Attempt) ([]nodeAnswer, error) {
	if sent.Node != c.firstNode {
		return c.scatter.askNodes(ctx, c.op, c.prefixes, c.recordAttempt(sent), sent.AskedNodes)
	}
	method := methodExecute
	if sent.IsHedge || c.scatter.isHedge {
		method = methodHedge
	}
	defer c.forwarder.metrics.observeStage(stageCall, c.op, time.Now())
	answered, err := c.forwarder.callNode(ctx, sent.Node, method, c.op, c.body)
	return []nodeAnswer{{answered, len(c.prefixes)}}, err
}
