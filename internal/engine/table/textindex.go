package table

import "slices"

// recordTextSearch precedes a filter that would use the segment's signatures.
func (s *openSegment) recordTextSearch() {
	if s.LacksTextIndex() {
		s.needsTextIndex.Store(true)
	}
}

// NeedsTextIndex reports whether a read has missed the text index of one of the current segments.
func (t *Table) NeedsTextIndex() bool {
	v, err := t.acquireVersion()
	if err != nil {
		return false
	}
	defer Group{t}.releaseVersion(v)
	return slices.ContainsFunc(v.getSegmentParts(), func(p part) bool { return p.segment.needsTextIndex.Load() })
}
