package membership

import (
	"slices"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// defaultShardsPerNode leaves every node a shard to lead after tenfold growth.
const defaultShardsPerNode = 10

// InitialCluster describes a new cluster.
type InitialCluster struct {
	// LogNodes may leave Role empty.
	LogNodes []Node
	// ShardCount is the number of data shards. The default is defaultShardsPerNode per log node.
	ShardCount int
	// ReplicationFactor is 3 or 5, or 1 for tests. The default is 3, or 1 with fewer than three nodes.
	ReplicationFactor int
	// CellSize is the number of log nodes per cell. The default is ReplicationFactor. 9 lowers the peak latency and
	// link load after a loss, but costs about 17% more CPU and raises the usual p99. Choose it if links limit the
	// servers (journal/decisions/cell-size.md).
	CellSize int
}

// ApplyDefaults returns the validated cluster, with defaults set and LogNodes sorted by name.
func (c InitialCluster) ApplyDefaults() (InitialCluster, error) {
	c.LogNodes = slices.SortedFunc(slices.Values(c.LogNodes), placement.CompareNames)
	addresses := map[string]bool{}
	for index := range c.LogNodes {
		node := &c.LogNodes[index]
		node.Role = RoleLog
		if err := validateNode(*node); err != nil {
			return c, err
		}
		if addresses[node.Address] || index > 0 && node.Name == c.LogNodes[index-1].Name {
			return c, errcode.Errorf(errcode.InvalidArgument, "initial cluster repeats name=%q or address=%q", node.Name, node.Address)
		}
		addresses[node.Address] = true
	}
	if c.ShardCount == 0 {
		c.ShardCount = min(defaultShardsPerNode*len(c.LogNodes), MaxShardCount)
	}
	if c.ReplicationFactor == 0 {
		c.ReplicationFactor = 3
		if len(c.LogNodes) < 3 {
			c.ReplicationFactor = 1
		}
	}
	switch {
	case !slices.Contains([]int{1, 3, 5}, c.ReplicationFactor):
		return c, errcode.Errorf(errcode.InvalidArgument, "replication_factor=%d is not 1, 3 or 5", c.ReplicationFactor)
	case len(c.LogNodes) < c.ReplicationFactor:
		return c, errcode.Errorf(errcode.InvalidArgument, "log_node_count=%d is below replication_factor=%d", len(c.LogNodes), c.ReplicationFactor)
	case c.CellSize != 0 && c.CellSize < c.ReplicationFactor:
		return c, errcode.Errorf(errcode.InvalidArgument, "cell_size=%d is below replication_factor=%d", c.CellSize, c.ReplicationFactor)
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return c, errcode.Errorf(errcode.InvalidArgument, "shard_count=%d is outside 1 to %d", c.ShardCount, MaxShardCount)
	}
	return c, nil
}

// initialPlacement is part of createCommand.
type initialPlacement struct {
	// LogNodes is sorted by name.
	LogNodes []Node
	placement.Layout
}

func (c InitialCluster) computePlacement() *initialPlacement {
	return &initialPlacement{LogNodes: c.LogNodes, Layout: placement.ComputeInitialLayout(c.LogNodes, c.ShardCount, c.ReplicationFactor, c.CellSize)}
}

// ComputeMap returns the first map of a cluster that ApplyDefaults has returned. It is equal on all founding nodes.
func (c InitialCluster) ComputeMap() *placement.Map {
	state := newReplicatedState()
	state.setPlacement(c.computePlacement())
	return placement.NewMap(state.buildMapState(), nil)
}
