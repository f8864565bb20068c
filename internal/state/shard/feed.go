package shard

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// The segment feed lists every change of a shard's manifests, and every deleted blob, so that disk caches
// follow a shard without scanning it. It is a concatenation of records:
//
//	uint8 feedSegments, 16 bytes of collection ID, uint8 partition bits, then the added and the removed
//	      manifest entries, each list length-prefixed
//	uint8 feedDeletedBlob, uvarint epoch, uvarint sequence
const (
	feedSegments = iota + 1
	feedDeletedBlob
)

// maxFeedBytes holds about 100,000 changes. A reader that is further behind scans the shard.
const maxFeedBytes = 8 << 20

// FeedPosition is a byte position in a shard's segment feed. It is the same on every replica.
type FeedPosition uint64

// segmentFeed is the end of the feed. Only endPosition is stored, so a replica starts with no records.
type segmentFeed struct {
	records     []byte
	endPosition FeedPosition
	changes     *changeSet
}

// extendFeed installs records, which is feed.records plus one record.
func (f *segmentFeed) extendFeed(records []byte) {
	f.endPosition += FeedPosition(len(records) - len(f.records))
	f.records = records[max(0, len(records)-maxFeedBytes):]
	f.changes.isHeaderDirty = true
}

func appendSegmentRecord(destination []byte, c *collectionState, added, removed []byte) []byte {
	destination = append(append(append(destination, feedSegments), c.id[:]...), c.partitionBits)
	return wire.AppendBytes(wire.AppendBytes(destination, added), removed)
}

// publishChange reports an entry as removed only once no partition refers to its bytes. changed is the part of entries
// that replaces oldEntries.
func (f *segmentFeed) publishChange(c *collectionState, oldEntries, changed, entries []manifestEntry) {
	var addedBuffer, removedBuffer [256]byte
	added, removed := addedBuffer[:0], removedBuffer[:0]
	for index := range changed {
		if !containsEntry(oldEntries, &changed[index]) {
			added = appendEntry(added, &changed[index])
		}
	}
	type location struct {
		object   collection.ObjectID
		position uint64
	}
	isUnreferenced := map[location]bool{}
	for index := range oldEntries {
		if old := &oldEntries[index]; !containsEntry(changed, old) {
			isUnreferenced[location{old.Object, old.Position}] = true
		}
	}
	for index := range entries {
		delete(isUnreferenced, location{entries[index].Object, entries[index].Position})
	}
	for index := range oldEntries {
		if old := &oldEntries[index]; isUnreferenced[location{old.Object, old.Position}] {
			removed = appendEntry(removed, old)
		}
	}
	if len(added)+len(removed) > 0 {
		f.extendFeed(appendSegmentRecord(f.records, c, added, removed))
	}
}

func (f *segmentFeed) publishDeletedBlob(id collection.ObjectID) {
	f.extendFeed(wire.AppendUvarint(wire.AppendUvarint(append(f.records, feedDeletedBlob), uint64(id.Epoch)), uint64(id.Sequence)))
}

type feedReply struct {
	Records     []byte
	EndPosition FeedPosition
	HasGap      bool
	MergeDelay  time.Duration
}

func (m *machine) readFeed(position FeedPosition, _ *statemachine.Query) (feedReply, error) {
	reply := feedReply{EndPosition: m.feed.endPosition, MergeDelay: time.Duration(m.config.getIdleDelay())}
	byteCount := m.feed.endPosition - position
	if reply.HasGap = position > m.feed.endPosition || byteCount > FeedPosition(len(m.feed.records)); !reply.HasGap {
		reply.Records = m.feed.records[len(m.feed.records)-int(byteCount):]
	}
	return reply, nil
}

type segmentPage struct {
	Records []byte
	LastID  collection.ID
	IsLast  bool
}

func (r *registry) readSegmentPage(after collection.ID, _ *statemachine.Query) (segmentPage, error) {
	page, visitedCount := segmentPage{IsLast: true}, 0
	r.collections.ordered.AscendGreaterOrEqual(after, func(id collection.ID) bool {
		if c := r.findVisible(id); c != nil && id != after && c.compactedOffset > 0 {
			page.Records = appendSegmentRecord(page.Records, c, c.getEncodedEntries(), nil)
		}
		visitedCount++
		page.LastID, page.IsLast = id, visitedCount < maxPageLength
		return page.IsLast
	})
	return page, nil
}

// SegmentChange is one change of a collection's manifest.
type SegmentChange struct {
	ID             collection.ID
	PartitionBits  uint8
	Added, Removed []collection.Segment
}

// SegmentVisitor receives the records of the feed in order.
type SegmentVisitor struct {
	// VisitChange must not retain the change or its slices.
	VisitChange      func(*SegmentChange)
	VisitDeletedBlob func(collection.ObjectID)
	// SetMergeDelay, if not nil, is called first, with the usual time from a small collection's last flush to its merge.
	SetMergeDelay func(time.Duration)
}

func decodeFeed(shardID statemachine.ShardID, records []byte, visitor SegmentVisitor) error {
	var change SegmentChange
	for reader := wire.NewReader(records); reader.Len() > 0; {
		switch reader.ReadUint8() {
		case feedSegments:
			change.ID, change.PartitionBits = readID(&reader), reader.ReadUint8()
			change.Added, change.Removed = readSegments(change.Added[:0], &reader), readSegments(change.Removed[:0], &reader)
			if reader.Err() == nil && change.PartitionBits <= maxPartitionBits {
				visitor.VisitChange(&change)
				continue
			}
		case feedDeletedBlob:
			id := collection.ObjectID{Shard: uint32(shardID), Epoch: collection.FencingEpoch(reader.ReadUvarint()), Sequence: uint32(reader.ReadUvarint())}
			if reader.Err() == nil {
				visitor.VisitDeletedBlob(id)
				continue
			}
		}
		return errcode.Errorf(errcode.Corruption, "segment feed of shard=%d: malformed record in %d bytes", shardID, len(records))
	}
	return nil
}

// ReadSegmentFeed visits the records from position on, and returns the position after them. Position 0 is the
// creation of the shard. With errcode.Truncated the records are gone: call ScanSegments, and then continue from the
// returned position.
func (c *Client) ReadSegmentFeed(ctx context.Context, shardID statemachine.ShardID, position FeedPosition, visitor SegmentVisitor) (FeedPosition, error) {
	reply, err := callControl[feedReply](ctx, c.log.ReadBulk, shardID, readFeed, position)
	if err == nil && visitor.SetMergeDelay != nil {
		visitor.SetMergeDelay(reply.MergeDelay)
	}
	if err != nil {
		return position, err
	}
	if reply.HasGap || decodeFeed(shardID, reply.Records, visitor) != nil {
		err = errcode.Errorf(errcode.Truncated, "segment feed of shard=%d: position=%d is not readable, end_position=%d", shardID, position, reply.EndPosition)
	}
	return reply.EndPosition, err
}

// ScanSegments reports every segment of a shard as added. It calls waitForPage before each page of up to 1,024 collections.
func (c *Client) ScanSegments(ctx context.Context, shardID statemachine.ShardID, waitForPage func(context.Context) error, visit func(*SegmentChange)) error {
	for page := (segmentPage{}); !page.IsLast; {
		err := waitForPage(ctx)
		if err == nil {
			page, err = callControl[segmentPage](ctx, c.log.ReadBulk, shardID, readSegmentPage, page.LastID)
		}
		if err == nil {
			err = decodeFeed(shardID, page.Records, SegmentVisitor{VisitChange: visit, VisitDeletedBlob: func(collection.ObjectID) {}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
