package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/state/reshard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// unknownBootID stands for an earlier process, so that a founder creates its replica as unconfirmed.
const unknownBootID = 1

// addRecordedAddresses adds the members in the commit records. Without the system shard, a client knows no other cell
// than those of its seeds.
func addRecordedAddresses(addresses []string, points rollback.Points) []string {
	addresses = slices.Clone(addresses)
	for _, point := range points {
		for _, member := range point.GetLastConfig().Members {
			addresses = append(addresses, member.Address)
		}
	}
	return sortDistinct(addresses)
}

// addFounderAddresses adds the nodes that create lostShards, which no commit record need name.
func addFounderAddresses(addresses []string, lostShards membership.ShardFounders) []string {
	addresses = slices.Clone(addresses)
	for _, founders := range lostShards {
		for _, founder := range founders {
			addresses = append(addresses, founder.Address)
		}
	}
	return sortDistinct(addresses)
}

func sortDistinct(addresses []string) []string {
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// findLostShards returns the shards of which a rollback has left no replica. It is empty unless every node answers.
func findLostShards(ctx context.Context, network rpc.Network, addresses []string, points rollback.Points) membership.ShardFounders {
	disks, callErrors := callLogNodes(ctx, network, addresses, multiraft.FetchDiskContent)
	if errors.Join(callErrors...) != nil {
		return nil
	}
	return selectLostShards(points, addresses, disks)
}

// indexIncarnations returns the incarnation of the disk at each of addresses.
func indexIncarnations(addresses []string, disks []multiraft.DiskContent) map[string]raftgroup.Incarnation {
	incarnationsByAddress := map[string]raftgroup.Incarnation{}
	for index, disk := range disks {
		incarnationsByAddress[addresses[index]] = raftgroup.Incarnation(disk.Incarnation)
	}
	return incarnationsByAddress
}

// selectLostShards makes the last recorded voters the founders. It omits a shard if the disk of a member was replaced,
// because that may still have the replica. disks has the answer of each of addresses.
func selectLostShards(points rollback.Points, addresses []string, disks []multiraft.DiskContent) membership.ShardFounders {
	// The first disks of all nodes have the same incarnation.
	points, incarnationsByAddress := maps.Clone(points), indexIncarnations(addresses, disks)
	delete(points, statemachine.SystemShard)
	for _, disk := range disks {
		for _, shard := range disk.Groups {
			delete(points, shard)
		}
	}
	lostShards := membership.ShardFounders{}
	for shard, point := range points {
		for _, member := range point.GetLastConfig().Members {
			process := placement.Process{Incarnation: uint64(member.Incarnation), BootID: unknownBootID}
			if current, exists := incarnationsByAddress[member.Address]; !exists || !current.IsSameDisk(member.Incarnation) {
				delete(lostShards, shard)
				break
			}
			if !member.IsLearner {
				lostShards[shard] = append(lostShards[shard], placement.Founder{Name: member.Name, Address: member.Address, Process: process})
			}
		}
	}
	return lostShards
}

// listUsedShards returns the system shard, and each shard that may ever have had a slot. Any other one has no client's
// writes, and its receipts would stop a later shard with its ID.
func listUsedShards(ctx context.Context, store objectstore.Store, foundingShardCount int) (shards []statemachine.ShardID, _ error) {
	markedShard, err := reshard.ReadMarker(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("list the markers of slot moves: %w", err)
	}
	for shard := range max(markedShard, statemachine.ShardID(foundingShardCount)) + 1 {
		shards = append(shards, shard)
	}
	return shards, nil
}

// recreateShards retries until the system shard serves again.
func recreateShards(
	ctx context.Context, log statemachine.Client, history statemachine.HistoryNumber, lostShards membership.ShardFounders,
) error {
	for deadline := time.Now().Add(slotRepairTimeout); len(lostShards) > 0; {
		err := membership.NewClient(log).RecreateShards(ctx, history, lostShards)
		if err == nil || time.Now().After(deadline) || !clock.SleepFor(ctx, statusPollInterval) {
			return err
		}
	}
	return nil
}
