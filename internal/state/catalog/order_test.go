package catalog

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// nameReuse gives the name of a deleted target to something else. isObserved does not mention that name.
type nameReuse struct {
	name       string
	scope      binScope
	reuseName  func(ctx context.Context, f *reuseFixture) error
	isObserved func(ctx context.Context, f *reuseFixture) bool
}

// reuseFixture has the collections "notes0" and "notes1", a deleted collection and a deleted database.
type reuseFixture struct {
	*fixture
	owner                                *tenant.Tenant
	other                                collection.ID
	recycledCollection, recycledDatabase [16]byte
}

var nameReuses = []nameReuse{
	{
		name: "restore collection", scope: collectionScope,
		reuseName: func(ctx context.Context, f *reuseFixture) error {
			_, err := f.RestoreCollection(ctx, f.owner, DefaultDatabaseName, f.recycledCollection, "notes0")
			return err
		},
		isObserved: func(ctx context.Context, f *reuseFixture) bool {
			return errcode.GetCode(f.PurgeCollection(ctx, f.owner, DefaultDatabaseName, f.recycledCollection)) == errcode.NotFound
		},
	},
	{
		name: "rename", scope: collectionScope,
		reuseName: func(ctx context.Context, f *reuseFixture) error {
			return f.UpdateCollection(ctx, f.owner, DefaultDatabaseName, f.other, UpdateRequest{Name: "notes0"})
		},
		isObserved: isOtherNameChanged,
	},
	{
		name: "create and swap", scope: collectionScope,
		reuseName: func(ctx context.Context, f *reuseFixture) error {
			_, _ = f.CreateCollection(ctx, f.owner, DefaultDatabaseName, CreateRequest{Name: "notes0"})
			return f.SwapCollections(ctx, f.owner, DefaultDatabaseName, [2]string{"notes0", "notes1"}, nil)
		},
		isObserved: isOtherNameChanged,
	},
	{
		name: "fork", scope: collectionScope,
		reuseName: func(ctx context.Context, f *reuseFixture) error {
			_, err := f.ForkCollection(ctx, f.owner, DefaultDatabaseName, f.other, "notes0")
			return err
		},
		isObserved: func(ctx context.Context, f *reuseFixture) bool {
			forkCount, err := f.CountForks(ctx, f.owner, DefaultDatabaseName, f.other)
			requireCode(f.t, err, errcode.OK)
			return forkCount > 0
		},
	},
	{
		name: "restore database", scope: databaseScope,
		reuseName: func(ctx context.Context, f *reuseFixture) error {
			_, err := f.RestoreDatabase(ctx, f.owner, f.recycledDatabase, DefaultDatabaseName)
			return err
		},
		isObserved: func(ctx context.Context, f *reuseFixture) bool {
			_, err := f.RestoreDatabase(ctx, f.owner, f.recycledDatabase, "elsewhere")
			return err != nil
		},
	},
}

func isOtherNameChanged(ctx context.Context, f *reuseFixture) bool {
	found, _ := f.GetCollection(ctx, f.owner, DefaultDatabaseName, "notes1")
	return found.ID != f.other
}

func newReuseFixture(base *fixture) (_ *reuseFixture, target collection.Reference) {
	t, ctx := base.t, base.t.Context()
	f := &reuseFixture{fixture: base, owner: base.createTenant("acme")}
	target = getReference(f.owner, f.createCollection(f.owner, "notes0", errcode.OK).ID)
	f.other = f.createCollection(f.owner, "notes1", errcode.OK).ID
	f.recycledCollection = f.createCollection(f.owner, "recycled", errcode.OK).ID
	requireCode(t, f.RecycleCollection(ctx, f.owner, DefaultDatabaseName, "recycled"), errcode.OK)
	requireCode(t, f.CreateDatabase(ctx, f.owner, "recycled"), errcode.OK)
	requireCode(t, f.RecycleDatabase(ctx, f.owner, "recycled"), errcode.OK)
	f.recycledDatabase = parseID(f.requireEntries(databaseScope, 1)[0].ID)
	return f, target
}

// interruptDeletion commits the deletion of scope. From then on, only a healthy context can execute intents.
func (f *reuseFixture) interruptDeletion(scope binScope) {
	f.cluster.SetInterceptor(func(
		ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error),
	) ([]byte, error) {
		return failDataCommands(ctx, address, isCommand && ctx.Value(healthyKey{}) == nil, execute)
	})
	requireCode(f.t, scope.recycleTarget(f.t.Context(), f.fixture), errcode.UnknownOutcome)
}

func TestReuseOfANameNeverPrecedesTheDeletionThatFreedIt(t *testing.T) {
	for _, reuse := range nameReuses {
		t.Run(reuse.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, base *fixture) {
				f, target := newReuseFixture(base)
				f.interruptDeletion(reuse.scope)
				if reuse.reuseName(t.Context(), f) == nil {
					t.Fatal("the reuse succeeded, although it could not execute the deletion")
				}
				isObserved := reuse.isObserved(f.getHealthyContext(), f)
				descriptions, err := f.data.DescribeCollections(t.Context(), []collection.Reference{target})
				requireCode(t, err, errcode.OK)
				if isObserved && descriptions[0].Exists {
					t.Fatal("the deleted collection is readable after a request observed the reuse of its name")
				}
			})
		})
	}
}

func TestReuseOfANameExecutesTheDeletionThatFreedIt(t *testing.T) {
	for _, reuse := range nameReuses {
		t.Run(reuse.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, base *fixture) {
				f, target := newReuseFixture(base)
				f.interruptDeletion(reuse.scope)
				requireCode(t, reuse.reuseName(f.getHealthyContext(), f), errcode.OK)
				requireCode(t, f.appendRecord(target), errcode.NotFound)
				if !reuse.isObserved(f.getHealthyContext(), f) {
					t.Fatal("the acknowledged reuse has no effect")
				}
			})
		})
	}
}
