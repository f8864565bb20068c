package compactor

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// outputBlob uploads a blob, and copies the segments that Config.ShouldCacheOutput selects to the disk cache.
type outputBlob struct {
	*objectstore.BlobWriter
	object    collection.ObjectID
	cacheCopy *blobcache.BlobCopy
}

// withPacer exempts an urgent flush and that of a bulk load, because writers are waiting for them.
func (r *jobRun) withPacer(ctx context.Context) context.Context {
	// A limited compaction rate makes the jobs of a bulk load as small as 3,906 records.
	const minBulkRecordCount = 3500
	if !r.config.SharesMachine || r.job.IsUrgent || r.isFirstSplit() ||
		(r.job.Class == shardproto.ClassDrain && r.job.Inputs[0].Offsets.End-r.job.Inputs[0].Offsets.Start >= minBulkRecordCount) {
		return ctx
	}
	return objectstore.WithPacer(ctx, &r.transferPacer)
}

// isFirstSplit reports whether the job rewrites the unpartitioned segments of a young collection. Its partitions cannot
// spread over the query nodes until then.
func (r *jobRun) isFirstSplit() bool {
	const maxRecordCount = 1_000_000
	inputs := r.job.Inputs
	return r.job.Class == shardproto.ClassLargeMerge && inputs[0].Offsets.End <= maxRecordCount && len(segment.FindSharedObjects(inputs[0].Manifest.Segments)) > 0
}

func (r *jobRun) createOutputBlob(ctx context.Context, object collection.ObjectID) *outputBlob {
	return &outputBlob{objectstore.NewBlobWriter(r.withPacer(ctx), uploadObserver{r.config.Store, r}, object.FormatKey()), object, r.config.Cache.NewBlobCopy(object)}
}

func (b *outputBlob) Write(data []byte) (int, error) {
	b.cacheCopy.AppendBytes(data)
	return b.BlobWriter.Write(data)
}

func (b *outputBlob) Close() error {
	b.cacheCopy.Close()
	return b.BlobWriter.Close()
}

// shouldCacheSegment excludes the copy of an uncached segment, which would evict data in use for data that is not.
func (r *jobRun) shouldCacheSegment(plan *segmentPlan) bool {
	if r.config.ShouldCacheOutput == nil || plan.hashes.Bits > 0 || !r.config.ShouldCacheOutput(plan.input.ID) {
		return false
	}
	if plan.input.Kind != shardproto.TaskCopy {
		return true
	}
	segments, firstReplaced := plan.selectSegments()
	return slices.ContainsFunc(segments[firstReplaced:], r.isCached)
}

func (r *jobRun) isCached(entry collection.Segment) bool {
	return r.config.Cache.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length))
}

// buildSegment appends the segment of plan to output.
func (r *jobRun) buildSegment(ctx context.Context, plan *segmentPlan, fetcher table.Fetcher, caches segmentCaches, output *outputBlob) (collection.Segment, error) {
	position, shouldCache := output.GetSize(), r.shouldCacheSegment(plan)
	if shouldCache {
		output.cacheCopy.BeginSegment(position)
	}
	entry, err := r.writeSegmentWithinCapacity(ctx, plan, fetcher, caches, output)
	entry.Object, entry.Position = output.object, uint64(position)
	if err != nil {
		output.cacheCopy.DiscardSegment()
	} else if shouldCache {
		output.cacheCopy.EndSegment(segment.IsSmall(&entry))
		r.cachedMutex.Lock()
		r.cachedSegments = append(r.cachedSegments, entry)
		r.cachedMutex.Unlock()
	}
	return entry, err
}
