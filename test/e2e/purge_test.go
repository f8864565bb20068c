package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// decodeTable returns the keys and values of a checkpoint table, obsolete ones included. Its blocks are
// compressed, so the file may hold any part of a marker as a reference to earlier bytes.
func decodeTable(data []byte) (decoded []byte, err error) {
	options, object := &pebble.Options{}, &objstorage.MemObj{}
	options.EnsureDefaults()
	if err := object.Write(data); err != nil {
		return nil, err
	}
	pairs, _, _, err := sstable.ReadAll(object, options.MakeReaderOptions(), nil)
	for _, pair := range pairs {
		decoded = append(append(decoded, pair.K.UserKey...), pair.InPlaceValue()...)
	}
	return decoded, err
}

// containsMarker reports whether data has either half of marker, which a checksum or a block boundary may split.
func containsMarker(data []byte, marker string) bool {
	middle := len(marker) / 2
	return bytes.Contains(data, []byte(marker[:middle])) || bytes.Contains(data, []byte(marker[middle:]))
}

// findMarkers returns, for each marker that a node has on its disk, the kinds of storage that hold it.
func (c *cluster) findMarkers(markers map[string]string) map[string][]string {
	found := map[string][]string{}
	for _, node := range c.Nodes {
		// Files disappear during the walk, so errors are ignored. The test first requires that every marker is found.
		_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			storage := node.Role
			if storage == "log" {
				if storage = "wal"; strings.HasSuffix(path, ".sst") {
					storage = "checkpoint"
				}
			}
			data, _ := os.ReadFile(path)
			if storage == "checkpoint" {
				// A table that is still being written does not decode, and only its raw bytes are searched.
				decoded, _ := decodeTable(data)
				data = append(data, decoded...)
			}
			for name, marker := range markers {
				if containsMarker(data, marker) && !slices.Contains(found[name], storage) {
					found[name] = append(found[name], storage)
				}
			}
			return nil
		})
	}
	return found
}

// Nothing is read or written after the deletions, and a live collection shares the packs of the deleted data.
func TestDeletedDataLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--flush-age", "1s", "--purge-age", "8s", "--deletion-delay", "1s", "--wal-bytes", "128MiB")
	api := c.getAPI(0)
	const databasePath = "/tenants/default_tenant/databases"
	apiPrefix, _, _ := strings.Cut(nodetest.DefaultCollectionsPath, databasePath)
	api.RequireSuccess(t, http.MethodPost, apiPrefix+databasePath, nodetest.Object{"name": "temporary"}, nil)

	expectedStorage, markers := map[string][]string{}, map[string]string{}
	createMarker := func(name string, storage ...string) string {
		expectedStorage[name], markers[name] = storage, rand.Text()
		return markers[name]
	}
	createCollection := func(collectionsPath, name string) string {
		var created struct{ ID string }
		api.RequireSuccess(t, http.MethodPost, collectionsPath, nodetest.Object{
			"name": createMarker(name+" name", "wal", "checkpoint"), "metadata": nodetest.Object{"owner": createMarker(name+" metadata", "wal", "checkpoint")},
		}, &created)
		return collectionsPath + "/" + created.ID
	}
	upsertRecord := func(path, id, name string) {
		api.RequireSuccess(t, http.MethodPost, path+"/upsert", nodetest.Object{
			"ids": []string{id}, "embeddings": [][]int{{1, 2}}, "documents": []string{createMarker(name, "wal", "objectstore", "query")},
		}, nil)
	}
	livePath := createCollection(nodetest.DefaultCollectionsPath, "live collection")
	parentPath := createCollection(nodetest.DefaultCollectionsPath, "deleted collection")
	upsertRecord(parentPath, "a", "record of a deleted collection")
	upsertRecord(createCollection(apiPrefix+databasePath+"/temporary/collections", "collection of a deleted database"), "a", "record of a deleted database")
	upsertRecord(livePath, "kept", "live record")
	upsertRecord(livePath, "deleted", "deleted record")
	upsertRecord(livePath, "overwritten", "overwritten record")
	expiringPath := api.GetOrCreateCollection(t, "expiring")
	upsertRecord(expiringPath, "expired", "expired record")
	upsertRecord(expiringPath, "kept", "live record beside an expired one")
	for index := range 10 {
		upsertRecord(api.GetOrCreateCollection(t, fmt.Sprint("neighbour-", index)), "a", fmt.Sprint("live record ", index))
	}

	unseenStorage := maps.Clone(expectedStorage)
	defer func() { t.Logf("never seen: %v", unseenStorage) }()
	nodetest.WaitUntil(t, "every marker has been in every kind of storage", func() bool {
		for name, storage := range c.findMarkers(markers) {
			unseenStorage[name] = slices.DeleteFunc(slices.Clone(unseenStorage[name]), func(kind string) bool { return slices.Contains(storage, kind) })
			if len(unseenStorage[name]) == 0 {
				delete(unseenStorage, name)
			}
		}
		return len(unseenStorage) == 0
	})

	api.RequireSuccess(t, http.MethodPost, parentPath+"/fork", nodetest.Object{"new_name": "deleted-fork"}, nil)
	api.RequireSuccess(t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/deleted-fork", nil, nil)
	api.RequireSuccess(t, http.MethodPost, livePath+"/delete", nodetest.Object{"ids": []string{"deleted"}}, nil)
	upsertRecord(livePath, "overwritten", "live replacement")
	api.RequireSuccess(t, http.MethodPost, livePath+"/fork", nodetest.Object{"new_name": "live-fork"}, nil)
	api.RequireSuccess(t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/"+markers["deleted collection name"], nil, nil)
	api.RequireSuccess(t, http.MethodDelete, apiPrefix+databasePath+"/temporary", nil, nil)
	api.RequireSuccess(t, http.MethodPost, expiringPath+"/update", nodetest.Object{
		"ids": []string{"expired"}, "metadatas": []nodetest.Object{{"logvec:expires_at": time.Now().Unix() + 2}},
	}, nil)
	api.RequireSuccess(t, http.MethodPost, expiringPath+"/fork", nodetest.Object{"new_name": "expiring-fork"}, nil)
	deleteTime := time.Now()

	var remaining map[string][]string
	defer func() { t.Logf("remaining after %s: %v", time.Since(deleteTime), remaining) }()
	nodetest.WaitUntil(t, "no disk holds deleted data", func() bool {
		time.Sleep(time.Second)
		remaining = c.findMarkers(markers)
		maps.DeleteFunc(remaining, func(name string, _ []string) bool { return strings.HasPrefix(name, "live") })
		return len(remaining) == 0
	})
	for _, node := range c.Nodes {
		logText, err := os.ReadFile(filepath.Join(c.dataDirectory, "logs", node.Name+".log"))
		requireNoError(t, err)
		for name, marker := range markers {
			if containsMarker(logText, marker) {
				t.Errorf("the log of node=%s has the %s", node.Name, name)
			}
		}
	}
	found := c.findMarkers(markers)
	for name, storage := range expectedStorage {
		if strings.HasPrefix(name, "live") && !slices.Contains(found[name], storage[1]) {
			t.Errorf("%s is in %v, expected it in %s", name, found[name], storage[1])
		}
	}
	if ids := api.GetIDs(t, livePath); !slices.Equal(ids, []string{"kept", "overwritten"}) {
		t.Errorf("the live collection has ids=%v", ids)
	}
}
