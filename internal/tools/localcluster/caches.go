package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

var nodeNamePattern = regexp.MustCompile(`^(log|pool|query|compactor)-\d+$`)

// removeUnusedCaches erases the disk caches in dataDirectory that none of nodes uses. Only a running node purges
// deleted data from its cache.
func removeUnusedCaches(dataDirectory string, nodes []Node) error {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !nodeNamePattern.MatchString(entry.Name()) {
			continue
		}
		nodeDirectory := filepath.Join(dataDirectory, entry.Name())
		for _, directory := range []string{nodeDirectory, filepath.Join(nodeDirectory, node.CacheDirectoryName)} {
			if slices.ContainsFunc(nodes, func(planned Node) bool { return planned.DataDirectory == directory }) {
				continue
			}
			if err := blobcache.RemoveFiles(directory); err != nil {
				return fmt.Errorf("remove the unused disk cache in directory=%s: %w", directory, err)
			}
		}
	}
	return nil
}
