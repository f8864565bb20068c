package blobs

import (
	"cmp"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
)

// rangeTable counts the references to each byte range of the collections with StoredState.SharesRanges, so that a range
// counts once in Object.liveBytes. Otherwise a fork would hide as many dead bytes, and their pack would never be
// rewritten. No other collection refers to these ranges, so the others cost no memory here.
type rangeTable map[rangeLocation][]rangeShare

type rangeLocation struct {
	object   collection.ObjectID
	position uint64
}

// rangeShare is one partition's part of a range. After one collection of a family has split, the parts are nested.
type rangeShare struct {
	hashes         collection.HashRange
	byteCount      uint64
	referenceCount int
}

// compareShares places a part directly before those that it contains.
func compareShares(left, right rangeShare) int {
	getFirstHash := func(hashes collection.HashRange) uint64 { return uint64(hashes.Prefix) << (32 - hashes.Bits) }
	return cmp.Or(
		cmp.Compare(getFirstHash(left.hashes), getFirstHash(right.hashes)), cmp.Compare(left.hashes.Bits, right.hashes.Bits),
	)
}

// sumDistinctBytes returns the size of the union of sorted shares.
func sumDistinctBytes(shares []rangeShare) (byteCount uint64) {
	var outer collection.HashRange
	for index, share := range shares {
		if index == 0 || !outer.ContainsRange(share.hashes) {
			outer, byteCount = share.hashes, byteCount+share.byteCount
		}
	}
	return byteCount
}

// countReference adds change to the references of entry. It returns the change of the live bytes, modulo 2^64.
func (t rangeTable) countReference(entry *manifest.Entry, change int) uint64 {
	location := rangeLocation{entry.Object, entry.Position}
	shares, counted := t[location], rangeShare{hashes: entry.Hashes, byteCount: entry.GetByteShare()}
	previousBytes := sumDistinctBytes(shares)
	index, exists := slices.BinarySearchFunc(shares, counted, compareShares)
	if !exists {
		shares = slices.Insert(shares, index, counted)
	}
	shares[index].referenceCount += change
	if shares[index].referenceCount == 0 {
		shares = slices.Delete(shares, index, index+1)
	}
	if len(shares) == 0 {
		delete(t, location)
	} else {
		t[location] = shares
	}
	return sumDistinctBytes(shares) - previousBytes
}

// ShareRanges takes the entries of a collection whose StoredState.SharesRanges has just been set.
func (t *Table) ShareRanges(entries []manifest.Entry) {
	for index := range entries {
		t.sharedRanges.countReference(&entries[index], 1)
	}
}

// HasSharedReference reports whether a collection with StoredState.SharesRanges refers to the range of entry.
func (t *Table) HasSharedReference(entry *manifest.Entry) bool {
	return len(t.sharedRanges[rangeLocation{entry.Object, entry.Position}]) > 0
}

// countReference adds change, 1 or -1, to the references of member to the blob of entry, and returns that blob.
func (t *Table) countReference(member *registry.Collection, entry *manifest.Entry, change int) *Object {
	object := t.objects[entry.Object]
	object.referenceCount += change
	if member.Stored.SharesRanges {
		object.liveBytes += t.sharedRanges.countReference(entry, change)
	} else {
		object.liveBytes += uint64(change) * entry.GetByteShare()
	}
	return object
}
