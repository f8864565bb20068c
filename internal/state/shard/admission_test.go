package shard

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func (f *fixture) tryAppend(reference collection.Reference, operation record.Operation, recordCount int) error {
	_, err := f.client.Append(f.Context(), reference, makeBatch(operation, recordCount, 2))
	return err
}

func (f *fixture) expectImmediateAppend(reference collection.Reference) {
	f.Helper()
	startTime := time.Now()
	if f.appendRecords(reference, 1); time.Since(startTime) > 0 {
		f.Fatalf("an append to collection_id=%s was delayed by %v", reference.ID, time.Since(startTime))
	}
}

func TestBacklogLimitCountsAppendsInFlight(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 1000}, func(f *fixture) {
		reference, neighbour := f.createCollection(1, "a"), f.createCollection(2, "a")
		var writers sync.WaitGroup
		for range 200 {
			writers.Go(func() {
				err := f.tryAppend(reference, record.OperationAdd, 10)
				if coded, _ := errors.AsType[*errcode.Error](err); err != nil && (coded.Code != errcode.Overloaded || coded.RetryAfter <= 0) {
					f.Errorf("error=%v, expected Overloaded with a retry delay", err)
				}
			})
		}
		writers.Wait()
		if backlog := f.describeCollection(reference).BacklogRecords; backlog != 1000 {
			f.Fatalf("backlog=%d, expected the limit of 1000", backlog)
		}
		f.expectImmediateAppend(neighbour)
		f.expectCode(f.tryAppend(reference, record.OperationDelete, 100), errcode.OK)
		f.expectCode(f.tryAppend(reference, record.OperationDelete, 1), errcode.Overloaded)
		f.expectCode(f.tryAppend(neighbour, record.OperationAdd, 1001), errcode.TooLarge)

		for range 2 {
			f.commitJob(f.requireJob(shardproto.ClassDrain))
		}
		f.expectImmediateAppend(reference)
	})
}

func TestAppendAtLimitWaitsForCommit(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 100}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 100)
		job := f.requireJob(shardproto.ClassDrain)
		const writerCount = 16
		results := make(chan error)
		for range writerCount {
			go func() { results <- f.tryAppend(reference, record.OperationAdd, 1) }()
		}
		time.Sleep(3 * time.Second)
		f.commitJob(job)
		for range writerCount {
			f.expectCode(<-results, errcode.OK)
		}
	})
}

func TestDeletesWaitAtEveryArrivalAtTheLimit(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 100}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 100)
		for range 6 {
			job, result := f.requireJob(shardproto.ClassDrain), make(chan error)
			go func() { result <- f.tryAppend(reference, record.OperationDelete, 100) }()
			time.Sleep(2 * time.Second)
			for ; job != nil; job = f.acquireJob(shardproto.ClassDrain) {
				f.commitJob(job)
			}
			f.expectCode(<-result, errcode.OK)
		}
	})
}

func TestWaitAtALimitRestartsOnlyAfterAnIdlePeriod(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 100}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 100)
		expectRefusalAfter := func(expected time.Duration) {
			f.Helper()
			startTime := time.Now()
			if f.expectCode(f.tryAppend(reference, record.OperationAdd, 1), errcode.Overloaded); time.Since(startTime).Round(time.Second) != expected {
				f.Errorf("refused after %v, expected %v", time.Since(startTime), expected)
			}
		}
		expectRefusalAfter(time.Duration(admission.MaxWaitTime))
		f.expectCode(f.tryAppend(reference, record.OperationDelete, 1), errcode.OK)
		expectRefusalAfter(0)
		time.Sleep(time.Minute)
		expectRefusalAfter(time.Duration(admission.MaxWaitTime))
	})
}

func TestSmallDeletesDoNotExtendTheWaitOfALargeOne(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 1000}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 1000)
		time.AfterFunc(5*time.Second, func() { f.expectCode(f.tryAppend(reference, record.OperationDelete, 1), errcode.OK) })
		startTime := time.Now()
		f.expectCode(f.tryAppend(reference, record.OperationDelete, 500), errcode.Overloaded)
		if duration := time.Since(startTime).Round(time.Second); duration != time.Duration(admission.MaxWaitTime) {
			f.Errorf("refused after %v, expected %v", duration, time.Duration(admission.MaxWaitTime))
		}
	})
}

func TestDeltaSegmentsCountAsBacklog(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second, MaxBacklogRecords: 100, CompactionRate: 1000}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 100)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		f.cluster.Restart()
		f.expectCode(f.tryAppend(reference, record.OperationAdd, 1), errcode.Overloaded)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		f.expectImmediateAppend(reference)
	})
}

func TestByteLimitsStopOnlyTheOffender(t *testing.T) {
	batchBytes := int64(len(makeBatch(record.OperationUpsert, 100, 2)))
	runWithFixture(t, Config{MaxBacklogBytes: 2 * batchBytes, MaxTenantLogBytes: 3 * batchBytes}, func(f *fixture) {
		first, second, other := f.createCollection(1, "a"), f.createCollection(2, "a"), f.createCollection(3, "b")
		f.appendRecords(first, 100)
		f.appendRecords(first, 100)
		f.expectCode(f.tryAppend(first, record.OperationAdd, 1), errcode.Overloaded)
		f.appendRecords(second, 100)
		f.expectCode(f.tryAppend(second, record.OperationAdd, 1), errcode.Overloaded)
		f.expectImmediateAppend(other)
	})
}

func TestFullLogStopsOffenderThenWritesThenDeletes(t *testing.T) {
	runWithFixture(t, Config{LargeBytes: 1000}, func(f *fixture) {
		offender, other := f.createCollection(1, "a"), f.createCollection(2, "b")
		f.appendRecords(offender, 1000)
		f.cluster.SetDiskPressure(0.9, false)
		f.expectCode(f.tryAppend(offender, record.OperationAdd, 1), errcode.Overloaded)
		f.expectImmediateAppend(other)
		f.cluster.SetDiskPressure(0.95, false)
		f.expectCode(f.tryAppend(other, record.OperationAdd, 1), errcode.Overloaded)
		f.expectCode(f.tryAppend(other, record.OperationDelete, 1), errcode.OK)
		f.cluster.SetDiskPressure(0.99, false)
		f.expectCode(f.tryAppend(other, record.OperationDelete, 1), errcode.Overloaded)
		f.cluster.SetDiskPressure(0.1, false)
		f.expectImmediateAppend(offender)
	})
}
