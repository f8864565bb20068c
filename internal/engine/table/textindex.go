package table

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/text"
)

// selectTermQuery returns query for the index that p stores. A segment from before text.AnalyzerCaseFold answers with its own
// tokens until it is rewritten, because a search cannot index a large collection within its deadline.
func (p *part) selectTermQuery(query *text.Query) *text.Query {
	if p.segment == nil || query.Analyzer != text.AnalyzerCaseFold || !p.segment.HasTermBlocks(text.IndexKey{Analyzer: text.AnalyzerLowerCase}) {
		return query.ConvertToAnalyzer(query.Analyzer)
	}
	p.segment.needsTextIndex.Store(true)
	return query.ConvertToAnalyzer(text.AnalyzerLowerCase)
}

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
