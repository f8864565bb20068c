package shard

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// createCollectionInShard returns a collection that tests with small numbers do not use.
func (f *moveFixture) createCollectionInShard(shardID statemachine.ShardID) collection.Reference {
	for number := 100; ; number++ {
		if f.findOwner(makeSpec(number, "other").Reference.ID) == shardID {
			return f.createCollection(number, "other")
		}
	}
}

// retainExpiredKey returns a collection whose key "expired" has expired in its owner, and a former owner that still has it.
func (f *moveFixture) retainExpiredKey() (_ collection.Reference, _ shardproto.IssueTime, formerOwner statemachine.ShardID) {
	config := Config{PurgeAge: time.Minute} // That of the fixture.
	config.ApplyDefaults()
	reference := f.createCollection(1, "tenant")
	expiredTime := requireResult(f.cancelKey(reference, "expired")).IssueTime
	time.Sleep(config.IdempotencyAge * 6 / 10)
	f.expectCode(f.appendWithKey(reference, "young", shardproto.IssueTime{}), errcode.OK)
	// The imported keys wait behind this one.
	formerOwner = f.getNextShard(reference.ID)
	requireResult(f.cancelKey(f.createCollectionInShard(formerOwner), "first in the queue"))
	f.moveSlot(reference.ID, formerOwner)
	f.moveSlot(reference.ID, f.getNextShard(reference.ID))
	time.Sleep(config.IdempotencyAge / 2)
	f.expectCode(f.appendWithKey(reference, "late", expiredTime), errcode.Expired)
	return reference, expiredTime, formerOwner
}

func TestMoveKeepsKeysThatFollowARepeatedKey(t *testing.T) {
	// The larger count is copied ahead of the move.
	for _, keyCount := range []int{3, keyPageLength + 3} {
		runWithMoveFixture(t, func(f *moveFixture) {
			reference, _, formerOwner := f.retainExpiredKey()
			f.expectCode(f.appendWithKey(reference, "expired", shardproto.IssueTime{}), errcode.OK)
			for index := range keyCount {
				requireResult(f.cancelKey(reference, fmt.Sprint(index)))
			}
			f.moveSlot(reference.ID, formerOwner)
			f.cluster.Restart()
			for _, name := range []string{"young", "expired", "0", fmt.Sprint(keyCount - 1)} {
				f.expectCode(f.appendWithKey(reference, name, shardproto.IssueTime{}), errcode.AlreadyExists)
			}
		})
	}
}

func TestMoveRevivesNoExpiredIssueTime(t *testing.T) {
	runWithMoveFixture(t, func(f *moveFixture) {
		reference, expiredTime, formerOwner := f.retainExpiredKey()
		validTime := requireResult(f.client.CreateIssueTime(f.Context(), reference))
		f.moveSlot(reference.ID, formerOwner)
		f.cluster.Restart()
		f.expectCode(f.appendWithKey(reference, "late", expiredTime), errcode.Expired)
		f.expectCode(f.appendWithKey(reference, "late", validTime), errcode.OK)
	})
}

// newManualMoveFixture has no leader that takes the steps of a move.
func newManualMoveFixture(t *testing.T, initial version.Version) *moveFixture {
	service := NewService(Config{FlushAge: time.Second})
	service.RunLeader = nil
	cluster := statemachinetest.NewClusterAtVersion(initial, moveShardCount, service)
	t.Cleanup(cluster.Close)
	return &moveFixture{fixture: &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}}
}

// freezeSlots returns the move, and the request for its copy.
func (f *moveFixture) freezeSlots(source statemachine.ShardID, order shardproto.MoveOrder) (shardproto.Move, *shardproto.TransferRequest) {
	f.Helper()
	target, err := f.client.PrepareTarget(f.Context(), source, order)
	if errcode.GetCode(err) == errcode.VersionNotActive {
		target.Version, err = version.Binary, nil // The mover of an earlier release continues.
	}
	f.expectCode(err, errcode.OK)
	move := requireResult(f.client.FreezeSlots(f.Context(), source, order))
	return move, &shardproto.TransferRequest{Sequence: move.Sequence, Target: target}
}

func (f *moveFixture) installSlots(source statemachine.ShardID, order shardproto.MoveOrder) shardproto.Move {
	f.Helper()
	move, request := f.freezeSlots(source, order)
	f.expectCode(f.client.CopySlots(f.Context(), source, order.Target, request), errcode.OK)
	return move
}

func (f *moveFixture) finishMove(source statemachine.ShardID, move shardproto.Move) {
	f.Helper()
	mover := &mover{shardID: source, shards: f.client, metrics: newMetrics(nil)}
	_, err := mover.finishMove(f.Context(), move, moveShardCount, true)
	f.expectCode(err, errcode.OK)
}

// proposeEditedCopy installs the copy of the frozen slots after edit has changed it. The slots must have no tail.
func (f *moveFixture) proposeEditedCopy(
	source, target statemachine.ShardID, request *shardproto.TransferRequest, edit func(*shardproto.Transfer),
) error {
	body := requireResult(f.cluster.Read(f.Context(), shardproto.GetAddress(source, shardproto.ReadSlotTransfer), wire.Marshal(request)))
	transfer, _, err := shardproto.DecodeTransfer(body)
	f.expectCode(err, errcode.OK)
	edit(transfer)
	_, err = f.cluster.Propose(f.Context(), shardproto.GetAddress(target, shardproto.CommandInstallSlots), shardproto.EncodeTransfer(transfer))
	return err
}

func TestMoveTargetRefusesKeysThatItCannotImport(t *testing.T) {
	for name, edit := range map[string]func(*shardproto.Transfer){
		"duplicate":           func(t *shardproto.Transfer) { t.Keys.Entries = slices.Repeat(t.Keys.Entries, 2) },
		"truncated":           func(t *shardproto.Transfer) { t.Keys.Entries = t.Keys.Entries[:len(t.Keys.Entries)-1] },
		"unlisted collection": func(t *shardproto.Transfer) { t.Collections = nil },
	} {
		for shardVersion, expected := range map[version.Version]errcode.Code{
			version.CreationFences: errcode.OK, version.StateValidation: errcode.InvalidArgument,
		} {
			t.Run(fmt.Sprint(name, " at version ", shardVersion), func(t *testing.T) {
				f := newManualMoveFixture(t, shardVersion)
				reference := f.createCollection(1, "tenant")
				requireResult(f.cancelKey(reference, "key"))
				source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
				_, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
				f.expectCode(f.proposeEditedCopy(source, target, request, edit), expected)
			})
		}
	}
}

func TestMoveTargetRefusesBlobThatDiffersFromItsUnusedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference, _ := f.createFlushedCollection()
		first, second := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		f.finishMove(first, f.installSlots(first, f.makeOrder(reference.ID, second)))
		time.Sleep(statemachine.RequestTimeout)
		f.finishMove(second, f.installSlots(second, f.makeOrder(reference.ID, first)))
		// The second shard has granted the blob to its owner, and queues it once that grant has ended.
		update := shardproto.GrantUpdate{BorrowedBlobs: shardproto.BorrowedBlobs{Borrower: first}, LastSequence: 1}
		requireResult(shardproto.CallControl[shardproto.Empty](f.Context(), f.cluster.Propose, second, shardproto.CommandRetainGrants, update))
		time.Sleep(statemachine.RequestTimeout)
		_, request := f.freezeSlots(first, f.makeOrder(reference.ID, second))
		f.expectCode(f.proposeEditedCopy(first, second, request, func(t *shardproto.Transfer) { t.Blobs[0].Size++ }), errcode.Fenced)
		f.expectCode(f.proposeEditedCopy(first, second, request, func(*shardproto.Transfer) {}), errcode.OK)
	})
}

// restartAfterLoss continues a manual fixture from disks, with history 1 pending.
func (f *moveFixture) restartAfterLoss(disks []statemachinetest.Disk) {
	service := NewService(Config{})
	service.RunLeader = nil
	f.cluster = statemachinetest.NewClusterAfterLoss(disks, 1, service)
	f.Cleanup(f.cluster.Close)
	f.client = shardclient.NewClient(f.cluster)
}

// acceptLoss is restartAfterLoss that starts the history.
func (f *moveFixture) acceptLoss(disks []statemachinetest.Disk) {
	f.restartAfterLoss(disks)
	for shardID := statemachine.ShardID(1); shardID <= moveShardCount; shardID++ {
		f.expectCode(f.client.StartHistory(f.Context(), shardID, 1), errcode.OK)
	}
}

func TestAcceptedLossInvalidatesIssueTimesAndKeepsKeys(t *testing.T) {
	for shardVersion, expected := range map[version.Version]errcode.Code{
		version.CreationFences: errcode.OK, version.StateValidation: errcode.Expired,
	} {
		f := newManualMoveFixture(t, shardVersion)
		reference := f.createCollection(1, "tenant")
		f.expectCode(f.appendWithKey(reference, "kept", shardproto.IssueTime{}), errcode.OK)
		disks := f.cluster.CopyDisks()
		lostTime := requireResult(f.cancelKey(reference, "lost")).IssueTime
		f.acceptLoss(disks)
		requireResult(f.cancelKey(reference, "new"))
		f.cluster.Restart()
		f.expectCode(f.appendWithKey(reference, "late", lostTime), expected)
		f.expectCode(f.appendWithKey(reference, "kept", shardproto.IssueTime{}), errcode.AlreadyExists)
	}
}

func TestMoveAfterAcceptedLossReplacesTheKeysOfTheLostPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference := f.createCollection(1, "tenant")
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		f.expectCode(f.appendWithKey(reference, "kept", shardproto.IssueTime{}), errcode.OK)
		earlierDisks := f.cluster.CopyDisks()
		f.expectCode(f.appendWithKey(reference, "lost", shardproto.IssueTime{}), errcode.OK)
		f.finishMove(source, f.installSlots(source, f.makeOrder(reference.ID, target)))
		time.Sleep(statemachine.RequestTimeout)
		f.finishMove(target, f.installSlots(target, f.makeOrder(reference.ID, source)))
		time.Sleep(statemachine.RequestTimeout)
		disks := f.cluster.CopyDisks()
		disks[source] = earlierDisks[source]
		f.acceptLoss(disks)
		f.expectCode(f.appendWithKey(reference, "new", shardproto.IssueTime{}), errcode.OK)
		f.finishMove(source, f.installSlots(source, f.makeOrder(reference.ID, target)))
		f.cluster.Restart()
		for name, expected := range map[string]errcode.Code{"kept": errcode.AlreadyExists, "new": errcode.AlreadyExists, "lost": errcode.OK} {
			f.expectCode(f.appendWithKey(reference, name, shardproto.IssueTime{}), expected)
		}
	})
}

func TestMoveThatSpansAcceptedLossInvalidatesIssueTimesAndCursors(t *testing.T) {
	// With the larger count, the copy continues keys that the target has received before the loss.
	for _, keyCount := range []int{1, keyPageLength + 1} {
		f := newManualMoveFixture(t, version.Binary)
		reference := f.createCollection(1, "tenant")
		hold := f.startFeed(makeSpec(1, "tenant"))
		for index := range keyCount {
			requireResult(f.cancelKey(reference, fmt.Sprint(index)))
		}
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		move := f.installSlots(source, f.makeOrder(reference.ID, target))
		disks := f.cluster.CopyDisks()
		f.finishMove(source, move)
		lostTime := requireResult(f.cancelKey(reference, "lost")).IssueTime
		f.acceptLoss(disks)
		f.finishMove(source, move)
		requireResult(f.cancelKey(reference, "new"))
		f.cluster.Restart()
		f.expectCode(f.appendWithKey(reference, "late", lostTime), errcode.Expired)
		f.expectHold(hold, errcode.StaleRead)
		for _, index := range []int{0, keyCount - 1} {
			f.expectCode(f.appendWithKey(reference, fmt.Sprint(index), shardproto.IssueTime{}), errcode.AlreadyExists)
		}
	}
}

func (f *moveFixture) makeEmptyingOrder(source, target statemachine.ShardID) shardproto.MoveOrder {
	return shardproto.MoveOrder{
		Slots: slottable.ListFoundingRuns(moveShardCount, source)[0].GetRange(), Target: target, FoundingShardCount: moveShardCount,
	}
}

func (f *moveFixture) requireRecordsWritten(expected uint64) {
	f.Helper()
	if usage := requireResult(shardclient.NewClient(f.cluster).GetTenantUsage(f.Context(), "tenant")); usage.RecordsWritten != expected {
		f.Errorf("records_written=%d, expected %d", usage.RecordsWritten, expected)
	}
}

func TestMoveCountsRecordsOnceIfItsSourceReceivesSlotsMeanwhile(t *testing.T) {
	f := newManualMoveFixture(t, version.Binary)
	reference := f.createCollection(1, "tenant")
	f.appendRecords(reference, 3)
	source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
	third := target%moveShardCount + 1
	lastMove := f.installSlots(source, f.makeEmptyingOrder(source, target))
	f.finishMove(third, f.installSlots(third, f.makeEmptyingOrder(third, source)))
	f.finishMove(source, lastMove)
	f.requireRecordsWritten(3)
}

func TestCountsByIncarnationOutlastAMoveAndARestartFromStateValidation(t *testing.T) {
	for shardVersion, expected := range map[version.Version][2]uint64{version.CreationFences: {7, 7}, version.StateValidation: {3, 5}} {
		f := newManualMoveFixture(t, shardVersion)
		f.appendRecords(f.createCollection(1, "tenant"), 1) // Its ID names no incarnation.
		var id collection.ID
		for incarnation := range uint64(2) {
			spec := makeSpec(2, "tenant")
			spec.Reference.ID = collection.StampID(uuid.UUID(spec.Reference.ID), incarnation)
			f.expectCode(f.client.CreateCollection(f.Context(), spec), errcode.OK)
			f.appendRecords(spec.Reference, 2+2*int(incarnation))
			id = spec.Reference.ID
		}
		if source := f.findOwner(id); shardVersion == version.StateValidation {
			f.finishMove(source, f.installSlots(source, f.makeEmptyingOrder(source, f.getNextShard(id))))
		}
		f.cluster.Restart()
		usage := requireResult(shardclient.NewClient(f.cluster).GetNameUsage(f.Context(), "tenant"))
		if actual := [2]uint64{usage.SelectIncarnation(0).RecordsWritten, usage.SelectIncarnation(1).RecordsWritten}; actual != expected {
			t.Errorf("version=%d: the incarnations have records_written=%v, expected %v", shardVersion, actual, expected)
		}
	}
}

// This shows the remainder of the known issue K37.
func TestKnownIssueRecordsFromBeforeTheFinalizationCountForEveryIncarnation(t *testing.T) {
	f, spec := newManualMoveFixture(t, version.CreationFences), makeSpec(1, "tenant")
	spec.Reference.ID = collection.StampID(uuid.UUID(spec.Reference.ID), 1)
	f.expectCode(f.client.CreateCollection(f.Context(), spec), errcode.OK)
	f.appendRecords(spec.Reference, 3)
	f.cluster.RaiseVersion(version.StateValidation)
	f.appendRecords(spec.Reference, 4)
	usage := requireResult(shardclient.NewClient(f.cluster).GetNameUsage(f.Context(), "tenant"))
	if count := usage.SelectIncarnation(2).RecordsWritten; count != 3 {
		t.Errorf("another incarnation has records_written=%d, expected 3; with 0, remove K37 from docs/known-issues.md", count)
	}
}

func TestMoveThatItsSourceHasLostCountsRecordsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 3)
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		earlierDisks := f.cluster.CopyDisks()
		f.finishMove(source, f.installSlots(source, f.makeEmptyingOrder(source, target)))
		disks := f.cluster.CopyDisks()
		disks[source] = earlierDisks[source]
		f.acceptLoss(disks)
		f.expectCode(f.client.RecoverMoves(f.Context(), source, target, 1), errcode.OK)
		f.finishMove(target, f.installSlots(target, f.makeOrder(reference.ID, source)))
		f.requireRecordsWritten(3)
	})
}

func TestLostMoveCountsRecordsOnceIfSlotsHaveReturnedToItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 3)
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		earlierDisks := f.cluster.CopyDisks()
		f.finishMove(source, f.installSlots(source, f.makeEmptyingOrder(source, target)))
		time.Sleep(statemachine.RequestTimeout)
		f.finishMove(target, f.installSlots(target, f.makeOrder(reference.ID, source)))
		disks := f.cluster.CopyDisks()
		disks[source] = earlierDisks[source]
		f.restartAfterLoss(disks)
		f.expectCode(f.client.RecoverMoves(f.Context(), source, target, 1), errcode.OK)
		f.expectCode(f.client.StartHistory(f.Context(), source, 1), errcode.OK)
		f.requireRecordsWritten(3)

		f.appendRecords(reference, 2)
		f.expectCode(f.client.RecoverMoves(f.Context(), source, target, 2), errcode.OK)
		f.requireRecordsWritten(5)
	})
}

func TestConditionalAppendDoesNotCrossAnAcceptedLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newManualMoveFixture(t, version.Binary)
		reference, batch := f.createCollection(1, "tenant"), makeBatch(record.OperationUpdate, 1, 2)
		disks := f.cluster.CopyDisks()
		condition := shardproto.AppendCondition{Token: 1, ReadOffset: f.appendRecords(reference, 1).End}
		f.acceptLoss(disks)
		f.appendRecords(reference, 1)
		f.expectCode(f.appendIf(reference, batch, condition), errcode.Conflict)
		condition.ReadOffset = requireResult(f.client.ReserveAppend(f.Context(), reference, condition.Token, 0))
		f.expectCode(f.appendIf(reference, batch, condition), errcode.OK)
		time.Sleep(time.Minute)
		f.expectCode(f.appendIf(reference, batch, shardproto.AppendCondition{Token: 2, ReadOffset: condition.ReadOffset + 1}), errcode.OK)
	})
}
