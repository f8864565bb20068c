package shard

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// A checkpoint of 49a45f1 stores no fingerprint of the last compacted batch.
func TestOnlyEqualSegmentsConfirmAMarkWhoseBatchIsUnknown(t *testing.T) {
	const offset collection.Offset = 5
	makeState := func(entries string, trimmedFingerprint uint32) *collectionState {
		state := &collectionState{table: &collectionTable{}, headOffset: offset, compactedOffset: offset, trimmedFingerprint: trimmedFingerprint}
		state.setEncodedEntries([]byte(entries))
		return state
	}
	mark := LogMark{offset, makeState("original", 0).getFingerprint(0)}
	for name, test := range map[string]struct {
		state      *collectionState
		mark       LogMark
		isExpected bool
	}{
		"equal segments":             {makeState("original", 0), mark, true},
		"other segments":             {makeState("rolled back", 0), mark, false},
		"a later batch":              {makeState("rolled back", 7), mark, false},
		"a mark without fingerprint": {makeState("original", 7), LogMark{Offset: offset}, false},
	} {
		if isConfirmed, err := test.state.checkMark(test.mark); err != nil || isConfirmed != test.isExpected {
			t.Errorf("%s: is_confirmed=%v error=%v, expected %v", name, isConfirmed, err, test.isExpected)
		}
	}
}
