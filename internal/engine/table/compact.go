package table

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
	clusterversion "github.com/nerola/logvec/internal/platform/version"
)

// Compaction describes one indexed segment to write: an indexing flush, a merge, or one half of a split.
type Compaction struct {
	// Config gives the space, the dimension, the fetcher and the hash range of the output.
	Config Config
	// ClusterVersion is that of the collection's shard, and selects the format of the output.
	ClusterVersion clusterversion.Version
	// ChecksumSalt and IndexesText are those of segment.Contents.
	ChecksumSalt uint32
	IndexesText  bool
	// Segments are the manifest's entries from the oldest through the last input. Those that end at or
	// before StartOffset only resolve later operations, and the others are the inputs.
	Segments []collection.Segment
	// EarlierBatches and then Batches are the log records from BatchOffset, which is the end of Segments. Both
	// may be empty. EarlierBatches end at or before StartOffset, and need only the records that Batches affect.
	EarlierBatches [][]byte
	Batches        []byte
	BatchOffset    collection.Offset
	// IndexedBatches, if not nil, is the index of Batches. It saves parsing the records of other partitions.
	IndexedBatches []record.IndexedBatch
	// StartOffset is where the output begins: a batch boundary that is not inside an indexed segment.
	StartOffset collection.Offset
	// If StartOffset is 0, only the tombstones from RetainedOffset on are kept, or none if that is nil.
	RetainedOffset *collection.Offset
	// Cache holds the segments that only resolve operations. InputCache holds inputs that were preloaded with all
	// columns, for the partitions that share them after a split. Either may be nil.
	Cache, InputCache *SegmentCache
	// Trials is the collection's history of index builds, or nil.
	Trials *index.TrialHistory
}

// Compact streams an indexed segment to output. The caller sets Object and Position of the returned
// entry. A result without rows is still a segment, which keeps the offset range covered.
func Compact(ctx context.Context, compaction *Compaction, output io.Writer) (_ collection.Segment, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	config, startOffset := compaction.Config, compaction.StartOffset
	config.HistoryDuration = 0
	chain, err := selectChain(compaction.Segments, &config)
	if err != nil {
		return collection.Segment{}, err
	}
	load := segmentLoad{indexed: chain.indexed, deltas: chain.deltas}
	firstInput := len(chain.indexed)
	if startOffset < chain.indexedOffset {
		firstInput = slices.IndexFunc(chain.indexed, func(entry collection.Segment) bool { return entry.Offsets.Start == startOffset })
		if firstInput < 0 {
			return collection.Segment{}, errcode.Errorf(errcode.Internal, "compact: start_offset=%d is inside an indexed segment", startOffset)
		}
	}
	if len(chain.deltas) == 0 && len(compaction.Batches) == 0 {
		load.indexed, firstInput = chain.indexed[firstInput:], 0
	}
	load.parts = make([]part, len(load.indexed))
	defer releaseSegments(load.parts)
	load.lookupOnlyCount = firstInput
	for partIndex := range load.parts {
		cache := compaction.Cache
		if partIndex >= firstInput {
			cache = compaction.InputCache
		}
		if s := cache.acquireSegment(&load.indexed[partIndex]); s != nil {
			load.parts[partIndex] = part{segment: s, rowCount: s.GetRowCount()}
		}
	}
	if err := load.loadSegments(ctx, &config, func(ctx context.Context, s *openSegment) error {
		if s.entry.Offsets.Start < startOffset {
			compaction.Cache.addSegment(s)
			return nil
		}
		return s.FetchColumns(ctx, segment.AllColumns)
	}); err != nil {
		return collection.Segment{}, err
	}
	v, err := resolveCompaction(ctx, &config, compaction, &load, chain.indexedOffset)
	if err != nil {
		return collection.Segment{}, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	rows := &compactedRows{
		ctx: ctx, abort: abort, parts: v.parts[firstInput:], locations: v.collectRows(firstInput, startOffset),
	}
	tombstoneIDs, tombstoneOffsets := v.collectTombstones(firstInput, compaction)
	rows.tombstoneOffsets = tombstoneOffsets
	entry, err := segment.WriteIndexed(ctx, output, &segment.Contents{
		Space: config.Space, Dimension: v.dimension, Offsets: collection.OffsetRange{Start: startOffset, End: v.offset},
		IsPartition: config.Hashes.Bits > 0, Trials: compaction.Trials,
		Rows: rows, GetMetadata: rows.getMetadata,
		ClusterVersion: compaction.ClusterVersion, ChecksumSalt: compaction.ChecksumSalt, IndexesText: compaction.IndexesText,
		Tombstones: tombstoneIDs, GetWriteOffset: rows.getWriteOffset,
	})
	entry.Hashes = config.Hashes
	return entry, cmp.Or(context.Cause(ctx), err)
}

// resolveCompaction returns the unpublished version that results from the loaded segments and the batches.
func resolveCompaction(ctx context.Context, config *Config, compaction *Compaction, load *segmentLoad, indexedOffset collection.Offset) (*version, error) {
	v := &version{
		offset: indexedOffset, dimension: config.Dimension,
		parts: slices.Clone(load.parts), segmentCount: len(load.parts), isCompaction: true,
	}
	if err := v.adoptSegments(config.Space, v.parts); err != nil {
		return nil, err
	}
	// A lookup by ID stops at the newest segment that names the ID. Only a filter sees the shadowed rows of the others.
	firstScanned := load.lookupOnlyCount
	batchLists := slices.Concat(load.deltaBatches, compaction.EarlierBatches, [][]byte{compaction.Batches})
	if slices.ContainsFunc(batchLists, record.ContainsFilter) {
		firstScanned = 0
	}
	for partIndex := firstScanned; partIndex < len(v.parts); partIndex++ {
		v.parts[partIndex].removeShadowedRows(v.parts[partIndex+1:], config.Hashes, 0)
	}
	for _, batches := range load.deltaBatches {
		if err := v.applyAllGroups(ctx, config, batches); err != nil {
			return nil, err
		}
	}
	if len(compaction.Batches) > 0 && compaction.BatchOffset != v.offset {
		return nil, errcode.Errorf(errcode.Internal, "compact: batch_offset=%d, but segments end at offset=%d", compaction.BatchOffset, v.offset)
	}
	for _, batches := range compaction.EarlierBatches {
		if err := v.applyAllGroups(ctx, config, batches); err != nil {
			return nil, err
		}
	}
	if len(compaction.IndexedBatches) > 0 {
		config.indexedBatches = make(map[collection.Offset]*record.IndexedBatch, len(compaction.IndexedBatches))
		for index, offset := 0, v.offset; index < len(compaction.IndexedBatches); index++ {
			batch := &compaction.IndexedBatches[index]
			config.indexedBatches[offset], offset = batch, offset+batch.GetOffsetCount()
		}
	}
	if err := v.applyAllGroups(ctx, config, compaction.Batches); err != nil {
		return nil, err
	}
	if compaction.StartOffset > v.offset {
		return nil, errcode.Errorf(errcode.Internal, "compact: start_offset=%d is beyond end_offset=%d", compaction.StartOffset, v.offset)
	}
	return v, nil
}

func (v *version) applyAllGroups(ctx context.Context, config *Config, batches []byte) (err error) {
	for len(batches) > 0 && err == nil {
		if batches, err = v.applyGroup(ctx, config, batches); err == nil {
			v.reclaimLargeRows(config.Space)
			err = overload.YieldProcessor(ctx)
		}
	}
	return err
}

// collectRows returns the live rows of the parts from firstInput on that were written at or after startOffset.
func (v *version) collectRows(firstInput int, startOffset collection.Offset) []rowLocation {
	s := acquireScratch()
	defer s.releaseScratch()
	inputs := version{parts: v.parts[firstInput:]}
	rowCount := 0
	for partIndex := range inputs.parts {
		p := &inputs.parts[partIndex]
		s.selections = append(s.selections, rowSet{rowCount: p.rowCount})
		selection := &s.selections[partIndex]
		p.removeDeadRows(s, selection, v.offset)
		if p.memtable != nil && p.memtable.rows[0].writeOffset < startOffset {
			selection.removeRows(s, func(row uint32) bool { return p.memtable.rows[row].writeOffset < startOffset })
		}
		rowCount += selection.countRows()
	}
	cursors := inputs.openCursors(s, s.selections, collection.OffsetRange{})
	return appendMergedRows(make([]rowLocation, 0, rowCount), cursors, math.MaxInt)
}

// collectTombstones returns the deleted IDs that the output of compaction keeps, in ascending order, and the offset of
// each one's last deletion.
func (v *version) collectTombstones(firstInput int, compaction *Compaction) (ids [][]byte, offsets []collection.Offset) {
	startOffset, hashes := compaction.StartOffset, compaction.Config.Hashes
	if startOffset == 0 {
		if compaction.RetainedOffset == nil {
			return nil, nil
		}
		startOffset = *compaction.RetainedOffset
	}
	type deletion struct {
		id     []byte
		offset collection.Offset
	}
	var deletions []deletion
	addDeletion := func(offset collection.Offset, id []byte) {
		hash := collection.HashRecordID(id)
		if _, isLive := v.findLiveRow(hash, id, firstInput, len(v.parts)); !isLive && offset >= startOffset && hashes.ContainsHash(hash) {
			deletions = append(deletions, deletion{id, offset})
		}
	}
	for _, input := range v.getSegmentParts()[firstInput:] {
		row := uint32(input.rowCount)
		for id := range input.segment.IterateTombstones() {
			addDeletion(input.getWriteOffset(row), id)
			row++
		}
	}
	for offset, id := range v.iterateDeletions(startOffset) {
		addDeletion(offset, id)
	}
	slices.SortFunc(deletions, func(left, right deletion) int {
		return cmp.Or(bytes.Compare(left.id, right.id), cmp.Compare(right.offset, left.offset))
	})
	for index, deleted := range deletions {
		if index == 0 || !bytes.Equal(deleted.id, deletions[index-1].id) {
			ids, offsets = append(ids, deleted.id), append(offsets, deleted.offset)
		}
	}
	return ids, offsets
}
