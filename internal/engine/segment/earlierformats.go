package segment

// No job has a version below version.Floor, so a compactor always writes every feature of this file. Buckets keep the segments
// of earlier releases, however. The randomized tests of their readers, of merges and of the repair of caches need such segments
// with arbitrary rows, which no stored fixture can provide. They select a lower Contents.ClusterVersion.

import (
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/version"
)

func (c *Contents) allowsSections() bool      { return c.ClusterVersion >= version.SegmentSections }
func (c *Contents) allowsWriteOffsets() bool  { return c.ClusterVersion >= version.ConditionalWrites }
func (c *Contents) allowsPagedIndex() bool    { return c.ClusterVersion >= version.PagedIndexes }
func (c *Contents) allowsTextSections() bool  { return c.ClusterVersion >= version.TextSections }
func (c *Contents) allowsCoveringIndex() bool { return c.ClusterVersion >= version.CoveringIndexes }

func (c *Contents) selectAnalyzer() text.Analyzer {
	if c.ClusterVersion >= version.StateValidation {
		return text.AnalyzerCaseFold
	}
	return text.AnalyzerLowerCase
}
