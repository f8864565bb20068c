package blobs

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/feed"
	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestHoldKeepsExactlyTheBlobsThatWereLiveWhileItWasOpen(t *testing.T) {
	config, runningJobs := &policy.Config{}, jobs.NewTable(1)
	runningJobs.SkipToEpoch(100)
	table := NewTable(1, config, runningJobs, feed.New(config))
	addBlob := func(epoch collection.FencingEpoch, now statemachine.Time) *Object {
		return table.AddObject(collection.ObjectID{Shard: 1, Epoch: epoch}, 10, now)
	}
	requireQueue := func(expected ...collection.FencingEpoch) {
		t.Helper()
		var epochs []collection.FencingEpoch
		for _, entry := range table.deletions.entries {
			epochs = append(epochs, entry.Object.Epoch)
		}
		if !slices.Equal(epochs, expected) {
			t.Fatalf("queued epochs = %v, expected %v", epochs, expected)
		}
	}
	deadBefore, inFirst, inBoth := addBlob(1, 1), addBlob(2, 1), addBlob(3, 1)
	table.ReviewObject(deadBefore, 2, 2)
	_, _ = table.openHold(1, &statemachine.Command{Time: 3})
	whileOpen := addBlob(4, 4)
	_, _ = table.sealHold(1, 5)
	between := addBlob(5, 6)
	for _, object := range []*Object{inFirst, whileOpen, between} {
		table.ReviewObject(object, 7, 7)
	}
	_, _ = table.openHold(2, &statemachine.Command{Time: 8})
	table.ReviewObject(inBoth, 9, 9)
	requireQueue(1, 5)

	if orphanCount, _ := table.queueOrphans([]collection.ObjectID{inFirst.ID, inBoth.ID}, 10); orphanCount != 0 {
		t.Fatalf("the sweep queued %d held blobs", orphanCount)
	}
	_, _ = table.releaseHolds([]shardproto.HoldID{1}, 11)
	requireQueue(1, 5, 2, 4)
	if _, err := table.sealHold(1, 12); errcode.GetCode(err) != errcode.Fenced {
		t.Fatalf("sealing a released hold returned %v", err)
	}
	_, _ = table.releaseHolds([]shardproto.HoldID{2}, 13)
	requireQueue(1, 5, 2, 4, 3)
}
