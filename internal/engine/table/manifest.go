package table

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// segmentChain is the segments of one hash range, which cover [0, endOffset) in order.
type segmentChain struct {
	indexed, deltas []collection.Segment
	// indexedOffset is the end of the indexed segments.
	indexedOffset, endOffset collection.Offset
	// fitsMemtable is set if the indexed segments are small enough to be copied into one memtable, after
	// which the table needs no later manifest.
	fitsMemtable bool
	// isReadWhole is set if no indexed segment is large. Their rows fit a memtable if few of them are live.
	isReadWhole bool
	// rowCount is that of the indexed segments.
	rowCount int
}

// selectChain returns the segments that overlap config.Hashes, after checking the invariant of a manifest.
func selectChain(segments []collection.Segment, config *Config) (segmentChain, error) {
	chain, hashes := segmentChain{isReadWhole: true}, config.Hashes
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
			chain.rowCount += int(entry.RowCount)
			chain.isReadWhole = chain.isReadWhole && config.isReadWhole(&entry)
		default:
			return segmentChain{}, errcode.Errorf(errcode.Corruption, "segment kind=%d offsets=%v cannot follow end_offset=%d with delta_count=%d",
				entry.Kind, entry.Offsets, chain.endOffset, len(chain.deltas))
		}
		chain.endOffset = entry.Offsets.End
	}
	chain.fitsMemtable = chain.isReadWhole && chain.rowCount < index.MinIndexedRowCount && !config.KeepsDeletions
	return chain, nil
}

// needsSegments reports whether v should replace its parts with the indexed segments of chain.
func (v *version) needsSegments(chain *segmentChain) bool {
	switch {
	case v.offset < chain.indexedOffset:
		return true
	case v.segmentCount == 0:
		isSmall := chain.fitsMemtable || chain.isReadWhole && v.getRowCount() < index.MinIndexedRowCount
		return !isSmall && v.deletionLogOffset <= chain.indexedOffset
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

func (t *Table) applyManifest(ctx context.Context, manifest *collection.Manifest, shouldPrefetch bool) (err error) {
	defer t.closeAfterPageFault(&err)
	defer pagefault.Recover(pagefault.Enable(), &err)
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
	defer t.releaseVersion(base)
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

// PostponeMerges returns an equivalent of manifest in which the table's present segments stand for each merged
// segment that is not ready, and those merged segments. Any gapless chain of segments yields the same rows.
func (t *Table) PostponeMerges(manifest *collection.Manifest, isReady func(*collection.Segment) bool) (*collection.Manifest, []collection.Segment) {
	v := t.current.Load()
	if v == nil {
		return manifest, nil
	}
	equivalent, parts := *manifest, v.getSegmentParts()
	equivalent.Segments = nil
	var postponed []collection.Segment
	for _, entry := range manifest.SelectSegments(t.config.Hashes) {
		first := slices.IndexFunc(parts, func(p part) bool { return p.segment.entry.Offsets.Start == entry.Offsets.Start })
		last := slices.IndexFunc(parts, func(p part) bool { return p.segment.entry.Offsets.End == entry.Offsets.End })
		if first < 0 || last < 0 || parts[first].segment.holdsEntry(&entry) || !entry.Hashes.ContainsRange(t.config.Hashes) || isReady(&entry) {
			equivalent.Segments = append(equivalent.Segments, entry)
			continue
		}
		for _, p := range parts[first : last+1] {
			equivalent.Segments = append(equivalent.Segments, p.segment.entry)
		}
		postponed = append(postponed, entry)
	}
	return &equivalent, postponed
}
