package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestOnlyTheCachesOfUnplannedNodesAreRemoved(t *testing.T) {
	for serverCount, removedPaths := range map[int][]string{
		0: {"log-0/cache/blobs-v2", "query-7/blobs-v2", "pool-0/cache/blobs-v2"},
		3: {"query-0/blobs-v2", "query-7/blobs-v2", "compactor-0/blobs-v1", "pool-0/cache/blobs-v2"},
	} {
		options := Options{DataDirectory: t.TempDir(), ServerCount: serverCount, QueryNodeCount: 3}
		paths := []string{
			"log-0/state", "log-0/cache/blobs-v2", "query-0/blobs-v2", "query-7/blobs-v2", "compactor-0/blobs-v1", "pool-0/cache/blobs-v2", "added/blobs-v2",
		}
		for _, path := range paths {
			if err := os.MkdirAll(filepath.Join(options.DataDirectory, path), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		nodes := createPlan(&options, layout{LogNodeCount: 3, ZoneCount: 3}, nil).description.Nodes
		if err := removeUnusedCaches(options.DataDirectory, nodes); err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			if _, err := os.Stat(filepath.Join(options.DataDirectory, path)); (err != nil) != slices.Contains(removedPaths, path) {
				t.Errorf("server_count=%d path=%s: error=%v, expected the removal of exactly %v", serverCount, path, err, removedPaths)
			}
		}
	}
}
