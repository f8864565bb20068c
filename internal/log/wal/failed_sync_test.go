package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/wal/waltest"
)

// The restarts after the failed sync keep the page cache, and the power loss after them drops it.
func TestRestartAfterAFailedSyncLeavesNoGap(t *testing.T) {
	for _, recordLength := range []int{10, 5000, 3 * testFileBytes} {
		random, disk := rand.New(rand.NewPCG(4, 4)), waltest.NewDisk()
		l, _, _ := openLog(t, disk, func(error) {})
		appendRecord(l, []byte("synced"))
		mustSync(t, l)
		disk.FailsSync.Store(true)
		appendRecord(l, generateRecord(random, recordLength))
		if _, err := l.Sync(t.Context()); err == nil {
			t.Fatal("the sync succeeded")
		}
		if _, _, err := openLog(t, disk, nil); err == nil {
			t.Fatal("Open succeeded while syncs fail")
		}
		if _, locations := mustOpenLog(t, disk.CloneAfterPowerLoss(nil, 0)); len(locations) != 1 {
			t.Errorf("record_length=%d: locations=%v after a failed rewrite, expected the synced record", recordLength, locations)
		}
		disk.FailsSync.Store(false)
		l, expectedLocations := mustOpenLog(t, disk)
		location, _ := appendRecord(l, []byte("after the restart"))
		mustSync(t, l)
		_, locations := mustOpenLog(t, disk.CloneAfterPowerLoss(nil, 0))
		if expectedLocations = append(expectedLocations, location); !slices.Equal(locations, expectedLocations) {
			t.Errorf("record_length=%d: locations=%v, expected %v", recordLength, locations, expectedLocations)
		}
	}
}
