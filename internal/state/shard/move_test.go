package shard

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

const moveShardCount = 3

// moveFixture has three shards.
type moveFixture struct {
	*fixture
	onStep atomic.Pointer[func(policy.MoveStep)]
}

func runWithMoveFixture(t *testing.T, test func(f *moveFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &moveFixture{}
		f.onStep.Store(new(func(policy.MoveStep) {}))
		cluster := statemachinetest.NewCluster(moveShardCount, NewService(Config{
			FlushAge: time.Second, DeletionDelay: NoDelay, PurgeAge: time.Minute,
			OnMoveStep: func(step policy.MoveStep) { (*f.onStep.Load())(step) },
		}))
		defer cluster.Close()
		f.fixture = &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
		test(f)
		cluster.Restart()
	})
}

func (f *moveFixture) findOwner(id collection.ID) statemachine.ShardID {
	f.Helper()
	run, err := shardclient.NewClient(f.cluster).FindCurrentRun(f.Context(), id)
	f.expectCode(err, errcode.OK)
	return run.Owner
}

func (f *moveFixture) getNextShard(id collection.ID) statemachine.ShardID {
	return f.findOwner(id)%moveShardCount + 1
}

func (f *moveFixture) makeOrder(id collection.ID, target statemachine.ShardID) shardproto.MoveOrder {
	slot := f.client.GetSlotTable().GetSlot(id)
	return shardproto.MoveOrder{
		Slots: slottable.Range{Start: slot, End: slot + 1}, Target: target, FoundingShardCount: moveShardCount,
	}
}

// executeOrder uses another client, so that f.client learns of the move only from errcode.Moved.
func (f *moveFixture) executeOrder(source statemachine.ShardID, order shardproto.MoveOrder) {
	f.Helper()
	for range 100 {
		status, err := shardclient.NewClient(f.cluster).OrderMove(f.Context(), source, order)
		f.expectCode(err, errcode.OK)
		isInSource := func(run slottable.Run) bool { return run.Owner == source }
		if status.Move == nil && !slices.ContainsFunc(slices.Collect(status.Table.IterateRuns(order.Slots)), isInSource) {
			_, _ = shardclient.NewClient(f.cluster).OrderMove(f.Context(), source, shardproto.MoveOrder{})
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	f.Fatalf("shard=%d has not executed order=%+v", source, order)
}

func (f *moveFixture) moveSlot(id collection.ID, target statemachine.ShardID) {
	f.Helper()
	f.executeOrder(f.findOwner(id), f.makeOrder(id, target))
}

// runJob commits a job of class in each shard that has one, and returns the deleted keys.
func (f *moveFixture) runJob(class shardproto.JobClass) (deletedKeys []string) {
	f.Helper()
	for shardID := statemachine.ShardID(1); shardID <= moveShardCount; shardID++ {
		if job := f.startJob(shardID, class); job != nil {
			f.commitJob(job)
			for _, deletion := range job.Deletions {
				deletedKeys = append(deletedKeys, deletion.Key)
			}
		}
	}
	return deletedKeys
}

func (f *moveFixture) startJob(shardID statemachine.ShardID, class shardproto.JobClass) *shardclient.Job {
	f.Helper()
	job, err := f.client.AcquireJob(f.Context(), shardID, class, shardproto.JobScope{})
	if f.expectCode(err, errcode.OK); job != nil {
		f.expectCode(f.client.ReadJob(f.Context(), job), errcode.OK)
	}
	return job
}

// runDeletions restarts the shards between the jobs, and lasts until a chain of grants has ended.
func (f *moveFixture) runDeletions() (deletedKeys []string) {
	for range 2 * moveShardCount {
		f.cluster.Restart()
		time.Sleep(time.Second)
		deletedKeys = append(deletedKeys, f.runJob(shardproto.ClassDelete)...)
	}
	return deletedKeys
}

func (f *moveFixture) createFlushedCollection() (_ collection.Reference, blobKey string) {
	reference := f.createCollection(1, "tenant")
	f.appendRecords(reference, 3)
	time.Sleep(time.Second)
	f.runJob(shardproto.ClassFlush)
	return reference, f.getManifest(reference).Segments[0].Object.FormatKey()
}

func TestRequestAtEachMoveStepTakesEffectOnce(t *testing.T) {
	spec := makeSpec(1, "tenant")
	reference, lock := spec.Reference, deletelock.Lock{Target: deletelock.Target{Tenant: "tenant"}, Timeout: time.Hour}
	expectDeleted := func(f *moveFixture) {
		f.expectCode(f.tryAppend(reference, record.OperationAdd, 1), errcode.NotFound)
		f.expectCode(f.client.CreateCollection(f.Context(), spec), errcode.NotFound)
	}
	expectLocked := func(f *moveFixture) { f.expectCode(f.tryAppend(reference, record.OperationAdd, 1), errcode.Overloaded) }
	for name, test := range map[string]struct {
		send  func(*moveFixture) error
		check func(*moveFixture)
	}{
		"append": {
			func(f *moveFixture) error { return f.tryAppend(reference, record.OperationAdd, 2) },
			func(f *moveFixture) { f.requireHeadOffset(reference, 5) },
		},
		"repeated creation": {
			func(f *moveFixture) error { return f.client.CreateCollection(f.Context(), spec) },
			func(f *moveFixture) { f.requireHeadOffset(reference, 3) },
		},
		"deleted collection": {func(f *moveFixture) error { return f.client.DeleteCollection(f.Context(), reference.ID) }, expectDeleted},
		"hidden collection": {func(f *moveFixture) error {
			return f.client.HideCollection(f.Context(), shardproto.DeleteIntent{ID: reference.ID})
		}, expectDeleted},
		"deleted database": {func(f *moveFixture) error { return f.client.DeleteDatabase(f.Context(), spec.DatabaseID) }, expectDeleted},
		"hidden database":  {func(f *moveFixture) error { return f.client.HideDatabase(f.Context(), spec.GetDatabaseSpec()) }, expectDeleted},
		"locked tenant":    {func(f *moveFixture) error { return f.client.AcquireLockInAllSlots(f.Context(), lock) }, expectLocked},
		"locked collection": {func(f *moveFixture) error {
			own := deletelock.Lock{Target: deletelock.Target{ID: reference.ID}, Timeout: time.Hour}
			return f.client.AcquireLock(f.Context(), reference.ID, own)
		}, expectLocked},
		"usage": {func(f *moveFixture) error {
			usage, err := f.client.GetTenantUsage(f.Context(), "tenant")
			if err == nil && (usage.CollectionCount != 1 || usage.RecordsWritten != 3) {
				return fmt.Errorf("usage=%+v, expected 1 collection and 3 records", usage)
			}
			return err
		}, func(*moveFixture) {}},
		"descriptions": {func(f *moveFixture) error {
			found, err := f.client.DescribeCollections(f.Context(), []collection.Reference{reference, makeSpec(2, "tenant").Reference})
			if err == nil && (!found[0].Exists || found[1].Exists) {
				return fmt.Errorf("descriptions=%+v, expected only the first collection", found)
			}
			return err
		}, func(*moveFixture) {}},
	} {
		// At policy.MoveStepCount, the request precedes the move.
		for requestStep := range policy.MoveStepCount + 1 {
			t.Run(fmt.Sprint(name, " after step ", requestStep), func(t *testing.T) {
				runWithMoveFixture(t, func(f *moveFixture) {
					f.appendRecords(f.createCollection(1, "tenant"), 3)
					// The target has no other slot, so no request reaches it unless it follows the move.
					source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
					f.executeOrder(target, shardproto.MoveOrder{Slots: f.client.GetSlotTable().GetAllSlots(), Target: target%moveShardCount + 1})
					_, err := f.client.ReadCurrentTable(f.Context())
					f.expectCode(err, errcode.OK)
					result := make(chan error, 1)
					if requestStep == policy.MoveStepCount {
						result <- test.send(f)
					}
					f.onStep.Store(new(func(step policy.MoveStep) {
						f.cluster.Restart()
						if f.cluster.Truncate(); step == requestStep {
							go func() { result <- test.send(f) }()
							time.Sleep(20 * time.Millisecond)
						}
					}))
					f.executeOrder(source, shardproto.MoveOrder{Slots: slottable.ListFoundingRuns(moveShardCount, source)[0].GetRange(), Target: target})
					f.expectCode(<-result, errcode.OK)
					test.check(f)
				})
			})
		}
	}
}

func TestMoveKeepsTailMarksKeysAndTombstones(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference, _ := f.createFlushedCollection()
		flushed := f.readTail(shardproto.TailRequest{Reference: reference, Cursor: 3})
		issueTime, err := f.client.CreateIssueTime(f.Context(), reference)
		f.expectCode(err, errcode.OK)
		f.expectCode(f.appendWithKey(reference, "key", issueTime), errcode.OK)
		deleted := makeSpec(2, "tenant")
		f.expectCode(f.client.DeleteCollection(f.Context(), deleted.Reference.ID), errcode.OK)
		// The last moves return to the first shard.
		for round := range moveShardCount {
			before := f.readTail(shardproto.TailRequest{Reference: reference, StartAtManifest: true})
			f.moveSlot(reference.ID, f.getNextShard(reference.ID))
			f.moveSlot(deleted.Reference.ID, f.getNextShard(deleted.Reference.ID))
			f.cluster.Restart()
			f.cluster.Truncate()
			for _, marked := range []shardproto.Tail{flushed, before} {
				mark := shardproto.LogMark{Offset: marked.HeadOffset, Fingerprint: marked.HeadFingerprint}
				after := f.readTail(shardproto.TailRequest{Reference: reference, StartAtManifest: true, Mark: mark})
				if after.InstanceID = before.InstanceID; !reflect.DeepEqual(after, before) {
					f.Fatalf("round=%d mark=%+v: tail=%+v, expected %+v", round, mark, after, before)
				}
			}
			f.expectCode(f.appendWithKey(reference, "key", issueTime), errcode.AlreadyExists)
			f.expectCode(f.appendWithKey(reference, fmt.Sprint("key-", round), issueTime), errcode.OK)
			f.expectCode(f.client.CreateCollection(f.Context(), deleted), errcode.NotFound)
		}
	})
}

func TestMoveKeepsRecentFlushedBatchesReadable(t *testing.T) {
	for _, tailRecordCount := range []int{0, 2} {
		runWithMoveFixture(t, func(f *moveFixture) {
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 3)
			time.Sleep(time.Duration(maxFlushedBatchAge))
			f.appendRecords(reference, 4)
			f.appendRecords(reference, 5)
			time.Sleep(time.Second)
			if f.runJob(shardproto.ClassFlush); tailRecordCount > 0 {
				f.appendRecords(reference, tailRecordCount)
			}
			request := shardproto.TailRequest{Reference: reference, Cursor: 3}
			before, description := f.readTail(request), f.describeCollection(reference)
			for range 2 {
				f.moveSlot(reference.ID, f.getNextShard(reference.ID))
				after := f.readTail(request)
				if after.InstanceID = before.InstanceID; !reflect.DeepEqual(after, before) || after.IsReset || after.CompactedOffset != 12 {
					f.Fatalf("tail=%+v, expected %+v", after, before)
				}
			}
			if !f.readTail(shardproto.TailRequest{Reference: reference}).IsReset {
				f.Error("the move has copied a batch that is older than maxFlushedBatchAge")
			}
			// The flushed batches count as no backlog, are not stored, and do not retain the log.
			for _, dropBatches := range []func(){func() {}, f.cluster.Truncate, f.cluster.Restart} {
				dropBatches()
				time.Sleep(time.Second)
				mark := shardproto.LogMark{Offset: before.HeadOffset, Fingerprint: before.HeadFingerprint}
				after := f.readTail(shardproto.TailRequest{Reference: reference, StartAtManifest: true, Mark: mark})
				if after.HeadFingerprint != before.HeadFingerprint || f.describeCollection(reference) != description {
					f.Fatalf("tail=%+v description=%+v, expected %+v and %+v", after, f.describeCollection(reference), before, description)
				}
			}
		})
	}
}

func TestReturnedCollectionIsNotTrimmedByItsEarlierFlush(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference, _ := f.createFlushedCollection()
		f.appendRecords(reference, 2)
		first := f.findOwner(reference.ID)
		f.moveSlot(reference.ID, f.getNextShard(reference.ID))
		f.moveSlot(reference.ID, first)
		f.cluster.Truncate()
		time.Sleep(time.Second)
		if tail := f.readTail(shardproto.TailRequest{Reference: reference, Cursor: 3}); tail.Offsets.End != 5 || len(tail.Batches) == 0 {
			f.Fatalf("tail=%+v, expected the offsets 3 and 4", tail)
		}
	})
}

// logWithAddedShard makes the last shard one that was added after the founding.
type logWithAddedShard struct{ statemachine.Client }

func (logWithAddedShard) GetShardCount() int { return moveShardCount - 1 }

func TestDeletionByAClientThatKnowsNoMoveReachesAnAddedShard(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		f.client = shardclient.NewClient(logWithAddedShard{f.cluster})
		reference := f.createCollection(1, "tenant")
		_, err := f.client.OrderMove(f.Context(), f.client.SelectShard(reference.ID), f.makeOrder(reference.ID, moveShardCount))
		f.expectCode(err, errcode.OK)
		time.Sleep(time.Second)
		if f.appendRecords(reference, 1); f.client.SelectShard(reference.ID) != moveShardCount {
			f.Fatal("the collection has not moved")
		}
		err = shardclient.NewClient(logWithAddedShard{f.cluster}).DeleteDatabase(f.Context(), makeSpec(1, "tenant").DatabaseID)
		f.expectCode(err, errcode.OK)
		f.expectCode(f.tryAppend(reference, record.OperationAdd, 1), errcode.NotFound)
	})
}

func TestManyKeysPrecedeTheirMoveAndSurviveDelayedPages(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		const keyCount = 2*keyPageLength + 10
		reference := f.createCollection(1, "tenant")
		for index := range keyCount {
			_, err := f.cancelKey(reference, fmt.Sprint(index))
			f.expectCode(err, errcode.OK)
		}
		var pages []func() ([]byte, error)
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Kind == shardproto.CommandMergeKeys {
				pages = append(pages, execute)
			}
			reply, err := execute()
			if !isCommand && address.Kind == shardproto.ReadSlotTransfer && len(reply) > 20*movedKeyBytes {
				f.Errorf("the copy of the frozen slot has %d bytes, expected only 10 keys", len(reply))
			}
			return reply, err
		})
		f.onStep.Store(new(func(step policy.MoveStep) {
			if f.cluster.Restart(); step != policy.MoveStepFrozen || len(pages) == 2 {
				_, _ = pages[0]() // Before the install, this aborts the move.
			}
		}))
		f.moveSlot(reference.ID, f.getNextShard(reference.ID))
		for _, index := range []int{0, keyPageLength, keyCount - 1} {
			f.expectCode(f.appendWithKey(reference, fmt.Sprint(index), shardproto.IssueTime{}), errcode.AlreadyExists)
		}
	})
}

func TestShardWithoutSlotsLearnsOfDeletedDatabases(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		deleted, hidden := makeSpec(1, "deleted"), makeSpec(1, "hidden")
		source, target := f.findOwner(deleted.Reference.ID), f.getNextShard(deleted.Reference.ID)
		f.executeOrder(target, shardproto.MoveOrder{Slots: f.client.GetSlotTable().GetAllSlots(), Target: source})
		_, err := f.client.ReadCurrentTable(f.Context())
		f.expectCode(err, errcode.OK)
		f.expectCode(f.client.DeleteDatabase(f.Context(), deleted.DatabaseID), errcode.OK)
		f.expectCode(f.client.HideDatabase(f.Context(), hidden.GetDatabaseSpec()), errcode.OK)
		f.moveSlot(deleted.Reference.ID, target)
		f.expectCode(f.client.CreateCollection(f.Context(), deleted), errcode.NotFound)
		f.expectCode(f.client.CreateCollection(f.Context(), hidden), errcode.NotFound)
	})
}

func TestBlobIsDeletedOnceAfterItsLastGrant(t *testing.T) {
	// Each element is the distance to the next owner, so the paths include a return to the owner and to a borrower.
	for _, path := range [][]statemachine.ShardID{{1}, {1, 1}, {1, 2}, {1, 1, 1}, {1, 1, 2}, {1, 2, 1}} {
		for _, runsDeletions := range []bool{false, true} {
			runWithMoveFixture(t, func(f *moveFixture) {
				reference, blobKey := f.createFlushedCollection()
				var deletedKeys []string
				for _, distance := range path {
					if f.moveSlot(reference.ID, (f.findOwner(reference.ID)-1+distance)%moveShardCount+1); runsDeletions {
						deletedKeys = append(deletedKeys, f.runDeletions()...)
					}
				}
				deletedKeys = append(deletedKeys, f.runDeletions()...)
				_, err := f.client.OpenHold(f.Context(), f.findOwner(reference.ID), 1)
				f.expectCode(cmp.Or(err, f.client.DeleteCollection(f.Context(), reference.ID)), errcode.OK)
				if deletedKeys = append(deletedKeys, f.runDeletions()...); len(deletedKeys) > 0 {
					f.Fatalf("path=%v: keys=%v were deleted while a manifest or a hold needed them", path, deletedKeys)
				}
				f.expectCode(f.client.ReleaseHolds(f.Context(), f.findOwner(reference.ID), 1), errcode.OK)
				if deletedKeys = f.runDeletions(); !slices.Equal(deletedKeys, []string{blobKey}) {
					f.Fatalf("path=%v: deleted_keys=%v, expected %s", path, deletedKeys, blobKey)
				}
			})
		}
	}
}

func TestJobDoesNotChangeFrozenOrMovedCollection(t *testing.T) {
	for commitStep := range policy.MoveStepCount {
		runWithMoveFixture(t, func(f *moveFixture) {
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 3)
			// A collection that stays keeps the job running.
			for number := 2; ; number++ {
				if other := makeSpec(number, "tenant").Reference; f.findOwner(other.ID) == f.findOwner(reference.ID) {
					f.appendRecords(f.createCollection(number, "tenant"), 1)
					break
				}
			}
			time.Sleep(time.Second)
			job := f.startJob(f.findOwner(reference.ID), shardproto.ClassFlush)
			var result shardproto.CommitResult
			f.onStep.Store(new(func(step policy.MoveStep) {
				if step == commitStep {
					result = f.commitJob(job)
				}
			}))
			f.moveSlot(reference.ID, f.getNextShard(reference.ID))
			if result.AcceptedCount != 1 || result.RejectedCount != 1 || f.describeCollection(reference).BacklogRecords != 3 {
				f.Fatalf("step=%d: result=%+v and description=%+v", commitStep, result, f.describeCollection(reference))
			}
		})
	}
}

func TestAbortedMoveResumesWritesAndRefusesDelayedCopy(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference := f.createCollection(1, "tenant")
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		delayedInstalls := make(chan func() ([]byte, error), 16)
		f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if !isCommand || address.Kind != shardproto.CommandInstallSlots {
				return execute()
			}
			delayedInstalls <- execute
			<-ctx.Done()
			return nil, errcode.Errorf(errcode.UnknownOutcome, "the reply was lost")
		})
		_, err := f.client.OrderMove(f.Context(), source, f.makeOrder(reference.ID, target))
		f.expectCode(err, errcode.OK)
		install, startTime := <-delayedInstalls, time.Now()
		if f.appendRecords(reference, 1); time.Since(startTime) > 2*minInstallTimeout || f.findOwner(reference.ID) != source {
			f.Fatalf("the write waited for %s, and has the owner %d", time.Since(startTime), f.findOwner(reference.ID))
		}
		_, err = install()
		f.expectCode(err, errcode.Fenced)
	})
}

func TestSlotWithLargeTailIsFlushedBeforeItsMove(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference := f.createCollection(1, "tenant")
		_, err := f.client.Append(f.Context(), reference, makeBatch(record.OperationAdd, 1000, maxMoveTailBytes/4000+1))
		f.expectCode(err, errcode.OK)
		source, order := f.findOwner(reference.ID), f.makeOrder(reference.ID, f.getNextShard(reference.ID))
		_, err = f.client.OrderMove(f.Context(), source, order)
		plan, planErr := f.client.PlanMove(f.Context(), source, maxMoveTailBytes)
		if f.expectCode(cmp.Or(err, planErr), errcode.OK); plan.Next != nil {
			f.Fatalf("plan=%+v moves a tail above %d bytes", plan.Next, maxMoveTailBytes)
		}
		if f.runJob(shardproto.ClassFlush); f.describeCollection(reference).CompactedOffset != 1000 {
			f.Fatal("the tail was not flushed before its flush age")
		}
		f.executeOrder(source, order)
	})
}

// FuzzInstallSlots requires that any accepted transfer can be activated, stored and loaded.
func FuzzInstallSlots(f *testing.F) {
	run := slottable.Run{Start: 4096, End: 8192, Owner: 1, Epoch: 1}
	moved := shardproto.MovedCollection{Version: 1, Tail: []shardproto.MovedBatch{{Length: 2, OffsetCount: 1}}}
	transfer := &shardproto.Transfer{Source: 2, Sequence: 1, Run: run, FoundingShardCount: 2, Collections: []shardproto.MovedCollection{moved}}
	f.Add(append(shardproto.EncodeTransfer(transfer), 1, 2))
	transfer.Collections[0].FlushedBatchCount = 1
	f.Add(append(shardproto.EncodeTransfer(transfer), 1, 2))
	f.Fuzz(func(t *testing.T, body []byte) {
		service := NewService(Config{})
		service.RunLeader = nil
		cluster := statemachinetest.NewCluster(2, service)
		defer cluster.Close()
		if _, err := cluster.Propose(t.Context(), shardproto.GetAddress(1, shardproto.CommandInstallSlots), body); err != nil {
			return
		}
		assignment := shardproto.Assignment{Runs: []slottable.Run{run}, FoundingShardCount: 2}
		if err := shardclient.NewClient(cluster).AssignSlots(t.Context(), 1, assignment); err != nil {
			t.Fatal(err)
		}
		cluster.Restart()
	})
}
