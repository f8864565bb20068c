// Package blobs decides when a shard's blobs are rewritten and deleted: reference counts, holds and the deletion
// queue.
package blobs

import (
	"cmp"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/feed"
	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

const rewriteQueueDegree = 32

// Table follows each blob from its commit to its deletion: its references, holds, rewrite and deletion queue.
type Table struct {
	// The running jobs may upload or read a blob. The table only reads them.
	jobs    *jobs.Table
	shardID statemachine.ShardID
	config  *policy.Config
	feed    *feed.Feed
	changes changeSet

	objects map[collection.ObjectID]*Object
	// heldObjects are the blobs that only holds refer to.
	heldObjects map[collection.ObjectID]*Object
	// lentObjects are the blobs with a grant.
	lentObjects  map[collection.ObjectID]*Object
	holds        []holdRecord
	rewriteQueue *btree.BTreeG[*Object]
	deletions    deletionQueue
	history      checkpoint.History
	sharedRanges rangeTable
}

// NewTable returns an empty table, which publishes its deleted blobs to changeFeed.
func NewTable(
	shardID statemachine.ShardID,
	config *policy.Config,
	runningJobs *jobs.Table,
	changeFeed *feed.Feed,
) *Table {
	return &Table{
		jobs: runningJobs, shardID: shardID, config: config, feed: changeFeed,
		objects: map[collection.ObjectID]*Object{}, heldObjects: map[collection.ObjectID]*Object{},
		lentObjects:  map[collection.ObjectID]*Object{},
		rewriteQueue: btree.NewG(rewriteQueueDegree, isRewrittenBefore), sharedRanges: rangeTable{},
	}
}

// FindObject returns nil for a blob that is not committed, or already deleted.
func (t *Table) FindObject(id collection.ObjectID) *Object { return t.objects[id] }

// GetObjectCount returns the number of committed blobs that are not yet deleted.
func (t *Table) GetObjectCount() int { return len(t.objects) }

// ListReferencedSizes returns the size of each blob that a manifest refers to.
func (t *Table) ListReferencedSizes() map[collection.ObjectID]uint64 {
	sizes := map[collection.ObjectID]uint64{}
	for id, object := range t.objects {
		if object.referenceCount > 0 {
			sizes[id] = object.size
		}
	}
	return sizes
}

// FindFirstRewrite returns the blob whose rewrite is due first, and false if no blob needs one.
func (t *Table) FindFirstRewrite() (*Object, bool) { return t.rewriteQueue.Min() }

// VisitRewrites calls visit for the blobs that need a rewrite, in the order of their due times, until it returns false.
func (t *Table) VisitRewrites(visit func(*Object) bool) { t.rewriteQueue.Ascend(visit) }

// Object is a committed blob. It exists until the blob has been deleted.
type Object struct {
	ID         collection.ObjectID
	size       uint64
	createTime statemachine.Time
	// deadRowTime is the earliest time at which a row in the unreferenced part may have been deleted or overwritten.
	deadRowTime  statemachine.Time
	HasDeadBytes bool
	// unreferencedTime is when the last manifest entry left the blob.
	unreferencedTime statemachine.Time
	// lender is the shard that has granted a blob of another shard, and borrowers are those with a grant of this one.
	lender    statemachine.ShardID
	borrowers []statemachine.ShardID
	// deletionEnd follows the sequence number of the blob's valid entry in the deletion queue, or is 0. A borrowed blob
	// can get references again, which voids that entry.
	deletionEnd uint64

	// Derived from the manifests.
	liveBytes      uint64
	referenceCount int
	// Members includes every collection that refers to the blob, and some that no longer do.
	Members []registry.Slot
	// RewriteTime is when the rewrite is due, if NeedsRewrite.
	RewriteTime  statemachine.Time
	NeedsRewrite bool
}

func isRewrittenBefore(left, right *Object) bool {
	return cmp.Or(cmp.Compare(left.RewriteTime, right.RewriteTime), collection.CompareObjectIDs(left.ID, right.ID)) < 0
}

func (t *Table) AddObject(id collection.ObjectID, size uint64, now statemachine.Time) *Object {
	object := &Object{ID: id, size: size, createTime: now}
	t.objects[id] = object
	t.changes.objects = append(t.changes.objects, id)
	return object
}

func (t *Table) AddReference(member *registry.Collection, entry *manifest.Entry) {
	object := t.countReference(member, entry, 1)
	if count := len(object.Members); count == 0 || object.Members[count-1] != member.Slot {
		object.Members = append(object.Members, member.Slot)
	}
}

func (t *Table) RemoveReference(
	member *registry.Collection, entry *manifest.Entry, deadRowTime, now statemachine.Time,
) {
	t.ReviewObject(t.countReference(member, entry, -1), deadRowTime, now)
}

// ReviewObject queues a blob for deletion or for a rewrite after it has lost live bytes.
func (t *Table) ReviewObject(object *Object, deadRowTime, now statemachine.Time) {
	if object.referenceCount == 0 {
		object.Members = nil
		t.retireObject(object, now)
	} else if object.liveBytes < object.size && (!object.HasDeadBytes || deadRowTime < object.deadRowTime) {
		object.HasDeadBytes, object.deadRowTime = true, deadRowTime
		t.changes.objects = append(t.changes.objects, object.ID)
	}
	t.updateRewriteQueue(object)
}

// GetPackPurgeTime returns when a blob with dead bytes must be rewritten to meet Config.PurgeAge.
func (t *Table) GetPackPurgeTime(object *Object) statemachine.Time {
	return object.deadRowTime + statemachine.Time(t.config.PurgeAge/5*4)
}

func (t *Table) updateRewriteQueue(object *Object) {
	var dueTime statemachine.Time
	needsRewrite := object.referenceCount > 0 && object.HasDeadBytes
	if needsRewrite {
		dueTime = t.GetPackPurgeTime(object)
		// Most segments of a young pack are about to be merged, and copying them first would be wasted.
		if object.liveBytes*4 < object.size {
			dueTime = min(dueTime, object.createTime+4*t.config.GetIdleDelay())
		} else if object.liveBytes*2 < object.size {
			dueTime = min(dueTime, object.createTime+3*t.config.GetIdleDelay()+t.config.GetSmallIdleDelay())
		}
	}
	if needsRewrite == object.NeedsRewrite && dueTime == object.RewriteTime {
		return
	}
	if object.NeedsRewrite {
		t.rewriteQueue.Delete(object)
	}
	object.NeedsRewrite, object.RewriteTime = needsRewrite, dueTime
	if needsRewrite {
		t.rewriteQueue.ReplaceOrInsert(object)
	}
}
