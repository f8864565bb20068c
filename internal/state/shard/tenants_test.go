package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestFinishedTenantDeletionResetsUsageOnce(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		requireUsage := func(expected shardproto.Usage) {
			f.Helper()
			usage, err := f.client.GetTenantUsage(f.Context(), "a")
			if usage.StoredBytes = min(usage.StoredBytes, 1); err != nil || usage != expected {
				f.Fatalf("usage=%+v, error=%v, expected %+v", usage, err, expected)
			}
		}
		deleted := f.createCollection(1, "a")
		f.appendRecords(deleted, 7)
		lock := deletelock.Lock{Target: deletelock.Target{Tenant: "a"}, Epoch: 2}
		f.expectCode(f.client.AcquireLockInAllSlots(f.Context(), lock), errcode.OK)
		f.expectCode(f.client.DeleteDatabase(f.Context(), makeSpec(1, "a").DatabaseID), errcode.OK)
		lock.IsFinished = true
		f.expectCode(f.client.ReleaseLockInAllSlots(f.Context(), lock), errcode.OK)
		requireUsage(shardproto.Usage{})
		f.cluster.Restart()
		requireUsage(shardproto.Usage{})

		recreated := makeSpec(2, "a")
		recreated.DatabaseID[15]++
		f.expectCode(f.client.CreateCollection(f.Context(), recreated), errcode.OK)
		f.appendRecords(recreated.Reference, 3)
		f.expectCode(f.client.ReleaseLockInAllSlots(f.Context(), lock), errcode.OK)
		time.Sleep(5 * time.Second)
		f.cluster.Restart()
		requireUsage(shardproto.Usage{CollectionCount: 1, StoredBytes: 1, RecordsWritten: 3})
	})
}
