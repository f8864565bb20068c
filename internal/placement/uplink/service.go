package uplink

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// NewServices returns one log node's service, for the data shards and for the system shard. getMap must not return nil.
func NewServices(getMap func() *placement.Map) []statemachine.Service {
	aggregators := new(sync.Map)
	service := statemachine.Service{
		ID: statemachine.ServiceUplink,
		NewMachine: func(shard statemachine.ShardID) statemachine.Machine {
			return &machine{shard: shard, aggregators: aggregators}
		},
		RunLeader: func(ctx context.Context, shard statemachine.ShardID, log statemachine.Client) {
			started := &aggregator{shard: shard, log: log, getMap: getMap, wake: make(chan struct{}, 1)}
			aggregators.Store(shard, started)
			defer aggregators.CompareAndDelete(shard, started)
			started.runBatches(ctx)
		},
	}
	root := service
	root.IsSystem = true
	return []statemachine.Service{service, root}
}

// machine passes reads to the aggregator of its shard. It has no commands and no keys.
type machine struct {
	statemachine.Registry
	shard statemachine.ShardID
	// aggregators maps the shards that this node leads to their *aggregator.
	aggregators *sync.Map
}

func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	var requests []request
	if err := wire.Unmarshal(query.Body, &requests); err != nil || query.Kind != readRequests {
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "uplink read of kind=%d: %v", query.Kind, err)
	}
	stored, _ := m.aggregators.Load(m.shard)
	running, isRunning := stored.(*aggregator)
	if !isRunning {
		return statemachine.Reply{}, errcode.Errorf(errcode.Unavailable, "the leader of shard=%d has not connected to the system shard", m.shard)
	}
	return statemachine.Reply{Await: func(ctx context.Context) []byte { return wire.Marshal(running.handleRequests(ctx, requests)) }}, nil
}

func (*machine) MarkAllKeysChanged() {}
func (*machine) FinishLoad() error   { return nil }
