// Package handover delays a planned transfer of leadership until the successor has loaded the shard's recent views.
//
// Raft transfers a shard to the first of its desired replicas. A leader therefore keeps itself first until its successor is
// warm, and prepares one shard at a time for each successor. Only the order of the desired replicas changes, so no fault here can violate
// Raft's safety, or delay a transfer that a fault of the leader requires.
package handover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// warmUpTimeout bounds Config.WarmSuccessor. A successor that fails to warm up still gets the shard.
	warmUpTimeout = 4 * time.Second
	// transferTimeout bounds the wait for the transfer, before the next shard is prepared.
	transferTimeout, pollInterval = time.Second, 20 * time.Millisecond
)

// Config holds the dependencies of a Gate.
type Config struct {
	// Name is that of the local log node.
	Name     string
	IsLeader func(statemachine.ShardID) bool
	// WarmSuccessor returns when machine has loaded the recent views of shard. It is nil without a query role in the process.
	WarmSuccessor func(ctx context.Context, shard statemachine.ShardID, machine string)
	// SetDesiredReplicas passes the replicas of shard to Raft, with the preferred leader first.
	SetDesiredReplicas func(shard statemachine.ShardID, replicas []*placement.Member)
}

// Gate passes placement maps to Raft. It is safe for concurrent use.
type Gate struct {
	config     Config
	goroutines sync.WaitGroup

	mutex     sync.Mutex // guards the fields below and every transfer
	current   *placement.Map
	transfers map[statemachine.ShardID]*transfer
	// slots has a semaphore for each successor.
	slots map[string]chan struct{}
}

// transfer is the planned move of one leadership from the local node.
type transfer struct {
	successor string
	slot      chan struct{}
	cancel    context.CancelFunc
	isWarm    bool
}

// NewGate returns a Gate without a map.
func NewGate(config Config) *Gate {
	return &Gate{config: config, slots: map[string]chan struct{}{}, transfers: map[statemachine.ShardID]*transfer{}}
}

// ApplyMap sets the desired replicas of every shard, and starts the warm-ups that current requires. They end with ctx.
func (g *Gate) ApplyMap(ctx context.Context, current *placement.Map) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.current = current
	for shard := range statemachine.ShardID(len(current.Shards)) {
		successor := g.findSuccessorLocked(shard)
		if planned := g.transfers[shard]; planned != nil && (successor == nil || successor.Name != planned.successor) {
			planned.cancel()
			delete(g.transfers, shard)
		}
		if successor != nil && g.transfers[shard] == nil {
			transferContext, cancel := context.WithCancel(ctx)
			if g.slots[successor.Name] == nil {
				g.slots[successor.Name] = make(chan struct{}, 1)
			}
			planned := &transfer{successor: successor.Name, slot: g.slots[successor.Name], cancel: cancel}
			g.transfers[shard] = planned
			g.goroutines.Go(func() { g.runTransfer(transferContext, shard, successor.Machine, planned) })
		}
		g.publishReplicasLocked(shard)
	}
}

// WaitForWarmUps must follow the last call of ApplyMap, and the end of its context.
func (g *Gate) WaitForWarmUps() { g.goroutines.Wait() }

// findSuccessorLocked returns the node that must warm up before it leads shard, or nil. Every request to a slow leader is
// late already, so its successor does not wait.
func (g *Gate) findSuccessorLocked(shard statemachine.ShardID) *placement.Member {
	replicas, local := g.current.Shards[shard].Replicas, g.current.GetMember(g.config.Name)
	if g.config.WarmSuccessor == nil || shard == statemachine.SystemShard || slices.Index(replicas, local) <= 0 ||
		local.IsSlow || !g.config.IsLeader(shard) {
		return nil
	}
	return replicas[0]
}

func (g *Gate) publishReplicasLocked(shard statemachine.ShardID) {
	replicas := g.current.Shards[shard].Replicas
	if planned := g.transfers[shard]; planned != nil && !planned.isWarm {
		index := slices.Index(replicas, g.current.GetMember(g.config.Name))
		replicas = slices.Concat(replicas[index:index+1], replicas[:index], replicas[index+1:])
	}
	g.config.SetDesiredReplicas(shard, replicas)
}

func (g *Gate) runTransfer(ctx context.Context, shard statemachine.ShardID, machine string, planned *transfer) {
	select {
	case planned.slot <- struct{}{}:
		defer func() { <-planned.slot }()
	case <-ctx.Done():
		return
	}
	warmUpContext, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	g.config.WarmSuccessor(warmUpContext, shard, machine)
	g.mutex.Lock()
	planned.isWarm = true
	g.publishReplicasLocked(shard)
	g.mutex.Unlock()
	for deadline := time.Now().Add(transferTimeout); g.config.IsLeader(shard) && time.Now().Before(deadline); {
		if !clock.SleepFor(ctx, pollInterval) {
			return
		}
	}
}
