package shard

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestCreationThatRacesDeletionSucceeds(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "acme"), 1)
		finishDeletion := func() (bool, error) {
			return true, shardclient.NewClient(f.cluster).ResetOrphanedUsage(f.Context(), "acme", func() (bool, error) { return true, nil })
		}
		if err := shardclient.NewClient(f.cluster).ResetOrphanedUsage(f.Context(), "acme", finishDeletion); err != nil {
			f.Errorf("error = %v, expected none", err)
		}
	})
}

type unreadableLog struct{ statemachine.Client }

func (unreadableLog) Read(context.Context, statemachine.Address, []byte) ([]byte, error) {
	return nil, errcode.Errorf(errcode.Unavailable, "no leader")
}

func (l unreadableLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.Read(ctx, address, body)
}

func TestUnreadableUsageDoesNotCountAsZero(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		if shardclient.NewClient(unreadableLog{f.cluster}).ResetOrphanedUsage(f.Context(), "acme", func() (bool, error) { return true, nil }) == nil {
			f.Errorf("expected the error of the unavailable shard")
		}
	})
}
