package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// methodSweepStore takes a registry, and runs sweepStore. Any log node serves it.
const methodSweepStore rpc.Method = 0x0501

func registerSweepHandler(server *rpc.Server, store objectstore.Store) {
	server.HandleBlocking(methodSweepStore, func(ctx context.Context, body []byte) ([]byte, error) {
		var state registry
		err := wire.Unmarshal(body, &state)
		if err == nil {
			_, err = sweepStore(ctx, store, &state)
		}
		return nil, err
	})
}

// delegateSweep runs sweepStore on a log node that can reach the object store.
func (c Cluster) delegateSweep(ctx context.Context, state *registry) error {
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	replicas, err := c.connectToReplicas(ctx)
	if err != nil {
		return err
	}
	defer replicas.Close()
	_, err = replicas.callAnyReplica(ctx, statemachine.SystemShard, methodSweepStore, wire.Marshal(state))
	return err
}

// sweepStore makes the manifests and checkpoints in store agree with state, which may be stale. isReleased selects
// the dropped backups without a stored manifest: a backup stays whole for as long as it is listed.
func sweepStore(ctx context.Context, store objectstore.Store, state *registry) (isReleased func(ID) bool, _ error) {
	noticeErr := rollback.CheckStoredNotice(ctx, store)
	if noticeErr != nil {
		state = new(*state)
		state.LastID = 0 // It then only publishes manifests.
	}
	var retained []Manifest
	published, err := deleteDroppedKeys(ctx, store, manifestPrefix, func(id ID, _ string) bool { return state.mayDeleteFiles(id) })
	if err != nil {
		var readErr error
		if retained, readErr = readDroppedManifests(ctx, store, state); readErr != nil {
			return func(ID) bool { return false }, errors.Join(err, readErr)
		}
	}
	isReleased = func(id ID) bool {
		return state.isDropped(id) && !slices.ContainsFunc(retained, func(manifest Manifest) bool { return manifest.ID == id })
	}
	usedBlobs := map[string]bool{}
	markUsedBlobs := func(manifest *Manifest) {
		for _, checkpoint := range manifest.Checkpoints {
			usedBlobs[checkpoint.Keys.Key], usedBlobs[checkpoint.Entries.Key] = true, true
		}
	}
	var inferredPrefixes []string
	for _, manifest := range retained {
		if markUsedBlobs(&manifest); manifest.Checkpoints == nil {
			prefixes, listErr := inferCheckpointPrefixes(ctx, store, manifest.ID)
			if listErr != nil {
				return isReleased, errors.Join(err, listErr)
			}
			inferredPrefixes = append(inferredPrefixes, prefixes...)
		}
	}
	for _, entry := range state.Entries {
		if entry.Manifest == nil {
			continue
		}
		if key := formatManifestKey(entry.ID); !slices.Contains(published, key) {
			err = errors.Join(err, publishManifest(ctx, store, entry.Manifest))
		}
		markUsedBlobs(entry.Manifest)
	}
	_, deletionErr := deleteDroppedKeys(objectstore.WithDeleteMarkers(ctx), store, checkpointPrefix, func(id ID, key string) bool {
		blobKey, _, _ := strings.Cut(key, ".")
		return state.mayDeleteFiles(id) && !usedBlobs[blobKey] &&
			!slices.ContainsFunc(inferredPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	})
	return isReleased, errors.Join(noticeErr, err, deletionErr)
}

// publishManifest skips a backup that lacks a checkpoint. A rollback can return the entry of one that was deleted.
func publishManifest(ctx context.Context, store objectstore.Store, manifest *Manifest) error {
	for _, checkpoint := range manifest.Checkpoints {
		if parts, err := store.ListObjects(ctx, checkpoint.Keys.Key+".", "", 1); len(parts) == 0 && checkpoint.Keys.Size > 0 || err != nil {
			return err
		}
	}
	return putDocument(ctx, store, formatManifestKey(manifest.ID), manifest)
}

// readDroppedManifests returns the stored manifests of the backups that state has dropped. An unreadable one has only its ID.
func readDroppedManifests(ctx context.Context, store objectstore.Store, state *registry) (manifests []Manifest, _ error) {
	keys, err := listKeys(ctx, store, manifestPrefix)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		id, isValid := parseKeyID(manifestPrefix, key)
		if !isValid || !state.isDropped(id) {
			continue
		}
		if manifest, err := ReadManifest(ctx, store, id); err == nil {
			manifests = append(manifests, manifest)
		} else if errcode.GetCode(err) != errcode.NotFound {
			manifests = append(manifests, Manifest{ID: id})
		}
	}
	return manifests, nil
}

// inferCheckpointPrefixes returns the key prefixes of a backup's checkpoints without its manifest. A backup writes a shard's
// checkpoint or shares that of its predecessor, so it is the complete one with the highest ID up to id.
func inferCheckpointPrefixes(ctx context.Context, store objectstore.Store, id ID) ([]string, error) {
	keys, err := listKeys(ctx, store, checkpointPrefix)
	prefixes := map[statemachine.ShardID]string{}
	for _, key := range keys {
		var writerID ID
		var shardID statemachine.ShardID
		if _, err := fmt.Sscanf(key, checkpointPrefix+"%016x/%x-", &writerID, &shardID); err == nil && writerID <= id && strings.Contains(key, "-keys") {
			prefixes[shardID] = formatCheckpointPrefix(writerID, shardID)
		}
	}
	return slices.Collect(maps.Values(prefixes)), err
}

func parseKeyID(prefix, key string) (id ID, isValid bool) {
	_, err := fmt.Sscanf(key, prefix+"%016x", &id)
	return id, err == nil
}

// deleteDroppedKeys considers the keys in which an ID follows prefix, and returns all listed keys.
func deleteDroppedKeys(ctx context.Context, store objectstore.Store, prefix string, isDropped func(id ID, key string) bool) ([]string, error) {
	keys, err := listKeys(ctx, store, prefix)
	if err != nil {
		return keys, err
	}
	var dropped []string
	for index := range keys {
		if id, isValid := parseKeyID(prefix, keys[index]); isValid && isDropped(id, keys[index]) {
			dropped = append(dropped, keys[index])
		}
	}
	return keys, objectstore.DeleteObjects(ctx, store, dropped)
}
