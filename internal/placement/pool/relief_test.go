package pool

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
)

// This asserts the known issue Q15. A third slow node of 14 ends the relief of the first two, whose low usage then attracts slices.
func TestKnownIssueSlicesMoveToANodeThatIsStillSlow(t *testing.T) {
	s := loadSmallDisks(t, version.Binary)
	countSlicesOfFirstTwoNodes := func() int {
		s.planUntilStable()
		counts := s.countOwnedSlices()
		return counts[s.nodes[0].Name] + counts[s.nodes[1].Name]
	}
	s.nodes[0].Report.IsSlow, s.nodes[1].Report.IsSlow = true, true
	if sliceCount := countSlicesOfFirstTwoNodes(); sliceCount != 0 {
		t.Fatalf("the two slow nodes own slice_count=%d, expected 0", sliceCount)
	}
	s.nodes[2].Report.IsSlow = true
	if countSlicesOfFirstTwoNodes() == 0 {
		t.Error("the two relieved nodes own slice_count=0 after a third became slow, expected at least 1 while Q15 is open")
	}
}
