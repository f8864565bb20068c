// Package feed records the changes of a shard's manifests and its deleted blobs, in the format of
// shardproto.FeedSegments.
package feed

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxFeedBytes holds about 100,000 changes. A reader that is further behind scans the shard.
const maxFeedBytes = 8 << 20

// Feed is the end of the feed. Only endPosition is stored, so a replica starts with no records.
type Feed struct {
	records       []byte
	endPosition   shardproto.FeedPosition
	isHeaderDirty bool
	config        *policy.Config
}

// New returns a feed at position 0.
func New(config *policy.Config) *Feed { return &Feed{config: config} }

// WriteHeader sets the feed's field of header, and reports whether it has changed since the previous call.
func (f *Feed) WriteHeader(header *checkpoint.Header) (isHeaderDirty bool) {
	header.FeedPosition = f.endPosition
	isHeaderDirty, f.isHeaderDirty = f.isHeaderDirty, false
	return isHeaderDirty
}

// LoadHeader restores the field that WriteHeader sets.
func (f *Feed) LoadHeader(header *checkpoint.Header) { f.endPosition = header.FeedPosition }

// extendFeed installs records, which is feed.records plus one record.
func (f *Feed) extendFeed(records []byte) {
	f.endPosition += shardproto.FeedPosition(len(records) - len(f.records))
	f.records = records[max(0, len(records)-maxFeedBytes):]
	f.isHeaderDirty = true
}

func AppendSegmentRecord(destination []byte, c *registry.Collection, added, removed []byte) []byte {
	destination = append(append(append(destination, shardproto.FeedSegments), c.ID[:]...), c.Stored.PartitionBits)
	return wire.AppendBytes(wire.AppendBytes(destination, added), removed)
}

// PublishChange reports an entry as removed only once no partition refers to its bytes. changed is the part of entries
// that replaces oldEntries. isShared reports that another collection refers to the bytes.
func (f *Feed) PublishChange(
	c *registry.Collection, oldEntries, changed, entries []manifest.Entry, isShared func(*manifest.Entry) bool,
) {
	var addedBuffer, removedBuffer [256]byte
	added, removed := addedBuffer[:0], removedBuffer[:0]
	for index := range changed {
		if !manifest.ContainsEntry(oldEntries, &changed[index]) {
			added = manifest.AppendEntry(added, &changed[index])
		}
	}
	type location struct {
		object   collection.ObjectID
		position uint64
	}
	isUnreferenced := map[location]bool{}
	for index := range oldEntries {
		if old := &oldEntries[index]; !manifest.ContainsEntry(changed, old) && !isShared(old) {
			isUnreferenced[location{old.Object, old.Position}] = true
		}
	}
	for index := range entries {
		delete(isUnreferenced, location{entries[index].Object, entries[index].Position})
	}
	for index := range oldEntries {
		if old := &oldEntries[index]; isUnreferenced[location{old.Object, old.Position}] {
			removed = manifest.AppendEntry(removed, old)
		}
	}
	if len(added)+len(removed) > 0 {
		f.extendFeed(AppendSegmentRecord(f.records, c, added, removed))
	}
}

func (f *Feed) PublishDeletedBlob(id collection.ObjectID) {
	f.extendFeed(
		wire.AppendUvarint(
			wire.AppendUvarint(append(f.records, shardproto.FeedDeletedBlob), uint64(id.Epoch)),
			uint64(id.Sequence),
		),
	)
}

// computeOrigin returns the position that readers see for the start of the feed. A rollback repeats byte counts with other
// records, so each restart of a majority moves the origin pseudorandomly below 2^62, and earlier positions get a gap.
func computeOrigin(restartTerm uint64) shardproto.FeedPosition {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return shardproto.FeedPosition(restartTerm * fibonacciMultiplier >> 2)
}

func (f *Feed) readFeed(position shardproto.FeedPosition, query *statemachine.Query) (shardproto.FeedReply, error) {
	endPosition := computeOrigin(query.Log.RestartTerm) + f.endPosition
	reply := shardproto.FeedReply{EndPosition: endPosition, MergeDelay: time.Duration(f.config.GetIdleDelay())}
	byteCount := endPosition - position
	if reply.HasGap = position > endPosition || byteCount > shardproto.FeedPosition(len(f.records)); !reply.HasGap {
		reply.Records = f.records[len(f.records)-int(byteCount):]
	}
	return reply, nil
}

// Register adds the handlers of f to table.
func (f *Feed) Register(table *dispatch.Table) {
	dispatch.AddRead(table, shardproto.ReadFeed, f.readFeed)
}
