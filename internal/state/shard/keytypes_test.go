package shard

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

type keyEffect = statemachinetest.KeyEffect

const unchanged, changed, removed = statemachinetest.Unchanged, statemachinetest.Changed, statemachinetest.Removed

// keyRules has the effects on the sample of newKeyTypeSample. Those of a move are in its target, and those of a restore
// omit the flush of the tails.
type keyRules struct{ move, fork, restore, history keyEffect }

// Every stored key type needs an entry here, and a key in the sample.
var rulesByKeyType = map[byte]keyRules{
	checkpoint.KeyBorrowedObject:      {changed, unchanged, removed, unchanged},
	checkpoint.KeyHeader:              {changed, changed, changed, changed},
	checkpoint.KeyTenant:              {changed, unchanged, unchanged, unchanged},
	checkpoint.KeyDatabaseTombstone:   {changed, unchanged, unchanged, unchanged},
	checkpoint.KeyDatabase:            {changed, unchanged, unchanged, unchanged},
	checkpoint.KeyCollectionTombstone: {changed, unchanged, unchanged, unchanged},
	checkpoint.KeyObject:              {unchanged, unchanged, changed, unchanged},
	checkpoint.KeyCollection:          {changed, changed, changed, unchanged},
	checkpoint.KeyJob:                 {unchanged, unchanged, removed, removed},
	checkpoint.KeyDeletion:            {unchanged, unchanged, changed, removed},
	checkpoint.KeyCatalog:             {changed, unchanged, unchanged, unchanged},
	checkpoint.KeyHolds:               {unchanged, unchanged, changed, changed},
	checkpoint.KeyLocks:               {changed, unchanged, removed, unchanged},
	checkpoint.KeyUploads:             {unchanged, changed, unchanged, unchanged},
	checkpoint.KeyIdempotencyPage:     {changed, unchanged, removed, changed},
	checkpoint.KeyTrackedWrites:       {unchanged, unchanged, removed, unchanged},
	checkpoint.KeyWallClock:           {unchanged, unchanged, removed, unchanged},
	checkpoint.KeyChangeFeed:          {changed, unchanged, removed, removed},
	checkpoint.KeyOrigin:              {changed, changed, unchanged, unchanged},
	checkpoint.KeySlots:               {changed, unchanged, removed, unchanged},
}

// keyTypeSample has a shard with a key of every type, and a target that has never had its collection.
type keyTypeSample struct {
	*moveFixture
	machines        map[statemachine.ShardID]*Machine
	spec            shardproto.CollectionSpec
	shardID, target statemachine.ShardID
}

func newKeyTypeSample(t *testing.T) *keyTypeSample {
	s, service := &keyTypeSample{machines: map[statemachine.ShardID]*Machine{}, spec: makeSpec(1, "tenant")},
		NewService(Config{FlushAge: time.Second, MaxBacklogRecords: 10_000_000})
	newMachine := service.NewMachine
	service.RunLeader, service.NewMachine = nil, func(shardID statemachine.ShardID) statemachine.Machine {
		s.machines[shardID] = newMachine(shardID).(*Machine)
		return s.machines[shardID]
	}
	cluster := statemachinetest.NewCluster(moveShardCount, service)
	t.Cleanup(cluster.Close)
	s.moveFixture = &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
	reference, _ := s.createFlushedCollection()
	lender := s.findOwner(reference.ID)
	s.shardID = s.getNextShard(reference.ID)
	s.target = s.shardID%moveShardCount + 1
	s.finishMove(lender, s.installSlots(lender, s.makeEmptyingOrder(lender, s.shardID)))
	s.appendRecords(reference, 1)
	time.Sleep(2 * time.Second)
	s.runJob(shardproto.ClassFlush)
	s.forkCollection(1)
	requireResult(s.client.Append(t.Context(), reference, makeChunkedBatch()))
	time.Sleep(2 * time.Second)
	s.expectCode(s.client.RevokeJob(t.Context(), s.startJob(s.shardID, shardproto.ClassFlush)), errcode.OK)
	time.Sleep(time.Minute)
	s.startJob(s.shardID, shardproto.ClassFlush)
	s.machines[s.shardID].trackedWrites.TrackCollection(s.machines[s.shardID].registry.FindCollection(reference.ID), 0)
	s.startFeed(s.spec)
	s.expectCode(s.appendWithKey(reference, "key", shardproto.IssueTime{}), errcode.OK)
	requireResult(s.client.OpenHold(t.Context(), s.shardID, 1))
	position := shardproto.IntentPosition{Catalog: 1, Sequence: 9}
	s.applyCommand(shardproto.CommandExecuteDeleteIntent, shardproto.DeleteIntent{ID: s.makeSiblingID(2), Position: position, FinishedBefore: 5})
	s.applyCommand(shardproto.CommandMergeDatabases, shardproto.DatabaseMarks{Deleted: []collection.DatabaseID{{1}}})
	s.applyCommand(shardproto.CommandSetWallClock, shardproto.ClockUpdate{Clock: shardproto.WallClock{ExpiryOffset: time.Hour}})
	lock := deletelock.Lock{Target: deletelock.Target{ID: reference.ID}, Timeout: time.Hour}
	s.expectCode(s.client.AcquireLock(t.Context(), reference.ID, lock), errcode.OK)
	return s
}

func (s *keyTypeSample) applyCommand(kind statemachine.Kind, request any) {
	requireResult(s.machines[s.shardID].Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(request), Version: version.Binary}))
}

// makeSiblingID returns the ID with that index among the unused ones in the slot of the sample's collection.
func (s *keyTypeSample) makeSiblingID(index int) collection.ID {
	table := s.client.GetSlotTable()
	for number := 2; ; number++ {
		if id := makeSpec(number, "tenant").Reference.ID; table.GetSlot(id) == table.GetSlot(s.spec.Reference.ID) {
			if index--; index == 0 {
				return id
			}
		}
	}
}

func (s *keyTypeSample) forkCollection(index int) {
	fork := shardproto.ForkSpec{CollectionSpec: s.spec, Source: s.spec.Reference.ID, Origin: shardproto.Origin{UndeleteCount: 1}}
	fork.Reference.ID = s.makeSiblingID(index)
	s.applyCommand(shardproto.CommandForkCollections, []shardproto.ForkSpec{fork})
}

func TestEveryKeyTypeHasRulesAndASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newKeyTypeSample(t)
		statemachinetest.RequireKeyRules(t, NewOfflineMachine(1), rulesByKeyType, statemachinetest.ReadAllKeys(s.machines[s.shardID]))
	})
}

func TestMoveFollowsTheRuleOfEachKeyType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newKeyTypeSample(t)
		before := statemachinetest.ReadAllKeys(s.machines[s.target])
		order := shardproto.MoveOrder{Target: s.target, FoundingShardCount: moveShardCount}
		// The last move passes the counts of the tenants.
		for _, run := range requireResult(s.client.ReadSlots(t.Context(), s.shardID)).Table.ListOwnedRuns(s.shardID) {
			order.Slots = run.GetRange()
			s.finishMove(s.shardID, s.installSlots(s.shardID, order))
		}
		statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, statemachinetest.ReadAllKeys(s.machines[s.target]), func(rules keyRules) keyEffect { return rules.move })
	})
}

func TestForkFollowsTheRuleOfEachKeyType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newKeyTypeSample(t)
		before := statemachinetest.ReadAllKeys(s.machines[s.shardID])
		s.forkCollection(3)
		statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, statemachinetest.ReadAllKeys(s.machines[s.shardID]), func(rules keyRules) keyEffect { return rules.fork })
	})
}

func TestRestoreFollowsTheRuleOfEachKeyType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newKeyTypeSample(t)
		before, restored := statemachinetest.ReadAllKeys(s.machines[s.shardID]), NewOfflineMachine(s.shardID)
		keys := maps.Clone(before)
		maps.DeleteFunc(keys, func(key string, _ []byte) bool { return !checkpoint.IsBackupKey([]byte(key)) })
		keys = statemachinetest.EditKeys(t, restored, keys, func() {
			restored.DiscardSlotState()
			restored.DetachFromCluster(1<<40, statemachine.Time(time.Hour))
			restored.AdoptBlobs(statemachine.Time(time.Hour))
		})
		statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, keys, func(rules keyRules) keyEffect { return rules.restore })
	})
}

func TestNewHistoryFollowsTheRuleOfEachKeyType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newKeyTypeSample(t)
		before := statemachinetest.ReadAllKeys(s.machines[s.shardID])
		s.expectCode(s.client.StartHistory(t.Context(), s.shardID, 1), errcode.OK)
		statemachinetest.RequireKeyEffects(t, rulesByKeyType, before, statemachinetest.ReadAllKeys(s.machines[s.shardID]), func(rules keyRules) keyEffect { return rules.history })
	})
}
