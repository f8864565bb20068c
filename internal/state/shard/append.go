package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *Machine) applyAppend(command *statemachine.Command) ([]byte, error) {
	return m.applyBatch(command, nil)
}

func (m *Machine) applyKeyedAppend(command *statemachine.Command) ([]byte, error) {
	inner, key, err := shardproto.SplitKeyedAppend(command)
	if err != nil {
		return nil, err
	}
	return m.applyBatch(inner, key)
}

// applyBatch applies a batch or one of its chunks. key may be nil. Every chunk checks it, and the last one stores it.
func (m *Machine) applyBatch(command *statemachine.Command, key *shardproto.WriteKey) ([]byte, error) {
	decoded, err := m.registry.DecodeAppend(command)
	if err == nil && key != nil {
		err = m.writeKeys.CheckKey(decoded.Target, key)
	}
	if err != nil {
		return nil, err
	}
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
	result := shardproto.AppendOffsets(
		make([]byte, 0, 8),
		collection.OffsetRange{Start: c.Stored.HeadOffset, End: c.Stored.HeadOffset + offsetCount},
	)
	if offsetCount == 0 {
		return result, nil
	}
	m.registry.AppendBatch(c, &decoded.Batch, location, command.Time)
	m.admitter.ObserveAppend(&decoded, command.Time)
	m.queues.UpdateTailQueues(c)
	return result, nil
}
