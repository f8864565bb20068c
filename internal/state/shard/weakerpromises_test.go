package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestKnownIssueEachGrantRepeatsTheDeletionDelay(t *testing.T) {
	const deletionDelay = 100 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(moveShardCount, NewService(Config{FlushAge: time.Second, DeletionDelay: deletionDelay}))
		defer cluster.Close()
		f := &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
		reference, _ := f.createFlushedCollection()
		f.moveSlot(reference.ID, f.getNextShard(reference.ID))
		f.expectCode(f.client.DeleteCollection(t.Context(), reference.ID), errcode.OK)
		startTime := time.Now()
		for len(f.runJob(shardproto.ClassDelete)) == 0 && time.Since(startTime) < 10*deletionDelay {
			time.Sleep(deletionDelay / 10)
		}
		if duration := time.Since(startTime); duration < 2*deletionDelay || duration >= 10*deletionDelay {
			t.Errorf("duration=%v at deletion_delay=%v; if it is below twice that, remove that case of R11 from docs/known-issues.md", duration, deletionDelay)
		}
	})
}
