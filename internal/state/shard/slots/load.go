package slots

import (
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// minReportedShare bounds the reply to shardproto.ReadSlotLoads.
const minReportedShare = 0.01

// loadSample counts the requests of each slot. It is local to a replica.
type loadSample struct {
	counts  []atomic.Uint32
	endTime statemachine.Time
}

// CountRequest costs one atomic load unless a sample is running.
func (t *Table) CountRequest(id collection.ID) {
	if sample := t.sample.Load(); sample != nil {
		sample.counts[id.GetHashSlot(len(sample.counts))].Add(1)
	}
}

// ExpireSample ends a sample whose result nobody has read.
func (t *Table) ExpireSample(now statemachine.Time) {
	if sample := t.sample.Load(); sample != nil && now > sample.endTime {
		t.sample.CompareAndSwap(sample, nil)
	}
}

// sampleLoads returns the result of the running sample, and starts the next.
func (t *Table) sampleLoads(request shardproto.SampleRequest, query *statemachine.Query) (map[collection.HashSlot]float64, error) {
	table, err := t.SelectTable(request.FoundingShardCount)
	if err != nil {
		return nil, err
	}
	ended := t.sample.Swap(&loadSample{
		counts: make([]atomic.Uint32, table.GetAllSlots().GetLength()), endTime: query.Time + statemachine.Time(request.Duration),
	})
	if ended == nil {
		return nil, nil
	}
	shares, totalCount := map[collection.HashSlot]float64{}, 0.0
	for slot := range ended.counts {
		totalCount += float64(ended.counts[slot].Load())
	}
	for slot := range ended.counts {
		if count := float64(ended.counts[slot].Load()); count > minReportedShare*totalCount {
			shares[collection.HashSlot(slot)] = count / totalCount
		}
	}
	return shares, nil
}
