package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// copyConcurrency bounds the blobs being copied, each with up to 100 MiB of buffers.
const copyConcurrency = 16

// RestoreResult describes the new cluster.
type RestoreResult struct {
	TenantCount, CollectionCount int
	// SegmentBytes is the size of the segments that were verified in the destination.
	SegmentBytes int64
	// Omitted holds one damage of each collection that the new cluster lacks.
	Omitted []verify.Damage
	// RevokedKeyCount counts the backup's API keys that the new cluster lacks. It is 0 unless HasKeyList.
	RevokedKeyCount int
	// HasKeyList reports whether the source has recorded which API keys are still valid. Release 52382ff does not.
	HasKeyList bool
	// ReusedBytes is the size of the blobs that an earlier run had copied.
	ReusedBytes int64
}

// DamagePolicy is what a restore does with a collection that has a damaged segment.
type DamagePolicy bool

// The damage policies.
const (
	FailOnDamage DamagePolicy = false
	// OmitDamaged omits the whole collection, because its other segments alone could hold deleted records.
	OmitDamaged DamagePolicy = true
)

// ErrDamagedSegment is a failure that OmitDamaged avoids.
var ErrDamagedSegment = errors.New("a segment is damaged; --skip-damaged restores all other collections")

// Restore fills destination with a backup of source. It must be empty, or have an incomplete run of the same restore,
// which this one resumes. Log nodes that found a cluster on destination start with that state, and refuse to start after a failed Restore.
func Restore(ctx context.Context, source, store objectstore.Store, manifest *Manifest, policy DamagePolicy) (result RestoreResult, _ error) {
	destination, err := claimDestination(ctx, store, manifest)
	if err != nil {
		return result, err
	}
	image, err := loadClusterImage(ctx, source, manifest)
	if err != nil {
		return result, err
	}
	// retainedBlobs also has the blobs of omitted collections, which a later run may need.
	retainedBlobs := map[string]bool{}
	for _, dataShard := range image.shards[1:] {
		for id := range dataShard.collections.ListBlobs() {
			retainedBlobs[id.FormatKey()] = true
		}
	}
	if policy == OmitDamaged {
		if result.Omitted, err = image.omitDamagedCollections(ctx, source); err == nil && len(result.Omitted) > 0 {
			err = CheckRetained(ctx, source, manifest.ID)
		}
		if err != nil {
			return result, err
		}
	}
	blobs := blobCopier{source: source, destination: destination, sourceBlobs: map[collection.ObjectID]uint64{}}
	for _, dataShard := range image.shards[1:] {
		maps.Copy(blobs.sourceBlobs, dataShard.collections.ListBlobs())
	}
	if err := image.convertShards(ctx, source, destination, manifest, destination.state.MinEpoch, &result); err != nil {
		return result, err
	}
	var keyFiles []File
	image.keepShardTarget(manifest)
	for index, restored := range image.shards[:manifest.GetShardCount()+1] {
		restored.keys[lognode.RestoreIDKey] = wire.AppendUint64(nil, destination.state.RestoreID)
		if collections := restored.collections; collections != nil {
			if err := blobs.copyVerifiedBlobs(ctx, restored, &result); err != nil {
				return result, fmt.Errorf("copy the records of shard=%d: %w", index, err)
			}
			for id := range collections.ListBlobs() {
				retainedBlobs[id.FormatKey()] = true
			}
		}
		file, err := writeKeyFile(ctx, destination, fmt.Sprintf("%s%04x-%016x", initialKeysPrefix, index, destination.state.RestoreID), restored.visitKeys)
		if err = cmp.Or(err, destination.checkOwnership(ctx)); err != nil {
			return result, err
		}
		keyFiles, retainedBlobs[file.Key], image.shards[index] = append(keyFiles, file), true, nil
	}
	if err := destination.deleteOtherBlobs(ctx, retainedBlobs); err != nil {
		return result, err
	}
	return result, destination.completeRestore(ctx, keyFiles)
}

// convertShards makes the edits that turn the checkpoints into the state of a new cluster, and checks that its nodes can
// load that. It writes the uncompacted records to destination, and sets the tenants' fields of result. Verify calls it
// too, so every step that the content of a backup can make fail belongs here.
func (c *clusterImage) convertShards(
	ctx context.Context, source, destination objectstore.Store, manifest *Manifest, minEpoch collection.FencingEpoch, result *RestoreResult,
) (err error) {
	result.RevokedKeyCount, result.HasKeyList, err = removeRevokedKeys(ctx, source, manifest, c.shards[statemachine.SystemShard].tenants)
	if err != nil {
		return err
	}
	result.RevokedKeyCount += c.shards[statemachine.SystemShard].replaceUnsupportedSuspensions()
	result.TenantCount = len(c.incarnations)
	for index, restored := range c.shards[1:] {
		restored.collections.Detach(minEpoch)
		if err := restored.flushTails(ctx, source, destination, manifest.Checkpoints[index+1].Entries); err != nil {
			return fmt.Errorf("copy the records of shard=%d: %w", index+1, err)
		}
	}
	c.returnSlots(manifest.GetShardCount())
	for index, restored := range c.shards[:manifest.GetShardCount()+1] {
		if restored.collections != nil {
			restored.originalBlobIDs = restored.collections.AdoptBlobs()
		}
		if _, err := loadShardImage(statemachine.ShardID(index), restored.visitKeys, manifest.EndTime); err != nil {
			return fmt.Errorf("check the restored state: %w", err)
		}
	}
	return nil
}

// CheckRetained distinguishes damage from the deletion of a backup's objects, which follows that of its manifest.
func CheckRetained(ctx context.Context, store objectstore.Store, id ID) error {
	_, err := store.GetObject(ctx, formatManifestKey(id))
	if errcode.GetCode(err) == errcode.NotFound {
		return errcode.Errorf(errcode.NotFound, "backup %d expired or was deleted while it was read", id)
	}
	return err
}

func markDamage(err error) error {
	if verify.IsDamage(err) {
		return fmt.Errorf("%w: %w", ErrDamagedSegment, err)
	}
	return err
}

func (c *clusterImage) omitDamagedCollections(ctx context.Context, source objectstore.Store) (omitted []verify.Damage, _ error) {
	report, err := c.checkSegments(ctx, source)
	if err != nil {
		return nil, err
	}
	for _, damage := range report.Damages {
		if id := damage.Collection.Reference.ID; !c.omitted[id] {
			c.omitted[id], omitted = true, append(omitted, damage)
		}
	}
	return omitted, c.applyDeletions()
}

// flushTails writes the uncompacted records as new blobs.
func (s *shardImage) flushTails(ctx context.Context, source, destination objectstore.Store, entries File) error {
	return entries.readPayloads(ctx, source, func(payloads statemachine.PayloadReader) error {
		return s.collections.FlushTails(ctx, payloads, destination)
	})
}

// createEntrySpool returns a file in TMPDIR. It has no name, so it cannot outlast the process.
func createEntrySpool() (*os.File, error) {
	spool, err := os.CreateTemp("", "logvec-entries-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(spool.Name()); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}

// readPayloads downloads a file of entries to TMPDIR, or to memory if TMPDIR is missing, read-only or full.
func (f File) readPayloads(ctx context.Context, store objectstore.Store, read func(statemachine.PayloadReader) error) error {
	spool, err := createEntrySpool()
	if err == nil {
		defer func() { _ = spool.Close() }()
		err = retryCorruptRead(func() error { return f.downloadContent(ctx, store, io.NewOffsetWriter(spool, 0)) })
	}
	payloads := &entryFile{file: spool}
	if _, isFileError := errors.AsType[*os.PathError](err); isFileError {
		var data []byte
		data, err = f.readContent(ctx, store)
		payloads.file = bytes.NewReader(data)
	}
	if err == nil {
		err = visitPairs(payloads.file, f.Size, payloads.addEntry)
	}
	if err != nil {
		return err
	}
	return read(payloads)
}

// entryFile is the statemachine.PayloadReader of a downloaded file of entries.
type entryFile struct {
	file    io.ReaderAt
	extents []entryExtent
}

type entryExtent struct {
	index            statemachine.RaftIndex
	position, length int64
}

func (f *entryFile) addEntry(key []byte, position, length int64) error {
	reader := wire.NewReader(key)
	f.extents = append(f.extents, entryExtent{statemachine.RaftIndex(reader.ReadUint64()), position, length})
	return reader.Err()
}

func (f *entryFile) AppendPayload(destination []byte, location statemachine.PayloadLocation) ([]byte, error) {
	index, isFound := slices.BinarySearchFunc(f.extents, location.Index, func(extent entryExtent, index statemachine.RaftIndex) int {
		return cmp.Compare(extent.index, index)
	})
	if !isFound || int64(location.Position)+int64(location.Length) > f.extents[index].length {
		return nil, errcode.Errorf(errcode.Corruption, "the checkpoint lacks the payload at location=%+v", location)
	}
	start := len(destination)
	destination = append(destination, make([]byte, location.Length)...)
	_, err := f.file.ReadAt(destination[start:], f.extents[index].position+int64(location.Position))
	return destination, err
}
