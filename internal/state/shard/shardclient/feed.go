package shardclient

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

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

func DecodeFeed(shardID statemachine.ShardID, records []byte, visitor SegmentVisitor) error {
	var change SegmentChange
	for reader := wire.NewReader(records); reader.Len() > 0; {
		switch reader.ReadUint8() {
		case shardproto.FeedSegments:
			change.ID, change.PartitionBits = shardproto.ReadID(&reader), reader.ReadUint8()
			change.Added = manifest.ReadSegments(change.Added[:0], &reader)
			change.Removed = manifest.ReadSegments(change.Removed[:0], &reader)
			if reader.Err() == nil && change.PartitionBits <= manifest.MaxPartitionBits {
				visitor.VisitChange(&change)
				continue
			}
		case shardproto.FeedDeletedBlob:
			id := collection.ObjectID{
				Shard:    uint32(shardID),
				Epoch:    collection.FencingEpoch(reader.ReadUvarint()),
				Sequence: uint32(reader.ReadUvarint()),
			}
			if reader.Err() == nil {
				visitor.VisitDeletedBlob(id)
				continue
			}
		}
		return errcode.Errorf(
			errcode.Corruption,
			"segment feed of shard=%d: malformed record in %d bytes",
			shardID,
			len(records),
		)
	}
	return nil
}

// ReadSegmentFeed visits the records from position on, and returns the position after them. Position 0 is the
// creation of the shard. With errcode.Truncated the records are gone: call ScanSegments, and then continue from the
// returned position.
func (c *Client) ReadSegmentFeed(
	ctx context.Context,
	shardID statemachine.ShardID,
	position shardproto.FeedPosition,
	visitor SegmentVisitor,
) (shardproto.FeedPosition, error) {
	reply, err := shardproto.CallControl[shardproto.FeedReply](ctx, c.log.ReadBulk, shardID, shardproto.ReadFeed, position)
	if err == nil && visitor.SetMergeDelay != nil {
		visitor.SetMergeDelay(reply.MergeDelay)
	}
	if err != nil {
		return position, err
	}
	if reply.HasGap || DecodeFeed(shardID, reply.Records, visitor) != nil {
		err = errcode.Errorf(
			errcode.Truncated,
			"segment feed of shard=%d: position=%d is not readable, end_position=%d",
			shardID,
			position,
			reply.EndPosition,
		)
	}
	return reply.EndPosition, err
}

// ScanSegments reports every segment of a shard as added. It calls waitForPage before each page of up to 1,024
// collections. It returns the blobs that the shard has lent, whose segments other shards may list.
func (c *Client) ScanSegments(
	ctx context.Context,
	shardID statemachine.ShardID,
	waitForPage func(context.Context) error,
	visit func(*SegmentChange),
) (lentBlobs []collection.ObjectID, _ error) {
	var page shardproto.SegmentPage
	for !page.IsLast {
		err := waitForPage(ctx)
		if err == nil {
			page, err = shardproto.CallControl[shardproto.SegmentPage](
				ctx,
				c.log.ReadBulk,
				shardID,
				shardproto.ReadSegmentPage,
				page.LastID,
			)
		}
		if err == nil {
			err = DecodeFeed(
				shardID,
				page.Records,
				SegmentVisitor{VisitChange: visit, VisitDeletedBlob: func(collection.ObjectID) {}},
			)
		}
		if err != nil {
			return nil, err
		}
	}
	return page.LentBlobs, nil
}
