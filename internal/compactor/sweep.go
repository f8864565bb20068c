package compactor

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	sweepPageLength = 1000
	// sweepPassIntervals is the pause between two passes, in units of Config.SweepInterval.
	sweepPassIntervals = 30
)

// sweepOrphans finds uploads that arrived after their revoked job's prefix was deleted. It only reports
// what it lists: the shard decides whether a blob is an orphan.
func (c *Compactor) sweepOrphans(ctx context.Context) {
	startAfter := ""
	for delay := c.config.SweepInterval; clock.SleepFor(ctx, delay); {
		delay = c.config.SweepInterval
		nextKey, err := c.sweepPage(ctx, startAfter)
		if err != nil {
			// A shard without a leader must not stop the sweep of the others. The next pass repeats the page.
			c.config.Logger.Debug("sweep failed", "start_after", startAfter, "error", err)
		}
		if startAfter = nextKey; nextKey == "" {
			delay = time.Duration(sweepPassIntervals) * c.config.SweepInterval
		}
	}
}

// sweepPage returns the key to continue after, which is empty at the end of the listing.
func (c *Compactor) sweepPage(ctx context.Context, startAfter string) (nextKey string, err error) {
	listed, err := c.config.Store.ListObjects(ctx, collection.SegmentKeyPrefix, startAfter, sweepPageLength)
	if err != nil {
		return startAfter, err
	}
	if len(listed) == sweepPageLength {
		nextKey = listed[len(listed)-1].Key
	}
	objectsByShard := make([][]collection.ObjectID, c.shards.GetShardCount()+1)
	var previous collection.ObjectID
	for _, object := range listed {
		if id, isBlob := parseObjectKey(object.Key); isBlob && id != previous && id.Shard > 0 && int(id.Shard) < len(objectsByShard) {
			objectsByShard[id.Shard], previous = append(objectsByShard[id.Shard], id), id
		}
	}
	for shardID, objects := range objectsByShard {
		if len(objects) > 0 {
			orphanCount, queueError := c.shards.QueueOrphans(ctx, statemachine.ShardID(shardID), objects)
			c.metrics.orphans.Add(float64(orphanCount))
			if queueError != nil {
				err = queueError
			}
		}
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
