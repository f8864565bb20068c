package backup

// A restore can have several runs, and an earlier one may be paused instead of dead. They cannot harm each other:
//
//  1. The run whose RestoreID is in restore/state owns the destination. Takeover and completion are conditional writes.
//  2. Copies of the source's blobs have the same keys in all runs. All other blobs have the run's epochs or its RestoreID.
//  3. A run replaces or deletes an object only if it still owned the destination after it had read or listed that object.
//     A replacement is conditional, and no run deletes a key that another may need.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// epochsPerRun exceeds the epochs that one run of a restore uses in a shard: one for each pack of flushed tails.
const epochsPerRun = 1 << 24

var errSupersededRun = errcode.Errorf(errcode.AlreadyExists, "another run of a restore has taken over the destination")

// restoreDestination is the store that one run of a restore fills.
type restoreDestination struct {
	objectstore.Store
	// state and tag are those of initialStateKey.
	state initialState
	tag   objectstore.ETag
	// earlierBlobSizes has the bytes that earlier runs have uploaded, by blob key.
	earlierBlobSizes map[string]int64
}

// selectMinEpoch returns the first epoch of a run that follows one with previous, or 0. The source issues far fewer than
// one epoch per microsecond, so no founding shard reuses a key of it or of another restore.
func selectMinEpoch(previous collection.FencingEpoch) collection.FencingEpoch {
	return max(collection.FencingEpoch(time.Now().UnixMicro()), previous+epochsPerRun)
}

func createOccupiedError(key string) error {
	return errcode.Errorf(errcode.AlreadyExists, "the destination has key=%s; a restore needs an empty bucket or prefix", key)
}

// claimDestination marks store as an incomplete restore that this run owns, on every endpoint.
func claimDestination(ctx context.Context, store objectstore.Store, manifest *Manifest) (*restoreDestination, error) {
	encoded, err := wire.EncodeDocument(documentFormatVersion, manifest)
	if err != nil {
		return nil, err
	}
	claimed := initialState{
		BackupID: manifest.ID, RecoveryTime: manifest.StartTime, ManifestDigest: fmt.Sprintf("%x", sha256.Sum256(encoded)), RestoreID: rand.Uint64() | 1,
	}
	for index, endpointCount := 0, len(objectstore.GetStripes(store)); len(claimed.MarkerKeys) < endpointCount; index++ {
		if key := fmt.Sprint(markerKeyPrefix, index); objectstore.SelectStripe(key, endpointCount) == len(claimed.MarkerKeys) {
			claimed.MarkerKeys = append(claimed.MarkerKeys, key)
		}
	}
	d := &restoreDestination{Store: store, earlierBlobSizes: map[string]int64{}}
	existing, err := store.ListObjects(ctx, "", "", 1)
	if err != nil {
		return nil, fmt.Errorf("list the destination: %w", err)
	}
	if len(existing) > 0 {
		if err := d.loadEarlierRun(ctx, &claimed, existing[0].Key); err != nil {
			return nil, err
		}
	}
	claimed.MinEpoch = selectMinEpoch(d.state.MinEpoch)
	if err = d.replaceState(ctx, claimed); err == nil && len(existing) == 0 {
		// The empty listing above proves nothing unless this key is listed.
		if existing, err = store.ListObjects(ctx, "", "", 1); err == nil && len(existing) == 0 {
			err = objectstore.ErrNormalizedKeys
		}
		if errors.Is(err, objectstore.ErrNormalizedKeys) {
			err = errors.Join(err, store.DeleteObject(ctx, initialStateKey))
		}
	}
	for index := 0; index < len(claimed.MarkerKeys) && err == nil; index++ {
		err = store.PutObject(ctx, claimed.MarkerKeys[index], nil)
	}
	return d, err
}

// loadEarlierRun requires that the destination, which has firstKey, holds nothing but an incomplete run of the restore claimed.
func (d *restoreDestination) loadEarlierRun(ctx context.Context, claimed *initialState, firstKey string) (err error) {
	const endpointsMessage = "the destination has a restore with other endpoints; set --s3-endpoints as for its first run, in the same order"
	switch d.state, d.tag, err = d.readState(ctx); {
	case errcode.GetCode(err) == errcode.NotFound:
		return createOccupiedError(firstKey)
	case err != nil:
		return err
	case d.state.ManifestDigest == "":
		return errcode.Errorf(errcode.AlreadyExists, "the destination has a restore of an earlier release, which cannot be resumed; use an empty bucket or prefix")
	case d.state.ManifestDigest != claimed.ManifestDigest:
		return errcode.Errorf(errcode.AlreadyExists, "the destination has the restore of another backup, with backup_id=%d and recovery point %s; "+
			"select that backup and its source to resume it, or use an empty bucket or prefix", d.state.BackupID, d.state.RecoveryTime.Format(time.RFC3339))
	case len(d.state.Shards) > 0:
		// That run may have omitted damaged collections, and the source may have revoked keys since.
		return errcode.Errorf(errcode.AlreadyExists, "the destination has a complete restore of backup_id=%d, with the collections and API keys that "+
			"its run restored; start log nodes on it, or use an empty bucket or prefix to restore again", d.state.BackupID)
	case len(d.state.MarkerKeys) != len(claimed.MarkerKeys):
		return errcode.Errorf(errcode.AlreadyExists, endpointsMessage)
	}
	return visitObjects(ctx, d.Store, "", func(object objectstore.Object) (err error) {
		switch key := object.Key; {
		case strings.HasPrefix(key, collection.SegmentKeyPrefix):
			d.earlierBlobSizes[objectstore.GetBlobKey(key)] += object.Size
		case strings.HasPrefix(key, markerKeyPrefix):
			if _, err = d.GetObject(ctx, key); errcode.GetCode(err) == errcode.NotFound {
				err = errcode.Errorf(errcode.AlreadyExists, endpointsMessage)
			}
		case !strings.HasPrefix(key, restoreKeyPrefix) && !strings.HasPrefix(key, objectstore.ProbeKeyPrefix):
			err = createOccupiedError(key)
		}
		return err
	})
}

func (d *restoreDestination) readState(ctx context.Context) (state initialState, _ objectstore.ETag, _ error) {
	data, tag, err := d.GetObjectWithETag(ctx, initialStateKey)
	if err == nil {
		if err = wire.DecodeDocument(data, documentFormatVersion, &state); err != nil {
			err = errcode.Errorf(errcode.Corruption, "read key=%s of the destination: %v", initialStateKey, err)
		}
	}
	return state, tag, err
}

// replaceState writes next, unless another run has written since this one read or wrote the state.
func (d *restoreDestination) replaceState(ctx context.Context, next initialState) error {
	encoded, err := wire.EncodeDocument(documentFormatVersion, next)
	for err == nil {
		var tag objectstore.ETag
		if tag, err = d.PutObjectIfMatch(ctx, initialStateKey, encoded, d.tag); errcode.GetCode(err) == errcode.Fenced {
			// A retry after a lost response finds its own write, and a conflict of two requests may apply neither.
			var stored initialState
			if stored, tag, err = d.readState(ctx); err == nil && (stored.RestoreID != next.RestoreID || len(stored.Shards) != len(next.Shards)) {
				if tag != d.tag {
					return errSupersededRun
				} else if !clock.SleepFor(ctx, loadRetryDelay) {
					return context.Cause(ctx)
				}
				continue
			}
		}
		if err == nil {
			d.state, d.tag = next, tag
			return nil
		}
	}
	return err
}

// checkOwnership returns errSupersededRun after the takeover by another run.
func (d *restoreDestination) checkOwnership(ctx context.Context) error {
	stored, _, err := d.readState(ctx)
	if err == nil && stored.RestoreID != d.state.RestoreID {
		return errSupersededRun
	}
	return err
}

// PutObject replaces an object with other content only as the owner of the destination.
func (d *restoreDestination) PutObject(ctx context.Context, key string, data []byte) error {
	for {
		if err := d.Store.PutObject(objectstore.WithoutOverwrite(ctx), key, data); !errors.Is(err, objectstore.ErrOtherContent) {
			return err
		}
		_, tag, err := d.GetObjectWithETag(ctx, key)
		if err == nil {
			err = d.checkOwnership(ctx)
		}
		if err == nil {
			_, err = d.PutObjectIfMatch(ctx, key, data, tag)
		}
		if errcode.GetCode(err) != errcode.Fenced {
			return err
		}
	}
}

// deleteOtherBlobs deletes the blobs that retainedBlobs lacks: those that only an earlier run has used, and the flushed
// tails of shards that the restored cluster does not have.
func (d *restoreDestination) deleteOtherBlobs(ctx context.Context, retainedBlobs map[string]bool) error {
	var keys []string
	for _, prefix := range []string{initialKeysPrefix, collection.SegmentKeyPrefix} {
		if err := visitObjects(ctx, d.Store, prefix, func(object objectstore.Object) error {
			if !retainedBlobs[objectstore.GetBlobKey(object.Key)] {
				keys = append(keys, object.Key)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if err := d.checkOwnership(ctx); err != nil {
		return err
	}
	return objectstore.DeleteObjects(ctx, d.Store, keys)
}

func (d *restoreDestination) completeRestore(ctx context.Context, keyFiles []File) error {
	complete := d.state
	complete.Shards = keyFiles
	return d.replaceState(ctx, complete)
}
