package registry

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A checkpoint of 49a45f1 stores no fingerprint of the last compacted batch.
func TestOnlyEqualSegmentsConfirmAMarkWhoseBatchIsUnknown(t *testing.T) {
	const offset collection.Offset = 5
	makeState := func(entries string, trimmedFingerprint uint32) *Collection {
		state := &Collection{table: &collectionTable{}, Stored: StoredState{HeadOffset: offset, CompactedOffset: offset}, Derived: DerivedState{trimmedFingerprint: trimmedFingerprint}}
		state.setEncodedEntries([]byte(entries))
		return state
	}
	mark := shardproto.LogMark{Offset: offset, Fingerprint: makeState("original", 0).GetFingerprint(0)}
	for name, test := range map[string]struct {
		state      *Collection
		mark       shardproto.LogMark
		isExpected bool
	}{
		"equal segments":             {makeState("original", 0), mark, true},
		"other segments":             {makeState("rolled back", 0), mark, false},
		"a later batch":              {makeState("rolled back", 7), mark, false},
		"a mark without fingerprint": {makeState("original", 7), shardproto.LogMark{Offset: offset}, false},
	} {
		if isConfirmed, err := test.state.CheckMark(test.mark); err != nil || isConfirmed != test.isExpected {
			t.Errorf("%s: is_confirmed=%v error=%v, expected %v", name, isConfirmed, err, test.isExpected)
		}
	}
}
