package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (f *fixture) expectDueClasses(scope shardproto.JobScope, expected ...shardproto.JobClass) {
	f.Helper()
	due, err := f.client.GetDueClasses(f.Context(), 1, scope)
	if err != nil || !slices.Equal(due.Classes, expected) {
		f.Fatalf("scope=%+v: due_classes=%v, error=%v; expected %v", scope, due.Classes, err, expected)
	}
}

func TestScopesDivideJobsAndTakeOverOverdueOnes(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 500}, func(f *fixture) {
		small, large := f.createCollection(1, "tenant"), f.createCollection(2, "tenant")
		ids := []collection.ID{large.ID}
		home := shardproto.JobScope{Large: shardproto.Secondary, LargeCollections: ids}
		pool := shardproto.JobScope{Default: shardproto.Excluded, LargeCollections: ids}
		standby := shardproto.JobScope{Default: shardproto.Secondary, Large: shardproto.Excluded, LargeCollections: ids}
		f.appendRecords(small, 1)
		f.appendRecords(large, 100)
		f.expectDueClasses(pool, shardproto.ClassDrain)
		f.expectDueClasses(home)
		time.Sleep(10 * time.Second)
		f.expectDueClasses(home, shardproto.ClassDrain)
		f.commitJob(f.requireJob(shardproto.ClassDrain))

		f.cluster.SetDiskPressure(0.5, true)
		f.expectDueClasses(home, shardproto.ClassFlush)
		f.expectDueClasses(standby)
		f.cluster.SetDiskPressure(planner.UrgentDiskUsage, true)
		f.expectDueClasses(standby, shardproto.ClassFlush)
		f.expectDueClasses(pool)

		f.cluster.SetDiskPressure(0, false)
		time.Sleep(time.Minute)
		f.expectDueClasses(standby, shardproto.ClassFlush)
		f.expectDueClasses(pool)
	})
}

func TestShardsFlushWithinFlushAgeAtDifferentTimes(t *testing.T) {
	config := Config{FlushAge: time.Minute}
	for appendTime := statemachine.Time(0); appendTime < statemachine.Time(time.Minute); appendTime += statemachine.Time(time.Second) {
		var ages []time.Duration
		for shardID := range statemachine.ShardID(10) {
			ages = append(ages, time.Duration(config.GetFlushTime(shardID+1, appendTime)-appendTime).Truncate(500*time.Millisecond))
		}
		if slices.Sort(ages); ages[0] < 44*time.Second || ages[9] >= config.FlushAge || len(slices.Compact(ages)) != 10 {
			t.Fatalf("append_time=%v: flush_ages=%v", time.Duration(appendTime), ages)
		}
	}
}

func TestSlowIndexedFlushDoesNotRetainAFullLog(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 500, LeaseDuration: time.Hour}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "tenant"), 100)
		slow := f.requireJob(shardproto.ClassDrain)
		time.Sleep(2 * time.Duration(planner.MaxIndexingDelay))
		f.expectCode(f.client.RenewJob(f.Context(), slow), errcode.OK)
		f.cluster.SetDiskPressure(planner.UrgentDiskUsage, true)
		time.Sleep(time.Second)
		f.expectCode(f.client.RenewJob(f.Context(), slow), errcode.Fenced)
		// No drain slot is needed, because slow jobs may hold all of them.
		f.commitJob(f.requireJob(shardproto.ClassFlush))
		if f.cluster.Truncate(); f.cluster.GetEntryCount() > 0 {
			f.Errorf("entry_count=%d, expected an empty log", f.cluster.GetEntryCount())
		}
	})
}

// Above planner.MaxSmallSegments, each flush postpones the due time of the collection's merge.
func TestFrequentFlushesDoNotStarveAMergeThatIsHandedOver(t *testing.T) {
	const failureCount, flushCount = 3, 40
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 1)
		time.Sleep(time.Second)
		f.commitJob(f.requireJob(shardproto.ClassFlush))
		f.appendRecords(reference, 1)
		for range failureCount {
			time.Sleep(2 * time.Second)
			job := f.requireJob(shardproto.ClassFlush)
			_, err := f.client.CommitJob(f.Context(), job, &shardclient.JobOutput{Segments: make([][]collection.Segment, 1)})
			f.expectCode(err, errcode.OK)
		}
		for flushIndex := range flushCount {
			f.appendRecords(reference, 1)
			time.Sleep(2 * time.Second)
			f.commitJob(f.requireJob(shardproto.ClassFlush))
			if job := f.acquireJob(shardproto.ClassPackMerge); job != nil {
				f.commitJob(job)
			}
			segments := f.readTail(shardproto.TailRequest{Reference: reference}).Manifest.Segments
			if len(segments) > planner.MaxSmallSegments {
				f.Fatalf("flush_index=%d: segment_count=%d, expected at most %d", flushIndex, len(segments), planner.MaxSmallSegments)
			}
		}
	})
}
