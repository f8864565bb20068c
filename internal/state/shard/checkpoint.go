package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/statemachine"
)

// WriteChanges implements statemachine.Machine.
func (m *Machine) WriteChanges(writer statemachine.ChangeWriter) {
	m.registry.WriteChanges(writer)
	m.slots.WriteChanges(writer)
	m.uploads.WriteChanges(writer)
	m.writeKeys.WriteChanges(writer)
	m.trackedWrites.WriteChanges(writer)
	m.expiries.WriteChanges(writer)
	m.changeFeeds.WriteChanges(writer)
	var header checkpoint.Header
	hasJobChanges := m.jobs.WriteChanges(writer, &header)
	hasBlobChanges := m.blobs.WriteChanges(writer, &header)
	hasFeedChanges := m.feed.WriteHeader(&header)
	if hasJobChanges || hasBlobChanges || hasFeedChanges {
		writer.SetKey([]byte{checkpoint.KeyHeader}, checkpoint.EncodeRecord(header))
	}
}

func (m *Machine) loadHeader(_, value []byte) error {
	var header checkpoint.Header
	err := wire.Unmarshal(value, &header)
	m.jobs.LoadHeader(&header)
	m.blobs.LoadHeader(&header)
	m.feed.LoadHeader(&header)
	return err
}

// LoadKey implements statemachine.Machine.
func (m *Machine) LoadKey(key, value []byte) error {
	if err := m.handlers.LoadKey(key, value); err != nil {
		return fmt.Errorf("load %s of shard=%d: %w", statemachine.DescribeKey(key), m.shardID, err)
	}
	return nil
}

// MarkAllKeysChanged implements statemachine.Machine.
func (m *Machine) MarkAllKeysChanged() {
	m.registry.MarkAllKeysChanged()
	m.slots.MarkAllKeysChanged()
	m.jobs.MarkAllKeysChanged()
	m.writeKeys.MarkAllKeysChanged()
	m.trackedWrites.MarkAllKeysChanged()
	m.expiries.MarkAllKeysChanged()
	m.changeFeeds.MarkAllKeysChanged()
	m.blobs.MarkAllKeysChanged()
	m.uploads.MarkAllKeysChanged()
}

func (m *Machine) loadCollection(identifier, value []byte) error {
	c, entries, err := m.registry.LoadCollection(collection.ID(identifier), value)
	if err != nil {
		return err
	}
	for index := range entries {
		if m.blobs.FindObject(entries[index].Object) == nil {
			return checkpoint.ErrInconsistentKey
		}
		m.blobs.AddReference(c, &entries[index])
	}
	m.queues.UpdateQueues(c, entries)
	m.expiries.AddCollection(c)
	return nil
}

func (m *Machine) loadJob(identifier, value []byte) error {
	job, err := m.jobs.LoadJob(collection.FencingEpoch(binary.BigEndian.Uint64(identifier)), value)
	if err != nil {
		return err
	}
	for index := range job.Plan.Tasks {
		task := &job.Plan.Tasks[index]
		if c := m.registry.FindCollection(task.ID); c != nil {
			c.AddTask(task)
			m.queues.UpdateQueues(c, c.GetEntries())
		}
	}
	return nil
}

// FinishLoad implements statemachine.Machine.
func (m *Machine) FinishLoad() error {
	// Every checkpoint has the header, the holds and the uploads, so that a rebuilt one equals the others.
	m.blobs.FinishLoad()
	m.uploads.MarkAllKeysChanged()
	return nil
}
