package multiraft

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// The checkpoint store is a Pebble database with these keys:
//
//	'k' instance:u64be key   a value of an Application
//	'n'                      the nodeState, as CBOR
const (
	applicationKeyTag   = 'k'
	nodeStateKey        = "n"
	instancePrefixBytes = 9
	nodeStateVersion    = 1
)

// nodeState is everything in a checkpoint except the Applications' keys.
type nodeState struct {
	Version     int
	Incarnation incarnation
	// IsPublished is set once the object store has a marker for Incarnation.
	IsPublished bool
	// Generation counts the replicas that were installed or destroyed. The WAL repeats it, which exposes a
	// checkpoint store that has lost such a change.
	Generation uint64
	// Recovery needs the WAL batches after ReplaySequence, at least up to SyncedSequence.
	ReplaySequence, SyncedSequence wal.Sequence
	Replicas                       map[statemachine.ShardID]replicaState
	DestroyedReplicas              map[statemachine.ShardID]uint64
	Peers                          map[string]peerRecord
	// LearnedConfigs has the configuration that removed each destroyed replica. It leads a poll to the current members.
	LearnedConfigs map[statemachine.ShardID]groupConfig `cbor:",omitempty"`
	// History is the latest that the node knows.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// RecordID is that of the node's commit record in History, once the object store has one.
	RecordID uint64 `cbor:",omitempty"`
	// IsRejoining is Host.isRejoining. Earlier releases omit it.
	IsRejoining bool `cbor:",omitempty"`
	// SkipRecords is poller.skipRecords. Earlier releases omit it.
	SkipRecords map[statemachine.ShardID]rollback.SkipRecords `cbor:",omitempty"`
}

// replicaState is the Raft state that belongs to a replica's stored keys.
type replicaState struct {
	Instance                  instanceID
	ReplicaID                 uint64
	Term, Vote                uint64
	AppliedIndex, AppliedTerm uint64
	// RetainedIndex is the first entry that the replica needs, at most AppliedIndex + 1.
	RetainedIndex uint64
	// Until AppliedIndex reaches CompleteIndex, the keys may refer to entries below RetainedIndex (adoptReleasePoint).
	CompleteIndex uint64 `cbor:",omitempty"`
	Config        groupConfig
	// TermChanges holds the latest ones up to AppliedIndex. Earlier releases omit them.
	TermChanges rollback.TermChanges `cbor:",omitempty"`
}

// checkpointStore runs Pebble without its own log: a commit is a flush, and the shared WAL covers the rest.
type checkpointStore struct {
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
	libraryLogger
	fail func(error)
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fail(errcode.Errorf(errcode.Internal, "checkpoint store: "+format, arguments...))
}

func openCheckpointStore(
	ctx context.Context, baseFS vfs.FS, path string, logger *slog.Logger, fail func(error), damageSignal signal,
) (*checkpointStore, error) {
	store := &checkpointStore{
		ctx: ctx, fs: &checkpointFS{FS: baseFS, ctx: ctx, logger: logger}, directory: path,
	}
	store.unreadableKeys.Store(new(sync.Map))
	store.damage.Store(&damageRecord{rebuildSignal: damageSignal})
	store.scheduler = newCompactionScheduler(ctx, store.isDamaged)
	options := &pebble.Options{
		FS: store.fs, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: 16 << 20, CacheSize: 4 << 20, DisableTableStats: true,
		// Every checkpoint adds a sublevel, and each compaction of level 0 rewrites the level below it. The store is
		// only scanned, at a start or for a snapshot, so many sublevels cost little (journal/decisions/many-collections-memory.md).
		L0CompactionThreshold: 48, L0StopWritesThreshold: 1000,
		Logger: pebbleLogger{libraryLogger{logger}, fail},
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

func (c *checkpointStore) close() {
	_ = c.db.Close() // every commit was flushed
}

func newNodeState() nodeState {
	return nodeState{Version: nodeStateVersion, Replicas: map[statemachine.ShardID]replicaState{}}
}

func (c *checkpointStore) loadNodeState() (nodeState, error) {
	value, closer, err := c.db.Get([]byte(nodeStateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return newNodeState(), nil
	}
	if err != nil {
		return nodeState{}, classifyStoreError(err)
	}
	state, err := decodeNodeState(value)
	return state, cmp.Or(err, closer.Close())
}

func decodeNodeState(value []byte) (nodeState, error) {
	state := newNodeState()
	if err := wire.Unmarshal(value, &state); err != nil {
		return state, err
	}
	if state.Version != nodeStateVersion {
		return state, fmt.Errorf("checkpoint has format version=%d, expected %d", state.Version, nodeStateVersion)
	}
	return state, nil
}

func getInstancePrefix(instance instanceID) []byte {
	return binary.BigEndian.AppendUint64([]byte{applicationKeyTag}, uint64(instance))
}

// getInstanceLimit returns the first key after those of instance.
func getInstanceLimit(instance instanceID) []byte {
	if instance+1 == 0 {
		return []byte{applicationKeyTag + 1}
	}
	return getInstancePrefix(instance + 1)
}

// deleteOrphanKeys removes what interrupted snapshots have left.
func (c *checkpointStore) deleteOrphanKeys(instances map[instanceID]*Replica) error {
	batch := c.newBatch()
	start := []byte{applicationKeyTag}
	for _, instance := range slices.Sorted(maps.Keys(instances)) {
		batch.deleteRange(start, getInstancePrefix(instance))
		start = getInstanceLimit(instance)
	}
	batch.deleteRange(start, []byte{applicationKeyTag + 1})
	return c.stageBatch(batch)
}

// checkpointBatch collects changes. As a statemachine.ChangeWriter it writes to the selected instance.
type checkpointBatch struct {
	batch          *pebble.Batch
	keyBuffer      []byte
	deferredWrites []keyWrite
}

func (c *checkpointStore) newBatch() *checkpointBatch {
	return &checkpointBatch{batch: c.db.NewBatch()}
}

func (b *checkpointBatch) selectInstance(instance instanceID) {
	b.keyBuffer = getInstancePrefix(instance)
}

func (b *checkpointBatch) formatKey(key []byte) []byte {
	b.keyBuffer = append(b.keyBuffer[:instancePrefixBytes], key...)
	return b.keyBuffer
}

// The methods of a pebble.Batch fail only if it is indexed.

func (b *checkpointBatch) SetKey(key, value []byte)      { _ = b.batch.Set(b.formatKey(key), value, nil) }
func (b *checkpointBatch) DeleteKey(key []byte)          { _ = b.batch.Delete(b.formatKey(key), nil) }
func (b *checkpointBatch) deleteRange(start, end []byte) { _ = b.batch.DeleteRange(start, end, nil) }

func (b *checkpointBatch) deleteInstance(instance instanceID) {
	b.deleteRange(getInstancePrefix(instance), getInstanceLimit(instance))
}

// stageBatch applies batch, which becomes durable no later than the next commit.
func (c *checkpointStore) stageBatch(b *checkpointBatch) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	return classifyStoreError(cmp.Or(c.db.Apply(b.batch, pebble.NoSync), b.batch.Close()))
}

// commitBatch stores batch and state atomically and durably.
func (c *checkpointStore) commitBatch(b *checkpointBatch, state *nodeState) error {
	if err := b.buildDeferredValues(); err != nil {
		return err
	}
	encodedState := wire.Marshal(state)
	_ = b.batch.Set([]byte(nodeStateKey), encodedState, nil)
	if err := c.stageBatch(b); err != nil {
		return err
	}
	flushed, err := c.db.AsyncFlush()
	if err != nil {
		return classifyStoreError(err)
	}
	if err := c.writeNodeStateCopy(encodedState); err != nil {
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

// keyIterator reads the keys that an instance had when the iterator was created.
type keyIterator struct {
	iterator *pebble.Iterator
	damage   *damageRecord
}

func (c *checkpointStore) newKeyIterator(instance instanceID) (keyIterator, error) {
	damage := c.damage.Load()
	iterator, err := c.db.NewIter(&pebble.IterOptions{LowerBound: getInstancePrefix(instance), UpperBound: getInstanceLimit(instance)})
	return keyIterator{iterator, damage}, classifyStoreError(err)
}

func (k keyIterator) visitAndClose(visit func(key, value []byte) error) error {
	err := k.visitKeys(visit)
	return cmp.Or(classifyStoreError(k.iterator.Close()), err)
}

func (k keyIterator) visitKeys(visit func(key, value []byte) error) error {
	var readErr, err error
	for ok := k.iterator.First(); ok && err == nil; ok = k.iterator.Next() {
		var value []byte
		value, readErr = k.iterator.ValueAndErr()
		if readErr != nil {
			break
		}
		err = visit(k.iterator.Key()[instancePrefixBytes:], value)
	}
	readErr = classifyStoreError(cmp.Or(k.iterator.Error(), readErr))
	k.damage.recordError(readErr)
	return cmp.Or(readErr, err)
}
