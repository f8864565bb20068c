package backup_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// restoreMixedBackup takes the checkpoints of earlyShards from early, and the others from late.
func (c *testCluster) restoreMixedBackup(early, late backup.Manifest, earlyShards ...statemachine.ShardID) *testCluster {
	late.Checkpoints = slices.Clone(late.Checkpoints)
	for _, shardID := range earlyShards {
		late.Checkpoints[shardID] = early.Checkpoints[shardID]
	}
	destination := objectstore.NewMemory()
	_, err := backup.Restore(c.t.Context(), c.Store, destination, &late, backup.FailOnDamage)
	requireNoError(c.t, err)
	return startCluster(c.t, destination, backup.Policy{})
}

func TestRestoreExecutesNoCreateIntentOfDeletedCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		tenants := tenant.NewClient(tenant.Config{Client: source.backups.Log})
		defer tenants.Close()
		owner, err := tenants.ReadTenant(t.Context(), tenant.DefaultName)
		requireNoError(t, err)
		early := source.createBackup(time.Hour)
		// At most one of two data shards also has the catalog.
		for testedShards := map[statemachine.ShardID]bool{}; len(testedShards) < 2; {
			shardID := slottable.NewFoundingTable(3).FindOwner(collection.ID(uuid.MustParse(path.Base(source.api.GetOrCreateCollection(t, "notes")))))
			// Another client's deletion leaves the create intent unfinished.
			requireNoError(t, catalog.NewClient(source.backups.Log).DeleteCollection(t.Context(), owner, catalog.DefaultDatabaseName, "notes"))
			if testedShards[shardID] {
				continue
			}
			testedShards[shardID] = true
			restored := source.restoreMixedBackup(early, source.createBackup(time.Hour), shardID)
			time.Sleep(5 * time.Second)
			if report := restored.checkCluster(restored.Store); report.CollectionCount != 0 {
				t.Fatalf("shard=%d: collection_count=%d, expected 0", shardID, report.CollectionCount)
			}
		}
	})
}

func (c *testCluster) createTenantWithRecord(name string) {
	var created struct{ ID string }
	collectionsPath := "/tenants/" + name + "/databases/main/collections"
	c.api.RequireSuccess(c.t, http.MethodPost, "/tenants", object{"name": name}, nil)
	c.api.RequireSuccess(c.t, http.MethodPost, "/tenants/"+name+"/databases", object{"name": "main"}, nil)
	c.api.RequireSuccess(c.t, http.MethodPost, collectionsPath, object{"name": "notes"}, &created)
	c.api.RequireSuccess(c.t, http.MethodPost, collectionsPath+"/"+created.ID+"/add", object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}, nil)
}

func (c *testCluster) requireRecordsWritten(tenantName string, expected uint64) {
	c.t.Helper()
	if usage, err := shardclient.NewClient(c.backups.Log).GetTenantUsage(c.t.Context(), tenantName); err != nil || usage.RecordsWritten != expected {
		c.t.Errorf("tenant=%s has records_written=%d, expected %d; error = %v", tenantName, usage.RecordsWritten, expected, err)
	}
}

func TestRestoreDropsUsageOfTenantsDeletedDuringTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		for _, name := range []string{"kept", "deleted", "replaced"} {
			source.createTenantWithRecord(name)
		}
		early := source.createBackup(time.Hour)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/deleted", nil, nil)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/replaced", nil, nil)
		source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "replaced"}, nil)
		restored := source.restoreMixedBackup(early, source.createBackup(time.Hour), 1, 2, 3)
		restored.requireRecordsWritten("kept", 1)
		restored.requireRecordsWritten("deleted", 0)
		restored.requireRecordsWritten("replaced", 0)
	})
}

func TestNewTenantInheritsNoOrphanedUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		cluster.createTenantWithRecord("acme")
		if status, err := cluster.api.SendRequest(t.Context(), http.MethodPost, "/tenants", object{"name": "acme"}, nil); status != http.StatusConflict {
			t.Fatalf("repeated creation: status=%d, error = %v", status, err)
		}
		cluster.requireRecordsWritten("acme", 1)
		// A deletion without locks leaves the count, as that of the first release does.
		tenants := tenant.NewClient(tenant.Config{Client: cluster.backups.Log})
		defer tenants.Close()
		requireNoError(t, tenants.DeleteTenant(t.Context(), &tenant.Tenant{Name: "acme"}, func(context.Context, deletelock.Lock) error { return nil }))
		cluster.requireRecordsWritten("acme", 1)
		cluster.createTenantWithRecord("acme")
		cluster.requireRecordsWritten("acme", 1)
	})
}

type discardedKeys struct{}

func (discardedKeys) SetKey(_, _ []byte) {}
func (discardedKeys) DeleteKey([]byte)   {}

func loadInitialKeys(ctx context.Context, store objectstore.Store) error {
	loader := backup.InitialLoader{Store: store, ShardCount: 3, Logger: slog.New(slog.DiscardHandler)}
	return loader.LoadKeys(ctx, 1, discardedKeys{})
}

func TestFounderNeedsEveryEndpointOfTheRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		manifest, endpoints := source.createBackup(time.Hour), make([]objectstore.Store, 8)
		for index := range endpoints {
			endpoints[index] = objectstore.NewMemory()
		}
		_, err := backup.Restore(t.Context(), source.Store, objectstore.NewStriped(endpoints...), &manifest, backup.FailOnDamage)
		requireNoError(t, err)
		requireNoError(t, loadInitialKeys(t.Context(), objectstore.NewStriped(endpoints...)))
		for index, endpoint := range endpoints {
			if err := loadInitialKeys(t.Context(), endpoint); !strings.Contains(fmt.Sprint(err), "--s3-endpoints") {
				t.Errorf("only endpoint_index=%d: error = %v", index, err)
			}
		}
	})
}

// retryingStore executes its first PUT twice, as after a lost reply, and keeps it for a third, delayed attempt.
type retryingStore struct {
	objectstore.Store
	repeatFirstPut func() error
}

func (s *retryingStore) executePut(put func() error) error {
	if s.repeatFirstPut == nil {
		s.repeatFirstPut, _ = put, put()
	}
	return put()
}

func (s *retryingStore) PutObject(ctx context.Context, key string, data []byte) error {
	return s.executePut(func() error { return s.Store.PutObject(ctx, key, data) })
}

func (s *retryingStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (tag objectstore.ETag, err error) {
	err = s.executePut(func() (err error) {
		tag, err = s.Store.PutObjectIfMatch(ctx, key, data, expected)
		return err
	})
	return tag, err
}

func TestDelayedPutLeavesTheRestoreComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		manifest, destination := source.createBackup(time.Hour), &retryingStore{Store: objectstore.NewMemory()}
		_, err := backup.Restore(t.Context(), source.Store, destination, &manifest, backup.FailOnDamage)
		requireNoError(t, err)
		_ = destination.repeatFirstPut()
		requireNoError(t, loadInitialKeys(t.Context(), destination))
	})
}

func TestExpiryDuringVerificationIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		manifest := cluster.createBackup(time.Second)
		time.Sleep(5 * time.Second)
		if _, err := backup.Verify(t.Context(), cluster.Store, &manifest); !strings.Contains(fmt.Sprint(err), "backup 1 expired") {
			t.Fatalf("error = %v, expected the expiry", err)
		}
	})
}

// corruptingStore changes the first response for a key with prefix.
type corruptingStore struct {
	objectstore.Store
	prefix       string
	hasCorrupted atomic.Bool
}

func (s *corruptingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	err := s.Store.ReadRange(ctx, key, position, destination)
	if strings.HasPrefix(key, s.prefix) && !s.hasCorrupted.Swap(true) {
		destination[len(destination)/2] ^= 1
	}
	return err
}

func TestOneCorruptResponseOmitsNoCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.writeRecords("notes", 0, 10, "first")
		time.Sleep(3 * time.Second)
		manifest, store := source.createBackup(time.Hour), &corruptingStore{Store: source.Store, prefix: collection.SegmentKeyPrefix}
		result, err := backup.Restore(t.Context(), store, objectstore.NewMemory(), &manifest, backup.OmitDamaged)
		if err != nil || result.CollectionCount != 1 || !store.hasCorrupted.Load() {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
	})
}

func TestOnlyNewerDamagedManifestFailsTheSelection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.createBackup(time.Hour)
		newest, keys := source.createBackup(time.Hour), source.listKeys("backups/manifests/")
		original := source.flipByte(keys[0])
		if manifest, err := backup.FindManifest(t.Context(), source.Store, time.Now()); err != nil || manifest.ID != newest.ID {
			t.Errorf("older manifest is damaged: backup_id=%d, error = %v", manifest.ID, err)
		}
		requireNoError(t, source.Store.PutObject(t.Context(), keys[0], original))
		source.flipByte(keys[1])
		if _, err := backup.FindManifest(t.Context(), source.Store, time.Now()); errcode.GetCode(err) != errcode.Corruption {
			t.Errorf("newest manifest is damaged: error = %v", err)
		}
	})
}

// unlistedStore lists nothing, as a store that normalizes the keys of objects but not the prefix of a listing does.
type unlistedStore struct{ objectstore.Store }

func (unlistedStore) ListObjects(context.Context, string, string, int) ([]objectstore.Object, error) {
	return nil, nil
}

func TestRestoreRefusesDestinationThatListsNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		manifest := source.createBackup(time.Hour)
		_, err := backup.Restore(t.Context(), source.Store, unlistedStore{source.Store}, &manifest, backup.FailOnDamage)
		if keys := source.listKeys("restore/"); !strings.Contains(fmt.Sprint(err), "--s3-prefix") || len(keys) > 0 {
			t.Fatalf("error = %v, written keys = %v", err, keys)
		}
	})
}

func TestOneCorruptCheckpointResponseIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		manifest := source.createBackup(time.Hour)
		for _, file := range []backup.File{manifest.Checkpoints[1].Keys, manifest.Checkpoints[1].Entries} {
			store := &corruptingStore{Store: source.Store, prefix: file.Key}
			if _, err := backup.Verify(t.Context(), store, &manifest); err != nil || !store.hasCorrupted.Load() {
				t.Errorf("key=%s: has_corrupted=%t, error = %v", file.Key, store.hasCorrupted.Load(), err)
			}
		}
	})
}

func TestRestoreDropsUsageOfTenantReplacedBetweenTwoCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, names := startCluster(t, nil, backup.Policy{}), []string{"first", "second", "third", "fourth"}
		for _, name := range names {
			source.createTenantWithRecord(name)
		}
		early := source.createBackup(time.Hour)
		for _, name := range names {
			source.api.RequireSuccess(t, http.MethodDelete, "/tenants/"+name, nil, nil)
			source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": name}, nil)
		}
		late := source.createBackup(time.Hour)
		for index := range statemachine.ShardID(3) {
			restored := source.restoreMixedBackup(early, late, index+1)
			for _, name := range names {
				restored.requireRecordsWritten(name, 0)
			}
		}
	})
}

func TestOrphanedUsageIsResetWhileAReplicaIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		cluster.createTenantWithRecord("acme")
		tenants := tenant.NewClient(tenant.Config{Client: cluster.backups.Log})
		defer tenants.Close()
		requireNoError(t, tenants.DeleteTenant(t.Context(), &tenant.Tenant{Name: "acme"}, func(context.Context, deletelock.Lock) error { return nil }))
		cluster.CrashNode("log-2")
		time.Sleep(5 * time.Second)
		cluster.createTenantWithRecord("acme")
		cluster.requireRecordsWritten("acme", 1)
	})
}

func TestFounderRefusesSegmentsWithoutRestore(t *testing.T) {
	store := objectstore.NewMemory()
	requireNoError(t, store.PutObject(t.Context(), collection.SegmentKeyPrefix+"0001", nil))
	if err := loadInitialKeys(t.Context(), store); !strings.Contains(fmt.Sprint(err), "--s3-endpoints") {
		t.Errorf("error = %v, expected a refusal", err)
	}
	// A founder may start after the others have written segments.
	requireNoError(t, store.PutObject(t.Context(), "nodes/log-0", nil))
	requireNoError(t, loadInitialKeys(t.Context(), store))
}
