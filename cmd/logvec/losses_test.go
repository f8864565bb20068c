package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/multiraft"
)

func TestAcceptedLossesIncludeAShardWhoseAddedNodeAnswersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		losses, undecided, err := collectLosses(t.Context(), func() []multiraft.WaitingReplica {
			replicas := []multiraft.WaitingReplica{
				{Shard: 0, Reason: multiraft.WaitForLostEntries, Loss: &multiraft.Loss{}},
				{Shard: 1, Reason: multiraft.WaitForMembers},
				{Shard: 2, Reason: multiraft.WaitForMembers},
			}
			if time.Since(startTime) > 4*time.Second {
				replicas[1].Reason, replicas[1].Loss = multiraft.WaitForLostEntries, &multiraft.Loss{}
			}
			return replicas
		})
		if err != nil || len(losses) != 2 || losses[1] == nil || len(undecided) != 1 || undecided[2].Shard != 2 {
			t.Errorf("losses=%v undecided=%v error=%v, expected shards 0 and 1, and shard 2", losses, undecided, err)
		}
	})
}
