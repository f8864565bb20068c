package multiraft

import (
	"context"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// checkRedundancy decides whether a node may give up state that it could still use, or delete a quarantine. It polls
// the nodes directly, so it needs neither a session nor the system shard.

// redundancy is the result of checkRedundancy.
type redundancy struct {
	// missingVoters has the groups whose state may be the last copy, each with the other voters that do not count.
	missingVoters map[statemachine.ShardID][]Node
	// servingConfigs has the newest configuration of each group that a replica with a leader has reported.
	servingConfigs map[statemachine.ShardID]groupConfig
	// addresses has the nodes that have answered.
	addresses []string
}

func (r redundancy) getError() error {
	if len(r.missingVoters) == 0 {
		return nil
	}
	return errcode.Errorf(errcode.Unavailable, "shards=%v have no leader with a majority on other nodes", slices.Sorted(maps.Keys(r.missingVoters)))
}

// checkRedundancy requires, for each group of the states in directories, a majority of voters that have caught up, hear
// a leader and are not about to discard their state. Such a majority has every committed entry.
// The node's running replicas count only with countsOwnReplicas.
func (h *Host) checkRedundancy(ctx context.Context, directories []string, countsOwnReplicas bool) redundancy {
	configs, addresses, isComplete := h.readGroups(directories)
	result := redundancy{missingVoters: map[statemachine.ShardID][]Node{}, servingConfigs: map[statemachine.ShardID]groupConfig{}}
	replies, isPolled := map[string]pollReply{}, map[string]bool{}
	for len(addresses) > 0 {
		for _, address := range addresses {
			isPolled[address] = true
		}
		newReplies := callAddresses[pollReply](ctx, h.client, addresses, methodPoll, wire.Marshal(pollRequest{}))
		addresses = nil
		for address, reply := range newReplies {
			replies[reply.Name], result.addresses = reply, append(result.addresses, address)
			for group, answer := range reply.Replicas {
				if config, isNeeded := configs[group]; isNeeded || !isComplete {
					configs[group] = raftgroup.SelectNewerConfig(config, answer.GetNewestConfig())
					for _, m := range answer.GetNewestConfig().Members {
						addresses = append(addresses, m.Address)
					}
				}
			}
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return isPolled[address] })
	}
	for group, newestConfig := range configs {
		isServing := func(name string) bool {
			answer, isCounted := replies[name].Replicas[group], !replies[name].IsDiscarding
			if name == h.config.Node.Name {
				isCounted = countsOwnReplicas
			}
			return isCounted && answer.ReplicaID != 0 && !answer.IsUnconfirmed && !answer.IsBelowVoteFloor && !answer.LacksLeader
		}
		isHolder := func(m member) bool {
			return isServing(m.Name) && replies[m.Name].Replicas[group].ReplicaID == m.ReplicaID
		}
		// After an accepted loss, newestConfig may belong to the lost history.
		var servingConfig groupConfig
		for name, reply := range replies {
			if isServing(name) {
				servingConfig = raftgroup.SelectNewerConfig(servingConfig, reply.Replicas[group].Config)
			}
		}
		if result.servingConfigs[group] = servingConfig; servingConfig.HasMajority(isHolder) {
			continue
		}
		var nodes []Node
		for _, m := range newestConfig.Members {
			if !m.IsLearner && m.Name != h.config.Node.Name && !isHolder(m) {
				nodes = append(nodes, m.Node)
			}
		}
		result.missingVoters[group] = nodes
	}
	return result
}

// readGroups returns the groups of the states in directories, and the addresses of nodes that may host them. If a node
// state is unreadable, isComplete is false and configs has every group that this node knows.
func (h *Host) readGroups(directories []string) (configs map[statemachine.ShardID]groupConfig, addresses []string, isComplete bool) {
	configs, isComplete = map[statemachine.ShardID]groupConfig{}, true
	addresses = append(slices.Clone(h.config.Seeds), h.config.Node.Address)
	for _, directory := range directories {
		state, err := h.readNodeStateCopy(directory)
		isComplete = isComplete && err == nil
		for group, replica := range state.Replicas {
			configs[group] = raftgroup.SelectNewerConfig(configs[group], replica.Config)
		}
		for _, record := range state.Peers {
			addresses = append(addresses, record.Address)
		}
	}
	h.desiredMutex.Lock()
	defer h.desiredMutex.Unlock()
	for _, placement := range []map[statemachine.ShardID][]Node{{statemachine.SystemShard: nil}, h.config.InitialGroups, h.desiredNodes} {
		for group, nodes := range placement {
			if config, isNeeded := configs[group]; isNeeded || !isComplete {
				configs[group] = config
				for _, node := range nodes {
					addresses = append(addresses, node.Address)
				}
			}
		}
	}
	return configs, addresses, isComplete
}

func (h *Host) readNodeStateCopy(directory string) (nodeState, error) {
	encodedState, err := raftstore.ReadNodeStateCopy(h.config.FS, h.config.FS.PathJoin(directory, checkpointDirectoryName))
	if err != nil {
		return nodeState{}, err
	}
	return decodeNodeState(encodedState)
}
