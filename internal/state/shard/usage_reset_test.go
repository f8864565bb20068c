package shard

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
)

type logWithOldReplica struct{ statemachine.Client }

func (logWithOldReplica) ReadEveryReplica(context.Context, statemachine.Address, []byte) error {
	return errcode.Errorf(errcode.InvalidArgument, "unknown collections read")
}

func TestUsageIsNotResetBesideAnOldReplica(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "acme"), 1)
		entryCount := f.cluster.GetEntryCount()
		err := NewClient(logWithOldReplica{f.cluster}).ResetOrphanedUsage(f.Context(), "acme", func() bool { return true })
		if err == nil || f.cluster.GetEntryCount() != entryCount {
			f.Errorf("error = %v with new_entry_count=%d, expected an error and no entry", err, f.cluster.GetEntryCount()-entryCount)
		}
	})
}
