package compactor

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// outputChunkBytes are copied within a time slice.
const outputChunkBytes = 256 << 10

// outputBlob uploads a blob, and copies the segments that Config.ShouldCacheOutput selects to the disk cache.
type outputBlob struct {
	*objectstore.BlobWriter
	ctx       context.Context
	object    collection.ObjectID
	cacheCopy *blobcache.BlobCopy
}

// selectPacingClass exempts an urgent flush and that of a bulk load from the rate limit, because writers are waiting for them.
func (r *jobRun) selectPacingClass() overload.Class {
	// A limited compaction rate makes the jobs of a bulk load as small as 3,906 records.
	const minBulkRecordCount = 3500
	switch job := r.job; {
	case job.IsUrgent, r.isFirstSplit() && !r.config.Controller.IsStoreCongested(),
		job.Class == shardproto.ClassDrain && job.Inputs[0].Offsets.End-job.Inputs[0].Offsets.Start >= minBulkRecordCount:
		return overload.ClassUrgent
	case job.Class == shardproto.ClassFlush, job.Class == shardproto.ClassDrain:
		return overload.ClassFlush
	default:
		return overload.ClassMerge
	}
}

// isFirstSplit reports whether the job rewrites the unpartitioned segments of a young collection. Its partitions cannot
// spread over the query nodes until then.
func (r *jobRun) isFirstSplit() bool {
	const maxRecordCount = 1_000_000
	inputs := r.job.Inputs
	return r.job.Class == shardproto.ClassLargeMerge && inputs[0].Offsets.End <= maxRecordCount && len(segment.FindSharedObjects(inputs[0].Manifest.Segments)) > 0
}

func (r *jobRun) createOutputBlob(ctx context.Context, object collection.ObjectID) *outputBlob {
	writer := objectstore.NewBlobWriter(ctx, uploadObserver{r.config.Store, r}, object.FormatKey())
	if r.isStreaming {
		writer.LimitUploads(streamingUploadCount)
	}
	return &outputBlob{writer, ctx, object, r.config.Cache.NewBlobCopy(object)}
}

func (b *outputBlob) Write(data []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(data, outputChunkBytes) {
		_ = overload.YieldProcessor(b.ctx) // BlobWriter reports the end of ctx.
		b.cacheCopy.AppendBytes(chunk)
		if _, err := b.BlobWriter.Write(chunk); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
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
	if err := overload.YieldProcessor(ctx); err != nil {
		return collection.Segment{}, err
	}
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
