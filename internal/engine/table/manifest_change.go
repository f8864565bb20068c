package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// manifestChange is prepared from the version base without blocking the writer, and then installed in
// the newest version at a cost that follows the writes in between.
type manifestChange struct {
	segmentLoad
	config          *Config
	base            *version
	chain           segmentChain
	manifestVersion collection.ManifestVersion
	// offset is the offset before which the dead sets of parts have every removal.
	offset collection.Offset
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
			c.parts[partIndex], shadowedUntil[partIndex] = reused.forkPart(), c.base.offset
		}
	}
	isCopied := c.isCopiedToMemtable()
	err := c.loadSegments(ctx, c.config, func(ctx context.Context, s *openSegment) (err error) {
		if s.isShared = s.file != nil && s.HasRowsOutside(c.config.Hashes); shouldPrefetch {
			err = s.Prefetch(ctx)
		}
		if err == nil && !isCopied && !c.config.IsLookupOnly && s.GetRowCount() > 0 {
			err = s.prepareSearch(ctx, c.chain.rowCount >= minLargeTableRowCount)
		}
		for _, earlier := range c.base.getSegmentParts() {
			if err == nil && s.file != nil {
				err = s.PreloadFields(ctx, earlier.segment.Indexed)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	for partIndex := range c.parts {
		c.parts[partIndex].removeShadowedRows(c.parts[partIndex+1:], c.config.Hashes, shadowedUntil[partIndex])
	}
	c.offset = c.chain.indexedOffset
	return nil
}

// catchUp brings the dead sets of the parts to the offset of v.
func (c *manifestChange) catchUp(v *version) {
	if v.offset <= c.offset {
		return
	}
	for partIndex := range c.parts {
		p := &c.parts[partIndex]
		if reused := v.findSegmentPart(&p.segment.entry); reused != nil && reused.segment == p.segment {
			*p = reused.forkPart()
		} else {
			p.removeRewrittenRows(v, c.offset, c.config.HistoryDuration > 0)
		}
	}
	c.offset = v.offset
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
			for row := range p.segment.IterateShadowedRows(newer.Indexed, hashes) {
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
	// Each round covers the writes made during the previous one, so that few remain for the locked round.
	const unlockedRoundCount = 3
	for range unlockedRoundCount {
		if v := t.current.Load(); v != nil {
			change.catchUp(v)
		}
	}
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
		change.catchUp(current)
		next.replaceSegments(change.parts, indexedOffset)
		if err := next.rebindDeferredValues(); err != nil {
			return err
		}
	}
	t.retainForLeases(current, next.historyOffset)
	retainSegments(next.getSegmentParts())
	unpublished := next
	defer func() { releaseSegments(unpublished.getSegmentParts()) }()
	if err := t.publishVersion(current, next); err != nil {
		return err
	}
	unpublished = current
	for _, p := range current.getSegmentParts() {
		if next.findSegmentPart(&p.segment.entry) == nil {
			p.segment.markObsolete()
		}
	}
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
		v.parts = []part{{memtable: newMemtable(index.NewSet(space, v.dimension), rowCount)}}
	}
	for partIndex := range segmentParts {
		p := &segmentParts[partIndex]
		for row := range uint32(p.rowCount) {
			if !p.dead.containsRow(row) {
				stored := p.segment.GetRecord(row)
				v.appendRow(space, &stored, &inheritance{}, p.getInsertionOffset(row), p.getWriteOffset(row))
			}
		}
	}
}

// replaceSegments installs segmentParts, which end at indexedOffset, and removes the memtable rows that they cover.
func (v *version) replaceSegments(segmentParts []part, indexedOffset collection.Offset) {
	parts := slices.Clone(segmentParts)
	for _, p := range v.getMemtableParts() {
		if p.memtable.countRowsBefore(indexedOffset) < p.rowCount {
			p.removeRowsBefore(indexedOffset)
			parts = append(parts, p)
		}
	}
	v.parts, v.segmentCount = parts, len(segmentParts)
}
