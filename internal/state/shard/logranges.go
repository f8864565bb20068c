package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadLogRanges replies, per range, with a boolean and then, if that is true, ByteCount bytes. One
// unreadable range does not fail the others.
func (m *Machine) readLogRanges(query *statemachine.Query) (statemachine.Reply, error) {
	var ranges shardproto.LogRangeList
	if err := shardproto.DecodeRequest(query.Body, &ranges); err != nil {
		return statemachine.Reply{}, err
	}
	batchLists := make([][]registry.Batch, len(ranges))
	payloadBytes := 0
	for index, requested := range ranges {
		c := m.registry.FindVisible(requested.ID)
		if c == nil {
			continue
		}
		if requested.Offsets.End > c.Stored.HeadOffset {
			return statemachine.Reply{}, c.NewCursorError(requested.Offsets.End)
		}
		if batches, isReadable := c.FindReadableBatches(requested.Offsets.Start, query.Log); isReadable {
			batches, endOffset := c.CutBatches(
				batches,
				collection.LogSize{
					Records: uint64(requested.Offsets.End - requested.Offsets.Start),
					Bytes:   shardproto.LogPageBytes,
				},
			)
			if endOffset == requested.Offsets.End {
				batchLists[index] = batches
				payloadBytes += int(registry.SumBatchBytes(batches))
			}
		}
	}
	snapshot := m.uploads.GetSnapshot()
	complete := func(body []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		body, payloads = wire.GrowBytes(body, payloadBytes+len(batchLists)), snapshot.WrapReader(payloads)
		for _, batches := range batchLists {
			if extended, err := appendPayloads(wire.AppendBool(body, len(batches) > 0), batches, payloads); err == nil {
				body = extended
			} else {
				body = wire.AppendBool(body, false)
			}
		}
		return body, nil
	}
	return statemachine.Reply{Complete: complete, PayloadBytes: payloadBytes, IsSizeExact: true, IsBackground: true}, nil
}
