package leadership

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	noiseDuration = 25 * time.Minute
	planInterval  = 500 * millisecond
	// harmfulStallDuration in every stallInterval makes a leader miss a p99 of 50 ms.
	harmfulStallDuration = 20 * millisecond
)

// noisyMachine loses CPU time to its hypervisor in episodes of seconds to minutes.
type noisyMachine struct {
	testNode
	isNoisy        bool
	nextChangeTime time.Duration
}

func (m *noisyMachine) runUntil(endTime time.Duration, random *rand.Rand) {
	drawDuration := func(median time.Duration) time.Duration {
		return time.Duration(float64(median) * math.Exp(1.2*random.NormFloat64()))
	}
	if m.isNoisy && m.elapsed >= m.nextChangeTime {
		if m.stallDuration > 0 {
			m.stallDuration, m.nextChangeTime = 0, m.elapsed+drawDuration(25*time.Second)
		} else {
			m.stallDuration, m.nextChangeTime = time.Duration(10+random.IntN(50))*millisecond, m.elapsed+drawDuration(10*time.Second)
		}
	}
	for m.elapsed < endTime {
		m.runTick()
	}
}

type noiseResult struct {
	// The handovers are divided by their cause: a slow leader, a move to another cell, and any other.
	slowCount, cellCount, balanceCount int
	// exposedShare is the share of the shards and of the time with a leader whose stalls are harmful, and peers whose stalls are not.
	exposedShare float64
	// crowdedShare is the share of the time, summed over nodes, in which a node leads over two thirds of its cell.
	crowdedShare float64
}

// runNoisyCluster runs the health signal and the planner on three cells, in which five of nine machines are noisy.
func runNoisyCluster(seed uint64) (result noiseResult) {
	const nodeCount, shardCount, shardRate = 9, 90, 366
	random, machines := rand.New(rand.NewPCG(seed, 0)), make([]noisyMachine, nodeCount)
	observed := placement.Observation{CellSize: 3, Shards: make([]placement.ShardObservation, shardCount+1)}
	var nodes []placement.Node
	indexes := map[string]int{}
	for index, order := range random.Perm(nodeCount) {
		node := placement.Node{Name: fmt.Sprint("log-", index), Role: placement.RoleLog, Zone: fmt.Sprint(index % 3)}
		nodes, indexes[node.Name] = append(nodes, node), index
		observed.Nodes = append(observed.Nodes, placement.NodeObservation{Node: node, IsActive: true, IsLive: true})
		machines[index].isNoisy, machines[index].stallInterval, machines[index].cpuUsage = order < 5, 130*millisecond, 0.3
	}
	layout, planner := placement.ComputeInitialLayout(nodes, shardCount, 3, 3), placement.Planner{}
	rateFactors := make([]float64, shardCount+1)
	for now := planInterval; now <= noiseDuration; now += planInterval {
		for index := range machines {
			machine, node, peerDelay := &machines[index], &observed.Nodes[index], time.Hour
			for _, peer := range observed.Nodes {
				if peer.Name != node.Name && layout.NodeCells[peer.Name] == layout.NodeCells[node.Name] {
					peerDelay = min(peerDelay, peer.Delay)
				}
			}
			machine.peerDelay, machine.linkDelay = peerDelay, 3*millisecond+machine.stallDuration/8
			machine.runUntil(now, random)
			node.Delay, node.IsSlow, node.CPUUsage = machine.delay, machine.health.GetSlowCause() != "", machine.cpuUsage
		}
		observed.Time = statemachine.Time(now)
		for id, target := range layout.Targets {
			rateFactors[id] = 0.95*rateFactors[id] + 0.1*random.NormFloat64() // Bursts of hot collections.
			observed.Shards[id] = placement.ShardObservation{Leader: target[0], Voters: target, RequestRate: new(shardRate * math.Exp(rateFactors[id]))}
		}
		next, leaderCounts := planner.PlanLayout(&layout, &observed), make([]int, nodeCount)
		isHarmful := func(name string) bool { return machines[indexes[name]].stallDuration >= harmfulStallDuration }
		for id, target := range next.Targets[1:] {
			switch previous := layout.Targets[id+1][0]; {
			case previous == target[0]:
			case layout.NodeCells[previous] != layout.NodeCells[target[0]]:
				result.cellCount++
			case observed.Nodes[indexes[previous]].IsSlow:
				result.slowCount++
			default:
				result.balanceCount++
			}
			if leaderCounts[indexes[target[0]]]++; isHarmful(target[0]) && !slices.ContainsFunc(target[1:], isHarmful) {
				result.exposedShare += float64(planInterval) / float64(noiseDuration*shardCount)
			}
		}
		shardCounts := map[placement.CellID]int{}
		for _, cell := range next.ShardCells[1:] {
			shardCounts[cell]++
		}
		for index, leaderCount := range leaderCounts {
			if leaderCount > max(10, shardCounts[next.NodeCells[nodes[index].Name]]*2/3) {
				result.crowdedShare += float64(planInterval) / float64(noiseDuration)
			}
		}
		layout = next
	}
	return result
}

func TestNoisyMachinesGetTheirShardsBackSeldom(t *testing.T) {
	t.Parallel()
	const seedCount = 3
	balanceCount := 0
	for seed := range uint64(seedCount) {
		result := runNoisyCluster(seed)
		t.Logf("seed=%d: %+v", seed, result)
		if balanceCount += result.balanceCount; result.exposedShare > 0.03 || result.crowdedShare > 0 {
			t.Errorf("seed=%d: expected an exposed share of at most 3%%, and no crowded node", seed)
		}
	}
	if maxCount := seedCount * 5 * 2 * 10; balanceCount > maxCount {
		t.Errorf("balance_count=%d, expected at most %d: two returns of 10 shards for each noisy machine", balanceCount, maxCount)
	}
}
