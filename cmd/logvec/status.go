package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

// waitingRequestTimeout bounds the delay that an unreachable log node adds to the status.
const waitingRequestTimeout = time.Second

// waitingShards groups the replicas of one node that have the same remedy.
type waitingShards struct {
	Node         string                 `json:"node"`
	Shards       []statemachine.ShardID `json:"shards"`
	Reason       multiraft.WaitReason   `json:"reason"`
	AwaitedNodes string                 `json:"awaited_nodes"`
	Remedy       string                 `json:"remedy"`
}

// writeStatus also lists the waiting replicas if the system shard is unavailable, because they may be the cause.
func writeStatus(ctx context.Context, log *logclient.Client, network rpc.Network, isJSON bool, output io.Writer) error {
	status, err := membership.NewClient(log).GetStatus(ctx)
	waiting := fetchWaitingShards(ctx, network, log.GetLogNodeAddresses())
	switch {
	case err != nil && len(waiting) == 0:
		return err
	case isJSON:
		return errors.Join(err, json.NewEncoder(output).Encode(struct {
			*membership.Status
			Waiting []waitingShards `json:"waiting,omitempty"`
		}{status, waiting}))
	case err == nil:
		err = writeStatusTables(output, status)
	}
	for _, group := range waiting {
		var labels []string
		for _, shard := range group.Shards {
			labels = append(labels, formatShard(shard))
		}
		_, writeErr := fmt.Fprintf(output, "\n%s waits for %s to confirm its restart (reason %s, shards %s).\nRemedy: %s.\n",
			group.Node, group.AwaitedNodes, group.Reason, strings.Join(labels, ","), group.Remedy)
		err = errors.Join(err, writeErr)
	}
	return err
}

func fetchWaitingShards(ctx context.Context, network rpc.Network, addresses []string) (groups []waitingShards) {
	// An unreachable node has nothing to report.
	replies, _ := callLogNodes(ctx, network, addresses, multiraft.FetchWaitingReplicas)
	for _, replica := range slices.Concat(replies...) {
		remedy := replica.FormatRemedy()
		index := slices.IndexFunc(groups, func(group waitingShards) bool { return group.Node == replica.Node && group.Remedy == remedy })
		if index < 0 {
			index = len(groups)
			groups = append(groups, waitingShards{Node: replica.Node, Reason: replica.Reason, AwaitedNodes: replica.FormatAwaitedNames(), Remedy: remedy})
		}
		// A seed may be a second address of a node.
		if !slices.Contains(groups[index].Shards, replica.Shard) {
			groups[index].Shards = append(groups[index].Shards, replica.Shard)
		}
	}
	return groups
}

func formatShard(shard statemachine.ShardID) string {
	if shard == statemachine.SystemShard {
		return "system"
	}
	return fmt.Sprint(shard)
}

func writeStatusTables(output io.Writer, status *membership.Status) error {
	var rows strings.Builder
	rows.WriteString("NODE\tROLE\tADDRESS\tZONE\tSTATE\tLIVE\tREPLICAS\tLEADERS\tCELL\tDELAY\tSLOW\tRELEASE\tVERSION\n")
	for _, node := range status.Nodes {
		fmt.Fprintf(&rows, "%s\t%s\t%s\t%s\t%s\t%t\t%d\t%d\t%d\t%s\t%t\t%s\t%d\n",
			node.Name, node.Role, node.Address, node.Zone, node.State, node.IsLive, node.ReplicaCount, node.LeaderCount,
			node.Cell, node.Delay.Round(time.Millisecond), node.IsSlow, cmp.Or(node.Release, "-"), node.BinaryVersion)
	}
	rows.WriteString("\nSHARD\tLEADER\tVOTERS\tLEARNERS\tTARGET\tCELL\tVERSION\tSLOTS\n")
	for _, shard := range status.Shards {
		fmt.Fprintf(&rows, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\n",
			formatShard(shard.Shard), shard.Leader, strings.Join(shard.Replicas, ","), strings.Join(shard.Learners, ","),
			strings.Join(shard.Target, ","), shard.Cell, shard.Version, shard.SlotCount)
	}
	if len(status.Resharding.PendingMoves) > 0 {
		rows.WriteString("\nSLOTS TO MOVE\tFROM SHARD\tTO SHARD\n")
	}
	for _, move := range status.Resharding.PendingMoves {
		fmt.Fprintf(&rows, "%d-%d\t%d\t%d\n", move.Slots.Start, move.Slots.End-1, move.Source, move.Target)
	}
	fmt.Fprintf(&rows, "\n%s\n", strings.TrimSpace(status.DescribeResharding()+"\n"+status.DescribeVersion()+"\n"+status.DescribeZoneMajorities()))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, rows.String())
	return errors.Join(err, table.Flush())
}
