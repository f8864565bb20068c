package tenant

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// readCheckedTenant waits for commandApplyRevocations, and returns nil for a tenant that is not live.
func (f *listFixture) readCheckedTenant(name string) *Tenant {
	owners, _, err := ReadAllTenants(f.t.Context(), f.cluster)
	requireCode(f.t, err, errcode.OK)
	for _, owner := range owners {
		if owner.Name == name {
			return owner
		}
	}
	return nil
}

func (f *listFixture) requireLiveness(name string, expected bool) {
	f.t.Helper()
	if isLive := f.readCheckedTenant(name) != nil; isLive != expected {
		f.t.Fatalf("tenant=%s has is_live=%t, expected %t", name, isLive, expected)
	}
}

func (f *listFixture) recycleAndUndelete(name string) {
	requireCode(f.t, f.local.RecycleTenant(f.t.Context(), &Tenant{Name: name}, lockNothing), errcode.OK)
	f.undeleteTenant(name)
}

// Each restart uses the disk of any earlier time, also of an abandoned history, and also from within a change.
func TestLastDeletionAndSuspensionSurviveRandomRollbacks(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
				ctx, random, owner := t.Context(), rand.New(rand.NewPCG(seed, 0)), &Tenant{Name: "acme"}
				requireCode(t, f.local.CreateTenant(ctx, owner.Name), errcode.OK)
				type diskCopy struct {
					disks  []statemachinetest.Disk
					isLive bool
				}
				var copies []diskCopy
				var isDeleted, isSuspended bool // These are the last changes in any history.
				copyDisks := func() {
					copies = append(copies, diskCopy{f.cluster.CopyDisks(), f.readCheckedTenant(owner.Name) != nil})
				}
				runChange := func(change func()) {
					f.setStoreOutage(true)
					change()
					copyDisks()
					f.setStoreOutage(false)
					time.Sleep(2 * publicationPollInterval)
					copyDisks()
				}
				shortContext := func() context.Context {
					ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
					t.Cleanup(cancel)
					return ctx
				}
				copyDisks()
				for step := range 30 {
					current := f.readCheckedTenant(owner.Name)
					if current != nil && current.IsSuspended != isSuspended {
						t.Fatalf("step=%d: is_suspended=%t, expected %t", step, current.IsSuspended, isSuspended)
					}
					switch action := random.IntN(6); {
					case action < 2:
						selected := copies[random.IntN(len(copies))]
						f.restartMajority(selected.disks)
						f.requireLiveness(owner.Name, selected.isLive && !isDeleted)
						time.Sleep(2 * publicationPollInterval)
					case current == nil:
						isDeleted = false
						runChange(func() { f.undeleteTenant(owner.Name) })
					case action == 2:
						isDeleted = true
						runChange(func() {
							requireCode(t, f.local.RecycleTenant(shortContext(), owner, lockNothing), errcode.UnknownOutcome)
						})
					case action == 3:
						_, _, err := f.local.CreateKey(ctx, owner, KeyOptions{})
						requireCode(t, err, errcode.OK)
					default:
						isSuspended = random.IntN(2) == 0
						runChange(func() {
							requireCode(t, f.local.SetSuspended(shortContext(), owner, isSuspended), errcode.UnknownOutcome)
						})
					}
				}
			})
		})
	}
}

func TestListOfARolledBackBucketDeletesNoUndeletedTenant(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx := t.Context()
		f.createTenantWithKey(t, "acme", false)
		f.recycleAndUndelete("acme")
		requireCode(t, f.local.RecycleTenant(ctx, &Tenant{Name: "acme"}, lockNothing), errcode.OK)
		earlierList, err := f.store.GetObject(ctx, RevocationListKey)
		requireCode(t, err, errcode.OK)
		f.undeleteTenant("acme")
		disks := f.cluster.CopyDisks()
		requireCode(t, f.store.PutObject(ctx, RevocationListKey, earlierList), errcode.OK)
		for range 2 { // The second restart reads the list that the first has stored.
			f.restartMajority(disks)
			f.requireLiveness("acme", true)
			requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "acme"}, false), errcode.OK)
		}
	})
}

func TestDeletionOfASecondUndeleteKeepsTheFirst(t *testing.T) {
	for name, listAgain := range map[string]func(f *listFixture, source *Tenant) error{
		"aborted_purge": func(f *listFixture, _ *Tenant) error { return f.local.AbortRestores(f.t.Context()) },
		"lost_tenant": func(f *listFixture, source *Tenant) error {
			f.isPurgeFailing.Store(false)
			time.Sleep(time.Minute) // The purge removes the entry.
			return f.local.RecycleLostTenant(f.t.Context(), source)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
				ctx := t.Context()
				f.createTenantWithKey(t, "acme", false)
				source := f.readCheckedTenant("acme")
				f.isPurgeFailing.Store(true)
				f.recycleAndUndelete("acme")
				requireCode(t, listAgain(f, source), errcode.OK)
				second, err := f.local.RestoreTenant(ctx, RestoreRequest{ID: formatBinID(source.Incarnation), Name: "second"}, skipBinJob)
				requireCode(t, err, errcode.OK)
				disks := f.cluster.CopyDisks()
				requireCode(t, f.local.DeleteTenant(ctx, second, lockNothing), errcode.OK)
				f.restartMajority(disks)
				f.requireLiveness("acme", true)
				f.requireLiveness("second", false)
			})
		})
	}
}

func TestRepeatedDeletionOfAnUndeletedSourceKeepsItsSuccessor(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		f.createTenantWithKey(t, "acme", false)
		earlierDisks := f.cluster.CopyDisks()
		f.recycleAndUndelete("acme")
		latestDisks := f.cluster.CopyDisks()
		f.restartMajority(earlierDisks)
		requireCode(t, f.local.RepeatCatalogDeletion(t.Context(), f.readCheckedTenant("acme"), lockNothing, false), errcode.OK)
		f.restartMajority(latestDisks)
		f.requireLiveness("acme", true)
	})
}

func TestUnfinishedUndeleteRevivesNoTenantThatWasDeletedSince(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
			ctx, owner := t.Context(), &Tenant{Name: "acme"}
			f.createTenantWithKey(t, owner.Name, false)
			restore := RestoreRequest{ID: formatBinID(f.readCheckedTenant(owner.Name).Incarnation), RestoresKeys: true}
			requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
			var disks []statemachinetest.Disk
			_, err := f.local.RestoreTenant(ctx, restore, func(context.Context, statemachine.Client, *BinEntry) error {
				disks = f.cluster.CopyDisks()
				return nil
			})
			requireCode(t, err, errcode.OK)
			if isDeleted {
				requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
			}
			f.restartMajority(disks)
			time.Sleep(time.Minute)
			f.requireLiveness(owner.Name, !isDeleted)
		})
	}
}

func TestRecycledTenantDoesNotListItsEarlierSuspensionAgain(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		f.setStoreOutage(true)
		requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.UnknownOutcome)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.UnknownOutcome)
		earlierDisks := f.cluster.CopyDisks()
		f.setStoreOutage(false)
		f.undeleteTenant(owner.Name)
		requireCode(t, f.local.SetSuspended(ctx, owner, false), errcode.OK)
		latestDisks := f.cluster.CopyDisks()
		f.restartMajority(earlierDisks)
		time.Sleep(time.Minute)
		f.restartMajority(latestDisks)
		requireAuthentication(t, f.local, secret, errcode.OK)
	})
}

// restartWithoutList starts disks without a list and without a skip of versions, as release 52382ff does.
func (f *listFixture) restartWithoutList(disks []statemachinetest.Disk) {
	f.stopCluster()
	time.Sleep(time.Second)
	f.cluster = statemachinetest.NewClusterFromDisks(disks, f.createServiceWithoutList())
	f.local = NewClient(Config{Client: f.cluster})
}

// upgradeDisks starts disks with this release, and returns the disks of a state that has applied the list.
func (f *listFixture) upgradeDisks(disks []statemachinetest.Disk) []statemachinetest.Disk {
	f.restartMajority(statemachinetest.RaiseDisks(disks, version.Floor))
	time.Sleep(time.Minute)
	return f.cluster.CopyDisks()
}

func TestListedDeletionMatchesNoReissuedIncarnation(t *testing.T) {
	for _, order := range []string{"before_finalization", "after_finalization", "after_undelete"} {
		t.Run("deletion="+order, func(t *testing.T) {
			runWithList(t, version.Base, func(t *testing.T, f *listFixture) {
				owner := &Tenant{Name: "acme"}
				requireCode(t, f.local.CreateTenant(t.Context(), "other"), errcode.OK)
				emptyDisks := f.cluster.CopyDisks()
				f.createTenantWithKey(t, owner.Name, false)
				incarnation, firstDisks := f.readCheckedTenant(owner.Name).Incarnation, f.upgradeDisks(f.cluster.CopyDisks())
				if order == "before_finalization" {
					requireCode(t, f.local.DeleteTenant(t.Context(), owner, lockNothing), errcode.OK)
				}

				f.restartWithoutList(emptyDisks)
				_, secret := f.createTenantWithKey(t, owner.Name, false)
				if reissued := f.readCheckedTenant(owner.Name).Incarnation; reissued != incarnation {
					t.Fatalf("incarnation=%d, expected the reissued %d", reissued, incarnation)
				}
				if f.upgradeDisks(f.cluster.CopyDisks()); order == "after_undelete" {
					f.recycleAndUndelete(owner.Name)
				}
				if secondDisks := f.cluster.CopyDisks(); order != "before_finalization" {
					f.restartMajority(firstDisks)
					requireCode(t, f.local.DeleteTenant(t.Context(), owner, lockNothing), errcode.OK)
					f.restartMajority(secondDisks)
				}
				f.requireLiveness(owner.Name, true)
				requireAuthentication(t, f.local, secret, errcode.OK)

				f.restartMajority(firstDisks)
				f.requireLiveness(owner.Name, false)
			})
		})
	}
}

func TestDeletionOfAnUnfinalizedIncarnationSurvivesARollback(t *testing.T) {
	runWithList(t, version.Base, func(t *testing.T, f *listFixture) {
		f.createTenantWithKey(t, "keyed", false)
		for _, name := range []string{"keyless", "undeleted"} {
			requireCode(t, f.local.CreateTenant(t.Context(), name), errcode.OK)
		}
		unfinalizedDisks, finalizedDisks := f.cluster.CopyDisks(), f.upgradeDisks(f.cluster.CopyDisks())
		f.recycleAndUndelete("undeleted")
		undeletedDisks, names := f.cluster.CopyDisks(), []string{"keyed", "keyless", "undeleted"}
		for _, name := range names {
			requireCode(t, f.local.DeleteTenant(t.Context(), &Tenant{Name: name}, lockNothing), errcode.OK)
		}
		for _, disks := range [][]statemachinetest.Disk{finalizedDisks, undeletedDisks} {
			f.restartMajority(disks)
			for _, name := range names {
				f.requireLiveness(name, false)
			}
		}
		f.restartWithoutList(unfinalizedDisks)
		f.upgradeDisks(f.cluster.CopyDisks())
		f.requireLiveness("keyed", false)
	})
}

// This asserts the known issue K40. An undelete below version.StateValidation starts a new lineage, so only a common key
// links its incarnations. The expected code is errcode.PermissionDenied in both cases.
func TestKnownIssueSuspensionMissesAnIncarnationFromBeforeAnUnfinalizedUndelete(t *testing.T) {
	for restoresKeys, expected := range map[bool]errcode.Code{true: errcode.PermissionDenied, false: errcode.OK} {
		runWithList(t, version.CreationFences, func(t *testing.T, f *listFixture) {
			ctx, owner := t.Context(), &Tenant{Name: "acme"}
			_, secret := f.createTenantWithKey(t, owner.Name, false)
			restore := RestoreRequest{ID: formatBinID(f.readCheckedTenant(owner.Name).Incarnation), RestoresKeys: restoresKeys}
			earlierDisks := f.cluster.CopyDisks()
			requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
			_, err := f.local.RestoreTenant(ctx, restore, skipBinJob)
			requireCode(t, err, errcode.OK)
			f.upgradeDisks(f.cluster.CopyDisks())
			requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.OK)
			f.upgradeDisks(earlierDisks)
			requireAuthentication(t, f.local, secret, expected)
		})
	}
}

// This asserts the known issue K47. Nothing distinguishes these tenants from those of another history.
// The expected results are is_live=false for "deleted", and errcode.OK for the key of "reissued".
func TestKnownIssueListCannotIdentifyATenantOfAnUnfinalizedCopy(t *testing.T) {
	runWithList(t, version.Base, func(t *testing.T, f *listFixture) {
		ctx := t.Context()
		requireCode(t, f.local.CreateTenant(ctx, "deleted"), errcode.OK)
		disks := f.cluster.CopyDisks()
		requireCode(t, f.local.CreateTenant(ctx, "suspended"), errcode.OK)
		f.upgradeDisks(f.cluster.CopyDisks())
		requireCode(t, f.local.DeleteTenant(ctx, &Tenant{Name: "deleted"}, lockNothing), errcode.OK)
		requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "suspended"}, true), errcode.OK)
		f.restartWithoutList(disks)
		_, secret := f.createTenantWithKey(t, "reissued", false)
		f.upgradeDisks(f.cluster.CopyDisks())
		f.requireLiveness("deleted", true)
		requireAuthentication(t, f.local, secret, errcode.PermissionDenied)
	})
}
