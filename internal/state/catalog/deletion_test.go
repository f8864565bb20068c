package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// recoveryDelay exceeds the time in which the leaders complete or abort an interrupted deletion.
const recoveryDelay = 10 * time.Second

// deletionScope deletes the collection "notes0" of owner, alone or with others.
type deletionScope struct {
	name string
	// collectionCount is the number of collections that the test creates. Several are spread over all shards.
	collectionCount int
	deleteTarget    func(ctx context.Context, f *fixture, owner *tenant.Tenant) error
}

var deletionScopes = []deletionScope{
	{"collection", 1, func(ctx context.Context, f *fixture, owner *tenant.Tenant) error {
		return f.DeleteCollection(ctx, owner, DefaultDatabaseName, "notes0")
	}},
	{"database", 12, func(ctx context.Context, f *fixture, owner *tenant.Tenant) error {
		return f.DeleteDatabase(ctx, owner, DefaultDatabaseName)
	}},
	{"tenant", 12, func(ctx context.Context, f *fixture, owner *tenant.Tenant) error {
		return f.DeleteTenant(ctx, f.tenants, owner)
	}},
}

// healthyKey marks the context of the requests that an interceptor does not disturb.
type healthyKey struct{}

func (f *fixture) getHealthyContext() context.Context {
	return context.WithValue(f.t.Context(), healthyKey{}, true)
}

func (f *fixture) createTargets(scope deletionScope) (owner *tenant.Tenant, references []collection.Reference) {
	owner = f.createTenant("acme")
	for index := range scope.collectionCount {
		created := f.createCollection(owner, fmt.Sprint("notes", index), errcode.OK)
		references = append(references, collection.Reference{Tenant: owner.Name, Database: DefaultDatabaseName, ID: created.ID})
	}
	time.Sleep(recoveryDelay)
	return owner, references
}

func (f *fixture) appendRecord(reference collection.Reference) error {
	builder := record.StartBatch(nil, record.OperationDelete, nil)
	builder.AddRecord(&record.Record{ID: []byte("record")})
	_, err := f.data.Append(f.getHealthyContext(), reference, builder.FinishBatch())
	return err
}

// interruptCommands executes executedCount commands and fails all later ones. If isReplyLost, the last
// executed command has an unknown outcome. The result reports whether a command was affected.
func (f *fixture) interruptCommands(executedCount int64, isReplyLost bool) *atomic.Bool {
	var commandCount atomic.Int64
	var isInterrupted atomic.Bool
	f.cluster.SetInterceptor(func(ctx context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if !isCommand || ctx.Value(healthyKey{}) != nil {
			return execute()
		}
		number := commandCount.Add(1)
		if number < executedCount || number == executedCount && !isReplyLost {
			return execute()
		}
		isInterrupted.Store(true)
		if number == executedCount {
			_, _ = execute()
		}
		return nil, errcode.Errorf(errcode.UnknownOutcome, "command_number=%d got no reply", number)
	})
	return &isInterrupted
}

// TestInterruptedDeletionNeverFollowsALaterWrite stops each kind of deletion after each of its commands.
func TestInterruptedDeletionNeverFollowsALaterWrite(t *testing.T) {
	for _, scope := range deletionScopes {
		for _, isReplyLost := range []bool{false, true} {
			for executedCount, isInterrupted := int64(0), true; isInterrupted; executedCount++ {
				t.Run(fmt.Sprintf("%s/is_reply_lost=%t/executed_count=%d", scope.name, isReplyLost, executedCount), func(t *testing.T) {
					runWithFixture(t, func(t *testing.T, f *fixture) {
						owner, references := f.createTargets(scope)
						interruption := f.interruptCommands(executedCount, isReplyLost)
						deleteErr := scope.deleteTarget(t.Context(), f, owner)
						isInterrupted = interruption.Load()
						f.cluster.Restart()
						f.checkLaterWrites(owner, references, deleteErr)
					})
				})
			}
		}
	}
}

// checkLaterWrites sends writes while a deletion is interrupted, ends the interruption, and checks the final state.
func (f *fixture) checkLaterWrites(owner *tenant.Tenant, references []collection.Reference, deleteErr error) {
	ctx := f.getHealthyContext()
	var writeErrs []error
	for _, reference := range references {
		writeErrs = append(writeErrs, f.appendRecord(reference))
	}
	// A delete by filter that matches nothing is acknowledged after this call and a read.
	_, filterErr := f.data.WaitForEarlierWrites(ctx, references[0])
	descriptions, err := f.data.DescribeCollections(ctx, references[:1])
	requireCode(f.t, err, errcode.OK)
	// The catalog's write comes last, because it executes the unfinished intents.
	writeErrs = append(writeErrs, f.UpdateCollection(ctx, owner, DefaultDatabaseName, references[0].ID, UpdateRequest{Metadata: []byte("updated")}))
	isAnyAcknowledged := slices.Contains(writeErrs, nil) || filterErr == nil && descriptions[0].Exists

	f.cluster.SetInterceptor(nil)
	time.Sleep(recoveryDelay)
	_, lookupErr := f.GetCollection(ctx, owner, DefaultDatabaseName, "notes0")
	switch isDeleted := errcode.GetCode(lookupErr) == errcode.NotFound; {
	case isDeleted && isAnyAcknowledged:
		f.t.Fatalf("the deletion returned %q and took effect after acknowledged writes: write_errors=%v", deleteErr, writeErrs)
	case isDeleted && deleteErr != nil:
		requireCode(f.t, deleteErr, errcode.UnknownOutcome)
	case !isDeleted && deleteErr == nil:
		f.t.Fatalf("the deletion succeeded, but the lookup returned error=%v", lookupErr)
	}
	startTime := time.Now()
	for _, reference := range references {
		requireCode(f.t, f.appendRecord(reference), errcode.GetCode(lookupErr))
	}
	requireCode(f.t, f.UpdateCollection(ctx, owner, DefaultDatabaseName, references[0].ID, UpdateRequest{Name: "renamed"}), errcode.GetCode(lookupErr))
	if elapsed := time.Since(startTime); elapsed != 0 {
		f.t.Fatalf("writes after the recovery waited for %s", elapsed)
	}
}

// delayCommand calls delay before the first command that isSelected accepts.
func (f *fixture) delayCommand(isSelected func(statemachine.Address) bool, delay func()) {
	var isDelayed atomic.Bool
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand && isSelected(address) && !isDelayed.Swap(true) {
			delay()
		}
		return execute()
	})
}

// isCommit accepts the first command of a deletion that is not a lock.
func isCommit(address statemachine.Address) bool { return address.Kind != deletelock.CommandLock }

func TestAbortedDeletionCannotCommitWithoutNewLocks(t *testing.T) {
	for _, scope := range deletionScopes {
		t.Run(scope.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				owner, references := f.createTargets(scope)
				f.delayCommand(isCommit, func() {
					// The writes wait until the leaders abort the deletion, as after a crash of its client.
					startTime := time.Now()
					for _, reference := range references {
						requireCode(t, f.appendRecord(reference), errcode.OK)
					}
					if elapsed := time.Since(startTime); elapsed == 0 || elapsed > 2*time.Second {
						t.Errorf("the writes waited for %s, expected a wait of at most 2s", elapsed)
					}
					f.cluster.Restart()
					f.interruptCommands(0, false)
				})
				deleteErr := scope.deleteTarget(t.Context(), f, owner)
				requireCode(t, deleteErr, errcode.Unavailable)
				f.checkLaterWrites(owner, references, deleteErr)
			})
		})
	}
}

func TestDeletionRetriesAfterAnAbort(t *testing.T) {
	for _, scope := range deletionScopes {
		t.Run(scope.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				owner, references := f.createTargets(scope)
				f.delayCommand(isCommit, func() { time.Sleep(3 * time.Second) })
				requireCode(t, scope.deleteTarget(t.Context(), f, owner), errcode.OK)
				for _, reference := range references {
					requireCode(t, f.appendRecord(reference), errcode.NotFound)
				}
			})
		})
	}
}

func TestDeletionRemovesOnlyTheCollectionThatItLocked(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner, references := f.createTargets(deletionScope{collectionCount: 2})
		f.delayCommand(isCommit, func() {
			for index, name := range []string{"renamed", "notes0"} {
				requireCode(t, f.UpdateCollection(t.Context(), owner, DefaultDatabaseName, references[index].ID, UpdateRequest{Name: name}), errcode.OK)
			}
			f.interruptCommands(0, false)
		})
		requireCode(t, f.DeleteCollection(t.Context(), owner, DefaultDatabaseName, "notes0"), errcode.Unavailable)
		f.cluster.SetInterceptor(nil)
		time.Sleep(recoveryDelay)
		f.requireDataCount(owner.Name, 2)
	})
}

func TestDelayedUnlockKeepsTheLockOfALaterAttempt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner, references := f.createTargets(deletionScope{collectionCount: 1})
		firstLock := owner.CreateLock(time.Hour)
		secondLock := firstLock
		secondLock.Epoch++
		for _, lock := range []deletelock.Lock{firstLock, secondLock, firstLock} {
			requireCode(t, f.lockTenant(t.Context(), lock), errcode.OK)
		}
		requireCode(t, f.unlockTenant(t.Context(), firstLock), errcode.OK)
		requireCode(t, f.appendRecord(references[0]), errcode.Overloaded)
		f.createCollection(owner, "blocked", errcode.Overloaded)
		f.createCollection(defaultTenant, "unaffected", errcode.OK)
		requireCode(t, f.unlockTenant(t.Context(), secondLock), errcode.OK)
		requireCode(t, f.appendRecord(references[0]), errcode.OK)
	})
}

func TestDeletionsNeedNoSystemShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner, references := f.createTargets(deletionScope{collectionCount: 2})
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Shard == statemachine.SystemShard {
				return nil, errcode.Errorf(errcode.Unavailable, "the system shard has no leader")
			}
			return execute()
		})
		requireCode(t, f.DeleteTenant(t.Context(), f.tenants, owner), errcode.Unavailable)
		requireCode(t, f.DeleteCollection(t.Context(), owner, DefaultDatabaseName, "notes0"), errcode.OK)
		requireCode(t, f.appendRecord(references[1]), errcode.OK)
		requireCode(t, f.DeleteDatabase(t.Context(), owner, DefaultDatabaseName), errcode.OK)
	})
}

func TestExpiredLockStaysUntilItsCommittedDeletionIsExecuted(t *testing.T) {
	for _, scope := range deletionScopes {
		t.Run(scope.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				owner, references := f.createTargets(scope)
				f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
					if address.Kind == deletelock.CommandUnlock || ctx.Value(healthyKey{}) != nil {
						return execute()
					}
					return failDataCommands(ctx, address, isCommand, execute)
				})
				deleteErr := scope.deleteTarget(t.Context(), f, owner)
				requireCode(t, deleteErr, errcode.UnknownOutcome)
				time.Sleep(recoveryDelay)
				startTime := time.Now()
				if requireCode(t, f.appendRecord(references[0]), errcode.Unavailable); time.Since(startTime) != 0 {
					t.Errorf("the write to an overdue lock was refused after %s, expected no wait", time.Since(startTime))
				}
				f.checkLaterWrites(owner, references, deleteErr)
			})
		})
	}
}
