package tenant

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// fixture is a system shard and the clients of two nodes.
type fixture struct {
	cluster         *statemachinetest.Cluster
	local, remote   *Client
	storedBytes     atomic.Int64
	isDeleteFailing atomic.Bool
	deleteCount     atomic.Int64
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{}
	f.cluster = statemachinetest.NewCluster(1, NewService(DataOperations{Delete: func(context.Context, statemachine.Client, *Tenant) error {
		if f.isDeleteFailing.Load() {
			return errors.New("data shard is unavailable")
		}
		f.deleteCount.Add(1)
		return nil
	}}, time.Hour))
	config := Config{Client: f.cluster, GetStoredBytes: func(context.Context, *Tenant) Measurement { return Measurement{f.storedBytes.Load()} }}
	f.local, f.remote = NewClient(config), NewClient(config)
	t.Cleanup(func() {
		f.local.Close()
		f.remote.Close()
		f.cluster.Close()
	})
	return f
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		synctest.Wait()
		test(t, f)
	})
}

func requireCode(t testing.TB, err error, expected errcode.Code) {
	t.Helper()
	if errcode.GetCode(err) != expected {
		t.Fatalf("error = %v with code %d, expected code %d", err, errcode.GetCode(err), expected)
	}
}

func (f *fixture) createTenantWithKey(t testing.TB, name string, isReadOnly bool) (Key, string) {
	t.Helper()
	requireCode(t, f.local.CreateTenant(t.Context(), name), errcode.OK)
	key, secret, err := f.local.CreateKey(t.Context(), &Tenant{Name: name}, KeyOptions{IsReadOnly: isReadOnly})
	requireCode(t, err, errcode.OK)
	return key, secret
}

func requireAuthentication(t testing.TB, client *Client, secret string, expected errcode.Code) Principal {
	t.Helper()
	principal, err := client.Authenticate(t.Context(), secret)
	requireCode(t, err, expected)
	return principal
}

// lockNothing is the LockFunc of a cluster without data.
func lockNothing(context.Context, deletelock.Lock) error { return nil }

func failRequests(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
	return nil, errcode.Errorf(errcode.Unavailable, "no leader")
}

func TestNewTenantAndKeyWorkAtOnceOnAnotherNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		key, secret := f.createTenantWithKey(t, "acme", true)
		principal := requireAuthentication(t, f.remote, secret, errcode.OK)
		if principal.Tenant.Name != "acme" || principal.KeyID != key.ID || !principal.IsReadOnly || time.Since(startTime) != 0 {
			t.Fatalf("principal = %+v after %v", principal, time.Since(startTime))
		}
		requireCode(t, f.remote.CreateTenant(t.Context(), "acme"), errcode.AlreadyExists)
		requireCode(t, f.remote.CreateTenant(t.Context(), DefaultName), errcode.AlreadyExists)
		_, err := f.remote.GetTenant(t.Context(), "absent")
		requireCode(t, err, errcode.NotFound)
		if bytes.Contains(wire.Marshal(principal.Tenant), []byte(secret[len(secretPrefix):])) {
			t.Fatal("the stored tenant contains the secret")
		}
	})
}

func TestRotationAndRevocationReachEveryNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, oldSecret := f.createTenantWithKey(t, "acme", true)
		requireAuthentication(t, f.remote, oldSecret, errcode.OK)
		rotated, newSecret, err := f.local.RotateKey(t.Context(), &Tenant{Name: "acme"}, key.ID)
		if err != nil || rotated.ID != key.ID || !rotated.IsReadOnly {
			t.Fatalf("RotateKey = %+v, %v", rotated, err)
		}
		requireAuthentication(t, f.local, oldSecret, errcode.Unauthenticated)
		requireAuthentication(t, f.remote, newSecret, errcode.OK)
		requireAuthentication(t, f.remote, oldSecret, errcode.Unauthenticated)

		requireCode(t, f.local.RevokeKey(t.Context(), &Tenant{Name: DefaultName}, key.ID), errcode.NotFound)
		requireCode(t, f.local.RevokeKey(t.Context(), &Tenant{Name: "acme"}, key.ID), errcode.OK)
		// A restarted machine has no change history, so the remote cache takes the complete list.
		f.cluster.Restart()
		synctest.Wait()
		time.Sleep(refreshInterval + time.Millisecond)
		requireAuthentication(t, f.remote, newSecret, errcode.Unauthenticated)
	})
}

func TestCacheHitsSurviveLossOfSystemShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, secret := f.createTenantWithKey(t, "acme", false)
		requireAuthentication(t, f.remote, secret, errcode.OK)
		f.cluster.SetInterceptor(failRequests)
		time.Sleep(time.Minute)
		requireAuthentication(t, f.remote, secret, errcode.OK)
		_, unknownSecret := generateKey(Key{ID: "id"})
		requireAuthentication(t, f.remote, unknownSecret, errcode.Unavailable)
		requireAuthentication(t, f.remote, "malformed", errcode.Unauthenticated)
	})
}

func TestUnknownKeysCauseBoundedReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var readCount atomic.Int64
		f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Kind == readChanges {
				readCount.Add(1)
			}
			return execute()
		})
		endTime := time.Now().Add(time.Second)
		var workers sync.WaitGroup
		for range 50 {
			workers.Go(func() {
				for time.Now().Before(endTime) {
					_, secret := generateKey(Key{ID: "id"})
					if _, err := f.remote.Authenticate(t.Context(), secret); errcode.GetCode(err) != errcode.Unauthenticated {
						t.Errorf("Authenticate error = %v", err)
					}
				}
			})
		}
		workers.Wait()
		if limit := int64(maxRefreshesPerSecond + refreshBurst + 10); readCount.Load() > limit {
			t.Fatalf("read_count=%d, expected at most %d", readCount.Load(), limit)
		}
	})
}

func TestDeletionResumesAndNewIncarnationHasNoOldKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, secret := f.createTenantWithKey(t, "acme", false)
		deleted := requireAuthentication(t, f.remote, secret, errcode.OK).Tenant
		f.isDeleteFailing.Store(true)
		requireCode(t, f.local.DeleteTenant(t.Context(), &Tenant{Name: "acme"}, lockNothing), errcode.UnknownOutcome)
		requireAuthentication(t, f.remote, secret, errcode.Unauthenticated)
		requireCode(t, f.local.CreateTenant(t.Context(), "acme"), errcode.AlreadyExists)
		_, err := f.remote.GetTenant(t.Context(), "acme")
		requireCode(t, err, errcode.Unavailable)

		f.cluster.Restart()
		f.isDeleteFailing.Store(false)
		time.Sleep(2 * time.Second)
		requireCode(t, f.local.CreateTenant(t.Context(), "acme"), errcode.OK)
		recreated, err := f.remote.GetTenant(t.Context(), "acme")
		if err != nil || recreated.Incarnation == deleted.Incarnation || len(recreated.Keys) != 0 || f.deleteCount.Load() != 1 {
			t.Fatalf("GetTenant = %+v, %v with delete_count=%d", recreated, err, f.deleteCount.Load())
		}
		requireCode(t, f.local.DeleteTenant(t.Context(), &Tenant{Name: DefaultName}, lockNothing), errcode.InvalidArgument)
		requireCode(t, f.local.DeleteTenant(t.Context(), &Tenant{Name: "absent"}, lockNothing), errcode.NotFound)
	})
}

func TestListTenantsReturnsPagesInNameOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"ccc", "aaa", "bbb"} {
			requireCode(t, f.local.CreateTenant(t.Context(), name), errcode.OK)
		}
		f.cluster.Restart()
		requirePage := func(offset, limit int, expected ...string) {
			t.Helper()
			tenants, err := f.remote.ListTenants(t.Context(), offset, limit)
			if err != nil || !slices.EqualFunc(tenants, expected, func(tenant *Tenant, name string) bool { return tenant.Name == name }) {
				t.Fatalf("ListTenants(%d, %d) = %v, %v; expected %v", offset, limit, tenants, err, expected)
			}
		}
		requirePage(0, -1, "aaa", "bbb", "ccc", DefaultName)
		requirePage(1, 2, "bbb", "ccc")
		requirePage(0, 0)
		requirePage(4, 1)
		requireCode(t, f.local.DeleteAllTenants(t.Context(), lockNothing), errcode.OK)
		requirePage(0, -1, DefaultName)
	})
}

func TestQuotas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{MaxCollections: -1}), errcode.InvalidArgument)
		requireCode(t, f.local.SetQuota(t.Context(), &Tenant{Name: DefaultName}, Quota{RequestsPerSecond: 100, MaxStoredBytes: 1000}), errcode.OK)
		tenant, _ := f.local.GetTenant(t.Context(), DefaultName)
		admittedCount := 0
		for range 10_000 {
			if f.local.AdmitRequest(tenant) == nil {
				admittedCount++
			}
			time.Sleep(time.Millisecond)
		}
		if admittedCount < 1090 || admittedCount > 1100 {
			t.Fatalf("admitted_count=%d in 10 s, expected 1000 and a burst of 100", admittedCount)
		}
		for _, storedBytes := range []int64{1000, 999} {
			f.storedBytes.Store(storedBytes)
			time.Sleep(measurementInterval)
			_ = f.local.AdmitWrite(tenant)
			synctest.Wait()
			if err := f.local.AdmitWrite(tenant); (err != nil) != (storedBytes == 1000) {
				t.Fatalf("AdmitWrite at stored_bytes=%d = %v", storedBytes, err)
			}
		}
	})
}

func FuzzMachine(f *testing.F) {
	f.Add(uint8(commandCreate), wire.Marshal(request{Name: "acme"}))
	f.Add(uint8(commandRotateKey), wire.Marshal(request{Name: DefaultName, Key: Key{ID: "id"}, Offset: -1, Version: 9}))
	f.Add(uint8(readDebts), wire.Marshal(request{Charges: []charge{{Incarnation: 1, Debt: time.Second}}}))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		_ = newMachine().LoadKey([]byte(headerKey), data)
		_ = newMachine().LoadKey([]byte("tacme"), data)
		m := newMachine()
		requireCode(t, m.FinishLoad(), errcode.OK)
		_, _ = m.Read(&statemachine.Query{Kind: statemachine.Kind(kind), Body: data})
		if _, err := m.Apply(&statemachine.Command{Kind: statemachine.Kind(kind), Body: data}); err != nil && m.version != 1 {
			t.Fatalf("failed command changed version to %d: %v", m.version, err)
		}
		if err := m.CheckInvariants(); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	f := newFixture(b)
	secrets := make([]string, 40_000)
	for index := range secrets {
		_, secrets[index] = f.createTenantWithKey(b, fmt.Sprintf("tenant-%d", index), false)
	}
	requireAuthentication(b, f.remote, secrets[len(secrets)-1], errcode.OK)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		principal, _ := f.remote.Authenticate(b.Context(), secrets[index%len(secrets)])
		_, _ = f.remote.GetTenant(b.Context(), principal.Tenant.Name)
	}
}
