package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestTextIndexRequestSurvivesRestartAndSlotMove(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference, _ := f.createFlushedCollection()
		requireFlush := func(expected bool) {
			f.Helper()
			f.appendRecords(reference, 1)
			time.Sleep(2 * time.Second)
			job := f.startJob(f.findOwner(reference.ID), shardproto.ClassFlush)
			if f.commitJob(job); job.Inputs[0].IndexesText != expected {
				f.Fatalf("indexes_text=%t, expected %t", job.Inputs[0].IndexesText, expected)
			}
		}
		foreign := reference
		foreign.Tenant = "other"
		f.expectCode(f.client.RequestTextIndex(f.Context(), foreign), errcode.NotFound)
		requireFlush(false)
		f.expectCode(f.client.RequestTextIndex(f.Context(), reference), errcode.OK)
		f.cluster.Restart()
		requireFlush(true)
		f.moveSlot(reference.ID, f.getNextShard(reference.ID))
		requireFlush(true)
	})
}
