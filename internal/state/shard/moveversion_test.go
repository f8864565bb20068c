package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestMoveStartsOnlyAfterBothShardsReachStateValidation(t *testing.T) {
	for _, isSourceRaisedFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewClusterAtVersion(version.CreationFences, moveShardCount, NewService(Config{}))
			defer cluster.Close()
			f := &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
			reference := f.createCollection(1, "tenant")
			source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
			order, raisedShards := f.makeOrder(reference.ID, target), []statemachine.ShardID{target, source}
			if isSourceRaisedFirst {
				raisedShards = []statemachine.ShardID{source, target}
			}
			for _, shardID := range raisedShards {
				_, err := f.client.OrderMove(t.Context(), source, order)
				f.expectCode(err, errcode.OK)
				time.Sleep(2 * time.Second)
				if plan := requireResult(f.client.PlanMove(t.Context(), source, targetMoveBytes)); plan.LastSequence != 0 {
					t.Fatalf("a move has started before shard=%d was raised: plan=%+v", shardID, plan)
				}
				f.expectCode(statemachine.RaiseVersion(t.Context(), cluster, shardID, version.StateValidation), errcode.OK)
			}
			f.executeOrder(source, order)
		})
	}
}

func TestSourceRefusesCopyForTargetBelowItsVersion(t *testing.T) {
	service := NewService(Config{})
	service.RunLeader = nil
	cluster := statemachinetest.NewCluster(moveShardCount, service)
	defer cluster.Close()
	f := &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
	reference := f.createCollection(1, "tenant")
	source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
	move := requireResult(f.client.FreezeSlots(t.Context(), source, f.makeOrder(reference.ID, target)))
	request := &shardproto.TransferRequest{Sequence: move.Sequence, Target: shardproto.TargetStatus{Version: version.Binary - 1}}
	f.expectCode(f.client.CopySlots(t.Context(), source, target, request), errcode.VersionNotActive)
	request.Target.Version = version.Binary
	f.expectCode(f.client.CopySlots(t.Context(), source, target, request), errcode.OK)
}
