package compactor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	sweepPageLength = 1000
	// sweepPassIntervals is the pause between two passes, in units of getSweepInterval.
	sweepPassIntervals = 30
	minSweepInterval   = 100 * time.Millisecond
)

// getSweepInterval limits the pause between two passes to a quarter of the purge age.
func (c *Compactor) getSweepInterval() time.Duration {
	if purgeAge := time.Duration(c.purgeAge.Load()); purgeAge > 0 {
		return min(c.config.SweepInterval, max(minSweepInterval, purgeAge/(4*sweepPassIntervals)))
	}
	return c.config.SweepInterval
}

// sweepOrphans finds uploads that arrived after their revoked job's prefix was deleted, and blobs whose deletion was
// skipped. It only reports what it lists: the shard decides whether a blob is an orphan.
func (c *Compactor) sweepOrphans(ctx context.Context) {
	for delay := c.config.SweepInterval; clock.SleepFor(ctx, delay); delay = sweepPassIntervals * c.getSweepInterval() {
		// A deletion shows the store whether versioning was enabled since the last one. No blob has this key.
		if err := c.config.Store.DeleteObject(ctx, collection.ObjectID{}.FormatKey()); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("sweep could not detect bucket versioning", "error", err)
		}
		for shardID, scope := range c.config.GetScopes() {
			if scope.Default == shardproto.Primary {
				c.sweepShard(ctx, shardID)
			}
		}
	}
}

// sweepShard stops at the first error, so that one shard cannot stop the sweep of the others.
func (c *Compactor) sweepShard(ctx context.Context, shardID statemachine.ShardID) {
	for startAfter := ""; ; {
		nextKey, err := c.sweepPage(ctx, shardID, startAfter)
		if err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("sweep failed", "shard", shardID, "start_after", startAfter, "error", err)
		}
		if startAfter = nextKey; err != nil || nextKey == "" || !clock.SleepFor(ctx, c.getSweepInterval()) {
			return
		}
	}
}

// sweepPage returns the key to continue after, which is empty at the end of the listing.
func (c *Compactor) sweepPage(ctx context.Context, shardID statemachine.ShardID, startAfter string) (nextKey string, err error) {
	listed, err := c.config.Store.ListObjects(objectstore.WithDeleteMarkers(ctx), collection.FormatShardPrefix(uint32(shardID)), startAfter, sweepPageLength)
	if err != nil {
		return "", err
	}
	if len(listed) == sweepPageLength {
		nextKey = listed[len(listed)-1].Key
	}
	var objects []collection.ObjectID
	for _, object := range listed {
		if id, isBlob := parseObjectKey(object.Key); isBlob {
			objects = append(objects, id)
		}
	}
	if len(objects) > 0 {
		var orphanCount int
		orphanCount, err = c.shards.QueueOrphans(ctx, shardID, slices.Compact(objects))
		c.metrics.orphans.Add(float64(orphanCount))
	}
	return nextKey, err
}

// parseObjectKey returns the blob that a part belongs to, and false for a key that no job wrote.
func parseObjectKey(key string) (collection.ObjectID, bool) {
	var id collection.ObjectID
	blobKey, _, _ := strings.Cut(key, ".")
	_, err := fmt.Sscanf(blobKey, collection.SegmentKeyPrefix+"%x/%x/%x", &id.Shard, &id.Epoch, &id.Sequence)
	return id, err == nil && id.FormatKey() == blobKey
}
