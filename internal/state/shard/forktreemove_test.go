package shard

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

func TestCopyOfAForkTreeIsFarSmallerThanItsManifests(t *testing.T) {
	const segmentCount, forkCount = 400, 500
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference, table := f.createCollection(1, "tenant"), slottable.NewFoundingTable(moveShardCount)
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		for range segmentCount {
			f.appendRecords(reference, 1)
			time.Sleep(time.Second)
			f.commitJob(f.startJob(source, shardproto.ClassFlush))
		}
		var forks []shardproto.ForkSpec
		for number := 2; len(forks) < forkCount; number++ {
			if spec := makeSpec(number, "tenant"); table.GetSlot(spec.Reference.ID) == table.GetSlot(reference.ID) {
				forks = append(forks, shardproto.ForkSpec{CollectionSpec: spec, Source: reference.ID})
			}
		}
		f.expectCode(f.client.ForkCollections(f.Context(), forks), errcode.OK)
		f.appendRecords(reference, 1)
		time.Sleep(time.Second)
		f.commitJob(f.startJob(source, shardproto.ClassFlush))
		expected := []any{f.getManifest(reference).Segments, f.getManifest(forks[forkCount-1].Reference).Segments}

		move, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
		body := requireResult(f.cluster.Read(f.Context(), shardproto.GetAddress(source, shardproto.ReadSlotTransfer), wire.Marshal(request)))
		if len(body) > segmentCount*forkCount {
			t.Errorf("transfer_bytes=%d, expected at most one for each manifest entry", len(body))
		}
		f.expectCode(f.client.CopySlots(f.Context(), source, target, request), errcode.OK)
		f.cluster.Restart()
		f.finishMove(source, move)
		moved := []any{f.getManifest(reference).Segments, f.getManifest(forks[forkCount-1].Reference).Segments}
		if f.findOwner(reference.ID) != target || !reflect.DeepEqual(moved, expected) {
			t.Errorf("owner=%d, expected %d with the manifests of the source", f.findOwner(reference.ID), target)
		}
	})
}
