package rollback

import (
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

func TestTermChangesGiveTheTermsOfDeletedEntries(t *testing.T) {
	changes := TermChanges{
		{raftgroup.Position{Term: 2, Index: 2}, 5000}, {raftgroup.Position{Term: 5000, Index: 4}, 5001},
	}
	for index, expected := range []uint64{0, 0, 2, 5000, 5000, 5001, 5001, 0} {
		if term := changes.FindTerm(uint64(index), raftgroup.Position{Term: 5001, Index: 6}); term != expected {
			t.Errorf("index=%d has term=%d, expected %d", index, term, expected)
		}
	}
}
