package main

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
)

// mapRequestTimeout bounds what a system shard without a leader adds to `cluster accept-loss`.
const mapRequestTimeout = 2 * time.Second

// findUnrecordedLostShards is findLostShards for the shards that only the system shard knows, because they were added
// during an outage of the object store. lostShards is not nil, and is empty unless every registered log node answers.
func findUnrecordedLostShards(
	ctx context.Context, cluster backup.Cluster, addresses []string, points rollback.Points,
) (lostShards membership.ShardFounders, hasMap bool) {
	// The map must precede the disks: a shard has all its replicas before it loses its founders.
	mapContext, cancel := context.WithTimeout(ctx, mapRequestTimeout)
	defer cancel()
	state, err := membership.NewClient(cluster.Log).FetchMap(mapContext)
	if err != nil {
		return membership.ShardFounders{}, false
	}
	addresses = slices.Clone(addresses)
	for _, member := range state.Members {
		if member.Role == membership.RoleLog {
			addresses = append(addresses, member.Address)
		}
	}
	addresses = sortDistinct(addresses)
	disks, callErrors := callLogNodes(ctx, cluster.Network, addresses, multiraft.FetchDiskContent)
	if errors.Join(callErrors...) != nil {
		return membership.ShardFounders{}, true
	}
	return selectUnrecordedLostShards(&state, points, addresses, disks), true
}

// selectUnrecordedLostShards passes the desired replicas to selectLostShards as the voters. It omits a shard that still
// has founders, because they create it. A disk counts as replaced if a record of any shard has another one at its address.
func selectUnrecordedLostShards(
	state *placement.State, points rollback.Points, addresses []string, disks []multiraft.DiskContent,
) membership.ShardFounders {
	formerIncarnations := indexIncarnations(addresses, disks)
	currentIncarnations := maps.Clone(formerIncarnations)
	for _, point := range points {
		for _, member := range point.GetLastConfig().Members {
			if !member.Incarnation.IsSameDisk(currentIncarnations[member.Address]) {
				formerIncarnations[member.Address] = member.Incarnation
			}
		}
	}
	registered := rollback.Points{}
	for shard, assignment := range state.Assignments {
		if len(assignment.Founders) > 0 || len(points[shard].GetLastConfig().Members) > 0 {
			continue
		}
		var config raftgroup.Config
		for _, name := range assignment.Replicas {
			node := raftgroup.Node{Name: name, Address: state.Members[name].Address}
			config.Members = append(config.Members, raftgroup.Member{Node: node, Incarnation: formerIncarnations[node.Address]})
		}
		registered[shard] = rollback.Point{Config: config}
	}
	return selectLostShards(registered, addresses, disks)
}
