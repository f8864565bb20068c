package shard

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// imageSegmentBytes bounds a delta segment that FlushTails writes, and ends its pack.
const imageSegmentBytes = 16 << 20

// Image is a shard's checkpoint, loaded outside a cluster so that a restore can edit it. It is not safe
// for concurrent use.
type Image struct {
	// Machine loads the keys, and writes the edits.
	statemachine.Machine
	machine *machine
	now     statemachine.Time
}

// NewImage returns an empty Image. now is the shard time of the checkpoint.
func NewImage(shardID statemachine.ShardID, now statemachine.Time) *Image {
	var config Config
	config.applyDefaults()
	m := newMachine(shardID, &config, newMetrics(nil))
	return &Image{Machine: m, machine: m, now: now}
}

// IsCollectionDeleted reports whether the shard would refuse to create the collection.
func (i *Image) IsCollectionDeleted(spec *CollectionSpec) bool {
	return i.machine.collections.findCollection(spec.Reference.ID) == nil && i.machine.tombstones.isDeleted(spec)
}

// IsDatabaseDeleted reports whether the shard has a tombstone for id.
func (i *Image) IsDatabaseDeleted(id collection.DatabaseID) bool {
	_, isDeleted := i.machine.deletedDatabases[id]
	return isDeleted
}

// iterateStates yields every collection in ID order, also those of deleted databases. The loop body may remove it.
func (i *Image) iterateStates() iter.Seq[*collectionState] {
	return func(yield func(*collectionState) bool) {
		ids := make([]collection.ID, 0, i.machine.collections.ordered.Len())
		i.machine.collections.ordered.Ascend(func(id collection.ID) bool {
			ids = append(ids, id)
			return true
		})
		for _, id := range ids {
			if !yield(i.machine.collections.findCollection(id)) {
				return
			}
		}
	}
}

// SetCollections deletes every collection that is not in specs, and creates the missing ones empty.
func (i *Image) SetCollections(specs map[collection.ID]CollectionSpec) error {
	for c := range i.iterateStates() {
		if _, isKept := specs[c.id]; !isKept {
			_, _ = i.machine.deleteCollection(c.id, i.now) // It cannot fail.
		}
	}
	for _, spec := range specs {
		if _, err := i.machine.createCollection(spec, i.now); err != nil {
			return err
		}
	}
	return nil
}

// RetainUsage resets the count of written records of every tenant that is not in tenantNames.
func (i *Image) RetainUsage(tenantNames map[string]bool) {
	for name, tenant := range i.machine.tenants {
		if !tenantNames[name] {
			_, _ = i.machine.resetUsage(usageReset{name, tenant.usage.RecordsWritten}, i.now) // It cannot fail.
		}
	}
}

// ListCollections returns every collection in ID order.
func (i *Image) ListCollections() (infos []CollectionInfo) {
	for c := range i.iterateStates() {
		reference := collection.Reference{Tenant: c.getDatabase().tenant.name, Database: c.getDatabase().name, ID: c.id}
		reader := wire.NewReader(c.appendManifest(nil))
		infos = append(infos, CollectionInfo{
			CollectionSpec: CollectionSpec{Reference: reference, DatabaseID: c.getDatabase().id, Space: c.space},
			Dimension:      int(c.dimension), HeadOffset: c.headOffset, Manifest: readManifest(&reader),
		})
	}
	return infos
}

// ListBlobs returns the size of each blob that a manifest refers to.
func (i *Image) ListBlobs() map[collection.ObjectID]uint64 {
	sizes := map[collection.ObjectID]uint64{}
	for id, object := range i.machine.objects {
		if object.referenceCount > 0 {
			sizes[id] = object.size
		}
	}
	return sizes
}

// Detach ends the jobs, holds, unfinished uploads and deletion locks of the source cluster,
// and continues the epochs at minEpoch or later.
func (i *Image) Detach(minEpoch collection.FencingEpoch) {
	m := i.machine
	for _, epoch := range slices.Sorted(maps.Keys(m.jobs)) {
		_, _ = m.revokeJob(epoch, i.now) // It cannot fail.
	}
	m.removeUploads(func(u upload) bool { return !u.isFinished() })
	m.holds = nil
	m.locks.RemoveAllLocks()
	_, _ = m.releaseHolds(nil, i.now) // It cannot fail.
	m.nextEpoch, m.recentCommits, m.changes.isHeaderDirty = max(m.nextEpoch, minEpoch), nil, true
}

// FlushTails writes every uncompacted record to store as delta segments, so that the state refers to no
// Raft entry. It follows Detach.
func (i *Image) FlushTails(ctx context.Context, payloads statemachine.PayloadReader, store objectstore.Store) error {
	for {
		var tasks taskList
		var packBytes uint64
		i.machine.visitQueue(queueRetention, ^uint64(0), func(c *collectionState) bool {
			tail, _ := c.findBatches(c.compactedOffset)
			batches, endOffset := c.cutBatches(tail, logSize{records: uint64(c.headOffset), bytes: imageSegmentBytes})
			tasks = append(tasks, Task{ID: c.id, Kind: TaskFlushDelta, Offsets: collection.OffsetRange{Start: c.compactedOffset, End: endOffset}})
			packBytes += sumBatchBytes(batches)
			return packBytes < imageSegmentBytes
		})
		if len(tasks) == 0 {
			return nil
		}
		if err := i.flushPack(ctx, tasks, payloads, store); err != nil {
			return err
		}
	}
}

func (i *Image) flushPack(ctx context.Context, tasks taskList, payloads statemachine.PayloadReader, store objectstore.Store) error {
	m := i.machine
	// No partition splits here: the new cluster's own policy decides that.
	epoch, err := m.acquireJob(jobPlan{Class: ClassFlush, Tasks: tasks, PartitionRows: 1 << 62}, i.now)
	if err != nil {
		return err
	}
	object := collection.ObjectID{Epoch: epoch, Shard: uint32(m.shardID)}
	pack, request := objectstore.NewBlobWriter(ctx, store, object.FormatKey()), commitRequest{Epoch: epoch}
	var data []byte
	for index := 0; index < len(tasks) && err == nil; index++ {
		c, offsets := m.collections.findCollection(tasks[index].ID), tasks[index].Offsets
		tail, _ := c.findBatches(offsets.Start)
		remaining, _ := c.findBatches(offsets.End)
		if data, err = appendPayloads(data[:0], tail[:len(tail)-len(remaining)], uploadReader{payloads, m.uploads}); err == nil {
			var written collection.Segment
			position := uint64(pack.GetSize())
			written, err = segment.WriteDelta(pack, offsets.Start, data)
			written.Object, written.Position = object, position
			request.Segments = collection.AppendSegment(wire.AppendUvarint(request.Segments, 1), &written)
		}
	}
	if closeErr := pack.Close(); err == nil {
		err = closeErr
	}
	if err != nil {
		return err
	}
	request.BlobSizes = []uint64{uint64(pack.GetSize())}
	result, err := m.commitJob(request, i.now)
	if err == nil && result.AcceptedCount != len(tasks) {
		return errcode.Errorf(errcode.Corruption, "flush the tails of shard=%d: accepted_count=%d, task_count=%d", m.shardID, result.AcceptedCount, len(tasks))
	}
	return err
}
