package pool

import (
	"maps"
	"testing"
)

// A third slow node of 14 exceeds nodesPerSlowNode. The low usage of the first two must then attract no slices.
func TestSlicesDoNotMoveToANodeThatIsStillSlow(t *testing.T) {
	s := loadSmallDisks(t)
	countSlicesOfFirstTwoNodes := func() int {
		s.planUntilStable()
		counts := s.countOwnedSlices()
		return counts[s.nodes[0].Name] + counts[s.nodes[1].Name]
	}
	s.nodes[0].Report.IsSlow, s.nodes[1].Report.IsSlow = true, true
	if sliceCount := countSlicesOfFirstTwoNodes(); sliceCount != 0 {
		t.Fatalf("the two slow nodes own slice_count=%d, expected 0", sliceCount)
	}
	expectedCounts := s.countOwnedSlices()
	for index := 2; index < len(s.nodes); index++ {
		s.nodes[index].Report.IsSlow = true
		if s.planUntilStable(); !maps.Equal(s.countOwnedSlices(), expectedCounts) {
			t.Fatalf("slow_count=%d: owned slice counts=%v, expected %v", index+1, s.countOwnedSlices(), expectedCounts)
		}
	}
	s.nodes[0].Report.IsSlow = false
	if countSlicesOfFirstTwoNodes() == 0 {
		t.Error("a recovered node owns slice_count=0, expected at least 1")
	}
}

// This asserts the known issue Q15. Three slow nodes of 14 exceed nodesPerSlowNode.
func TestKnownIssueOverAFifthOfSlowNodesKeepTheirSlices(t *testing.T) {
	s := loadSmallDisks(t)
	s.planUntilStable()
	expectedCounts := s.countOwnedSlices()
	for index := range 3 {
		s.nodes[index].Report.IsSlow = true
	}
	if s.planUntilStable(); !maps.Equal(s.countOwnedSlices(), expectedCounts) {
		t.Errorf("owned slice counts=%v, expected %v while Q15 is open", s.countOwnedSlices(), expectedCounts)
	}
}
