package shard

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestHoldKeepsExactlyTheBlobsThatWereLiveWhileItWasOpen(t *testing.T) {
	m := NewImage(1, 0).machine
	m.nextEpoch = 100
	addBlob := func(epoch collection.FencingEpoch, now statemachine.Time) *objectState {
		return m.addObject(collection.ObjectID{Shard: 1, Epoch: epoch}, 10, now)
	}
	requireQueue := func(expected ...collection.FencingEpoch) {
		t.Helper()
		var epochs []collection.FencingEpoch
		for _, entry := range m.deletions.entries {
			epochs = append(epochs, entry.Object.Epoch)
		}
		if !slices.Equal(epochs, expected) {
			t.Fatalf("queued epochs = %v, expected %v", epochs, expected)
		}
	}
	deadBefore, inFirst, inBoth := addBlob(1, 1), addBlob(2, 1), addBlob(3, 1)
	m.reviewObject(deadBefore, 2, 2)
	m.openHold(1, &statemachine.Command{Time: 3})
	whileOpen := addBlob(4, 4)
	_, _ = m.sealHold(1, 5)
	between := addBlob(5, 6)
	for _, object := range []*objectState{inFirst, whileOpen, between} {
		m.reviewObject(object, 7, 7)
	}
	m.openHold(2, &statemachine.Command{Time: 8})
	m.reviewObject(inBoth, 9, 9)
	requireQueue(1, 5)

	if orphanCount, _ := m.queueOrphans([]collection.ObjectID{inFirst.id, inBoth.id}, 10); orphanCount != 0 {
		t.Fatalf("the sweep queued %d held blobs", orphanCount)
	}
	_, _ = m.releaseHolds([]HoldID{1}, 11)
	requireQueue(1, 5, 2, 4)
	if _, err := m.sealHold(1, 12); errcode.GetCode(err) != errcode.Fenced {
		t.Fatalf("sealing a released hold returned %v", err)
	}
	_, _ = m.releaseHolds([]HoldID{2}, 13)
	requireQueue(1, 5, 2, 4, 3)
}
