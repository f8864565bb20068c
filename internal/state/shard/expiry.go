package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/expiry"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// findExpiringCollection also returns a collection in the recycle bin, whose expired records must be purged too.
func (m *Machine) findExpiringCollection(id collection.ID) (*registry.Collection, error) {
	if err := m.slots.CheckWritable(id); err != nil {
		return nil, err
	}
	if c := m.registry.FindVisible(id); c != nil {
		return c, nil
	}
	return nil, shardproto.NewNotFoundError(id)
}

func (m *Machine) admitExpiry(command *statemachine.Command) (statemachine.Admission, error) {
	reader := wire.NewReader(command.Body)
	c, err := m.findExpiringCollection(shardproto.ReadID(&reader))
	if err != nil {
		return statemachine.Admission{}, err
	}
	return m.admitter.AdmitExpiry(command, c)
}

func (m *Machine) applyExpiry(command *statemachine.Command) ([]byte, error) {
	decoded, err := expiry.DecodeCommand(command.Body)
	if err == nil {
		decoded.Target, err = m.findExpiringCollection(decoded.ID)
	}
	if err != nil || !m.expiries.AcceptCommand(&decoded, command.Time) {
		return nil, err
	}
	c, location := decoded.Target, command.Location
	location.Length = uint32(decoded.BatchLength)
	m.registry.AppendExpiry(c, location, command.Time)
	if getRules(command).countsExpiries() {
		c.Stored.ExpiryCount++
	}
	m.trackedWrites.RecordBatch(&decoded.Append, collection.OffsetRange{Start: c.Stored.HeadOffset - 1, End: c.Stored.HeadOffset})
	m.queues.UpdateTailQueues(c)
	return nil, nil
}

func (m *Machine) createCollection(spec shardproto.CollectionSpec, now statemachine.Time) (shardproto.Empty, error) {
	result, err := m.registry.CreateCollection(spec, now)
	if err == nil && spec.HasTTL {
		m.expiries.AddCollection(m.registry.FindCollection(spec.Reference.ID))
	}
	return result, err
}
