// Package backup writes checkpoints of all shards to the object store, keeps the blobs that they refer to,
// and restores them as a new cluster. docs/operations/backup.md describes the procedure.
//
// Invariants:
//  1. The registry on the system shard decides which backups exist. An ID is never reused, and a dropped
//     backup never returns, so a stale copy of the registry only delays a deletion. history.go extends that to
//     an accepted loss.
//  2. A backup is committed only after every data shard has a sealed hold that covers its checkpoint.
//  3. A backup's manifest is deleted before its holds and its checkpoints.
//  4. A restore only reads its source, and the new cluster shares no object with it.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The keys of backups:
//
//	backups/manifests/ID                       a Manifest
//	backups/checkpoints/ID/SHARD-ATTEMPT-keys  a key file, as a blob; also -entries
const (
	manifestPrefix   = "backups/manifests/"
	checkpointPrefix = "backups/checkpoints/"
	listPageLength   = 1000
)

// ID identifies a backup or an export. It is also the ID of its holds.
type ID uint64

// Manifest describes a complete backup.
type Manifest struct {
	ID ID `json:"id"`
	// Every write acknowledged before StartTime is in the backup, and none that began after EndTime.
	StartTime  time.Time `json:"start_time"`
	EndTime    time.Time `json:"end_time"`
	ExpireTime time.Time `json:"expire_time"`
	// Checkpoints is indexed by statemachine.ShardID.
	Checkpoints []Checkpoint `json:"checkpoints"`
	// TenantVersion is tenant.ReadVersion before the first checkpoint, or 0 if unknown. A replica of an earlier release
	// drops it from the registry, so no command may depend on it.
	TenantVersion uint64 `json:"tenant_version,omitempty"`
	// SystemTime is the system shard's time before the first checkpoint. It is 0 in a backup of an earlier release.
	SystemTime statemachine.Time `json:"system_time_ns,omitempty"`
	// Slots and FoundingShardCount are set if a slot has moved.
	Slots              slottable.Table `json:"slots,omitempty"`
	FoundingShardCount int             `json:"founding_shard_count,omitempty"`
	// TargetShardCount is 0 for an automatic count that equals the founding one.
	TargetShardCount   int  `json:"target_shard_count,omitempty"`
	IsShardCountManual bool `json:"is_shard_count_manual,omitempty"`
}

// Checkpoint is the state of one shard.
type Checkpoint struct {
	// BackupID is the backup that wrote the files. Later ones share them while the shard is unchanged.
	BackupID ID `json:"backup_id"`
	// Digest is the SHA-256 of the keys, without the shard's time.
	Digest []byte `json:"digest"`
	// Keys holds the keys of the machines. Entries holds the Raft entries with uncompacted records.
	Keys    File `json:"keys"`
	Entries File `json:"entries"`
}

// GetWrittenBytes returns the size of the checkpoints that this backup did not share with an earlier one.
func (m *Manifest) GetWrittenBytes() (size int64) {
	for _, checkpoint := range m.Checkpoints {
		if checkpoint.BackupID == m.ID {
			size += checkpoint.Keys.Size + checkpoint.Entries.Size
		}
	}
	return size
}

// GetShardCount returns the number of founding data shards, which a restored cluster starts with.
func (m *Manifest) GetShardCount() int { return cmp.Or(m.FoundingShardCount, len(m.Checkpoints)-1) }

// getSlotTable returns errcode.Corruption unless every slot is in a checkpoint.
func (m *Manifest) getSlotTable() (slottable.Table, error) {
	if m.GetShardCount() < 1 || m.GetShardCount() >= len(m.Checkpoints) {
		return nil, errcode.Errorf(errcode.Corruption, "backup %d has no data shard, or lacks a founding one", m.ID)
	}
	table := slottable.NewFoundingTable(m.GetShardCount()).MergeRuns(m.Slots)
	if table.ValidateRuns() != nil || int(slices.Max(table.ListOwners())) >= len(m.Checkpoints) {
		return nil, errcode.Errorf(errcode.Corruption, "backup %d has a slot without a checkpoint", m.ID)
	}
	return table, nil
}

func formatManifestKey(id ID) string { return fmt.Sprintf("%s%016x", manifestPrefix, uint64(id)) }

func formatCheckpointPrefix(id ID, shardID statemachine.ShardID) string {
	return fmt.Sprintf("%s%016x/%04x-", checkpointPrefix, uint64(id), uint32(shardID))
}

const documentFormatVersion = 1

func putDocument(ctx context.Context, store objectstore.Store, key string, content any) error {
	encoded, err := wire.EncodeDocument(documentFormatVersion, content)
	if err != nil {
		return err
	}
	return store.PutObject(ctx, key, encoded)
}

func getDocument(ctx context.Context, store objectstore.Store, key string, content any) error {
	return retryCorruptRead(func() error {
		data, err := store.GetObject(ctx, key)
		if err != nil {
			return err
		}
		if err := wire.DecodeDocument(data, documentFormatVersion, content); err != nil {
			return errcode.Errorf(errcode.Corruption, "read key=%s: %v", key, err)
		}
		return nil
	})
}

// visitObjects passes every object whose key starts with prefix, in ascending order.
func visitObjects(ctx context.Context, store objectstore.Store, prefix string, visit func(objectstore.Object) error) error {
	for startAfter := ""; ; {
		objects, err := store.ListObjects(ctx, prefix, startAfter, listPageLength)
		for index := 0; index < len(objects) && err == nil; index++ {
			startAfter, err = objects[index].Key, visit(objects[index])
		}
		if err != nil || len(objects) < listPageLength {
			return err
		}
	}
}

func listKeys(ctx context.Context, store objectstore.Store, prefix string) (keys []string, _ error) {
	err := visitObjects(ctx, store, prefix, func(object objectstore.Object) error {
		keys = append(keys, object.Key)
		return nil
	})
	return keys, err
}

// ListManifests returns the backups in store, oldest first. It needs no running cluster. A damaged
// manifest is an error, and the others are still returned.
func ListManifests(ctx context.Context, store objectstore.Store) (manifests []Manifest, err error) {
	keys, err := listKeys(ctx, store, manifestPrefix)
	for _, key := range keys {
		var manifest Manifest
		if readErr := getDocument(ctx, store, key, &manifest); readErr == nil {
			manifests = append(manifests, manifest)
		} else if errcode.GetCode(readErr) != errcode.NotFound {
			err = readErr
		}
	}
	return manifests, err
}

// ReadManifest returns errcode.NotFound for an unknown or expired backup.
func ReadManifest(ctx context.Context, store objectstore.Store, id ID) (manifest Manifest, err error) {
	if err = getDocument(ctx, store, formatManifestKey(id), &manifest); errcode.GetCode(err) == errcode.NotFound {
		err = errcode.Errorf(errcode.NotFound, "backup %d does not exist; 'logvec backup list' shows those that do", id)
	}
	return manifest, err
}

// FindManifest returns the newest backup that has no write that began after recoveryTime.
func FindManifest(ctx context.Context, store objectstore.Store, recoveryTime time.Time) (Manifest, error) {
	return findNewestManifest(ctx, store, func(manifest *Manifest) bool { return !manifest.EndTime.After(recoveryTime) },
		errcode.Errorf(errcode.NotFound, "no backup ended at or before %s", recoveryTime.Format(time.RFC3339)))
}

// ReadLatestManifest returns the newest backup.
func ReadLatestManifest(ctx context.Context, store objectstore.Store) (Manifest, error) {
	return findNewestManifest(ctx, store, func(*Manifest) bool { return true }, errcode.Errorf(errcode.NotFound, "the object store has no backup"))
}

// findNewestManifest fails on a damaged manifest only if that is newer than the result.
func findNewestManifest(ctx context.Context, store objectstore.Store, isSelected func(*Manifest) bool, notFoundErr error) (Manifest, error) {
	keys, err := listKeys(ctx, store, manifestPrefix)
	if err != nil {
		return Manifest{}, err
	}
	for _, key := range slices.Backward(keys) {
		var manifest Manifest
		if err := getDocument(ctx, store, key, &manifest); errcode.GetCode(err) != errcode.NotFound && (err != nil || isSelected(&manifest)) {
			return manifest, err
		}
	}
	return Manifest{}, notFoundErr
}
