package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

type object = nodetest.Object

// testCluster flushes within a second, and deletes an unreferenced object at once.
type testCluster struct {
	*nodetest.Cluster
	t       *testing.T
	api     nodetest.API
	backups backup.Cluster
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, store *objectstore.Memory, policy backup.Policy, logEdits ...func(*node.LogConfig)) *testCluster {
	cluster := nodetest.Start(t, nodetest.Options{
		Store: store, QueryNodeCount: 1, ShardCount: 3,
		ConfigureLog: func(config *node.LogConfig) {
			config.Policy, config.Backup = shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, policy
			for _, edit := range logEdits {
				edit(config)
			}
		},
		ConfigureCompactor: func(config *node.CompactorConfig) { config.Compactor.SweepInterval = 100 * time.Millisecond },
	})
	network := cluster.Network.GetHost("operator")
	log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: network})
	requireNoError(t, err)
	t.Cleanup(log.Close)
	return &testCluster{Cluster: cluster, t: t, api: cluster.GetAPI(0), backups: backup.Cluster{Log: log, Network: network, Store: cluster.Store}}
}

func (c *testCluster) writeRecords(name string, start, end int, version string) {
	c.t.Helper()
	var ids, documents []string
	var vectors [][]float32
	for index := start; index < end; index++ {
		ids, documents, vectors = append(ids, fmt.Sprint("record-", index)), append(documents, version), append(vectors, []float32{float32(index), 1})
	}
	collectionPath := c.api.GetOrCreateCollection(c.t, name)
	c.api.RequireSuccess(c.t, http.MethodPost, collectionPath+"/upsert", object{"ids": ids, "embeddings": vectors, "documents": documents}, nil)
}

func (c *testCluster) deleteCollection(name string) {
	c.api.RequireSuccess(c.t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/"+name, nil, nil)
}

// readDatabase returns the ID and every record of each collection of the default database, by name.
func (c *testCluster) readDatabase() map[string]object {
	c.t.Helper()
	var listed []struct{ ID, Name string }
	c.api.RequireSuccess(c.t, http.MethodGet, nodetest.DefaultCollectionsPath, nil, &listed)
	contents := map[string]object{}
	for _, entry := range listed {
		records := object{"collection_id": entry.ID}
		c.api.RequireSuccess(c.t, http.MethodPost, nodetest.DefaultCollectionsPath+"/"+entry.ID+"/get", object{"include": []string{"embeddings", "documents"}}, &records)
		contents[entry.Name] = records
	}
	return contents
}

func (c *testCluster) requireDatabase(expected map[string]object) {
	c.t.Helper()
	if actual := c.readDatabase(); !reflect.DeepEqual(actual, expected) {
		c.t.Fatalf("database = %v, expected %v", actual, expected)
	}
}

func (c *testCluster) createBackup(retention time.Duration) backup.Manifest {
	c.t.Helper()
	manifest, err := c.backups.CreateBackup(c.t.Context(), retention)
	requireNoError(c.t, err)
	return manifest
}

func (c *testCluster) listKeys(prefix string) (keys []string) {
	objects, err := c.Store.ListObjects(c.t.Context(), prefix, "", 1<<20)
	requireNoError(c.t, err)
	for _, listed := range objects {
		keys = append(keys, listed.Key)
	}
	return keys
}

func (c *testCluster) restoreBackup(id backup.ID) *testCluster {
	c.t.Helper()
	manifest, err := backup.ReadManifest(c.t.Context(), c.Store, id)
	requireNoError(c.t, err)
	destination := objectstore.NewMemory()
	_, err = backup.Restore(c.t.Context(), c.Store, destination, &manifest, backup.FailOnDamage)
	requireNoError(c.t, err)
	return startCluster(c.t, destination, backup.Policy{})
}

func (c *testCluster) checkCluster(store objectstore.Store) verify.Report {
	report, err := verify.CheckCluster(c.t.Context(), shardclient.NewClient(c.backups.Log), store, func(*shardproto.CollectionInfo) bool { return true })
	requireNoError(c.t, err)
	return report
}

func TestRestoreAfterLaterMergesDeletionsAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		for round := range 3 {
			for index := range 6 {
				source.writeRecords(fmt.Sprint("notes-", index), 10*round, 10*round+20, fmt.Sprint("version-", round))
			}
			time.Sleep(time.Duration(2-round) * 2 * time.Second)
		}
		expected, manifest := source.readDatabase(), source.createBackup(time.Hour)
		if !slices.ContainsFunc(manifest.Checkpoints, func(checkpoint backup.Checkpoint) bool { return checkpoint.Entries.Size > 100 }) {
			t.Fatal("the backup has no uncompacted record")
		}
		for index := range 6 {
			source.writeRecords(fmt.Sprint("notes-", index), 0, 50, "later")
		}
		source.api.SkipsRecycleBin = true
		source.deleteCollection("notes-0")
		time.Sleep(10 * time.Second)
		for _, name := range source.Names[:3] {
			source.ShutDownNode(name)
			source.StartNode(name)
			source.WaitUntilReady()
		}
		time.Sleep(10 * time.Second)
		later, laterKeys := source.readDatabase(), source.listKeys(collection.SegmentKeyPrefix)

		restored := source.restoreBackup(manifest.ID)
		restored.requireDatabase(expected)
		// The new cluster compacts, survives the loss of a disk, and writes no key that the source has used.
		restored.writeRecords("notes-1", 0, 5, "restored")
		expected = restored.readDatabase()
		restored.CrashNode("log-0")
		restored.EraseDisk("log-0")
		restored.StartNode("log-0")
		restored.WaitUntilReady()
		time.Sleep(20 * time.Second)
		restored.ShutDownNode("query-0")
		restored.StartNode("query-0")
		restored.WaitUntilReady()
		restored.requireDatabase(expected)
		for _, key := range restored.listKeys(collection.SegmentKeyPrefix) {
			if slices.Contains(laterKeys, key) {
				t.Errorf("key=%s is in both clusters after every restored segment was merged", key)
			}
		}
		source.requireDatabase(later)

		// Only the backup keeps the objects of deleted collections.
		for name := range later {
			source.deleteCollection(name)
		}
		time.Sleep(5 * time.Second)
		report, err := backup.Verify(t.Context(), source.Store, &manifest)
		if err != nil || len(report.Damages) > 0 || report.SegmentCount == 0 {
			t.Fatalf("report = %+v, error = %v", report, err)
		}
		requireNoError(t, source.backups.DeleteBackup(t.Context(), manifest.ID))
		time.Sleep(5 * time.Second)
		if keys := append(source.listKeys(collection.SegmentKeyPrefix), source.listKeys("backups/")...); len(keys) > 0 {
			t.Fatalf("keys=%v remain without a reference", keys)
		}
	})
}

func TestQueryNodeOfTheSourceRefusesTheRestoredCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		c.writeRecords("notes", 0, 2, "first")
		expected, manifest := c.readDatabase(), c.createBackup(time.Hour)
		c.writeRecords("notes", 0, 4, "later")
		collectionPath := c.api.GetOrCreateCollection(t, "notes")
		c.api.GetIDs(t, collectionPath)
		destination := objectstore.NewMemory()
		_, err := backup.Restore(t.Context(), c.Store, destination, &manifest, backup.FailOnDamage)
		requireNoError(t, err)
		c.Store = destination
		for _, name := range c.Names[:3] {
			c.CrashNode(name)
			c.EraseDisk(name)
		}
		c.StartNodes(c.Names[:3]...)
		for _, route := range []string{"/upsert", "/get"} {
			body := object{"ids": []string{"a", "b", "c", "d"}, "embeddings": [][]int{{1, 1}, {1, 1}, {1, 1}, {1, 1}}}
			if route == "/get" {
				delete(body, "embeddings")
			}
			if status, err := c.api.SendRequest(t.Context(), http.MethodPost, collectionPath+route, body, nil); status != http.StatusServiceUnavailable {
				t.Fatalf("%s on the old query node: status=%d, error = %v", route, status, err)
			}
		}
		for _, name := range c.Names[3:] {
			c.CrashNode(name)
			c.StartNode(name)
		}
		c.WaitUntilReady()
		c.requireDatabase(expected)
	})
}

func TestScheduleSharesUnchangedShardsAndExpiresBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{Interval: 10 * time.Second, Retention: 25 * time.Second})
		// A write also changes the shard with its tenant's usage, at the next report and the next sample.
		name, slots := "", slottable.NewFoundingTable(3)
		for id := (uuid.UUID{}); name == "" || slots.FindOwner(collection.ID(id)) != statemachine.SelectShard(usage.HashName(tenant.DefaultName), 3); {
			name += "abc"
			id = uuid.MustParse(path.Base(source.api.GetOrCreateCollection(t, name)))
		}
		source.writeRecords(name, 0, 10, "first")
		time.Sleep(usage.MinSampleInterval + 65*time.Second)
		source.writeRecords(name, 5, 15, "second")
		time.Sleep(10 * time.Second)
		manifests, err := backup.ListManifests(t.Context(), source.Store)
		requireNoError(t, err)
		var rewrittenCounts []int
		for _, manifest := range manifests {
			isShared := func(checkpoint backup.Checkpoint) bool { return checkpoint.BackupID != manifest.ID }
			rewrittenCounts = append(rewrittenCounts, len(slices.DeleteFunc(slices.Clone(manifest.Checkpoints), isShared)))
		}
		if !slices.Equal(rewrittenCounts, []int{0, 0, 1}) {
			t.Fatalf("rewritten shards per backup = %v, expected [0 0 1]", rewrittenCounts)
		}
		// Its other checkpoints were written by backups that have expired.
		source.restoreBackup(manifests[2].ID).requireDatabase(source.readDatabase())
	})
}

// An early checkpoint of one shard is combined with late checkpoints of the others, and the reverse.
func TestRestoreReconcilesCheckpointsOfDifferentTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		const tenantPath = "/tenants/deleted-tenant"
		source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "deleted-tenant"}, nil)
		source.api.RequireSuccess(t, http.MethodPost, tenantPath+"/databases", object{"name": "main"}, nil)
		for index := range 24 {
			source.writeRecords(fmt.Sprint("kept-", index), 0, 2, "first")
			source.writeRecords(fmt.Sprint("deleted-", index), 0, 2, "first")
			source.api.RequireSuccess(t, http.MethodPost, tenantPath+"/databases/main/collections", object{"name": fmt.Sprint("notes-", index)}, nil)
		}
		earlyContents, early := source.readDatabase(), source.createBackup(time.Hour)
		source.api.RequireSuccess(t, http.MethodDelete, tenantPath, nil, nil)
		for index := range 24 {
			source.deleteCollection(fmt.Sprint("deleted-", index))
			source.writeRecords(fmt.Sprint("created-", index), 0, 2, "second")
		}
		time.Sleep(3 * time.Second)
		late := source.createBackup(time.Hour)

		for earlyShard := 1; earlyShard <= late.GetShardCount(); earlyShard++ {
			mixed := late
			mixed.Checkpoints = slices.Clone(late.Checkpoints)
			mixed.Checkpoints[earlyShard] = early.Checkpoints[earlyShard]
			destination := objectstore.NewMemory()
			result, err := backup.Restore(t.Context(), source.Store, destination, &mixed, backup.FailOnDamage)
			requireNoError(t, err)
			restored := startCluster(t, destination, backup.Policy{})
			contents := restored.readDatabase()
			if len(contents) != result.CollectionCount || restored.checkCluster(destination).CollectionCount != len(contents) {
				t.Fatalf("early shard=%d: the catalog has %d collections, and the data shards have %d", earlyShard, len(contents), result.CollectionCount)
			}
			for name, records := range earlyContents {
				actual, exists := contents[name]
				var id collection.ID
				requireNoError(t, (*uuid.UUID)(&id).UnmarshalText([]byte(records["collection_id"].(string))))
				if strings.HasPrefix(name, "deleted-") && exists && int(slottable.NewFoundingTable(3).FindOwner(id)) != earlyShard {
					t.Errorf("early shard=%d: collection=%s reappeared although a checkpoint has deleted it", earlyShard, name)
				} else if (exists || strings.HasPrefix(name, "kept-")) && !reflect.DeepEqual(actual, records) {
					t.Errorf("early shard=%d: collection=%s is %v, expected %v", earlyShard, name, actual, records)
				}
			}
			for name := range maps.Keys(contents) {
				restored.writeRecords(name, 0, 1, "third")
				restored.writeRecords(name+"-new", 0, 1, "third")
			}
		}
	})
}

func TestBackupsUnderWritesAndCrashesHoldEveryAcknowledgedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		collectionPath := source.api.GetOrCreateCollection(t, "notes")
		var acknowledgedCount atomic.Int64
		var writer sync.WaitGroup
		ctx, stopWriter := context.WithCancel(t.Context())
		defer writer.Wait()
		defer stopWriter()
		writer.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				body := object{"ids": []string{fmt.Sprint(acknowledgedCount.Load())}, "embeddings": [][]int{{1}}}
				if _, err := source.api.SendRequest(ctx, http.MethodPost, collectionPath+"/add", body, nil); err == nil {
					acknowledgedCount.Add(1)
				}
			}
		})
		minimumCounts := map[backup.ID]int64{}
		for _, name := range source.Names[:3] {
			time.Sleep(2 * time.Second)
			source.CrashNode(name)
			count := acknowledgedCount.Load()
			minimumCounts[source.createBackup(time.Hour).ID] = count
			source.StartNode(name)
			source.WaitUntilReady()
		}
		stopWriter()
		time.Sleep(10 * time.Second)
		for id, minimumCount := range minimumCounts {
			ids := source.restoreBackup(id).api.GetIDs(t, collectionPath)
			if int64(len(ids)) < minimumCount || ids[len(ids)-1] != fmt.Sprint(len(ids)-1) {
				t.Errorf("backup %d has ids=%v, expected at least the first %d", id, ids, minimumCount)
			}
		}
	})
}

func TestRestoreRefusesDamageAndAnOccupiedDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.writeRecords("notes", 0, 10, "first")
		time.Sleep(2 * time.Second)
		source.ShutDownNode("compactor-0")
		source.writeRecords("notes", 10, 20, "first")
		manifest := source.createBackup(time.Hour)
		if _, err := backup.Restore(t.Context(), source.Store, source.Store, &manifest, backup.FailOnDamage); errcode.GetCode(err) != errcode.AlreadyExists {
			t.Fatalf("a restore into its source returned %v", err)
		}
		for _, key := range slices.Concat(source.listKeys("backups/"), source.listKeys(collection.SegmentKeyPrefix)) {
			if strings.Contains(key, "/0000-") && strings.Contains(key, "-entries") {
				continue // The system shard retains no entry.
			}
			original := source.flipByte(key)
			destination := objectstore.NewMemory()
			stored, err := backup.ReadManifest(t.Context(), source.Store, manifest.ID)
			if err == nil {
				_, err = backup.Restore(t.Context(), source.Store, destination, &stored, backup.FailOnDamage)
				loader := backup.InitialLoader{Store: destination, ShardCount: 3}
				if loadErr := loader.LoadKeys(t.Context(), 1, nil); loadErr == nil || !strings.Contains(loadErr.Error(), "incomplete") {
					t.Errorf("damaged key=%s: loading the failed restore returned %v", key, loadErr)
				}
			}
			if errcode.GetCode(err) != errcode.Corruption {
				t.Errorf("damaged key=%s: error = %v, expected corruption", key, err)
			}
			requireNoError(t, source.Store.PutObject(t.Context(), key, original))
		}
	})
}

func TestRestoreOmitsAndNamesOnlyTheDamagedCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		for index := range 12 {
			source.writeRecords(fmt.Sprint("notes-", index), 0, 10, "first")
		}
		time.Sleep(2 * time.Second)
		source.ShutDownNode("compactor-0")
		for index := range 12 {
			source.writeRecords(fmt.Sprint("notes-", index), 5, 15, "unflushed")
		}
		contents, manifest := source.readDatabase(), source.createBackup(time.Hour)
		key := source.listKeys(collection.SegmentKeyPrefix)[0]
		original := source.flipByte(key)
		// The second round has a truncated pack.
		for range 2 {
			if _, err := backup.Restore(t.Context(), source.Store, objectstore.NewMemory(), &manifest, backup.FailOnDamage); !errors.Is(err, backup.ErrDamagedSegment) {
				t.Fatalf("error = %v, expected a damaged segment", err)
			}
			destination := objectstore.NewMemory()
			result, err := backup.Restore(t.Context(), source.Store, destination, &manifest, backup.OmitDamaged)
			if requireNoError(t, err); len(result.Omitted) != 1 || result.CollectionCount != len(contents)-1 {
				t.Fatalf("result = %+v, expected one omitted collection", result)
			}
			expected, restored := maps.Clone(contents), startCluster(t, destination, backup.Policy{})
			delete(expected, result.Omitted[0].CollectionName)
			restored.requireDatabase(expected)
			restored.writeRecords(result.Omitted[0].CollectionName, 0, 1, "created again")
			requireNoError(t, source.Store.PutObject(t.Context(), key, original[:len(original)-1]))
		}
	})
}

// flipByte damages an object, and returns its original content.
func (c *testCluster) flipByte(key string) []byte {
	original, err := c.Store.GetObject(c.t.Context(), key)
	requireNoError(c.t, err)
	damaged := slices.Clone(original)
	damaged[len(damaged)/2] ^= 1
	requireNoError(c.t, c.Store.PutObject(c.t.Context(), key, damaged))
	return original
}

// delayedStore delays its first read until every segment has been merged and deleted.
type delayedStore struct {
	objectstore.Store
	resumeTime   time.Time
	missingCount atomic.Int64
}

func (s *delayedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	time.Sleep(time.Until(s.resumeTime))
	err := s.Store.ReadRange(ctx, key, position, destination)
	if err != nil {
		s.missingCount.Add(1)
	}
	return err
}

func TestVerifyReportsDamageButNotCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		for range 2 {
			cluster.writeRecords("notes", 0, 10, "first")
			time.Sleep(2 * time.Second)
		}
		store := &delayedStore{Store: cluster.Store, resumeTime: time.Now().Add(20 * time.Second)}
		if report := cluster.checkCluster(store); len(report.Damages) > 0 || store.missingCount.Load() == 0 {
			t.Fatalf("report = %+v after missing_count=%d, expected no damage and a deleted object", report, store.missingCount.Load())
		}
		key := cluster.listKeys(collection.SegmentKeyPrefix)[0]
		original := cluster.flipByte(key)
		for _, damage := range []func() error{
			func() error { return nil },
			func() error { return cluster.Store.PutObject(t.Context(), key, original[:len(original)-1]) },
			func() error { return cluster.Store.DeleteObject(t.Context(), key) },
		} {
			requireNoError(t, damage())
			report := cluster.checkCluster(cluster.Store)
			if len(report.Damages) != 1 || report.Damages[0].Collection.Reference.ID.String() != path.Base(cluster.api.GetOrCreateCollection(t, "notes")) {
				t.Fatalf("report = %+v, expected the damaged collection", report)
			}
		}
	})
}
