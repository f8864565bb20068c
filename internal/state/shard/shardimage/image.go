// Package shardimage edits the checkpoint of a shard outside a cluster.
package shardimage

import (
	"context"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// imageSegmentBytes bounds a delta segment that FlushTails writes, and ends its pack.
const imageSegmentBytes = 16 << 20

// Image is a shard's checkpoint, loaded outside a cluster so that a restore can edit it. It is not safe
// for concurrent use.
type Image struct {
	// Machine loads the keys, and writes the edits.
	statemachine.Machine
	machine  *shard.Machine
	registry *registry.Registry
	shardID  statemachine.ShardID
	now      statemachine.Time
}

// New returns an empty Image. now is the shard time of the checkpoint.
func New(shardID statemachine.ShardID, now statemachine.Time) *Image {
	m := shard.NewOfflineMachine(shardID)
	return &Image{Machine: m, machine: m, registry: m.GetRegistry(), shardID: shardID, now: now}
}

// DiscardSlotState precedes all edits, which the frozen slots of an unfinished move would refuse.
func (i *Image) DiscardSlotState() { i.machine.DiscardSlotState() }

// IsCollectionDeleted reports whether the shard would refuse to create the collection.
func (i *Image) IsCollectionDeleted(spec *shardproto.CollectionSpec) bool {
	return i.registry.IsCollectionDeleted(spec)
}

// GetFinishedBefore returns the sequence up to which the shard refuses the creations of catalogID.
func (i *Image) GetFinishedBefore(catalogID statemachine.ShardID) uint64 {
	return i.registry.GetFinishedBefore(catalogID)
}

// IsDatabaseDeleted reports whether the shard has a tombstone for id.
func (i *Image) IsDatabaseDeleted(id collection.DatabaseID) bool {
	return i.registry.IsDatabaseDeleted(id)
}

// IsDatabaseHidden also takes the ID of a collection that was hidden by itself.
func (i *Image) IsDatabaseHidden(id collection.DatabaseID) bool {
	return i.registry.IsDatabaseHidden(id)
}

// HasCollection also reports a collection that is hidden, or whose database is deleted.
func (i *Image) HasCollection(id collection.ID) bool { return i.registry.FindCollection(id) != nil }

// SetCollections forks the missing collections of specs, or creates them empty if the shard lacks their Source. It
// hides those with StaysHidden, and deletes all collections that are not in specs.
func (i *Image) SetCollections(specs map[collection.ID]shardproto.ForkSpec) error {
	deletedCount, err := i.machine.ForkCollections(slices.Collect(maps.Values(specs)), i.now)
	if err != nil {
		return err
	}
	if deletedCount > 0 {
		return errcode.Errorf(errcode.Corruption, "shard=%d has deleted collection_count=%d", i.shardID, deletedCount)
	}
	for _, c := range i.registry.ListCollections() {
		spec, isKept := specs[c.ID]
		if spec.HasTTL { // The catalog's checkpoint may be the later one.
			c.Stored.HasTTL = true
			i.registry.MarkCollection(c)
		}
		switch {
		case !isKept:
			_, err = i.machine.DeleteCollection(c.ID, i.now)
		case spec.DatabaseID == collection.DatabaseID(c.ID):
			i.registry.HideCollection(c, i.now)
		case spec.StaysHidden:
			_, err = i.registry.HideDatabase(spec.GetDatabaseSpec(), i.now)
		}
		if err != nil {
			return err
		}
	}
	for id := range specs {
		if !i.HasCollection(id) {
			return errcode.Errorf(errcode.Corruption, "shard=%d cannot create collection_id=%s of the catalog", i.shardID, id)
		}
	}
	return nil
}

// ReleaseDatabase stops counting a hidden database of a deleted tenant for the name that this tenant had.
func (i *Image) ReleaseDatabase(id collection.DatabaseID) { i.registry.MoveToDeletedTenant(id) }

// RetainUsage resets the count of written records of every tenant that is not in tenantNames.
func (i *Image) RetainUsage(tenantNames map[string]bool) { i.registry.RetainUsage(tenantNames) }

// ListCollections returns every collection in ID order.
func (i *Image) ListCollections() (infos []shardproto.CollectionInfo) {
	for _, c := range i.registry.ListCollections() {
		reader := wire.NewReader(c.AppendManifest(nil))
		infos = append(infos, shardproto.CollectionInfo{
			CollectionSpec: c.GetSpec(), IsHidden: c.IsHidden(),
			Dimension: int(c.Stored.Dimension), HeadOffset: c.Stored.HeadOffset, Manifest: manifest.ReadManifest(&reader),
		})
	}
	return infos
}

// HasTail reports whether a collection of the shard has uncompacted records.
func (i *Image) HasTail(id collection.ID) bool {
	c := i.registry.FindCollection(id)
	return c.Stored.CompactedOffset < c.Stored.HeadOffset
}

// ReadTail returns the manifest and all uncompacted records of a collection of the shard. payloads may be nil unless HasTail.
func (i *Image) ReadTail(id collection.ID, payloads statemachine.PayloadReader) (tail shardproto.Tail, err error) {
	c := i.registry.FindCollection(id)
	reader := wire.NewReader(c.AppendManifest(nil))
	tail = shardproto.Tail{
		HeadOffset: c.Stored.HeadOffset, CompactedOffset: c.Stored.CompactedOffset, PartitionBits: c.Stored.PartitionBits,
		Space: c.Stored.Space, Dimension: int(c.Stored.Dimension), Manifest: new(manifest.ReadManifest(&reader)),
		Offsets: collection.OffsetRange{Start: c.Stored.CompactedOffset, End: c.Stored.HeadOffset},
	}
	if batches, _ := c.FindBatches(c.Stored.CompactedOffset); len(batches) > 0 {
		tail.Batches, err = i.machine.AppendBatches(nil, batches, payloads)
	}
	return tail, err
}

// ListBlobs returns the size of each blob that a manifest refers to.
func (i *Image) ListBlobs() map[collection.ObjectID]uint64 { return i.machine.ListBlobs() }

// Detach ends the jobs, holds, unfinished uploads and deletion locks of the source cluster,
// and continues the epochs at minEpoch or later.
func (i *Image) Detach(minEpoch collection.FencingEpoch) {
	i.machine.DetachFromCluster(minEpoch, i.now)
}

// PassSlots moves the slots of run to target. It follows FlushTails.
func (i *Image) PassSlots(target *Image, run slottable.Run, foundingShardCount int) {
	i.machine.PassSlots(target.machine, run, foundingShardCount, i.now, target.now)
}

// AdoptBlobs is shard.Machine.AdoptBlobs.
func (i *Image) AdoptBlobs() map[collection.ObjectID]collection.ObjectID {
	return i.machine.AdoptBlobs(i.now)
}

// FlushTails writes every uncompacted record to store as delta segments, so that the state refers to no
// Raft entry. It follows Detach.
func (i *Image) FlushTails(ctx context.Context, payloads statemachine.PayloadReader, store objectstore.Store) error {
	for {
		var tasks shardproto.TaskList
		var packBytes uint64
		i.machine.VisitTails(func(c *registry.Collection) bool {
			tail, _ := c.FindBatches(c.Stored.CompactedOffset)
			batches, endOffset := c.CutBatches(
				tail,
				collection.LogSize{Records: uint64(c.Stored.HeadOffset), Bytes: imageSegmentBytes},
			)
			tasks = append(
				tasks,
				shardproto.Task{
					ID:      c.ID,
					Kind:    shardproto.TaskFlushDelta,
					Offsets: collection.OffsetRange{Start: c.Stored.CompactedOffset, End: endOffset},
				},
			)
			packBytes += registry.SumBatchBytes(batches)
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

func (i *Image) flushPack(
	ctx context.Context,
	tasks shardproto.TaskList,
	payloads statemachine.PayloadReader,
	store objectstore.Store,
) error {
	m := i.machine
	// No partition splits here: the new cluster's own policy decides that.
	epoch, err := m.AcquireJob(
		shardproto.JobPlan{Class: shardproto.ClassFlush, Tasks: tasks, PartitionRows: 1 << 62},
		i.now,
	)
	if err != nil {
		return err
	}
	object := collection.ObjectID{Epoch: epoch, Shard: uint32(i.shardID)}
	pack, request := objectstore.NewBlobWriter(ctx, store, object.FormatKey()), shardproto.CommitRequest{Epoch: epoch}
	var data []byte
	for index := 0; index < len(tasks) && err == nil; index++ {
		c, offsets := i.registry.FindCollection(tasks[index].ID), tasks[index].Offsets
		tail, _ := c.FindBatches(offsets.Start)
		remaining, _ := c.FindBatches(offsets.End)
		if data, err = m.AppendBatches(data[:0], tail[:len(tail)-len(remaining)], payloads); err == nil {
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
	result, err := m.CommitJob(request, i.now)
	if err == nil && result.AcceptedCount != len(tasks) {
		return errcode.Errorf(
			errcode.Corruption,
			"flush the tails of shard=%d: accepted_count=%d, task_count=%d",
			i.shardID,
			result.AcceptedCount,
			len(tasks),
		)
	}
	return err
}
