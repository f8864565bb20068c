package lognode_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestWriteBehindSlowReplicationIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		cluster := startCluster(t, lognodetest.Options{NodeCount: 1, Configure: func(config *lognode.Config) { config.FS = disk }})
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{Release: func() {}}, nil
		})
		cluster.appendValue("before")
		disk.SyncDelay.Store(int64(3 * time.Second))
		var outcomes []<-chan proposalOutcome
		for index := range 2 {
			outcomes = append(outcomes, startProposal(cluster.Client, fmt.Sprint("queued", index)))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		_, err := proposeValue(cluster.Client, "refused")
		checkCode(t, err, errcode.Overloaded)
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("the refusal took %v", elapsed)
		}
		disk.SyncDelay.Store(0)
		if slices.ContainsFunc(outcomes, func(outcome <-chan proposalOutcome) bool { return (<-outcome).err != nil }) {
			t.Fatal("a queued command failed")
		}
		cluster.appendValue("after")
		cluster.checkValues("before", "queued0", "queued1", "after")
	})
}
