package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// listFixture is a system shard with a RevocationList.
type listFixture struct {
	fixture
	t     *testing.T
	store *objectstore.Memory
	// isPurgeFailing keeps the source of a finished undelete in the machine.
	isPurgeFailing atomic.Bool
	// lateStore, if not nil, replaces store for the leader.
	lateStore atomic.Pointer[lateUploadStore]
}

func skipBinJob(context.Context, statemachine.Client, *BinEntry) error { return nil }

func (f *listFixture) createServiceWithoutList() statemachine.Service {
	deleteNothing := func(context.Context, statemachine.Client, *Tenant) error { return nil }
	purgeNothing := func(context.Context, statemachine.Client, *BinEntry) error {
		if f.isPurgeFailing.Load() {
			return errcode.Errorf(errcode.Unavailable, "the catalog is down")
		}
		return nil
	}
	return NewService(DataOperations{Delete: deleteNothing, Purge: purgeNothing, Restore: skipBinJob}, time.Hour)
}

func (f *listFixture) createService() statemachine.Service {
	return AddRevocationList(f.createServiceWithoutList(), RevocationConfig{
		GetStore: f.getStore, Logger: slog.New(slog.DiscardHandler),
	})
}

// runWithList starts without a list below version.Floor, as the earlier releases do.
func runWithList(t *testing.T, clusterVersion version.Version, test func(t *testing.T, f *listFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &listFixture{t: t, store: objectstore.NewMemory()}
		service := f.createService()
		if clusterVersion < version.Floor {
			service = f.createServiceWithoutList()
		}
		f.cluster = statemachinetest.NewClusterAtVersion(clusterVersion, 1, service)
		f.local = NewClient(Config{Client: f.cluster})
		defer f.stopCluster()
		synctest.Wait()
		test(t, f)
	})
}

func (f *listFixture) stopCluster() {
	f.local.Close()
	f.cluster.Close()
}

// restartMajority accepts no loss, so nothing but the list shows a rollback.
func (f *listFixture) restartMajority(disks []statemachinetest.Disk) {
	f.stopCluster()
	time.Sleep(time.Second)
	f.cluster = statemachinetest.NewClusterAfterLoss(disks, 0, f.createService())
	f.local = NewClient(Config{Client: f.cluster})
}

func (f *listFixture) setStoreOutage(isDown bool) {
	f.store.SetInterceptor(func(_ context.Context, _ objectstore.Method, _ string, execute func() error) error {
		if isDown {
			return errcode.Errorf(errcode.Unavailable, "the store is down")
		}
		return execute()
	})
}

func (f *listFixture) undeleteTenant(name string) {
	items, err := f.local.ListDeletedTenants(f.t.Context(), 0, -1)
	requireCode(f.t, err, errcode.OK)
	for _, item := range items {
		if item.Name == name {
			_, err = f.local.RestoreTenant(f.t.Context(), RestoreRequest{ID: item.ID, RestoresKeys: true}, skipBinJob)
			requireCode(f.t, err, errcode.OK)
			return
		}
	}
	f.t.Fatalf("tenant=%s is not in the recycle bin", name)
}

func TestRollbackRevivesNoDisabledKey(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, keys, secrets := t.Context(), map[string]Key{}, map[string]string{}
		expectedCodes := map[string]errcode.Code{
			"revoked": errcode.Unauthenticated, "rotated": errcode.Unauthenticated, "deleted": errcode.Unauthenticated,
			"suspended": errcode.PermissionDenied, "unchanged": errcode.OK, "resumed": errcode.OK, "undeleted": errcode.OK,
		}
		for name := range expectedCodes {
			keys[name], secrets[name] = f.createTenantWithKey(t, name, false)
		}
		recycledKey, recycledSecret := f.createTenantWithKey(t, "recycled", false)
		requireCode(t, f.local.RecycleTenant(ctx, &Tenant{Name: "recycled"}, lockNothing), errcode.OK)
		disks := f.cluster.CopyDisks()

		for _, name := range []string{"deleted", "undeleted"} {
			requireCode(t, f.local.RecycleTenant(ctx, &Tenant{Name: name}, lockNothing), errcode.OK)
		}
		f.undeleteTenant("undeleted")
		f.undeleteTenant("recycled")
		requireCode(t, f.local.RevokeKey(ctx, &Tenant{Name: "recycled"}, recycledKey.ID), errcode.OK)
		requireCode(t, f.local.RevokeKey(ctx, &Tenant{Name: "revoked"}, keys["revoked"].ID), errcode.OK)
		_, _, err := f.local.RotateKey(ctx, &Tenant{Name: "rotated"}, keys["rotated"].ID)
		requireCode(t, err, errcode.OK)
		for _, isSuspended := range []bool{true, false} {
			requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "resumed"}, isSuspended), errcode.OK)
		}
		requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "suspended"}, true), errcode.OK)

		f.store.SetInterceptor(func(_ context.Context, _ objectstore.Method, _ string, execute func() error) error {
			time.Sleep(2 * time.Second) // A key must not be served before the list has arrived.
			return execute()
		})
		for range 2 { // The first history must not have overwritten the list.
			f.restartMajority(disks)
			for name, expected := range expectedCodes {
				if _, err := f.local.Authenticate(ctx, secrets[name]); errcode.GetCode(err) != expected {
					t.Errorf("tenant=%s: error=%v, expected code %d", name, err, expected)
				}
			}
			f.undeleteTenant("recycled")
			requireAuthentication(t, f.local, recycledSecret, errcode.Unauthenticated)
			time.Sleep(time.Minute)
		}
	})
}

func TestRevocationIsAcknowledgedOnlyOnceTheStoreHasIt(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		key, secret := f.createTenantWithKey(t, "acme", false)
		disks := f.cluster.CopyDisks()
		f.setStoreOutage(true)
		for range 2 {
			err := f.local.RevokeKey(t.Context(), &Tenant{Name: "acme"}, key.ID)
			if requireCode(t, err, errcode.UnknownOutcome); !strings.Contains(err.Error(), RevocationListKey) {
				t.Errorf("error=%v, expected one that names the object", err)
			}
			requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
		}
		f.restartMajority(f.cluster.CopyDisks())
		f.setStoreOutage(false)
		requireCode(t, f.local.RevokeKey(t.Context(), &Tenant{Name: "acme"}, key.ID), errcode.NotFound)
		f.restartMajority(disks)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

func TestRestartedShardServesKeysWithoutTheListOnlyAfterAResumption(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		_, secret := f.createTenantWithKey(t, "acme", false)
		requireCode(t, f.local.SetSuspended(t.Context(), &Tenant{Name: "acme"}, true), errcode.OK)
		f.setStoreOutage(true)
		f.restartMajority(f.cluster.CopyDisks())
		requireAuthentication(t, f.local, secret, errcode.Unavailable)
		f.cluster.SetRollback(true) // The node has not read the commit records.
		requireCode(t, f.local.SetSuspended(t.Context(), &Tenant{Name: "acme"}, false), errcode.UnknownOutcome)
		requireAuthentication(t, f.local, secret, errcode.OK)
		f.setStoreOutage(false)
		time.Sleep(time.Minute)
		requireAuthentication(t, f.local, secret, errcode.OK)

		requireCode(t, f.store.PutObject(t.Context(), RevocationListKey, []byte("damaged")), errcode.OK)
		f.restartMajority(f.cluster.CopyDisks())
		requireAuthentication(t, f.local, secret, errcode.Unavailable)
		requireCode(t, f.store.DeleteObject(t.Context(), RevocationListKey), errcode.OK)
		requireAuthentication(t, f.local, secret, errcode.OK)
	})
}

// Each restart uses the disk of any earlier time, also of an abandoned history, and also from within a change.
func TestAcknowledgedRevocationsSurviveRandomRollbacks(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
				ctx, random, owner := t.Context(), rand.New(rand.NewPCG(seed, 0)), &Tenant{Name: "acme"}
				requireCode(t, f.local.CreateTenant(ctx, owner.Name), errcode.OK)
				type diskCopy struct {
					disks []statemachinetest.Disk
					keys  []Key
				}
				var copies []diskCopy
				secrets, isRevoked, isSuspended := map[string]string{}, map[string]bool{}, false
				readKeys := func() []Key {
					current, err := f.local.ReadTenant(ctx, owner.Name)
					requireCode(t, err, errcode.OK)
					return current.Keys
				}
				for range 60 {
					keys := readKeys()
					switch action := random.IntN(6); {
					case action < 2:
						key, secret, err := f.local.CreateKey(ctx, owner, KeyOptions{})
						requireCode(t, err, errcode.OK)
						secrets[key.ID] = secret
					case action == 2 && len(keys) > 0:
						id := keys[random.IntN(len(keys))].ID
						requireCode(t, f.local.RevokeKey(ctx, owner, id), errcode.OK)
						isRevoked[id] = true
					case action == 3:
						isSuspended = random.IntN(2) == 0
						f.setStoreOutage(true)
						_ = f.local.SetSuspended(ctx, owner, isSuspended)
						copies = append(copies, diskCopy{f.cluster.CopyDisks(), keys})
						f.setStoreOutage(false)
						requireCode(t, f.local.SetSuspended(ctx, owner, isSuspended), errcode.OK)
					case action == 4 && len(copies) > 0:
						selected := copies[random.IntN(len(copies))]
						f.restartMajority(selected.disks)
						for _, key := range selected.keys {
							_, err := f.local.Authenticate(ctx, secrets[key.ID])
							if (errcode.GetCode(err) == errcode.Unauthenticated) != isRevoked[key.ID] || !isRevoked[key.ID] && (err != nil) != isSuspended {
								t.Fatalf("key=%s: error=%v, expected is_revoked=%t is_suspended=%t", key.ID, err, isRevoked[key.ID], isSuspended)
							}
						}
					default:
						copies = append(copies, diskCopy{f.cluster.CopyDisks(), keys})
					}
				}
			})
		})
	}
}

// The list has the deletion, but the machine lacks its ID, because the response to the upload was lost.
func TestUndeletedKeySurvivesARestartBeforeTheListHasIt(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		var hasUploaded atomic.Bool
		f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method != objectstore.MethodPut && !hasUploaded.Load() {
				return execute()
			}
			if !hasUploaded.Swap(true) {
				_ = execute()
			}
			return errcode.Errorf(errcode.Unavailable, "the store is down")
		})
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.UnknownOutcome)
		synctest.Wait()
		f.undeleteTenant(owner.Name)
		disks := f.cluster.CopyDisks()
		f.restartMajority(disks)
		f.setStoreOutage(false)
		requireAuthentication(t, f.local, secret, errcode.OK)

		// The same disks now precede the list, so their pending undelete must not override it.
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		time.Sleep(time.Minute)
		f.restartMajority(disks)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

func TestPendingUndeleteDoesNotOverrideALaterDeletion(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		f.setStoreOutage(true)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.UnknownOutcome)
		f.undeleteTenant(owner.Name)
		disks := f.cluster.CopyDisks()
		f.setStoreOutage(false)
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		time.Sleep(time.Minute)
		f.restartMajority(disks)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

// The disks already have the requested state, and the list has the earlier, opposite change.
func TestRepeatedSuspensionInAnOutageOverridesTheList(t *testing.T) {
	for isSuspended, expected := range map[bool]errcode.Code{true: errcode.PermissionDenied, false: errcode.OK} {
		for _, restartsAgain := range []bool{false, true} {
			runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
				ctx, owner := t.Context(), &Tenant{Name: "acme"}
				_, secret := f.createTenantWithKey(t, owner.Name, false)
				requireCode(t, f.local.SetSuspended(ctx, owner, isSuspended), errcode.OK)
				disks := f.cluster.CopyDisks()
				f.restartMajority(disks)
				requireCode(t, f.local.SetSuspended(ctx, owner, !isSuspended), errcode.OK)
				f.setStoreOutage(true)
				f.restartMajority(disks)
				f.cluster.SetRollback(true) // The node has not read the commit records.
				requireCode(t, f.local.SetSuspended(ctx, owner, isSuspended), errcode.UnknownOutcome)
				if restartsAgain {
					f.restartMajority(f.cluster.CopyDisks())
				}
				f.setStoreOutage(false)
				time.Sleep(time.Minute)
				requireAuthentication(t, f.local, secret, expected)
				f.restartMajority(disks)
				requireAuthentication(t, f.local, secret, expected)
			})
		}
	}
}

func TestResumptionInAnOutageDoesNotOverrideAListedDeletion(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		disks := f.cluster.CopyDisks()
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		f.setStoreOutage(true)
		f.restartMajority(disks)
		f.cluster.SetRollback(true) // The node has not read the commit records.
		// After commandSkipVersions, the resumption has a higher version than the list.
		time.Sleep(5 * time.Second)
		requireCode(t, f.local.SetSuspended(ctx, owner, false), errcode.UnknownOutcome)
		f.setStoreOutage(false)
		time.Sleep(time.Minute)
		requireAuthentication(t, f.local, secret, errcode.Unauthenticated)
	})
}

func TestReadCanceledByALostLeadershipIsNoAttemptToReadTheList(t *testing.T) {
	for leadershipDuration, expected := range map[time.Duration]bool{listTimeout / 2: false, 2 * listTimeout: true} {
		runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
			f.stopCluster()
			f.cluster = statemachinetest.NewClusterAfterLoss(f.cluster.CopyDisks(), 0, f.createServiceWithoutList())
			f.local = NewClient(Config{Client: f.cluster})
			f.store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, _ func() error) error {
				<-ctx.Done()
				return ctx.Err()
			})
			ctx, cancel := context.WithTimeout(t.Context(), leadershipDuration)
			defer cancel()
			_ = (&revocationPublisher{RevocationConfig: RevocationConfig{GetStore: f.getStore}}).synchronizeList(ctx, f.cluster)
			work, err := readMessage[revocationWork](t.Context(), f.cluster.Read, readRevocationWork, request{})
			if requireCode(t, err, errcode.OK); work.IsListUnreachable != expected {
				t.Errorf("leadership_duration=%v: is_list_unreachable=%t, expected %t", leadershipDuration, !expected, expected)
			}
		})
	}
}

func TestRollbackToAnEarlierReleaseServesNoKeyBeforeTheListIsRead(t *testing.T) {
	runWithList(t, version.CreationFences, func(t *testing.T, f *listFixture) {
		revoked, revokedSecret := f.createTenantWithKey(t, "revoked", false)
		rotated, rotatedSecret := f.createTenantWithKey(t, "rotated", false)
		expectedCodes := map[string]errcode.Code{revokedSecret: errcode.Unauthenticated, rotatedSecret: errcode.Unauthenticated}
		for name, code := range map[string]errcode.Code{
			"suspended": errcode.PermissionDenied, "deleted": errcode.Unauthenticated, "resumed": errcode.OK, "kept": errcode.OK,
		} {
			_, secret := f.createTenantWithKey(t, name, false)
			expectedCodes[secret] = code
		}
		ctx := t.Context()
		requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "resumed"}, true), errcode.OK)
		earlierDisks := f.cluster.CopyDisks()
		f.upgradeDisks(earlierDisks)
		requireCode(t, f.local.RevokeKey(ctx, &Tenant{Name: "revoked"}, revoked.ID), errcode.OK)
		_, _, err := f.local.RotateKey(ctx, &Tenant{Name: "rotated"}, rotated.ID)
		requireCode(t, err, errcode.OK)
		requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "suspended"}, true), errcode.OK)
		requireCode(t, f.local.SetSuspended(ctx, &Tenant{Name: "resumed"}, false), errcode.OK)
		requireCode(t, f.local.RecycleTenant(ctx, &Tenant{Name: "deleted"}, lockNothing), errcode.OK)
		f.store.SetInterceptor(func(_ context.Context, _ objectstore.Method, _ string, execute func() error) error {
			time.Sleep(2 * time.Second)
			return execute()
		})
		f.restartMajority(statemachinetest.RaiseDisks(earlierDisks, version.Floor))
		for range 2 {
			for secret, code := range expectedCodes {
				requireAuthentication(t, f.local, secret, code)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSuspensionUnderAnEarlierIncarnationOverridesAResumption(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		_, secret := f.createTenantWithKey(t, owner.Name, false)
		earlierDisks := f.cluster.CopyDisks()
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		f.undeleteTenant(owner.Name)
		for _, isSuspended := range []bool{true, false} {
			requireCode(t, f.local.SetSuspended(ctx, owner, isSuspended), errcode.OK)
		}
		latestDisks := f.cluster.CopyDisks()
		f.restartMajority(earlierDisks)
		requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.OK)
		f.restartMajority(latestDisks)
		requireAuthentication(t, f.local, secret, errcode.PermissionDenied)
		requireCode(t, f.local.SetSuspended(ctx, owner, false), errcode.OK)
		f.restartMajority(latestDisks)
		requireAuthentication(t, f.local, secret, errcode.OK)
	})
}

func TestSuspensionReachesAnIncarnationWithoutACommonKey(t *testing.T) {
	runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
		ctx, owner := t.Context(), &Tenant{Name: "acme"}
		requireCode(t, f.local.CreateTenant(ctx, owner.Name), errcode.OK)
		earlierDisks := f.cluster.CopyDisks()
		requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.OK)
		f.undeleteTenant(owner.Name)
		_, secret, err := f.local.CreateKey(ctx, owner, KeyOptions{})
		requireCode(t, err, errcode.OK)
		latestDisks := f.cluster.CopyDisks()
		f.restartMajority(earlierDisks)
		requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.OK)
		f.restartMajority(latestDisks)
		requireAuthentication(t, f.local, secret, errcode.PermissionDenied)
	})
}

// The upload of the deletion arrives after the first restart has read the list, and every later upload fails.
func TestLateUploadOfADeletionRemovesNoUndeletedKey(t *testing.T) {
	for _, precedesRestart := range []bool{false, true} {
		runWithList(t, version.Floor, func(t *testing.T, f *listFixture) {
			ctx, owner := t.Context(), &Tenant{Name: "acme"}
			_, secret := f.createTenantWithKey(t, owner.Name, false)
			lateStore := &lateUploadStore{ListStore: f.store}
			f.lateStore.Store(lateStore)
			requireCode(t, f.local.RecycleTenant(ctx, owner, lockNothing), errcode.UnknownOutcome)
			if precedesRestart {
				f.undeleteTenant(owner.Name)
			}
			f.restartMajority(f.cluster.CopyDisks())
			time.Sleep(5 * time.Second)
			if !precedesRestart {
				f.undeleteTenant(owner.Name)
			}
			requireAuthentication(t, f.local, secret, errcode.OK)
			requireCode(t, (*lateStore.finishUpload.Load())(), errcode.OK)
			f.restartMajority(f.cluster.CopyDisks())
			f.lateStore.Store(nil)
			for range 2 {
				time.Sleep(time.Minute)
				requireAuthentication(t, f.local, secret, errcode.OK)
				f.restartMajority(f.cluster.CopyDisks())
			}
		})
	}
}

// lateUploadStore fails every upload, and keeps the first one in finishUpload.
type lateUploadStore struct {
	ListStore
	finishUpload atomic.Pointer[func() error]
}

func (s *lateUploadStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (tag objectstore.ETag, _ error) {
	finishUpload := func() error {
		_, err := s.ListStore.PutObjectIfMatch(context.WithoutCancel(ctx), key, data, expected)
		return err
	}
	s.finishUpload.CompareAndSwap(nil, &finishUpload)
	return tag, errcode.Errorf(errcode.Unavailable, "the upload of key=%s has no response", key)
}

func (f *listFixture) getStore(statemachine.Client) ListStore {
	if lateStore := f.lateStore.Load(); lateStore != nil {
		return lateStore
	}
	return f.store
}
