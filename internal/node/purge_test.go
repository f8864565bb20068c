package node_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/state/shard"
)

// purgeAge exceeds the two minutes for which a log node retains entries for its followers.
const purgeAge = 5 * time.Minute

// purgeCluster has disk caches, no deletion delay and no backups. It splits collections early.
type purgeCluster struct {
	*nodetest.Cluster
	t              *testing.T
	cacheDirectory string
}

func startPurgeCluster(t *testing.T) *purgeCluster {
	c := &purgeCluster{t: t, cacheDirectory: t.TempDir()}
	c.Cluster = nodetest.Start(t, nodetest.Options{
		QueryNodeCount: 1, ShardCount: 1,
		ConfigureLog: func(config *node.LogConfig) {
			config.Policy = shard.Config{
				FlushAge: 2 * time.Second, DeletionDelay: shard.NoDelay, PurgeAge: purgeAge, PartitionRows: 500, LargeBytes: 16 << 10,
			}
		},
		ConfigureQuery:     func(config *node.QueryConfig) { config.Directory = filepath.Join(c.cacheDirectory, config.Name) },
		ConfigureCompactor: func(config *node.CompactorConfig) { config.Directory = filepath.Join(c.cacheDirectory, config.Name) },
	})
	return c
}

// writeRecords writes recordCount records whose ID and document contain marker. metadata may be nil.
func (c *purgeCluster) writeRecords(path, marker string, recordCount int, metadata nodetest.Object) {
	ids, vectors := make([]string, recordCount), make([][]int, recordCount)
	for index := range ids {
		ids[index], vectors[index] = fmt.Sprint(marker, index), []int{index, 1}
	}
	body := nodetest.Object{"ids": ids, "embeddings": vectors, "documents": ids, "metadatas": slices.Repeat([]nodetest.Object{metadata}, recordCount)}
	c.GetAPI(0).RequireSuccess(c.t, http.MethodPost, path+"/add", body, nil)
}

func (c *purgeCluster) readRecords(path string) (records nodetest.Object) {
	body := nodetest.Object{"include": []string{"embeddings", "documents", "metadatas"}}
	c.GetAPI(0).RequireSuccess(c.t, http.MethodPost, path+"/get", body, &records)
	return records
}

func (c *purgeCluster) forkCollection(path, name string) string {
	c.GetAPI(0).RequireSuccess(c.t, http.MethodPost, path+"/fork", nodetest.Object{"new_name": name}, nil)
	return c.GetAPI(0).GetOrCreateCollection(c.t, name)
}

func (c *purgeCluster) recycleCollection(name string) {
	c.GetAPI(0).RequireSuccess(c.t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/"+name, nil, nil)
}

func (c *purgeCluster) emptyCaches() {
	for _, name := range []string{"query-0", "compactor-0"} {
		c.ShutDownNode(name)
		requireNoError(c.t, os.RemoveAll(filepath.Join(c.cacheDirectory, name)))
		c.StartNode(name)
	}
	c.WaitUntilReady()
}

// containsMarker ignores errors, because files disappear during the search. It lists every path as a directory first.
func containsMarker(fileSystem vfs.FS, path, marker string) bool {
	if names, err := fileSystem.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return containsMarker(fileSystem, fileSystem.PathJoin(path, name), marker) })
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	data, _ := io.ReadAll(file)
	return bytes.Contains(data, []byte(marker))
}

// requireLocations compares the kinds of storage that hold marker, among "log", "cache" and "bucket".
func (c *purgeCluster) requireLocations(description, marker string, expected ...string) {
	c.t.Helper()
	var actual []string
	if slices.ContainsFunc(c.Names[:3], func(name string) bool { return containsMarker(c.GetDisk(name), "data", marker) }) {
		actual = append(actual, "log")
	}
	if containsMarker(vfs.Default, c.cacheDirectory, marker) {
		actual = append(actual, "cache")
	}
	objects, err := c.Store.ListObjects(c.t.Context(), "", "", 1<<20)
	requireNoError(c.t, err)
	for _, listed := range objects {
		if data, _ := c.Store.GetObject(c.t.Context(), listed.Key); bytes.Contains(data, []byte(marker)) {
			actual = append(actual, "bucket")
			break
		}
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("%s: locations=%v, expected %v", description, actual, expected)
	}
}

// The small collections share their packs with a live one, and the large ones are partitioned.
var recordCountsByName = map[string]int{"small": 5, "large": 3000}

func TestForkOutlivesItsSourceAndItsFamilyLeavesWithinPurgeAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, marker, liveMarker := startPurgeCluster(t), rand.Text(), rand.Text()
		c.writeRecords(c.GetAPI(0).GetOrCreateCollection(t, "live"), liveMarker, 30, nil)
		for name, recordCount := range recordCountsByName {
			c.writeRecords(c.GetAPI(0).GetOrCreateCollection(t, name), marker+"flushed", recordCount, nil)
		}
		time.Sleep(10 * time.Second)
		c.writeRecords(c.GetAPI(0).GetOrCreateCollection(t, "live"), liveMarker+"later", 10, nil)
		expectedByPath := map[string]nodetest.Object{}
		for name := range recordCountsByName {
			path := c.GetAPI(0).GetOrCreateCollection(t, name)
			c.writeRecords(path, marker+"uncompacted", 3, nil)
			childPath := c.forkCollection(path, name+"-child")
			grandchildPath := c.forkCollection(childPath, name+"-grandchild")
			expectedByPath[childPath], expectedByPath[grandchildPath] = c.readRecords(path), c.readRecords(path)
			c.writeRecords(path, marker+"later", 3, nil)
			c.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/"+name)
		}
		requireForks := func() {
			c.emptyCaches()
			for path, expected := range expectedByPath {
				if actual := c.readRecords(path); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("fork=%s has %.100v, expected %.100v", path, actual, expected)
				}
			}
		}
		requireForks()
		c.requireLocations("the family", marker, "log", "cache", "bucket")
		time.Sleep(purgeAge)
		c.requireLocations("the source's own records", marker+"later")
		requireForks()
		time.Sleep(5 * time.Second)
		c.requireLocations("the forks", marker, "cache", "bucket")

		for name := range recordCountsByName {
			c.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/"+name+"-child")
			c.recycleCollection(name + "-grandchild")
		}
		time.Sleep(purgeAge)
		c.requireLocations("the deleted family", marker)
		if ids := c.GetAPI(0).GetIDs(t, c.GetAPI(0).GetOrCreateCollection(t, "live")); len(ids) != 40 {
			t.Errorf("the live collection has ids=%v", ids)
		}
	})
}

// No request follows the expiry. A collection in the recycle bin was deleted after it, so the earlier bound applies.
func TestExpiredRecordsLeaveWithinPurgeAgeOfTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		c, marker, liveMarker := startPurgeCluster(t), rand.Text(), rand.Text()
		expiryTime := time.Now().Add(20 * time.Second).Truncate(time.Second)
		for name, recordCount := range recordCountsByName {
			path := c.GetAPI(0).GetOrCreateCollection(t, name)
			c.writeRecords(path, liveMarker, recordCount, nil)
			c.writeRecords(path, marker, 2, nodetest.Object{"logvec:expires_at": expiryTime.Unix()})
			time.Sleep(5 * time.Second)
			c.readRecords(c.forkCollection(path, name+"-fork"))
			c.forkCollection(path, name+"-recycled")
			c.GetAPI(0).RequireSuccess(t, http.MethodPost, path+"/changes", nodetest.Object{}, nil)
		}
		c.requireLocations("the records before their expiry", marker, "log", "cache", "bucket")
		time.Sleep(time.Until(expiryTime.Add(purgeAge * 2 / 3)))
		for name := range recordCountsByName {
			c.recycleCollection(name + "-recycled")
		}
		time.Sleep(time.Until(expiryTime.Add(purgeAge)))
		c.requireLocations("the expired records", marker)
		c.emptyCaches()
		for name, recordCount := range recordCountsByName {
			for _, member := range []string{name, name + "-fork"} {
				if ids := c.GetAPI(0).GetIDs(t, c.GetAPI(0).GetOrCreateCollection(t, member)); len(ids) != recordCount {
					t.Errorf("collection=%s has record_count=%d, expected %d", member, len(ids), recordCount)
				}
			}
		}
	})
}
