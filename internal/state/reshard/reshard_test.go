package reshard

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

const shardCount = 3

// mixedLog reaches each shard in one of several clusters. It stands for a cluster in which some shards were rolled back.
type mixedLog struct {
	statemachine.Client
	clusters map[statemachine.ShardID]*statemachinetest.Cluster
}

func (l mixedLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.clusters[address.Shard].Propose(ctx, address, body)
}

func (l mixedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.clusters[address.Shard].Read(ctx, address, body)
}

func (l mixedLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Read(ctx, address, body)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startMove returns a cluster that has taken stepCount steps of order.
func startMove(t *testing.T, source statemachine.ShardID, order shardproto.MoveOrder, stepCount int) *statemachinetest.Cluster {
	service := shard.NewService(shard.Config{})
	service.RunLeader = nil
	cluster := statemachinetest.NewCluster(shardCount, service)
	ctx, shards := t.Context(), shardclient.NewClient(cluster)
	requireNoError(t, shards.CreateCollection(ctx, shardproto.CollectionSpec{}))
	var move shardproto.Move
	steps := []func() (err error){
		func() (err error) { move, err = shards.FreezeSlots(ctx, source, order); return err },
		func() error {
			target, err := shards.PrepareTarget(ctx, source, order)
			return errors.Join(err, shards.CopySlots(ctx, source, order.Target, &shardproto.TransferRequest{Sequence: move.Sequence, Target: target}))
		},
		func() error {
			_, err := shards.DecideMove(ctx, source, shardproto.Decision{Sequence: move.Sequence, IsInstalled: true})
			assignment := shardproto.Assignment{Runs: []slottable.Run{move.Run}, FoundingShardCount: shardCount}
			return errors.Join(err, shards.AssignSlots(ctx, order.Target, assignment), shards.FinishMove(ctx, source, move.Sequence))
		},
	}
	for _, step := range steps[:stepCount] {
		requireNoError(t, step())
	}
	return cluster
}

func TestRepairGivesEachSlotToTheShardThatStillHasIt(t *testing.T) {
	const beforeMove, installed, finished = 0, 2, 3
	founding := slottable.NewFoundingTable(shardCount)
	slot, source := founding.GetSlot(collection.ID{}), founding.FindOwner(collection.ID{})
	target := source%shardCount + 1
	order := shardproto.MoveOrder{Slots: slottable.Range{Start: slot, End: slot + 1}, Target: target, FoundingShardCount: shardCount}
	for _, test := range []struct {
		sourceSteps, targetSteps int
		expectedOwner            statemachine.ShardID
		isKept                   bool
	}{
		{beforeMove, beforeMove, source, true}, {beforeMove, installed, source, true}, {beforeMove, finished, target, true},
		{finished, beforeMove, target, false}, {finished, installed, target, true}, {finished, finished, target, true},
	} {
		others := startMove(t, source, order, test.sourceSteps)
		log := mixedLog{others, map[statemachine.ShardID]*statemachinetest.Cluster{1: others, 2: others, 3: others}}
		log.clusters[target] = startMove(t, source, order, test.targetSteps)
		shards, hints := shardclient.NewClient(log), founding.MergeRuns([]slottable.Run{slottable.NewRun(order.Slots, target, 1)})
		for round, statuses := 0, map[statemachine.ShardID]*shardproto.SlotStatus{}; ; round++ {
			for shardID := range log.clusters {
				requireNoError(t, shards.StartHistory(t.Context(), shardID, 1))
				status, err := shards.ReadSlots(t.Context(), shardID)
				requireNoError(t, err)
				statuses[shardID], hints = &status, hints.MergeRuns(status.Table)
			}
			repairs := planRepairs(statuses, hints)
			for shardID, repair := range repairs {
				repair.FoundingShardCount = shardCount
				requireNoError(t, shards.AssignSlots(t.Context(), shardID, *repair))
			}
			if round < 2 {
				continue
			}
			for _, shardID := range []statemachine.ShardID{source, target} {
				if status := statuses[shardID]; status.Table.FindRun(slot).Owner != test.expectedOwner ||
					len(status.InstalledSequences)+len(repairs) > 0 || hints.FindRun(slot).Owner != test.expectedOwner {
					t.Errorf("%+v: shard=%d has status=%+v; hints=%v repairs=%v", test, shardID, status, hints, repairs)
				}
			}
			break
		}
		found, err := shardclient.NewClient(log).DescribeCollections(t.Context(), []collection.Reference{{}})
		if requireNoError(t, err); found[0].Exists != test.isKept {
			t.Errorf("%+v: description=%+v", test, found[0])
		}
	}
}

func TestRepairContinuesAChainOfHintsThatAShardHasForgotten(t *testing.T) {
	founding := slottable.NewFoundingTable(shardCount)
	moveFirstSlot := func(owner statemachine.ShardID, epoch slottable.Epoch) slottable.Table {
		return founding.MergeRuns([]slottable.Run{slottable.NewRun(slottable.Range{End: 1}, owner, epoch)})
	}
	statuses := map[statemachine.ShardID]*shardproto.SlotStatus{}
	for index, table := range []slottable.Table{moveFirstSlot(2, 1), founding, moveFirstSlot(3, 2)} {
		statuses[statemachine.ShardID(index+1)] = &shardproto.SlotStatus{Ownership: shardproto.Ownership{Table: table}, History: 1}
	}
	if repair := planRepairs(statuses, statuses[3].Table)[2]; repair == nil || repair.Runs[0].Owner != 3 {
		t.Errorf("shard 2 gets repair=%+v, expected a hint to shard 3", repair)
	}
}

func TestOnlyABusySlotWithBusyNeighborsMoves(t *testing.T) {
	for _, test := range []struct {
		readCounts    [2]int
		expectedIndex int
	}{{[2]int{40, 60}, 0}, {[2]int{3, 97}, -1}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
			defer cluster.Close()
			shards, table := shardclient.NewClient(cluster), slottable.NewFoundingTable(1)
			if placement.FindHotShard([]float64{3000, 2500, 2600}, 3) != nil || placement.FindHotShard([]float64{1900, 0, 0}, 3) != nil {
				t.Error("a balanced or a lightly loaded cluster has a hot shard")
			}
			var tracker hotShardTracker
			hot := placement.FindHotShard([]float64{9000, 600, 500}, 3)
			if move := tracker.planMove(t.Context(), shards, hot, table); move != nil {
				t.Fatalf("move=%+v precedes the sample", move)
			}
			var expected *placement.SlotMove
			for index, readCount := range test.readCounts {
				reference := collection.Reference{ID: collection.ID{byte(index)}}
				_, err := shards.DescribeCollections(t.Context(), slices.Repeat([]collection.Reference{reference}, readCount))
				requireNoError(t, err)
				if slot := table.GetSlot(reference.ID); index == test.expectedIndex {
					expected = &placement.SlotMove{Slots: slottable.Range{Start: slot, End: slot + 1}, Source: 1, Target: 3}
				}
			}
			time.Sleep(hotPeriod)
			if move := tracker.planMove(t.Context(), shards, hot, table); !reflect.DeepEqual(move, expected) {
				t.Errorf("read_counts=%v: move=%+v, expected %+v", test.readCounts, move, expected)
			}
		})
	}
}
