package raftstore

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/atomicfile"
)

const pebbleMarkerPrefix, pebbleManifestPrefix = "marker.", "MANIFEST-"

// checkpointFS makes Pebble's writes wait for disk space, because Pebble cannot continue after a failed
// write to its manifest.
type checkpointFS struct {
	vfs.FS
	ctx    context.Context
	logger *slog.Logger
	// hasBeenFull is set by each write that finds the disk full.
	hasBeenFull atomic.Bool
	// syncedManifest is the manifest as of its last sync, at which it ends with a complete record.
	syncedManifest atomic.Pointer[manifestExtent]
}

func (c *checkpointFS) retryWhileFull(operation func() error) error {
	isLogged := false
	return wal.RetryWhileFull(c.ctx, operation, func() {
		c.hasBeenFull.Store(true)
		if !isLogged {
			isLogged = true
			c.logger.Warn("disk is full; the checkpoint store waits for space")
		}
	})
}

// Create orders the replacement of a marker file. Pebble creates a manifest, creates the marker that names it
// and removes the old marker, and syncs the directory only then. A file system that reorders these could
// keep a marker without its manifest, or no marker, and the node would discard its intact state.
func (c *checkpointFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(c.PathBase(name), pebbleMarkerPrefix) {
		return c.createFile(name, category)
	}
	if err := atomicfile.SyncDirectory(c.FS, c.PathDir(name)); err != nil {
		return nil, err
	}
	file, err := c.createFile(name, category)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(c.FS, c.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (c *checkpointFS) createFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	if err := c.retryWhileFull(func() (err error) {
		file, err = c.FS.Create(name, category)
		return err
	}); err != nil {
		return nil, err
	}
	if strings.HasPrefix(c.PathBase(name), pebbleManifestPrefix) {
		return &manifestFile{checkpointFile: checkpointFile{File: file, fs: c}, written: manifestExtent{path: name}}, nil
	}
	return checkpointFile{File: file, fs: c}, nil
}

func (c *checkpointFS) Unwrap() vfs.FS { return c.FS }

type checkpointFile struct {
	vfs.File
	fs *checkpointFS
}

func (f checkpointFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryWhileFull(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += max(count, 0)
		return err
	})
	return writtenCount, err
}
