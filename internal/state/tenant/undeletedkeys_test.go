package tenant

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestListOfARolledBackBucketRemovesNoUndeletedKey(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		earlierList, err := f.store.GetObject(ctx, RevocationListKey)
		requireCode(t, err, errcode.OK)
		f.undeleteTenant(owner.Name)
		requireCode(t, f.store.PutObject(ctx, RevocationListKey, earlierList), errcode.OK)
		disks := f.cluster.CopyDisks()
		for range 2 { // The second restart reads the list that the first has stored.
			f.restartMajority(disks)
			requireAuthentication(t, f.local, secret, errcode.OK)
			time.Sleep(time.Minute)
		}
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		f.restartMajority(disks)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

// resumeWithoutStore is `cluster resume --without-records` on disks.
func (f *listFixture) resumeWithoutStore(disks []statemachinetest.Disk) {
	f.setStoreOutage(true)
	f.restartMajority(disks)
	f.cluster.SetRollback(true) // The node has not read the commit records.
	time.Sleep(5 * time.Second)
}

// The list has the deletion, and is from a later restart term than the disks.
func TestUndeleteAfterAResumptionWithoutTheStoreKeepsItsKeys(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
			ctx, owner := t.Context(), &Tenant{Name: "acme"}
			_, secret := f.createTenantWithKey(t, owner.Name, false)
			revokedKey, revokedSecret, err := f.local.CreateKey(ctx, owner, KeyOptions{})
			requireCode(t, err, errcode.OK)
			requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
			disks := f.cluster.CopyDisks()
			f.restartMajority(disks)
			f.undeleteTenant(owner.Name)
			requireCode(t, f.local.RevokeKey(ctx, owner, revokedKey.ID), errcode.OK)
			requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)

			f.resumeWithoutStore(disks)
			f.undeleteTenant(owner.Name)
			requireAuthentication(t, f.local, secret, errcode.OK)
			if restartsAgain {
				f.restartMajority(f.cluster.CopyDisks())
			}
			f.setStoreOutage(false)
			for range 2 {
				time.Sleep(time.Minute)
				requireAuthentication(t, f.local, secret, errcode.OK)
				requireAuthentication(t, f.local, revokedSecret, errcode.Unauthenticated)
				f.restartMajority(f.cluster.CopyDisks())
			}
		})
	}
}

// The list never gets the first undelete. Another history repeats it, and then deletes the tenant.
func TestUnlistedUndeleteRevivesNoKeyThatALaterHistoryHasDeleted(t *testing.T) {
	runWithList(t, version.Binary, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		recycledDisks := f.cluster.CopyDisks()
		f.resumeWithoutStore(recycledDisks)
		f.undeleteTenant(owner.Name)
		undeletedDisks := f.cluster.CopyDisks()

		f.restartMajority(recycledDisks)
		f.setStoreOutage(false)
		f.undeleteTenant(owner.Name)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		f.restartMajority(undeletedDisks)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

// The rollback loses the end of the undelete and a later revocation.
func TestAbortedUndeleteKeepsOnlyItsUnrevokedKeys(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		revokedKey, revokedSecret, err := f.local.CreateKey(ctx, owner, KeyOptions{})
		requireCode(t, err, errcode.OK)
		restore := RestoreRequest{ID: formatBinID(f.readCheckedTenant(owner.Name).Incarnation), RestoresKeys: true}
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		var disks []statemachinetest.Disk
		_, err = f.local.RestoreTenant(ctx, restore, func(context.Context, statemachine.Client, *BinEntry) error {
			disks = f.cluster.CopyDisks()
			return nil
		})
		requireCode(t, err, errcode.OK)
		requireCode(t, f.local.RevokeKey(ctx, owner, revokedKey.ID), errcode.OK)

		f.restartMajority(disks)
		requireCode(t, f.local.AbortRestores(ctx), errcode.OK)
		f.undeleteTenant(owner.Name)
		requireAuthentication(t, f.local, secret, errcode.OK)
		requireAuthentication(t, f.local, revokedSecret, errcode.Unauthenticated)
	})
}

func TestRestoreRemovesAnUndeletedKeyOnlyAfterALaterDeletion(t *testing.T) {
	undeleted := &Tenant{Name: "acme", Incarnation: MinRandomIncarnation + 1, LineageID: MinRandomIncarnation, Keys: []Key{{Hash: KeyHash{1}}}}
	for deletedIncarnation, expectedCount := range map[uint64]int{undeleted.LineageID: 0, undeleted.Incarnation: 1} {
		image := NewImage()
		image.machine.storeTenant(undeleted)
		list := &RevocationList{id: uuid.New(), origin: &listOrigin{}, statuses: accessStatuses{
			subjectID(deletedIncarnation): statusDeleted, undeleted.Keys[0].getSubjectID(): statusDeleted,
		}}
		if keyCount := image.ApplyRevocations(list); keyCount != expectedCount {
			t.Errorf("deleted_incarnation=%d: removed key_count=%d, expected %d", deletedIncarnation, keyCount, expectedCount)
		}
	}
}

func TestKnownIssueListOfARolledBackBucketRepeatsASuspension(t *testing.T) {
	runWithList(t, version.Binary, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		f.createTenantWithKey(t, owner.Name, false)
		requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.OK)
		earlierList, err := f.store.GetObject(ctx, RevocationListKey)
		requireCode(t, err, errcode.OK)
		requireCode(t, f.local.SetSuspended(ctx, owner, false), errcode.OK)
		requireCode(t, f.store.PutObject(ctx, RevocationListKey, earlierList), errcode.OK)
		f.restartMajority(f.cluster.CopyDisks())
		if !f.readCheckedTenant(owner.Name).IsSuspended {
			t.Error("the tenant is active, expected its suspension while K59 is open")
		}
	})
}
