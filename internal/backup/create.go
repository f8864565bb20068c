package backup

// The steps of a backup, and what a crash or a pause of any length leaves behind after each:
//
//  1. commandBegin issues the ID. The entry expires, or the next scheduled backup drops it.
//  2. Each data shard opens a hold, and its replicas pin a checkpoint (cut.go). The system shard's is pinned last, so
//     every tenant of a catalog is either in it or was deleted.
//  3. The shards seal their holds, and one replica of each uploads its checkpoint. The sweep removes the holds and the
//     uploads of a dropped ID.
//  4. commandCommit makes it a backup, unless it was dropped. It and the seals wait for commit records.
//  5. The manifest is published. The sweep publishes a missing one, and deletes one that arrives late.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// creationTimeout bounds a backup, and so the time for which an open hold stops all deletion.
	creationTimeout    = 30 * time.Minute
	creationRetryDelay = time.Second
	// shardConcurrency bounds the shards in progress. Each log node writes one checkpoint at a time.
	shardConcurrency = 32
)

// Cluster is what the operations on a running cluster need.
type Cluster struct {
	Log     statemachine.Client
	Network rpc.Network
	Store   objectstore.Store
}

// CreateBackup writes a backup that is kept for retention.
func (c Cluster) CreateBackup(ctx context.Context, retention time.Duration) (Manifest, error) {
	return c.createBackup(ctx, retention, false)
}

// CreateBackupWithRetries starts the backup again while a log node's upload fails with a transient error. The log node
// itself does not retry for long, because its pinned checkpoint holds disk space.
func (c Cluster) CreateBackupWithRetries(ctx context.Context, retention time.Duration, retries objectstore.LongRetries) (Manifest, error) {
	for startTime := time.Now(); ; {
		manifest, err := c.CreateBackup(ctx, retention)
		// A backup with an ID is committed, and the sweep publishes it.
		if !objectstore.IsTransient(err) || manifest.ID != 0 || time.Since(startTime) >= retries.Timeout || !clock.SleepFor(ctx, creationRetryDelay) {
			return manifest, err
		}
		retries.Report(err)
	}
}

func (c Cluster) createBackup(ctx context.Context, retention time.Duration, isScheduled bool) (Manifest, error) {
	state, err := callRegistry(ctx, c.Log.Read, readRegistry, request{})
	if err != nil {
		return Manifest{}, err
	}
	// The last entries are left for exports and the schedule.
	if entryCount := len(state.Registry.Entries); !isScheduled && entryCount >= maxRegistryEntries-reservedRegistryEntries/2 {
		return Manifest{}, errcode.Errorf(errcode.Overloaded, "the cluster has %d backups and exports; delete a backup first", entryCount)
	}
	base := state.Registry.getNewest(false)
	manifest, err := c.commitBackupBetweenReplacements(ctx, base, retention, isScheduled)
	if base != nil && errcode.GetCode(err) == errcode.Fenced {
		// The base has expired or was deleted meanwhile.
		manifest, err = c.commitBackupBetweenReplacements(ctx, nil, retention, isScheduled)
	}
	if err != nil {
		return Manifest{}, err
	}
	if err := putDocument(ctx, c.Store, formatManifestKey(manifest.ID), manifest); err != nil {
		// A registry that has issued no ID deletes nothing.
		if delegationErr := c.delegateSweep(ctx, &registry{Entries: []registryEntry{{ID: manifest.ID, Manifest: &manifest}}}); delegationErr != nil {
			return manifest, fmt.Errorf("publish backup %d: %w", manifest.ID, errors.Join(err, delegationErr))
		}
	}
	return manifest, nil
}

// commitBackup performs steps 1 to 4. Unchanged shards share the checkpoints of base, which may be nil.
func (c Cluster) commitBackup(
	ctx context.Context, base *Manifest, retention time.Duration, isScheduled bool, pause catalog.ForkPause,
) (Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	manifest := Manifest{StartTime: time.Now().UTC()}
	pending, err := c.beginEntry(ctx, creationTimeout, isScheduled)
	if err != nil {
		return Manifest{}, err
	}
	defer c.startRenewals(ctx, pending)()
	manifest.ID = pending.ID
	var baseID ID
	if base != nil {
		baseID = base.ID
	}
	if err = c.writeCheckpointsBetweenMoves(ctx, &manifest, base, pause); err == nil {
		manifest.EndTime = time.Now().UTC()
		manifest.ExpireTime = manifest.EndTime.Add(retention)
		committed := registryEntry{ID: manifest.ID, ExpireTime: manifest.ExpireTime, IsScheduled: isScheduled, Manifest: &manifest}
		_, err = callRegistry(ctx, c.Log.Propose, commandCommit, request{Entry: committed, BaseID: baseID})
	}
	if err != nil {
		if !isScheduled || ctx.Err() == nil {
			_ = c.dropEntry(context.WithoutCancel(ctx), pending) // Otherwise it expires.
		}
		return Manifest{}, fmt.Errorf("create backup %d: %w", manifest.ID, err)
	}
	return manifest, nil
}

// beginEntry gives the entry a lease unless it isScheduled, in which case the next leader's backup drops it.
func (c Cluster) beginEntry(ctx context.Context, timeout time.Duration, isScheduled bool) (registryEntry, error) {
	entry := registryEntry{ExpireTime: encodeDeadline(timeout), IsScheduled: isScheduled}
	if !isScheduled {
		entry.ExpireTime = entry.ExpireTime.Add(leaseMarker - timeoutMarker)
	}
	result, err := callRegistry(ctx, c.Log.Propose, commandBegin, request{Entry: entry})
	entry.ID = result.ID
	return entry, err
}

func (c Cluster) dropEntry(ctx context.Context, entry registryEntry) error {
	_, err := callRegistry(ctx, c.Log.Propose, commandDrop, request{Entry: registryEntry{ID: entry.ID, ExpireTime: entry.ExpireTime}})
	return err
}

// DeleteBackup drops a backup. The system shard's leader then deletes its files and releases its blobs.
func (c Cluster) DeleteBackup(ctx context.Context, id ID) error {
	state, err := callRegistry(ctx, c.Log.Read, readRegistry, request{})
	if err != nil {
		return err
	}
	index := state.Registry.findEntry(id)
	if index < 0 && state.Registry.isHeldByHistory(id) {
		if _, err := ReadManifest(ctx, c.Store, id); errcode.GetCode(err) == errcode.NotFound {
			return err
		}
		return c.Store.DeleteObject(ctx, formatManifestKey(id)) // Its other files expire with the hold of its history.
	}
	// An entry without a manifest is the hold of a running export or backup.
	if index < 0 || state.Registry.Entries[index].Manifest == nil {
		return errcode.Errorf(errcode.NotFound, "backup %d does not exist", id)
	}
	if err := c.dropEntry(ctx, state.Registry.Entries[index]); err != nil {
		return err
	}
	return c.Store.DeleteObject(ctx, formatManifestKey(id))
}

// writeCheckpoints replaces each of manifest.Checkpoints whose shard has changed.
func (c Cluster) writeCheckpoints(ctx context.Context, manifest *Manifest, pause catalog.ForkPause) error {
	replicas, err := c.connectToReplicas(ctx)
	if err != nil {
		return err
	}
	defer replicas.Close()
	if manifest.TenantVersion, err = tenant.ReadVersion(ctx, c.Log); err != nil {
		return err
	}
	if manifest.SystemTime, err = c.readSystemTime(ctx); err != nil {
		return err
	}
	pinned, err := c.pinCut(ctx, replicas, manifest, pause)
	if err != nil {
		return err
	}
	defer pinned.releasePins()
	if err := c.sealHolds(ctx, manifest); err != nil {
		return err
	}
	return manifest.visitShards(ctx, statemachine.SystemShard, func(ctx context.Context, shardID statemachine.ShardID) (err error) {
		manifest.Checkpoints[shardID], err = pinned.writeCheckpoint(ctx, manifest.createRequest(shardID, 0))
		return err
	})
}

// readSystemTime returns Manifest.SystemTime.
func (c Cluster) readSystemTime(ctx context.Context) (statemachine.Time, error) {
	state, err := callRegistry(ctx, c.Log.Read, readRegistry, request{})
	return state.Time, err
}

func (m *Manifest) createRequest(shardID statemachine.ShardID, minIndex statemachine.RaftIndex) checkpointRequest {
	return checkpointRequest{BackupID: m.ID, Shard: shardID, MinIndex: minIndex, Base: m.Checkpoints[shardID]}
}

// visitShards calls visit concurrently for the shards from firstID on, until it fails.
func (m *Manifest) visitShards(ctx context.Context, firstID statemachine.ShardID, visit func(context.Context, statemachine.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardConcurrency)
	for shardID := firstID; int(shardID) < len(m.Checkpoints); shardID++ {
		group.Go(func() error { return visit(ctx, shardID) })
	}
	return group.Wait()
}

type takeCheckpointFunc = func(context.Context, checkpointRequest) error

// openHolds passes take, unless it is nil, a request for each data shard's state from after this call began.
func (c Cluster) openHolds(ctx context.Context, manifest *Manifest, take takeCheckpointFunc) error {
	shards := shardclient.NewClient(c.Log)
	return manifest.visitShards(ctx, statemachine.SystemShard+1, func(ctx context.Context, shardID statemachine.ShardID) error {
		minIndex, err := shards.OpenHold(ctx, shardID, shardproto.HoldID(manifest.ID))
		if err != nil || take == nil {
			return err
		}
		return take(ctx, manifest.createRequest(shardID, minIndex))
	})
}

// takeCheckpoints is openHolds that finally passes take a request for the system shard.
func (c Cluster) takeCheckpoints(ctx context.Context, manifest *Manifest, take takeCheckpointFunc) error {
	if err := c.openHolds(ctx, manifest, take); err != nil {
		return err
	}
	mark, err := callRegistry(ctx, c.Log.Propose, commandMark, request{})
	if err != nil {
		return err
	}
	return take(ctx, manifest.createRequest(statemachine.SystemShard, mark.Index))
}

func (c Cluster) sealHolds(ctx context.Context, manifest *Manifest) error {
	shards := shardclient.NewClient(c.Log)
	return manifest.visitShards(ctx, statemachine.SystemShard+1, func(ctx context.Context, shardID statemachine.ShardID) error {
		if err := shards.SealHold(ctx, shardID, shardproto.HoldID(manifest.ID)); err != nil {
			return err
		}
		return shards.WaitForCommitRecord(ctx, shardID)
	})
}

func (c replicaClient) requestCheckpoint(ctx context.Context, arguments checkpointRequest) (Checkpoint, error) {
	return decodeCheckpoint(c.callAnyReplica(ctx, arguments.Shard, methodWriteCheckpoint, wire.Marshal(arguments)))
}

func decodeCheckpoint(result []byte, err error) (checkpoint Checkpoint, _ error) {
	if err != nil {
		return checkpoint, fmt.Errorf("write a checkpoint: %w", err)
	}
	err = wire.Unmarshal(result, &checkpoint)
	return checkpoint, err
}

// HoldShard keeps the blobs of every manifest that readManifests reads from one shard, until release is
// called, timeout has passed or its lease has expired. The caller calls release also after an error.
func (c Cluster) HoldShard(
	ctx context.Context, shardID statemachine.ShardID, timeout time.Duration, readManifests func(Hold) error,
) (release func(), err error) {
	id, release, err := c.beginLeasedEntry(ctx, timeout)
	if err != nil {
		return release, err
	}
	shards := shardclient.NewClient(c.Log)
	minIndex, err := shards.OpenHold(ctx, shardID, shardproto.HoldID(id))
	if err != nil {
		return release, err
	}
	if err := readManifests(Hold{c, checkpointRequest{BackupID: id, Shard: shardID, MinIndex: minIndex, IsExport: true}}); err != nil {
		return release, err
	}
	return release, shards.SealHold(ctx, shardID, shardproto.HoldID(id))
}
