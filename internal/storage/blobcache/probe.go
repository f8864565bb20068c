package blobcache

import (
	"errors"
	"os"
)

// ProbeDisk creates and removes a file, so it blocks while the file system is stalled. It ignores errors, which do not block the
// cache's users. It does not sync, because a sync can also be slow on a disk that makes progress.
func (c *Cache) ProbeDisk() {
	if c.directory == "" {
		return
	}
	if file, err := os.CreateTemp(c.directory, partialFilePattern); err == nil {
		_ = errors.Join(file.Close(), os.Remove(file.Name()))
	}
}
