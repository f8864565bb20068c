// Package raftstore holds the stored state of the Raft groups of one node: the CheckpointStore, the Records of the
// shared WAL, and each replica's EntryLog, which locates its entries there. It knows no peer and takes no decision.
package raftstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The checkpoint store is a Pebble database with these keys:
//
//	'k' instance:u64be key   a value of a replica
//	'n'                      the node state (multiraft/node_state.go)
const (
	applicationKeyTag   = 'k'
	nodeStateKey        = "n"
	instancePrefixBytes = 9
)

// InstanceID names the WAL records and checkpoint keys of one replica. A snapshot creates a new instance
// beside the current one, so that installing it is a single change of the stored node state.
type InstanceID uint64

// CheckpointStore runs Pebble without its own log: a commit is a flush, and the shared WAL covers the rest.
type CheckpointStore struct {
	ctx       context.Context
	db        *pebble.DB
	fs        *checkpointFS
	directory string
	scheduler *compactionScheduler
	// hasChanged is set by each commit, and cleared by a purge.
	hasChanged atomic.Bool
	// damage is replaced by each rebuild. A reader loads it first, so that it reports no table that a rebuild has dropped.
	damage atomic.Pointer[damageRecord]
	// unreadableKeys maps keys to their errors since the last commit, because Pebble searches a damaged block for a
	// flipped bit at each read, in quadratic time.
	unreadableKeys atomic.Pointer[sync.Map]
}

// pebbleLogger ends the session where Pebble would exit the process.
type pebbleLogger struct {
	logger *slog.Logger
	fail   func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fail(errcode.Errorf(errcode.Internal, "checkpoint store: "+format, arguments...))
}

// OpenCheckpointStore returns errcode.Corruption for a damaged store. The store works until ctx ends, which fail must
// cause. onDamage reports the first damage that a read finds after a rebuild, and must not block.
func OpenCheckpointStore(
	ctx context.Context, baseFS vfs.FS, path string, logger *slog.Logger, fail func(error), onDamage func(),
) (*CheckpointStore, error) {
	return openStore(ctx, baseFS, path, logger, fail, onDamage, false)
}

func openStore(
	ctx context.Context, baseFS vfs.FS, path string, logger *slog.Logger, fail func(error), onDamage func(), isReadOnly bool,
) (*CheckpointStore, error) {
	if err := baseFS.RemoveAll(getSiblingPath(baseFS, path, rebuiltTableName)); err != nil {
		return nil, err
	}
	store := &CheckpointStore{
		ctx: ctx, fs: &checkpointFS{FS: baseFS, ctx: ctx, logger: logger}, directory: path,
	}
	store.hasChanged.Store(true)
	store.unreadableKeys.Store(new(sync.Map))
	store.damage.Store(&damageRecord{onDamage: onDamage})
	store.scheduler = newCompactionScheduler(ctx, func() bool { return store.GetDamage() != nil })
	options := &pebble.Options{
		FS: store.fs, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: 16 << 20, CacheSize: 4 << 20, DisableTableStats: true, ReadOnly: isReadOnly,
		// Every checkpoint adds a sublevel, and each compaction of level 0 rewrites the level below it. The store is
		// only scanned, at a start or for a snapshot, so many sublevels cost little (journal/decisions/many-collections-memory.md).
		L0CompactionThreshold: 48, L0StopWritesThreshold: 1000,
		Logger: pebbleLogger{logger, fail},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !store.damage.Load().recordError(classifyStoreError(err)) {
					fail(classifyStoreError(err))
				}
			},
			DataCorruption: func(pebble.DataCorruptionInfo) {}, // The default is fatal. The reader gets the error.
		},
	}
	options.Experimental.CompactionScheduler = store.scheduler
	// Such an ingestion would be durable only with Pebble's own log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	var err error
	store.db, err = pebble.Open(path, options)
	if err != nil {
		if isReadError(err) {
			return nil, classifyStoreError(err)
		}
		// Pebble does not mark every damaged or missing file as corruption.
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errors.Is(err, fs.ErrNotExist) {
			return nil, errcode.Errorf(errcode.Corruption, "open checkpoint store: path=%q: %v", path, err)
		}
		return nil, fmt.Errorf("open checkpoint store: path=%q: %w", path, err)
	}
	return store, nil
}

// isReadError reports whether the read of an open file failed, as it does for a bad sector.
func isReadError(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathError.Op == "read"
}

func classifyStoreError(err error) error {
	switch {
	case err == nil:
		return nil
	case isReadError(err):
		return fmt.Errorf("%w: checkpoint store: %w", wal.ErrUnreadable, err)
	case pebble.IsCorruptionError(err):
		return errcode.Errorf(errcode.Corruption, "checkpoint store: %v", err)
	}
	return fmt.Errorf("checkpoint store: %w", err)
}

// Close must follow every other call.
func (c *CheckpointStore) Close() {
	_ = c.db.Close() // every commit was flushed
}

// ReadNodeState returns the node state of the last commit, or nil.
func (c *CheckpointStore) ReadNodeState() ([]byte, error) {
	value, closer, err := c.db.Get([]byte(nodeStateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyStoreError(err)
	}
	return bytes.Clone(value), closer.Close()
}

func getInstancePrefix(instance InstanceID) []byte {
	return binary.BigEndian.AppendUint64([]byte{applicationKeyTag}, uint64(instance))
}

// getInstanceLimit returns the first key after those of instance.
func getInstanceLimit(instance InstanceID) []byte {
	if instance+1 == 0 {
		return []byte{applicationKeyTag + 1}
	}
	return getInstancePrefix(instance + 1)
}

// DeleteOrphanKeys removes what interrupted snapshots have left.
func (c *CheckpointStore) DeleteOrphanKeys(instances iter.Seq[InstanceID]) error {
	batch := c.NewBatch()
	start := []byte{applicationKeyTag}
	for _, instance := range slices.Sorted(instances) {
		batch.deleteRange(start, getInstancePrefix(instance))
		start = getInstanceLimit(instance)
	}
	batch.deleteRange(start, []byte{applicationKeyTag + 1})
	return c.StageBatch(batch)
}

// StageBatch applies batch, which becomes durable no later than the next commit.
func (c *CheckpointStore) StageBatch(b *Batch) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	return classifyStoreError(cmp.Or(c.db.Apply(b.batch, pebble.NoSync), b.batch.Close()))
}

// CommitBatch stores batch and state atomically and durably.
func (c *CheckpointStore) CommitBatch(b *Batch, state []byte) error {
	if err := b.buildDeferredValues(); err != nil {
		return err
	}
	_ = b.batch.Set([]byte(nodeStateKey), state, nil)
	if err := c.StageBatch(b); err != nil {
		return err
	}
	flushed, err := c.db.AsyncFlush()
	if err != nil {
		return classifyStoreError(err)
	}
	if err := c.writeNodeStateCopy(state); err != nil {
		return err
	}
	select {
	case <-flushed:
		c.unreadableKeys.Store(new(sync.Map))
		b.reportStored()
		c.hasChanged.Store(true)
	case <-c.ctx.Done():
	}
	return context.Cause(c.ctx)
}

// compactAllKeys is canceled only after the scheduler has stopped, because Pebble panics if it is granted a manual
// compaction that was canceled while it waited.
func (c *CheckpointStore) compactAllKeys() error {
	start, end := []byte{applicationKeyTag}, []byte{applicationKeyTag + 1}
	return classifyStoreError(c.db.Compact(c.scheduler.runningContext, start, end, false))
}

// PurgeDeletedValues compacts the whole store if it has changed, because Pebble keeps a deleted or overwritten value
// until a compaction happens to reach it.
func (c *CheckpointStore) PurgeDeletedValues() error {
	if !c.hasChanged.Swap(false) {
		return nil
	}
	// BackgroundError has recorded any damage, and the rebuild drops the deleted values too.
	if err := c.compactAllKeys(); c.ctx.Err() == nil && errcode.GetCode(err) != errcode.Corruption {
		return err
	}
	return nil
}

// TakeFullDiskFlag reports whether a write has found the disk full since the previous call.
func (c *CheckpointStore) TakeFullDiskFlag() bool { return c.fs.hasBeenFull.Swap(false) }
