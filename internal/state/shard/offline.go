package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// NewOfflineMachine returns a machine without a host, whose checkpoint package shardimage edits.
func NewOfflineMachine(shardID statemachine.ShardID) *Machine {
	var config policy.Config
	config.ApplyDefaults()
	return newMachine(shardID, &config, newMetrics(nil))
}

// GetRegistry returns the machine's collections.
func (m *Machine) GetRegistry() *registry.Registry { return m.registry }

// ListBlobs returns the size of each blob that a manifest refers to.
func (m *Machine) ListBlobs() map[collection.ObjectID]uint64 { return m.blobs.ListReferencedSizes() }

// VisitTails calls visit for the visible collections that have a tail, oldest first, until it returns false.
func (m *Machine) VisitTails(visit func(*registry.Collection) bool) { m.queues.VisitTails(visit) }

// AppendBatches appends the bytes of batches to destination, also those of a batch that was logged in chunks.
func (m *Machine) AppendBatches(
	destination []byte,
	batches []registry.Batch,
	payloads statemachine.PayloadReader,
) ([]byte, error) {
	return appendPayloads(destination, batches, m.uploads.GetSnapshot().WrapReader(payloads))
}

// DetachFromCluster ends all jobs, holds, unfinished uploads and deletion locks, and skips the epochs below minEpoch.
func (m *Machine) DetachFromCluster(minEpoch collection.FencingEpoch, now statemachine.Time) {
	m.revokeAllJobs(now)
	m.uploads.RemoveUnfinishedUploads()
	m.registry.Locks.RemoveAllLocks()
	m.blobs.ReleaseAllHolds(now)
	m.blobs.ResetHistory()
	m.changeFeeds.RemoveAllFeeds()
	m.jobs.SkipToEpoch(minEpoch)
}
