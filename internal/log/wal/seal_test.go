package wal

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The clones keep all unsynced data, as the page cache does after a kill.
func TestDamageToTheLastSyncedBatchIsCorruption(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(3, 3)), waltest.NewDisk()
	l, _ := mustOpenLog(t, disk)
	for _, length := range []int{10, 5000, 3 * testFileBytes} {
		location, sequence := appendRecord(l, generateRecord(random, length))
		mustSync(t, l)
		for _, offset := range []int{-10, -4, 0} { // in the batch header, the record length and the data
			damaged := disk.CloneAfterPowerLoss(random, 100)
			damaged.FlipBit(t, slices.Max(slices.Collect(maps.Keys(disk.ReadFiles("/")))), int(location.Offset)+offset)
			if _, _, err := openLog(t, damaged, nil); errcode.GetCode(err) != errcode.Corruption {
				t.Errorf("record_length=%d offset=%d: error=%v, expected corruption", length, offset, err)
			}
		}
		if intact, _ := mustOpenLog(t, disk.CloneAfterPowerLoss(random, 100)); intact.GetSyncedSequence() != sequence {
			t.Errorf("an intact log has sequence=%d, expected %d", intact.GetSyncedSequence(), sequence)
		}
	}
}
