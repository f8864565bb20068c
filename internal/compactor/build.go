package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// maxSplitConcurrency bounds the partitions that one merge job builds at once, each with about 0.2 GB of memory.
const maxSplitConcurrency = 4

// packTaskTimeout fails a merge that shares its job. The shard repeats it in ever smaller jobs, and finally alone.
const packTaskTimeout = 5 * time.Second

// segmentPlan is one output segment of a task.
type segmentPlan struct {
	input      *shardclient.Input
	inputIndex int
	hashes     collection.HashRange
	// earlierBatches is the log between the compacted offset and the start of a flush.
	earlierBatches [][]byte
	// indexedBatches is nil, or the index of input.Batches.
	indexedBatches []record.IndexedBatch
	job            *shardclient.Job
}

// segmentCaches are the caches of a table.Compaction. Each may be nil.
type segmentCaches struct {
	lookups, inputs *table.SegmentCache
	trials          *index.TrialHistory
}

// getTrialHistory starts over when it has maxTrialHistories collections.
func (c *Compactor) getTrialHistory(id collection.ID) *index.TrialHistory {
	const maxTrialHistories = 4096
	c.trialMutex.Lock()
	defer c.trialMutex.Unlock()
	if c.trials == nil || len(c.trials) == maxTrialHistories {
		c.trials = map[collection.ID]*index.TrialHistory{}
	}
	if c.trials[id] == nil {
		c.trials[id] = &index.TrialHistory{}
	}
	return c.trials[id]
}

// planSegments returns one segment per partition of each task that can run. A task has several partitions
// if it is an indexed flush, or if the collection split after it was planned.
func (r *jobRun) planSegments() []segmentPlan {
	var plans []segmentPlan
	var indexedBatches []record.IndexedBatch
	if r.ownRange != nil {
		indexedBatches = r.ownRange.batches
	}
	for inputIndex := range r.job.Inputs {
		input := &r.job.Inputs[inputIndex]
		switch {
		case input.Err != nil:
		case input.Kind == shardproto.TaskFlushDelta || input.Kind == shardproto.TaskCopy:
			plans = append(plans, segmentPlan{input: input, inputIndex: inputIndex, hashes: input.Hashes})
		default:
			extraBits := input.Manifest.PartitionBits - input.Hashes.Bits
			for index := range uint32(1) << extraBits {
				hashes := collection.HashRange{Prefix: input.Hashes.Prefix<<extraBits + index, Bits: input.Manifest.PartitionBits}
				plans = append(plans, segmentPlan{input, inputIndex, hashes, r.earlierBatches, indexedBatches, r.job})
			}
		}
	}
	return plans
}

// selectSegments returns the partition's segments from the oldest through the last that the output
// replaces, and the index of the first that it replaces.
func (p *segmentPlan) selectSegments() (segments []collection.Segment, firstReplaced int) {
	input := p.input
	segments = slices.DeleteFunc(input.Manifest.SelectSegments(p.hashes), func(entry collection.Segment) bool {
		return entry.Offsets.End > input.Offsets.End
	})
	replacesDeltas := input.Kind == shardproto.TaskFlushIndexed && input.Offsets.Start == input.Manifest.CompactedOffset
	for index, entry := range segments {
		if entry.Offsets.Start >= input.Offsets.Start || (replacesDeltas && entry.Kind == collection.SegmentDelta) {
			return segments, index
		}
	}
	return segments, len(segments)
}

// sumInputBytes returns the size of a large merge's inputs, which all of its partitions share.
func (r *jobRun) sumInputBytes() (sizeBytes int64) {
	if plans := r.planSegments(); len(plans) > 0 {
		segments, firstReplaced := plans[0].selectSegments()
		for _, entry := range segments[firstReplaced:] {
			sizeBytes += int64(entry.Length)
		}
	}
	return sizeBytes
}

// computeChecksumSalt returns a hash of what identifies the output among all segments of the cluster.
func (p *segmentPlan) computeChecksumSalt() uint32 {
	identity := [...]uint64{uint64(p.job.Shard), uint64(p.job.Epoch), uint64(p.inputIndex), uint64(p.hashes.Prefix)}
	return uint32(xxhash.Sum64(wire.CastToBytes(identity[:])))
}

// writeSegment returns an entry without Object and Position.
func (p *segmentPlan) writeSegment(ctx context.Context, fetcher table.Fetcher, caches segmentCaches, output io.Writer) (entry collection.Segment, err error) {
	defer panics.Recover(&err)
	input := p.input
	segments, firstReplaced := p.selectSegments()
	replaced := segments[firstReplaced:]
	startOffset := input.Offsets.Start
	if len(replaced) > 0 {
		startOffset = replaced[0].Offsets.Start
	} else if !input.IsFlush() {
		return entry, errcode.Errorf(errcode.Internal, "collection_id=%s has no segment in offsets=%v", input.ID, input.Offsets)
	}
	switch input.Kind {
	case shardproto.TaskFlushDelta:
		entry, err = segment.WriteDelta(output, startOffset, input.Batches)
	case shardproto.TaskFlushIndexed, shardproto.TaskMerge:
		entry, err = table.Compact(ctx, &table.Compaction{
			Config:   table.Config{Space: input.Space, Dimension: input.Dimension, Hashes: p.hashes, Fetcher: fetcher},
			Segments: segments, EarlierBatches: p.earlierBatches, Batches: input.Batches, IndexedBatches: p.indexedBatches,
			BatchOffset: input.Manifest.CompactedOffset, StartOffset: startOffset, Cache: caches.lookups, InputCache: caches.inputs, Trials: caches.trials,
			ClusterVersion: p.job.ClusterVersion, ChecksumSalt: p.computeChecksumSalt(), RetainedOffset: input.RetainedOffset,
			IndexesText: input.IndexesText,
		}, output)
	case shardproto.TaskConcatenate:
		entry, err = concatenateDeltas(ctx, fetcher, replaced, p.hashes, output)
	case shardproto.TaskCopy:
		var data []byte
		entry = replaced[0]
		if data, err = readSegment(ctx, fetcher, &entry); err == nil {
			_, err = output.Write(data)
		}
	default:
		err = errcode.Errorf(errcode.Internal, "unknown task kind=%d", input.Kind)
	}
	if err != nil {
		return entry, fmt.Errorf("write segment: collection_id=%s kind=%d offsets=%v: %w", input.ID, input.Kind, input.Offsets, err)
	}
	entry.Hashes = p.hashes
	return entry, nil
}

func readSegment(ctx context.Context, fetcher table.Fetcher, entry *collection.Segment) ([]byte, error) {
	return fetcher.ReadRange(ctx, entry.Object, int64(entry.Position), int64(entry.Length),
		func(data []byte) error { return segment.Verify(entry, data) })
}

func concatenateDeltas(
	ctx context.Context, fetcher table.Fetcher, deltas []collection.Segment, hashes collection.HashRange, output io.Writer,
) (collection.Segment, error) {
	var joined []byte
	for index := range deltas {
		data, err := readSegment(ctx, fetcher, &deltas[index])
		if err == nil {
			data, err = segment.ReadDelta(&deltas[index], data)
		}
		if err == nil {
			joined, err = record.FilterBatches(joined, data, hashes)
		}
		if err != nil {
			return collection.Segment{}, err
		}
	}
	return segment.WriteDelta(output, deltas[0].Offsets.Start, joined)
}

func (r *jobRun) groupByCacheOwner(plans []segmentPlan) []segmentPlan {
	if r.config.GetCacheOwner != nil {
		owners := make([]string, len(r.job.Inputs))
		for index := range owners {
			owners[index] = r.config.GetCacheOwner(r.job.Inputs[index].ID)
		}
		slices.SortStableFunc(plans, func(left, right segmentPlan) int {
			return cmp.Compare(owners[left.inputIndex], owners[right.inputIndex])
		})
	}
	return plans
}

// writePack writes all segments into one blob. A task that fails has no output, and does not affect the others.
func (r *jobRun) writePack(ctx context.Context, fetcher table.Fetcher) error {
	ctx, object := overload.WithTimeSlice(ctx), r.getObjectID(0)
	pack := r.createOutputBlob(ctx, object)
	for _, plan := range r.groupByCacheOwner(r.planSegments()) {
		if plan.input.Err != nil || ctx.Err() != nil {
			continue
		}
		entry, err := r.buildPackSegment(ctx, &plan, fetcher, pack)
		segments := &r.output.Segments[plan.inputIndex]
		if *segments = append(*segments, entry); err != nil {
			*segments, plan.input.Err = nil, err
		}
	}
	if pack.GetSize() > 0 {
		r.output.BlobSizes = []uint64{uint64(pack.GetSize())}
	}
	if err := pack.Close(); err != nil {
		return fmt.Errorf("upload pack: key=%s: %w", object.FormatKey(), err)
	}
	r.logTaskFailures()
	return nil
}

// buildPackSegment keeps one collection from delaying the others of its pack.
func (r *jobRun) buildPackSegment(ctx context.Context, plan *segmentPlan, fetcher table.Fetcher, pack *outputBlob) (collection.Segment, error) {
	if r.job.Class == shardproto.ClassFlush {
		// Only a logged filter makes a first flush cost more than its size.
		if plan.input.Kind == shardproto.TaskFlushIndexed && record.ContainsFilter(plan.input.Batches) {
			plan.input.Kind = shardproto.TaskFlushDelta
		}
		return r.buildSegment(ctx, plan, fetcher, segmentCaches{}, pack)
	}
	taskContext := ctx
	// The shard never separates the moves of one failing collection, so they get no timeout.
	hasOtherCollection := slices.ContainsFunc(r.job.Inputs, func(input shardclient.Input) bool { return input.ID != plan.input.ID })
	if hasOtherCollection || len(r.job.Inputs) > 1 && plan.input.Kind == shardproto.TaskMerge {
		var cancel context.CancelFunc
		taskContext, cancel = context.WithTimeout(ctx, packTaskTimeout)
		defer cancel()
	}
	entry, err := r.buildSegment(taskContext, plan, fetcher, segmentCaches{}, pack)
	return entry, cmp.Or(err, r.mergeLimit.WaitForBytes(ctx, int(entry.Length)))
}

// writeBlobs streams each segment into its own blob. Any failure fails the job, so that the
// revocation deletes partial uploads.
func (r *jobRun) writeBlobs(ctx context.Context, fetcher table.Fetcher) error {
	plans := r.planSegments()
	entries := make([]collection.Segment, len(plans))
	r.output.BlobSizes = make([]uint64, len(plans))
	group, ctx := errgroup.WithContext(ctx)
	// A segment also waits for its upload, so twice the cores keeps them busy.
	group.SetLimit(2 * r.config.Concurrency)
	caches := segmentCaches{lookups: &r.openSegments, trials: r.getTrialHistory(r.job.Inputs[0].ID)}
	if r.job.Class == shardproto.ClassLargeMerge && len(plans) > 1 && !r.exceedsCache {
		// After a split the partitions share their inputs, which are fetched and verified once.
		caches.inputs = new(table.SegmentCache)
		defer caches.inputs.Close()
		segments, firstReplaced := plans[0].selectSegments()
		caches.inputs.PreloadSegments(ctx, fetcher, slices.DeleteFunc(segments[firstReplaced:], func(entry collection.Segment) bool {
			return segment.IsSmall(&entry)
		}), segment.AllColumns)
		group.SetLimit(min(1+r.config.Concurrency/2, maxSplitConcurrency))
	}
	for sequence, plan := range plans {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			ctx, object := overload.WithTimeSlice(ctx), r.getObjectID(sequence)
			blob := r.createOutputBlob(ctx, object)
			entry, err := r.buildSegment(ctx, &plan, fetcher, caches, blob)
			entries[sequence], r.output.BlobSizes[sequence] = entry, uint64(blob.GetSize())
			return errors.Join(err, blob.Close())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for sequence, plan := range plans {
		r.output.Segments[plan.inputIndex] = append(r.output.Segments[plan.inputIndex], entries[sequence])
	}
	r.logTaskFailures()
	return nil
}

// logTaskFailures writes one line per job. A deleted collection is not a failure.
func (r *jobRun) logTaskFailures() {
	var firstError error
	failedCount := 0
	for index := range r.job.Inputs {
		if err := r.job.Inputs[index].Err; err != nil && errcode.GetCode(err) != errcode.Fenced {
			if failedCount++; firstError == nil {
				firstError = err
			}
		}
	}
	if failedCount > 0 {
		r.config.Logger.Warn("tasks failed", "shard", r.job.Shard, "epoch", r.job.Epoch, "failed_count", failedCount, "first_error", firstError)
	}
}
