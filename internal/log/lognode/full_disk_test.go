package lognode_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// startClusterWithFullDisks fills the disks of the data shard's leader and of fullFollowerCount followers.
func startClusterWithFullDisks(t *testing.T, fullFollowerCount int) *testCluster {
	disks := map[string]*waltest.Disk{}
	cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
		disks[config.Address] = waltest.NewDisk()
		config.FS = disks[config.Address]
	}})
	cluster.appendValue("before")
	time.Sleep(5 * time.Second)
	leaderIndex := cluster.FindLeader(dataShard)
	for offset := range 1 + fullFollowerCount {
		disk := disks[cluster.GetAddress((leaderIndex+offset)%len(disks))]
		disk.IsFull.Store(true)
		t.Cleanup(func() { disk.IsFull.Store(false) })
	}
	return cluster
}

func TestFullDiskOfTheLeaderFailsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, expectedValues := startClusterWithFullDisks(t, 0), []string{"before"}
		for index := range 100 {
			expectedValues = append(expectedValues, fmt.Sprint("value", index))
			cluster.appendValue(expectedValues[index+1])
			time.Sleep(20 * time.Millisecond)
		}
		cluster.checkValues(expectedValues...)
	})
}

func TestFullMajorityRefusesWritesWithoutADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithFullDisks(t, 1)
		outcome := startProposal(cluster.Client, "first") // Its append shows the nodes that their disks are full.
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		_, err := proposeValue(cluster.Client, "refused")
		if checkCode(t, err, errcode.Unavailable); time.Since(startTime) > 0 {
			t.Errorf("the refusal took %v, expected no delay", time.Since(startTime))
		}
		<-outcome
	})
}
