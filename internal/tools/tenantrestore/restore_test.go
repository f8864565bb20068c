package tenantrestore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

type object = nodetest.Object

var (
	wholeTenant     = backup.Selection{Tenant: "acme"}
	notesCollection = backup.Selection{Tenant: "acme", Database: "main", Collection: "notes"}
)

// testCluster flushes within a second, splits collections early, and deletes an unreferenced object at once.
type testCluster struct {
	*nodetest.Cluster
	t        *testing.T
	api      nodetest.API
	backups  backup.Cluster
	manifest backup.Manifest
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func startCluster(t *testing.T) *testCluster {
	return startConfiguredCluster(t, func(*node.LogConfig) {})
}

func startClusterAtVersion(t *testing.T, binary version.Version) *testCluster {
	return startConfiguredCluster(t, func(config *node.LogConfig) { config.Build = version.Build{Release: "test", BinaryVersion: binary} })
}

func startConfiguredCluster(t *testing.T, configure func(*node.LogConfig)) *testCluster {
	cluster := nodetest.Start(t, nodetest.Options{QueryNodeCount: 1, ShardCount: 4, ConfigureLog: func(config *node.LogConfig) {
		configure(config)
		config.Policy = shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PartitionRows: 500, LargeBytes: 16 << 10}
	}})
	network := cluster.Network.GetHost("operator")
	log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: network})
	requireNoError(t, err)
	t.Cleanup(log.Close)
	c := &testCluster{Cluster: cluster, t: t, api: cluster.GetAPI(0), backups: backup.Cluster{Log: log, Network: network, Store: cluster.Store}}
	c.createTenant("acme")
	return c
}

func (c *testCluster) sendPost(path string, body object) {
	c.t.Helper()
	c.api.RequireSuccess(c.t, http.MethodPost, path, body, nil)
}

func (c *testCluster) createTenant(name string) {
	c.sendPost("/tenants", object{"name": name})
	c.sendPost("/tenants/"+name+"/databases", object{"name": "main"})
}

// openCollection returns the path of a collection in the database main, which it creates with settings if necessary.
func (c *testCluster) openCollection(tenantName, name string, settings object) string {
	c.t.Helper()
	var created struct{ ID string }
	body, path := object{"name": name, "get_or_create": true}, "/tenants/"+tenantName+"/databases/main/collections"
	for key, value := range settings {
		body[key] = value
	}
	c.api.RequireSuccess(c.t, http.MethodPost, path, body, &created)
	return path + "/" + created.ID
}

// writeRecords writes IDs whose order differs from the insertion order.
func (c *testCluster) writeRecords(path string, start, end int, document string) {
	c.t.Helper()
	var ids, documents []string
	var vectors [][]float32
	for index := start; index < end; index++ {
		ids, documents = append(ids, fmt.Sprint(index*7919%10007)), append(documents, document)
		vectors = append(vectors, []float32{float32(index) / 3, 1})
	}
	c.sendPost(path+"/upsert", object{"ids": ids, "embeddings": vectors, "documents": documents})
}

func (c *testCluster) createBackup() {
	var err error
	c.manifest, err = c.backups.CreateBackup(c.t.Context(), 24*time.Hour)
	requireNoError(c.t, err)
}

// readTenant returns the JSON text of each collection's settings and records, by database and name.
func (c *testCluster) readTenant(name string) map[string]map[string]string {
	c.t.Helper()
	var databases []struct{ Name string }
	c.api.RequireSuccess(c.t, http.MethodGet, "/tenants/"+name+"/databases", nil, &databases)
	contents := map[string]map[string]string{}
	for _, database := range databases {
		var listed []struct {
			ID, Name                    string
			Metadata, Schema, Dimension json.RawMessage
			Configuration               json.RawMessage `json:"configuration_json"`
		}
		path := "/tenants/" + name + "/databases/" + database.Name + "/collections"
		c.api.RequireSuccess(c.t, http.MethodGet, path, nil, &listed)
		contents[database.Name] = map[string]string{}
		for _, entry := range listed {
			var records json.RawMessage
			request := object{"include": []string{"embeddings", "documents", "uris", "metadatas"}}
			c.api.RequireSuccess(c.t, http.MethodPost, path+"/"+entry.ID+"/get", request, &records)
			contents[database.Name][entry.Name] = fmt.Sprintf("%s %s %s %s %s", records, entry.Metadata, entry.Dimension, entry.Configuration, entry.Schema)
		}
	}
	return contents
}

func (c *testCluster) requireTenant(name string, expected map[string]map[string]string) {
	c.t.Helper()
	if actual := c.readTenant(name); !reflect.DeepEqual(actual, expected) {
		c.t.Fatalf("tenant=%s has\n%.300v\nexpected\n%.300v", name, actual, expected)
	}
}

// runRestore completes request with the latest backup. log may be nil.
func (c *testCluster) runRestore(ctx context.Context, log statemachine.Client, request Request) (Result, error) {
	request.Source, request.Manifest, request.RetryTimeout = cmp.Or[objectstore.Store](request.Source, c.Store), &c.manifest, time.Minute
	request.ReportRetry = func(error, time.Duration) {}
	if request.ReportProgress == nil {
		request.ReportProgress = func(_, _, _ int64) {}
	}
	return Restore(ctx, cmp.Or(log, c.backups.Log), request)
}

// interceptedLog passes the number of each command, counted from 1, and a function that proposes it.
type interceptedLog struct {
	statemachine.Client
	commandCount atomic.Int64
	intercept    func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error)
}

func (l *interceptedLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.intercept(l.commandCount.Add(1), func() ([]byte, error) { return l.Client.Propose(ctx, address, body) })
}

func TestRestoreKeepsSettingsRecordsAndExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		c := startCluster(t)
		c.sendPost("/tenants/acme/databases", object{"name": "unused"})
		c.api.RequireSuccess(t, http.MethodPut, "/tenants/acme/quota", object{"max_collections": 6}, nil)
		largePath := c.openCollection("acme", "large", object{"configuration": object{"hnsw": object{"space": "cosine"}}})
		c.writeRecords(largePath, 0, 5000, "flushed")
		time.Sleep(5 * time.Second)
		disabledIndex := object{"string": object{"string_inverted_index": object{"enabled": false, "config": object{}}}}
		typedPath := c.openCollection("acme", "typed", object{"metadata": object{"a": 1}, "schema": object{"defaults": object{}, "keys": object{"raw": disabledIndex}}})
		c.sendPost(typedPath+"/add", object{
			"ids": []string{"b", "a"}, "embeddings": [][]float32{{1e-45}, {2}}, "documents": []any{"", nil}, "uris": []any{nil, "s3://a"},
			"metadatas": []any{nil, object{
				"float": json.RawMessage("1.0"), "list": []int{1}, "logvec:literal:expires_at": 1,
				"terms": object{"#type": "sparse_vector", "indices": []int{1, 7}, "values": []float32{0.5, 2}},
			}},
		})
		expiringPath := c.openCollection("acme", "expiring", object{"metadata": object{"logvec:ttl_seconds": 100}})
		c.sendPost(expiringPath+"/add", object{"ids": []string{"expired", "default", "kept"}, "embeddings": [][]int{{1}, {2}, {3}},
			"metadatas": []any{object{"logvec:expires_at": time.Now().Unix() + 10}, nil, object{"logvec:expires_at": nil}}})
		emptiedPath := c.openCollection("acme", "emptied", nil)
		c.writeRecords(emptiedPath, 0, 3, "deleted")
		c.sendPost(emptiedPath+"/delete", object{"where_document": object{"$contains": "deleted"}})
		c.openCollection("acme", "recycled", nil)
		c.api.RequireSuccess(t, http.MethodDelete, "/tenants/acme/databases/main/collections/recycled", nil, nil)
		c.openCollection("acme", "unwritten", nil)
		c.sendPost(largePath+"/delete", object{"ids": []string{"0"}})
		c.sendPost(largePath+"/fork", object{"new_name": "forked"})
		c.writeRecords(largePath, 4900, 5100, "uncompacted")
		c.createBackup()
		time.Sleep(15 * time.Second)
		expected := c.readTenant("acme")
		c.api.DeletePermanently(t, "/tenants/acme")
		time.Sleep(10 * time.Second)

		var position, total int64
		result, err := c.runRestore(t.Context(), nil, Request{Selection: wholeTenant, ReportProgress: func(_, newPosition, newTotal int64) {
			if newPosition < position {
				t.Errorf("position=%d follows position=%d", newPosition, position)
			}
			position, total = newPosition, newTotal
		}})
		if err != nil || result.TargetTenant != "acme-restored-1" || result.CollectionCount != 6 || position != total || total == 0 {
			t.Fatalf("result = %+v, position=%d, total=%d, error = %v", result, position, total, err)
		}
		c.requireTenant(result.TargetTenant, expected)
		if status, _ := c.api.SendRequest(t.Context(), http.MethodPost, "/tenants/acme-restored-1/databases/main/collections", object{"name": "seventh"}, nil); status != http.StatusUnprocessableEntity {
			t.Errorf("a creation above max_collections has status=%d", status)
		}
		typedPath, expiringPath = c.openCollection(result.TargetTenant, "typed", nil), c.openCollection(result.TargetTenant, "expiring", nil)
		if status, _ := c.api.SendRequest(t.Context(), http.MethodPost, typedPath+"/get", object{"where": object{"raw": "a"}}, nil); status != http.StatusBadRequest {
			t.Errorf("a filter on the disabled index has status=%d", status)
		}
		c.sendPost(expiringPath+"/add", object{"ids": []string{"later"}, "embeddings": [][]int{{1}}})
		for _, expectedIDs := range [][]string{{"default", "kept", "later"}, {"kept", "later"}, {"kept"}} {
			if ids := c.api.GetIDs(t, expiringPath); !slices.Equal(ids, expectedIDs) {
				t.Fatalf("ids=%v, expected %v", ids, expectedIDs)
			}
			time.Sleep(80 * time.Second)
		}
	})
}

// runAtEveryCommand calls run with each commandNumber, until a restore has fewer commands. The request has a new target each
// time, and requireTarget compares that with the backup and returns the path of its collection.
func runAtEveryCommand(t *testing.T, run func(c *testCluster, commandNumber int64, request Request, requireTarget func() string) (isReached bool)) {
	for _, selection := range []backup.Selection{wholeTenant, notesCollection} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.writeRecords(c.openCollection("acme", "notes", object{"metadata": object{"owner": "ann"}}), 0, 20, "text")
			c.createBackup()
			expected, commandNumber := c.readTenant("acme"), int64(1)
			for isReached := true; isReached; commandNumber++ {
				request := Request{Selection: selection, TargetTenant: fmt.Sprint("target-", commandNumber), TargetCollection: selection.Collection}
				if selection.Collection != "" {
					c.createTenant(request.TargetTenant)
				}
				isReached = run(c, commandNumber, request, func() string {
					c.requireTenant(request.TargetTenant, expected)
					return c.openCollection(request.TargetTenant, "notes", nil)
				})
			}
			if commandNumber < 8 {
				t.Fatalf("the restore has command_count=%d", commandNumber)
			}
		})
	}
}

func TestRestoreResumesAfterEveryCommand(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, lastNumber int64, request Request, requireTarget func() string) bool {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if commandNumber < lastNumber {
				return propose()
			} else if commandNumber == lastNumber {
				_, _ = propose()
			}
			cancel()
			return nil, context.Canceled
		}}
		if _, err := c.runRestore(ctx, log, request); err != nil {
			// The last deletion completes the restore, so its repetition finds the name in use.
			if _, err := c.runRestore(c.t.Context(), nil, request); errcode.GetCode(err) != errcode.AlreadyExists || log.commandCount.Load() < 7 {
				requireNoError(c.t, err)
			}
		}
		requireTarget()
		return ctx.Err() != nil
	})
}

func TestRestoreRepeatsEveryCommandWithUnknownOutcome(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, lostNumber int64, request Request, requireTarget func() string) bool {
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if reply, err := propose(); commandNumber != lostNumber {
				return reply, err
			}
			return nil, errcode.Errorf(errcode.UnknownOutcome, "the reply is lost")
		}}
		_, err := c.runRestore(c.t.Context(), log, request)
		requireNoError(c.t, err)
		requireTarget()
		return log.commandCount.Load() >= lostNumber
	})
}

func TestPausedRestoreReturnsNoRecordAfterAnotherHasFinished(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, pausedNumber int64, request Request, requireTarget func() string) bool {
		var restoredPath string
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if commandNumber == pausedNumber {
				if _, err := c.runRestore(c.t.Context(), nil, request); errcode.GetCode(err) != errcode.AlreadyExists {
					requireNoError(c.t, err)
				}
				restoredPath = requireTarget()
				c.sendPost(restoredPath+"/delete", object{"ids": []string{"0"}})
			}
			return propose()
		}}
		_, _ = c.runRestore(c.t.Context(), log, request)
		if restoredPath == "" {
			return false
		}
		if ids := c.api.GetIDs(c.t, restoredPath); len(ids) != 19 {
			c.t.Fatalf("after a pause before command %d: ids=%v", pausedNumber, ids)
		}
		if contents := c.readTenant(request.TargetTenant); len(contents) != 1 || len(contents["main"]) != 1 {
			c.t.Fatalf("after a pause before command %d, the tenant has %.40v", pausedNumber, contents)
		}
		return true
	})
}

func TestPausedRestoreRecreatesNoDeletedDatabaseAndLeavesNoStaging(t *testing.T) {
	// The pause follows the creation of pausedDatabase.
	for pausedDatabase, deletesDatabase := range map[string]bool{"first": true, "main": false} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.sendPost("/tenants/acme/databases", object{"name": "first"})
			for index := range collectionConcurrency {
				c.writeRecords(c.openCollection("acme", fmt.Sprint("notes-", index), nil), 0, 20, "text")
			}
			c.createBackup()
			expected, request := c.readTenant("acme"), Request{Selection: wholeTenant, TargetTenant: "target"}
			var isFinished atomic.Bool
			var delayCount atomic.Int64
			log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
				reply, err := propose()
				if isFinished.Load() {
					// One copy fails while the others wait with their staging collections.
					if len(c.readTenant(request.TargetTenant)["main"]) > 0 && delayCount.Add(1) < collectionConcurrency {
						time.Sleep(3 * time.Second)
					}
				} else if status, _ := c.api.SendRequest(t.Context(), http.MethodGet, "/tenants/target/databases/"+pausedDatabase, nil, nil); status == http.StatusOK {
					_, err := c.runRestore(t.Context(), nil, request)
					requireNoError(t, err)
					for name := range expected["main"] {
						c.api.DeletePermanently(t, "/tenants/target/databases/main/collections/"+name)
					}
					if clear(expected["main"]); deletesDatabase {
						c.api.DeletePermanently(t, "/tenants/target/databases/main")
						delete(expected, "main")
					}
					isFinished.Store(true)
				}
				return reply, err
			}}
			_, err := c.runRestore(t.Context(), log, request)
			requireError(t, err, "finished")
			c.requireTenant(request.TargetTenant, expected)
		})
	}
}

func TestResumedRestoreSkipsCopiedRecordsBesideCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 200
		c := startCluster(t)
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, recordCount, strings.Repeat("x", 50<<10))
		c.createBackup()
		expected := c.readTenant("acme")
		log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
			time.Sleep(progressInterval)
			return propose()
		}}
		ctx, cancel := context.WithCancel(t.Context())
		_, err := c.runRestore(ctx, log, Request{Selection: wholeTenant, ReportProgress: func(copiedCount, _, _ int64) {
			if copiedCount > recordCount/2 {
				cancel()
			}
		}})
		requireError(t, err, "")
		var crashes sync.WaitGroup
		crashes.Go(func() {
			for _, name := range c.Names[:3] {
				time.Sleep(3 * time.Second)
				c.CrashNode(name)
				time.Sleep(2 * time.Second)
				c.StartNode(name)
			}
		})
		result, err := c.runRestore(t.Context(), log, Request{Selection: wholeTenant})
		if crashes.Wait(); err != nil || result.RecordCount == 0 || result.RecordCount > recordCount*2/3 {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
		c.requireTenant(result.TargetTenant, expected)
	})
}

func TestRestoreChangesNothingThatExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, 3, "earlier")
		c.createBackup()
		c.writeRecords(c.openCollection("acme", "notes", nil), 2, 5, "later")
		c.api.RequireSuccess(t, http.MethodPut, "/tenants/acme/quota", object{"max_collections": 1}, nil)
		expected := c.readTenant("acme")
		for expectedText, request := range map[string]Request{
			"has databases":          {Selection: wholeTenant, TargetTenant: "acme"},
			"a restore replaces non": {Selection: notesCollection, TargetCollection: "notes"},
			"Quota exceeded":         {Selection: notesCollection},
			"create it":              {Selection: notesCollection, TargetTenant: "absent"},
			"--to-collection=":       {Selection: notesCollection, TargetCollection: "a/b"},
			"--to-tenant=":           {Selection: wholeTenant, TargetTenant: "a/b"},
			"has no tenant":          {Selection: backup.Selection{Tenant: "absent"}},
			"has no collection":      {Selection: backup.Selection{Tenant: "acme", Database: "absent", Collection: "notes"}},
		} {
			_, err := c.runRestore(t.Context(), nil, request)
			requireError(t, err, expectedText)
			c.requireTenant("acme", expected)
		}
		c.api.RequireSuccess(t, http.MethodPut, "/tenants/acme/quota", object{"max_collections": 2}, nil)
		_, err := c.runRestore(t.Context(), nil, Request{Selection: notesCollection})
		requireNoError(t, err)
		if ids := c.api.GetIDs(t, c.openCollection("acme", "notes-restored-1", nil)); len(ids) != 3 {
			t.Fatalf("ids=%v", ids)
		}

		c.api.DeletePermanently(t, "/tenants/acme")
		c.createTenant("acme")
		_, err = c.runRestore(t.Context(), nil, Request{Selection: notesCollection})
		requireError(t, err, "its name is in use again")
	})
}

// filteredStore calls checkKey before each read of a range.
type filteredStore struct {
	objectstore.Store
	checkKey func(key string) error
}

func (s *filteredStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	return cmp.Or(s.checkKey(key), s.Store.ReadRange(ctx, key, position, destination))
}

func TestRestoreReadsOnlyItsOwnSegmentsAndOmitsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTenant("other")
		// Flushes at different times write different objects.
		ownersByKey := map[string]string{}
		for _, name := range [][2]string{{"other", "foreign"}, {"acme", "notes"}, {"acme", "damaged"}} {
			c.writeRecords(c.openCollection(name[0], name[1], nil), 0, 10, name[1])
			time.Sleep(5 * time.Second)
			objects, err := c.Store.ListObjects(t.Context(), collection.SegmentKeyPrefix, "", 1000)
			requireNoError(t, err)
			for _, listed := range objects {
				ownersByKey[listed.Key] = cmp.Or(ownersByKey[listed.Key], name[1])
			}
		}
		c.createBackup()
		expected := c.readTenant("acme")
		var checkpointKeys sync.Map
		var failureCount atomic.Int64
		source := &filteredStore{c.Store, func(key string) error {
			switch {
			case ownersByKey[key] == "foreign" || strings.Contains(key, "-entries"):
				t.Errorf("the restore has read key=%s", key)
			case ownersByKey[key] == "damaged":
				return errcode.Errorf(errcode.NotFound, "key=%s does not exist", key)
			case ownersByKey[key] == "notes" && failureCount.Add(1) <= 5:
				return errcode.Errorf(errcode.Unavailable, "the store is unreachable")
			case ownersByKey[key] == "":
				checkpointKeys.Store(key, true)
			}
			return nil
		}}
		_, err := c.runRestore(t.Context(), nil, Request{Source: source, Selection: notesCollection})
		requireNoError(t, err)
		checkpointCount := 0
		for range checkpointKeys.Range {
			checkpointCount++
		}
		if checkpointCount < 2 || checkpointCount > 3 {
			t.Errorf("the restore of one collection has read checkpoint_count=%d of 5", checkpointCount)
		}
		request := Request{Source: source, Selection: wholeTenant}
		_, err = c.runRestore(t.Context(), nil, request)
		requireError(t, err, "--skip-damaged")
		request.DamagePolicy = backup.OmitDamaged
		result, err := c.runRestore(t.Context(), nil, request)
		if err != nil || len(result.Omitted) != 1 || result.Omitted[0].CollectionName != "damaged" {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
		delete(expected["main"], "damaged")
		c.requireTenant(result.TargetTenant, expected)

		// The end of the backup's retention is not damage.
		request.TargetTenant, source.checkKey = "late", func(key string) error {
			if ownersByKey[key] == "" {
				return nil
			}
			_ = c.backups.DeleteBackup(t.Context(), c.manifest.ID)
			time.Sleep(5 * time.Second)
			return errcode.Errorf(errcode.NotFound, "key=%s does not exist", key)
		}
		_, err = c.runRestore(t.Context(), nil, request)
		requireError(t, err, "expired or was deleted")
		time.Sleep(10 * time.Second) // Hedged reads end.
	})
}

// The checkpoints of a backup differ in time.
func TestRestoreOmitsCollectionThatOnlyItsDataShardHasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for index := range 12 {
			c.writeRecords(c.openCollection("acme", fmt.Sprint("notes-", index), nil), 0, 2, "text")
		}
		c.createBackup()
		early, earlyContents := c.manifest, c.readTenant("acme")["main"]
		for name := range earlyContents {
			c.api.RequireSuccess(t, http.MethodDelete, "/tenants/acme/databases/main/collections/"+name, nil, nil)
		}
		c.createBackup()
		catalogID := catalog.SelectShard("acme", c.manifest.GetShardCount())
		c.manifest.Checkpoints[catalogID] = early.Checkpoints[catalogID]
		result, err := c.runRestore(t.Context(), nil, Request{Selection: wholeTenant})
		if err != nil || result.CollectionCount == len(earlyContents) {
			t.Fatalf("result = %+v, error = %v", result, err)
		}
		for name, text := range c.readTenant(result.TargetTenant)["main"] {
			if text != earlyContents[name] {
				t.Errorf("collection=%s has %s", name, text)
			}
		}
	})
}
