package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *Machine) applyAppend(command *statemachine.Command) ([]byte, error) {
	return m.applyBatch(command, nil)
}

func (m *Machine) applyConditionalAppend(command *statemachine.Command) ([]byte, error) {
	inner, condition, err := shardproto.SplitConditionalAppend(command)
	if err != nil {
		return nil, err
	}
	return m.applyBatch(inner, condition)
}

// prepareAppend returns the head offset, from which the collection's writes are then tracked.
func (m *Machine) prepareAppend(
	request shardproto.PrepareRequest, command *statemachine.Command,
) (collection.Offset, error) {
	c, err := m.registry.RequireCollection(request.Reference)
	if err != nil {
		return 0, err
	}
	if getRules(command).tracksWrites() {
		m.trackedWrites.TrackCollection(c, command.Time)
	}
	return c.Stored.HeadOffset, nil
}

// applyBatch applies a batch or one of its chunks. condition may be nil. Every chunk checks it and the idempotency key,
// which the last one stores.
func (m *Machine) applyBatch(command *statemachine.Command, condition *shardproto.AppendCondition) ([]byte, error) {
	command, key, err := shardproto.SplitKeyedAppend(command)
	if err != nil {
		return nil, err
	}
	decoded, err := m.registry.DecodeAppend(command)
	if err == nil && key != nil {
		err = m.writeKeys.CheckKey(decoded.Target, key)
	}
	if err == nil {
		err = m.expiries.CheckAppend(&decoded, command.Time)
	}
	if err == nil && condition != nil {
		err = m.trackedWrites.CheckCondition(decoded.Target, condition)
	}
	if err != nil {
		return nil, err
	}
	decoded.SampleIDs()
	location := command.Location
	location.Length = uint32(decoded.BatchLength)
	if decoded.Chunk != nil {
		if location, err = m.uploads.AddChunk(command, &decoded); err != nil || !decoded.IsFinal() {
			return nil, err
		}
	}
	if key != nil {
		m.writeKeys.AddKey(decoded.Target, key, command)
	}
	c, offsetCount := decoded.Target, decoded.Batch.GetOffsetCount()
	offsets := collection.OffsetRange{Start: c.Stored.HeadOffset, End: c.Stored.HeadOffset + offsetCount}
	result := shardproto.AppendOffsets(m.appendResult[:0], offsets)
	if offsetCount == 0 {
		return result, nil
	}
	m.registry.AppendBatch(c, &decoded.Batch, location, command.Time, getRules(command).countsByIncarnation())
	m.trackedWrites.RecordBatch(&decoded, offsets)
	m.expiries.RecordBatch(c, &decoded.Batch)
	m.queues.UpdateTailQueues(c)
	return result, nil
}
