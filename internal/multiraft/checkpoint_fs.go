package multiraft

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/wal"
)

// checkpointFS makes Pebble's writes wait for disk space, because Pebble cannot continue after a failed
// write to its manifest.
type checkpointFS struct {
	vfs.FS
	ctx    context.Context
	logger *slog.Logger
	// hasBeenFull is set by each write that finds the disk full.
	hasBeenFull atomic.Bool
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

func (c *checkpointFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	if err := c.retryWhileFull(func() (err error) {
		file, err = c.FS.Create(name, category)
		return err
	}); err != nil {
		return nil, err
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
