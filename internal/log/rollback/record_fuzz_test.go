package rollback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/wire"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(wire.Marshal(Points{1: {Entry: raftgroup.Position{Term: 2, Index: 3}}}), uint64(7))
	f.Fuzz(func(t *testing.T, encodedPoints []byte, id uint64) {
		_, _, _ = decodeRecord(encodedPoints)
		var expected Points
		if wire.Unmarshal(encodedPoints, &expected) != nil {
			return
		}
		record := encodedRecord{Version: recordVersion, ID: id, Points: wire.Marshal(expected)}
		record.Checksum = record.computeChecksum()
		if actualID, points, err := decodeRecord(wire.Marshal(record)); err != nil || actualID != id || len(points) != len(expected) {
			t.Errorf("id=%d points=%v err=%v, expected id=%d points=%v", actualID, points, err, id, expected)
		}
		record.Checksum++
		if _, _, err := decodeRecord(wire.Marshal(record)); err == nil && id != 0 {
			t.Errorf("record=%+v was accepted with a wrong checksum", record)
		}
	})
}

func FuzzParseRecordKey(f *testing.F) {
	f.Add("log-0/5f3a.2")
	f.Add("log.1/5f3a")
	f.Fuzz(func(t *testing.T, suffix string) {
		record := parseRecordKey(RecordKeyPrefix + suffix)
		hasHistory := record.history == 0 || strings.HasSuffix(suffix, fmt.Sprint(record.history))
		if record.NodeName == historyOwner || !hasHistory {
			t.Errorf("suffix=%q gives record=%+v, expected a node and the history of its extension", suffix, record)
		}
	})
}
