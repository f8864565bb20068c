package registry

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// A LiveDataPage ends with the slot in which it reaches liveDataPageLength collections, because Apply waits for it.
const liveDataPageLength = 256

func (r *Registry) readLiveData(request shardproto.LiveDataRequest, _ *statemachine.Query) (shardproto.LiveDataPage, error) {
	page := shardproto.LiveDataPage{EndSlot: request.Slots.Start, Totals: map[string]shardproto.LiveData{}}
	if request.Slots.GetLength() == 0 || int(request.Slots.End) > request.SlotCount {
		return page, errcode.Errorf(errcode.InvalidArgument, "slots=%v are not among slot_count=%d", request.Slots, request.SlotCount)
	}
	for collectionCount := 0; page.EndSlot < request.Slots.End && collectionCount < liveDataPageLength; page.EndSlot++ {
		for _, c := range r.ListCollectionsInSlots(slottable.Range{Start: page.EndSlot, End: page.EndSlot + 1}, request.SlotCount) {
			if collectionCount++; c.IsVisible() && !c.IsHidden() {
				tenantName := c.GetDatabase().Tenant.Name
				page.Totals[tenantName] = page.Totals[tenantName].AddLiveData(c.measureLiveData())
			}
		}
	}
	return page, nil
}

// measureLiveData gives the live rows their share of the indexed bytes. Delta segments count in full, because no
// reader has resolved their operations.
func (c *Collection) measureLiveData() shardproto.LiveData {
	entries := c.GetEntries()
	measured := shardproto.LiveData{
		LiveRowCount: uint64(max(0, manifest.EstimateRowCount(entries))), UnmergedOperationCount: c.GetBacklog().Records,
	}
	var storedRowCount, storedBytes, deltaBytes uint64
	for index := range entries {
		if entry := &entries[index]; entry.Kind == collection.SegmentIndexed {
			storedRowCount, storedBytes = storedRowCount+entry.GetShare(uint64(entry.RowCount)), storedBytes+entry.GetByteShare()
			if entry.Offsets.Start > 0 { // The manifest does not say whether these shadow an older row.
				measured.UnmergedOperationCount += entry.GetShare(uint64(entry.RowCount-entry.OverwriteCount) + uint64(entry.TombstoneCount))
			}
		} else {
			deltaBytes += entry.GetByteShare()
		}
	}
	measured.LiveBytes = deltaBytes + uint64(float64(storedBytes)*(float64(measured.LiveRowCount)/float64(max(1, storedRowCount))))
	return measured
}
