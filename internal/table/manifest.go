package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/index"
	"github.com/nerola/logvec/internal/segment"
)

// segmentChain is the segments of one hash range, which cover [0, endOffset) in order.
type segmentChain struct {
	indexed, deltas []collection.Segment
	// indexedOffset is the end of the indexed segments.
	indexedOffset, endOffset collection.Offset
	// fitsMemtable is set if the indexed segments are small enough to be copied into one memtable, after
	// which the table needs no later manifest.
	fitsMemtable bool
}

// selectChain returns the segments that overlap config.Hashes, after checking the invariant of a manifest.
func selectChain(segments []collection.Segment, config *Config) (segmentChain, error) {
	chain, hashes, rowCount := segmentChain{fitsMemtable: true}, config.Hashes, 0
	for _, entry := range segments {
		switch {
		case !entry.Hashes.OverlapsRange(hashes):
			continue
		case !entry.Hashes.ContainsRange(hashes):
			return segmentChain{}, errcode.Errorf(errcode.Unavailable, "partition was split: table hashes=%+v, segment hashes=%+v", hashes, entry.Hashes)
		case entry.Offsets.Start == chain.endOffset && entry.Kind == collection.SegmentDelta:
			chain.deltas = append(chain.deltas, entry)
		case entry.Offsets.Start == chain.endOffset && entry.Kind == collection.SegmentIndexed && len(chain.deltas) == 0:
			chain.indexed, chain.indexedOffset = append(chain.indexed, entry), entry.Offsets.End
			rowCount += int(entry.RowCount)
			chain.fitsMemtable = chain.fitsMemtable && config.isReadWhole(&entry) && rowCount < index.MinIndexedRowCount
		default:
			return segmentChain{}, errcode.Errorf(errcode.Corruption, "segment kind=%d offsets=%v cannot follow end_offset=%d with delta_count=%d",
				entry.Kind, entry.Offsets, chain.endOffset, len(chain.deltas))
		}
		chain.endOffset = entry.Offsets.End
	}
	return chain, nil
}

// needsSegments reports whether v should replace its parts with the indexed segments of chain.
func (v *version) needsSegments(chain *segmentChain) bool {
	switch {
	case v.offset < chain.indexedOffset:
		return true
	case v.segmentCount == 0:
		return !chain.fitsMemtable && v.deletionLogOffset <= chain.indexedOffset
	default:
		return !slices.EqualFunc(v.getSegmentParts(), chain.indexed, func(p part, entry collection.Segment) bool { return p.segment.holdsEntry(&entry) })
	}
}

// NeedsManifest reports whether ApplyManifest would free memory or replace segments. It is false for a
// small table, which holds all rows in memory.
func (t *Table) NeedsManifest(manifest *collection.Manifest) bool {
	v := t.current.Load()
	if v == nil || manifest.Version < v.manifestVersion {
		return false
	}
	chain, err := selectChain(manifest.Segments, &t.config)
	return err != nil || ((v.segmentCount > 0 || !chain.fitsMemtable) && v.needsSegments(&chain))
}

// ApplyManifest moves the table to a newer manifest while reads and ApplyBatches continue. It fetches
// only new segments, and keeps the rows written after them. Afterwards GetOffset is at least
// manifest.CompactedOffset. An older manifest is ignored.
func (t *Table) ApplyManifest(ctx context.Context, manifest *collection.Manifest) error {
	return t.applyManifest(ctx, manifest, false)
}

// PrefetchAndApplyManifest is ApplyManifest that first downloads the new segments whole, so that no
// read waits for the object store after the change.
func (t *Table) PrefetchAndApplyManifest(ctx context.Context, manifest *collection.Manifest) error {
	return t.applyManifest(ctx, manifest, true)
}

func (t *Table) applyManifest(ctx context.Context, manifest *collection.Manifest, shouldPrefetch bool) error {
	chain, err := selectChain(manifest.Segments, &t.config)
	if err != nil {
		return err
	}
	if chain.endOffset != manifest.CompactedOffset {
		return errcode.Errorf(errcode.Corruption, "manifest version=%d: segments end at offset=%d, expected compacted_offset=%d",
			manifest.Version, chain.endOffset, manifest.CompactedOffset)
	}
	base, err := t.acquireVersion()
	if err != nil {
		return err
	}
	defer releaseSegments(base.getSegmentParts())
	if manifest.Version < base.manifestVersion {
		return nil
	}
	change := manifestChange{config: &t.config, base: base, chain: chain, manifestVersion: manifest.Version}
	defer func() { releaseSegments(change.parts) }()
	if err := change.prepareChange(ctx, shouldPrefetch); err != nil {
		return err
	}
	if len(change.parts) > 0 {
		if err := t.installSegments(ctx, &change); err != nil {
			return err
		}
	}
	for deltaIndex, batches := range change.deltaBatches {
		if err := t.ApplyBatches(ctx, change.deltas[deltaIndex].Offsets.Start, batches); err != nil {
			return err
		}
	}
	return nil
}

// manifestChange is prepared from the version base without blocking the writer, and then installed in
// the newest version at a cost that follows the writes in between.
type manifestChange struct {
	segmentLoad
	config          *Config
	base            *version
	chain           segmentChain
	manifestVersion collection.ManifestVersion
}

func (c *manifestChange) prepareChange(ctx context.Context, shouldPrefetch bool) error {
	c.deltas = c.chain.deltas
	for len(c.deltas) > 0 && c.deltas[0].Offsets.End <= c.base.offset {
		c.deltas = c.deltas[1:]
	}
	if c.base.needsSegments(&c.chain) {
		c.indexed, c.parts = c.chain.indexed, make([]part, len(c.chain.indexed))
	}
	// shadowedUntil is, per part, the offset before which its dead set already has every removal.
	shadowedUntil := make([]collection.Offset, len(c.parts))
	for partIndex := range c.parts {
		if reused := c.base.findSegmentPart(&c.indexed[partIndex]); reused != nil && reused.segment.retainReference() {
			c.parts[partIndex], shadowedUntil[partIndex] = *reused, c.base.offset
			c.parts[partIndex].dead.markShared()
			c.parts[partIndex].history = slices.Clip(reused.history)
		}
	}
	isCopied := c.isCopiedToMemtable()
	err := c.loadSegments(ctx, c.config, func(ctx context.Context, s *openSegment) (err error) {
		if shouldPrefetch {
			err = s.Prefetch(ctx)
		}
		if err == nil && !isCopied && s.GetRowCount() > 0 {
			s.vectors, s.vectorMemoryBytes, err = s.OpenVectors(ctx)
		}
		return err
	})
	if err != nil {
		return err
	}
	for partIndex := range c.parts {
		p := &c.parts[partIndex]
		p.removeShadowedRows(c.parts[partIndex+1:], c.config.Hashes, shadowedUntil[partIndex])
		if shadowedUntil[partIndex] == 0 {
			p.removeRewrittenRows(c.base, c.chain.indexedOffset, c.config.HistoryDuration > 0)
		}
	}
	return nil
}

func (c *manifestChange) isCopiedToMemtable() bool {
	return c.base.segmentCount == 0 && c.chain.fitsMemtable
}

func (v *version) findSegmentPart(entry *collection.Segment) *part {
	for partIndex := range v.getSegmentParts() {
		if v.parts[partIndex].segment.holdsEntry(entry) {
			return &v.parts[partIndex]
		}
	}
	return nil
}

// removeShadowedRows removes the rows of a segment that are outside hashes or that newer segments shadow.
// The removals before the offset shadowedUntil, if it is not 0, have been made.
func (p *part) removeShadowedRows(newerParts []part, hashes collection.HashRange, shadowedUntil collection.Offset) {
	if shadowedUntil == 0 {
		for row := range p.segment.IterateRowsOutside(hashes) {
			p.dead.addRow(row)
		}
	}
	for partIndex := range newerParts {
		if newer := newerParts[partIndex].segment; newer.entry.Offsets.End > shadowedUntil {
			for row := range p.segment.IterateShadowedRows(newer.Indexed) {
				p.dead.addRow(row)
			}
		}
	}
}

// removeRewrittenRows removes the rows of a segment whose ID v wrote or deleted at or after startOffset.
func (p *part) removeRewrittenRows(v *version, startOffset collection.Offset, keepsHistory bool) {
	var removals []rowRemoval
	collectRemoval := func(offset collection.Offset, id []byte) {
		if row, isFound := p.segment.FindRow(collection.HashRecordID(id), id); isFound {
			removals = append(removals, rowRemoval{offset, row})
		}
	}
	for _, written := range v.getMemtableParts() {
		for row := written.memtable.countRowsBefore(startOffset); row < written.rowCount; row++ {
			collectRemoval(written.memtable.rows[row].writeOffset, written.getValue(uint32(row), segment.ColumnID))
		}
	}
	for offset, id := range v.iterateDeletions(startOffset) {
		collectRemoval(offset, id)
	}
	slices.SortFunc(removals, func(left, right rowRemoval) int { return cmp.Compare(left.offset, right.offset) })
	for _, removal := range removals {
		p.removeRow(removal.row, removal.offset, keepsHistory)
	}
}

// installSegments replaces the segments of the newest version with those of change.
func (t *Table) installSegments(ctx context.Context, change *manifestChange) error {
	current, err := t.lockWriter(ctx)
	if err != nil {
		return err
	}
	defer t.unlockWriter(current)
	indexedOffset, isCopied := change.chain.indexedOffset, change.isCopiedToMemtable()
	if current.manifestVersion > change.manifestVersion || current.deletionLogOffset > indexedOffset || (isCopied && current.offset >= indexedOffset) {
		return nil // The table has passed indexedOffset by other means.
	}
	next := current.cloneVersion()
	if err := next.adoptSegments(change.config.Space, change.parts); err != nil {
		return err
	}
	next.manifestVersion, next.offset = change.manifestVersion, max(next.offset, indexedOffset)
	next.historyOffset = max(next.historyOffset, indexedOffset)
	next.deletionLog, next.deletionLogOffset = next.getDeletionLogFrom(indexedOffset), indexedOffset
	if isCopied {
		next.copySegmentsToMemtable(change.config.Space, change.parts)
	} else {
		next.replaceSegments(change)
	}
	retainSegments(next.getSegmentParts())
	if err := t.publishVersion(current, next); err != nil {
		releaseSegments(next.getSegmentParts())
		return err
	}
	releaseSegments(current.getSegmentParts())
	return nil
}

// adoptSegments checks that the segments of parts have the space and the dimension of the table.
func (v *version) adoptSegments(space collection.Space, parts []part) error {
	for partIndex := range parts {
		s := parts[partIndex].segment
		if s.GetSpace() != space {
			return wrapLoadError(&s.entry, errcode.Errorf(errcode.Corruption, "segment has space=%d, expected %d", s.GetSpace(), space))
		}
		if s.GetDimension() != 0 {
			if err := v.adoptDimension(s.GetDimension()); err != nil {
				return wrapLoadError(&s.entry, err)
			}
		}
	}
	return nil
}

// copySegmentsToMemtable replaces all parts with the live rows of small segments that end at v.offset.
func (v *version) copySegmentsToMemtable(space collection.Space, segmentParts []part) {
	v.parts, v.segmentCount = nil, 0
	if rowCount := (&version{parts: segmentParts}).getRowCount(); rowCount > 0 {
		v.parts = []part{{memtable: newMemtable(space, v.dimension, rowCount)}}
	}
	for partIndex := range segmentParts {
		p := &segmentParts[partIndex]
		for row := range uint32(p.rowCount) {
			if !p.dead.containsRow(row) {
				stored := p.getRecord(row, segment.AllColumns)
				v.appendRow(space, &stored, collection.HashRecordID(stored.ID), p.getInsertionOffset(row), v.offset-1)
			}
		}
	}
}

// replaceSegments installs the segments of change, and removes the memtable rows that they cover.
func (v *version) replaceSegments(change *manifestChange) {
	indexedOffset := change.chain.indexedOffset
	parts := slices.Clone(change.parts)
	for partIndex := range parts {
		parts[partIndex].removeRewrittenRows(v, max(indexedOffset, change.base.offset), change.config.HistoryDuration > 0)
	}
	for _, p := range v.getMemtableParts() {
		if p.memtable.countRowsBefore(indexedOffset) < p.rowCount {
			p.removeRowsBefore(indexedOffset)
			parts = append(parts, p)
		}
	}
	v.parts, v.segmentCount = parts, len(change.parts)
}
