package lognode_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestUrgentCommandsPassQueuedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		cluster := startCluster(t, lognodetest.Options{NodeCount: 1, Configure: func(config *lognode.Config) { config.FS = disk }})
		cluster.hooks.setAdmit(func(command *statemachine.Command, _ int) (statemachine.Admission, error) {
			return statemachine.Admission{IsUrgent: strings.HasPrefix(string(command.Body), "urgent")}, nil
		})
		cluster.appendValue("before")
		disk.SyncDelay.Store(int64(500 * time.Millisecond))
		// The first six commands fill the three entries that may be in flight.
		for _, value := range []string{"1", "2", "3", "4", "5", "6", "queued1", "urgent1", "queued2", "urgent2"} {
			startProposal(cluster.Client, value)
			time.Sleep(10 * time.Millisecond)
		}
		disk.SyncDelay.Store(0)
		cluster.appendValue("after")
		cluster.checkValues("before", "1", "2", "3", "4", "5", "6", "urgent1", "urgent2", "queued1", "queued2", "after")
	})
}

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
