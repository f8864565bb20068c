package shard

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestShardWhoseSlotsHaveMovedStoresNoName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines, service := map[statemachine.ShardID]statemachine.Machine{}, NewService(Config{PurgeAge: time.Minute})
		newMachine := service.NewMachine
		service.NewMachine = func(shardID statemachine.ShardID) statemachine.Machine {
			machines[shardID] = newMachine(shardID)
			return machines[shardID]
		}
		cluster := statemachinetest.NewCluster(moveShardCount, service)
		f := &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
		reference, hidden := f.createCollection(1, "live-name"), makeSpec(1, "hidden-name")
		f.appendRecords(reference, 1)
		f.expectCode(f.client.HideDatabase(t.Context(), hidden.GetDatabaseSpec()), errcode.OK)
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		f.executeOrder(source, f.makeEmptyingOrder(source, target))
		time.Sleep(2 * time.Second)
		cluster.Restart()
		cluster.Close()
		for shardID, expectsNames := range map[statemachine.ShardID]bool{source: false, target: true} {
			keys, content := storedKeys{}, []byte{}
			machines[shardID].MarkAllKeysChanged()
			machines[shardID].WriteChanges(keys)
			for key, value := range keys {
				content = append(append(content, key...), value...)
			}
			for _, name := range []string{"live-name", "hidden-name"} {
				if bytes.Contains(content, []byte(name)) != expectsNames {
					t.Errorf("shard=%d, name=%s: expected is_stored=%t", shardID, name, expectsNames)
				}
			}
		}
	})
}

func TestMoveRestoresTheHiddenDatabasesThatItsTargetHasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, hidden := newManualMoveFixture(t, version.Binary), makeSpec(1, "hidden")
		f.expectCode(f.client.HideDatabase(t.Context(), hidden.GetDatabaseSpec()), errcode.OK)
		source, target := f.findOwner(hidden.Reference.ID), f.getNextShard(hidden.Reference.ID)
		f.expectCode(f.client.RemoveDatabases(t.Context(), target), errcode.Fenced)
		f.finishMove(target, f.installSlots(target, f.makeEmptyingOrder(target, source)))

		move, request := f.freezeSlots(source, f.makeOrder(hidden.Reference.ID, target))
		f.expectCode(f.client.RemoveDatabases(t.Context(), target), errcode.OK)
		f.cluster.Restart()
		f.expectCode(f.client.CopySlots(t.Context(), source, target, request), errcode.Fenced)
		request.Target = requireResult(f.client.PrepareTarget(t.Context(), source, f.makeOrder(hidden.Reference.ID, target)))
		f.expectCode(f.client.CopySlots(t.Context(), source, target, request), errcode.OK)
		f.expectCode(f.client.RemoveDatabases(t.Context(), target), errcode.Fenced)
		f.finishMove(source, move)
		f.expectCode(f.client.CreateCollection(t.Context(), hidden), errcode.NotFound)
	})
}
