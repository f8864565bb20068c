package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// methodWriteCheckpoint takes a checkpointRequest and returns a Checkpoint. Any replica of the shard serves it.
const methodWriteCheckpoint rpc.Method = 0x0500

type checkpointRequest struct {
	BackupID ID
	Shard    statemachine.ShardID
	MinIndex statemachine.RaftIndex
	// Base is returned, and nothing is written, if the shard's keys still have its digest and its files are intact.
	Base Checkpoint
	// IsExport selects a slot that no backup occupies. Earlier releases ignore it.
	IsExport bool
	// CutID belongs to the methods of a cut.
	CutID uint64 `cbor:",omitempty"`
}

// RegisterHandler makes a log node write checkpoints of its replicas to store. It writes one at a time for backups,
// so that they take about one of its cores, and one for exports. It also sweeps store for a leader that cannot.
func RegisterHandler(node *lognode.Node, server *rpc.Server, store objectstore.Store, leaseDuration time.Duration) {
	registerSweepHandler(server, store)
	registerKeyListHandler(server, store)
	registerPinHandlers(node, server, leaseDuration)
	backupSlot, exportSlot := make(chan struct{}, 1), make(chan struct{}, 1)
	handleWrite := func(method rpc.Method, open func(context.Context, *checkpointRequest, readCheckpointFunc) error) {
		server.HandleBlocking(method, func(ctx context.Context, body []byte) ([]byte, error) {
			var arguments checkpointRequest
			if err := wire.Unmarshal(body, &arguments); err != nil {
				return nil, err
			}
			slot := backupSlot
			if arguments.IsExport {
				slot = exportSlot
			}
			select {
			case slot <- struct{}{}:
				defer func() { <-slot }()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			var checkpoint Checkpoint
			err := open(ctx, &arguments, func(ctx context.Context, reader *multiraft.CheckpointReader) (err error) {
				checkpoint, err = writeCheckpoint(ctx, store, &arguments, reader)
				return err
			})
			return wire.Marshal(checkpoint), err
		})
	}
	handleWrite(methodWriteCheckpoint, func(ctx context.Context, arguments *checkpointRequest, read readCheckpointFunc) error {
		return node.ReadCheckpoint(ctx, arguments.Shard, arguments.MinIndex, read)
	})
	handleWrite(methodWriteCutCheckpoint, registerCutHandlers(node, server).readCheckpoint)
}

type readCheckpointFunc = func(context.Context, *multiraft.CheckpointReader) error

// isBackupKey omits what belongs to the source cluster alone: membership, the registry, holds and the
// deduplication table.
func isBackupKey(shardID statemachine.ShardID, key []byte) bool {
	switch statemachine.ServiceID(key[0]) {
	case statemachine.ServiceCollections:
		return checkpoint.IsBackupKey(key[1:])
	case statemachine.ServiceCatalog, statemachine.ServiceTenants, statemachine.ServiceUsage:
		return true
	default:
		return string(key) == lognode.VersionKey || string(key) == lognode.HeaderKey && shardID != statemachine.SystemShard
	}
}

func (c *Checkpoint) isIntact(ctx context.Context, store objectstore.Store) bool {
	return c.Keys.downloadContent(ctx, store, io.Discard) == nil && c.Entries.downloadContent(ctx, store, io.Discard) == nil
}

func visitBackupKeys(reader *multiraft.CheckpointReader, shardID statemachine.ShardID, visit visitFunc) error {
	return reader.VisitKeys(func(key, value []byte) error {
		if !isBackupKey(shardID, key) {
			return nil
		}
		return visit(key, value)
	})
}

func visitAndReleaseEntries(reader *multiraft.CheckpointReader, visit visitFunc) error {
	defer reader.ReleaseEntries()
	var key [8]byte
	return reader.VisitEntries(func(index statemachine.RaftIndex, data []byte) error {
		return visit(wire.AppendUint64(key[:0], uint64(index)), data)
	})
}

func writeCheckpoint(ctx context.Context, store objectstore.Store, arguments *checkpointRequest, reader *multiraft.CheckpointReader) (Checkpoint, error) {
	visitKeys := func(visit visitFunc) error { return visitBackupKeys(reader, arguments.Shard, visit) }
	digest := sha256.New()
	var pair []byte
	err := visitKeys(func(key, value []byte) error {
		if string(key) != lognode.HeaderKey {
			pair = wire.AppendBytes(wire.AppendBytes(pair[:0], key), value)
			digest.Write(pair)
		}
		return ctx.Err()
	})
	checkpoint := Checkpoint{BackupID: arguments.BackupID, Digest: digest.Sum(nil)}
	if err != nil || (bytes.Equal(checkpoint.Digest, arguments.Base.Digest) && arguments.Base.isIntact(ctx, store)) {
		return arguments.Base, err
	}

	// An abandoned attempt may still be uploading, so each has its own keys.
	prefix := formatCheckpointPrefix(arguments.BackupID, arguments.Shard) + rand.Text()
	checkpoint.Entries, err = writeKeyFile(ctx, store, prefix+"-entries", func(visit visitFunc) error {
		return visitAndReleaseEntries(reader, visit)
	})
	if err == nil {
		checkpoint.Keys, err = writeKeyFile(ctx, store, prefix+"-keys", visitKeys)
	}
	return checkpoint, err
}
