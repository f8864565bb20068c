package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestRejectedOutputKeepsThePurgeTimeOfItsInputs(t *testing.T) {
	const purgeAge = 100 * time.Second
	runWithFixture(t, Config{FlushAge: 40 * time.Second, PurgeAge: purgeAge}, func(f *fixture) {
		deleted, neighbor := f.createCollection(1, "tenant"), f.createCollection(2, "tenant")
		f.appendRecords(deleted, 1)
		f.appendRecords(deleted, 1) // It overwrites the first record.
		f.appendRecords(neighbor, 100)
		time.Sleep(40 * time.Second)
		job := f.requireJob(shardproto.ClassFlush)
		f.expectCode(f.client.ExecuteDeleteIntent(f.Context(), shardproto.DeleteIntent{ID: deleted.ID}), errcode.OK)
		if result := f.commitJob(job); result.AcceptedCount != 1 || result.RejectedCount != 1 {
			f.Fatalf("result=%+v, expected one accepted and one rejected output", result)
		}
		time.Sleep(purgeAge/5*4 - 40*time.Second)
		f.requireJob(shardproto.ClassPackMerge)
	})
}
