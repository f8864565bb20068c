package shard

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestOriginOutlastsASlotMoveAndARestart(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		spec := shardproto.ForkSpec{CollectionSpec: makeSpec(1, "a"), Origin: shardproto.Origin{FirstID: collection.ID{7}, UndeleteCount: 2}}
		id := spec.Reference.ID
		source := makeSpec(2, "a")
		for f.client.SelectShard(source.Reference.ID) != f.client.SelectShard(id) {
			source.Reference.ID[15]++
		}
		f.expectCode(f.client.CreateCollection(f.Context(), source), errcode.OK)
		spec.Source = source.Reference.ID
		f.expectCode(f.client.ForkCollections(f.Context(), []shardproto.ForkSpec{spec}), errcode.OK)
		f.moveSlot(id, f.getNextShard(id))
		f.cluster.Restart()
		if found, err := f.client.FindCollection(f.Context(), id); found == nil || found.Origin != spec.Origin {
			f.Fatalf("collection=%+v error=%v, expected origin=%+v", found, err, spec.Origin)
		}
	})
}
