package shard

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/feed"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// segmentSet holds the byte ranges that a reader of the feed takes to be live.
type segmentSet map[[2]uint64]bool

func (s segmentSet) applyChange(change *shardclient.SegmentChange) {
	for _, entry := range change.Added {
		s[[2]uint64{uint64(entry.Object.Epoch), entry.Position}] = true
	}
	for _, entry := range change.Removed {
		delete(s, [2]uint64{uint64(entry.Object.Epoch), entry.Position})
	}
}

func TestFeedAgreesWithAScanThroughMergesSplitsAndDeletions(t *testing.T) {
	runWithFixture(t, Config{PartitionRows: 100, DeletionDelay: NoDelay}, func(f *fixture) {
		var references []collection.Reference
		for number := range shardproto.MaxPageLength + 10 {
			references = append(references, f.createCollection(number+1, "a"))
			f.appendRecords(references[number], 1)
		}
		followed, position, deletedBlobCount := segmentSet{}, shardproto.FeedPosition(0), 0
		visitor := shardclient.SegmentVisitor{VisitChange: followed.applyChange, VisitDeletedBlob: func(collection.ObjectID) { deletedBlobCount++ }}
		for round := range 20 {
			f.appendRecords(references[0], 60)
			f.appendRecords(references[1+round%3], 1)
			f.expectCode(f.client.DeleteCollection(f.Context(), references[100+round].ID), errcode.OK)
			time.Sleep(3 * time.Minute)
			for class := range shardproto.ClassCount {
				if job := f.acquireJob(class); job != nil {
					f.commitJob(job)
				}
			}
			var err error
			position, err = f.client.ReadSegmentFeed(f.Context(), 1, position, visitor)
			f.expectCode(err, errcode.OK)
			scanned := segmentSet{}
			_, err = f.client.ScanSegments(f.Context(), 1, context.Context.Err, scanned.applyChange)
			f.expectCode(err, errcode.OK)
			if !maps.Equal(followed, scanned) {
				f.Fatalf("round=%d: the feed gives %d segments, and a scan %d", round, len(followed), len(scanned))
			}
		}
		if bits := f.readTail(shardproto.TailRequest{Reference: references[0], OmitBatches: true}).PartitionBits; bits == 0 || deletedBlobCount == 0 {
			f.Fatalf("partition_bits=%d deleted_blob_count=%d, expected both above 0", bits, deletedBlobCount)
		}

		// A restarted replica has the position, but not the records before it.
		f.cluster.Restart()
		_, err := f.client.ReadSegmentFeed(f.Context(), 1, position, visitor)
		f.expectCode(err, errcode.OK)
		_, err = f.client.ReadSegmentFeed(f.Context(), 1, 0, visitor)
		f.expectCode(err, errcode.Truncated)
	})
}

func TestFeedAndScanOmitTheRecycleBin(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		live, deleted := f.createCollection(1, "a"), f.createCollection(2, "a")
		f.flushRecords(live, 1)
		f.flushRecords(deleted, 1)
		f.appendRecords(deleted, 1)
		f.expectCode(f.client.HideCollection(f.Context(), shardproto.DeleteIntent{ID: deleted.ID}), errcode.OK)
		time.Sleep(time.Second)
		f.commitJob(f.requireJob(shardproto.ClassFlush))
		followed, scanned := segmentSet{}, segmentSet{}
		_, err := f.client.ReadSegmentFeed(f.Context(), 1, 0, shardclient.SegmentVisitor{VisitChange: followed.applyChange})
		f.expectCode(err, errcode.OK)
		_, err = f.client.ScanSegments(f.Context(), 1, context.Context.Err, scanned.applyChange)
		f.expectCode(err, errcode.OK)
		if len(followed) != 1 || !maps.Equal(followed, scanned) {
			f.Errorf("the feed gives segments=%v and a scan %v, expected only that of the live collection", followed, scanned)
		}
	})
}

func FuzzDecodeFeed(f *testing.F) {
	f.Add(feed.AppendSegmentRecord([]byte{shardproto.FeedDeletedBlob, 1, 2}, &registry.Collection{}, manifest.AppendEntry(nil, &manifest.Entry{}), nil))
	f.Fuzz(func(t *testing.T, records []byte) {
		_ = shardclient.DecodeFeed(1, records, shardclient.SegmentVisitor{VisitChange: func(change *shardclient.SegmentChange) {
			if change.PartitionBits > manifest.MaxPartitionBits {
				t.Errorf("partition_bits=%d was accepted", change.PartitionBits)
			}
		}, VisitDeletedBlob: func(collection.ObjectID) {}})
	})
}
