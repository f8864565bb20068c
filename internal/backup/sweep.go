package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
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

// sweepStore makes the manifests and checkpoints in store agree with state, which may be stale.
func sweepStore(ctx context.Context, store objectstore.Store, state *registry) (areManifestsDeleted bool, _ error) {
	published, err := deleteDroppedKeys(ctx, store, manifestPrefix, func(id ID, _ string) bool { return state.isDropped(id) })
	if err != nil {
		return false, err
	}
	usedBlobs := map[string]bool{}
	for _, entry := range state.Entries {
		if entry.Manifest == nil {
			continue
		}
		if key := formatManifestKey(entry.ID); !slices.Contains(published, key) {
			err = errors.Join(err, putDocument(ctx, store, key, entry.Manifest))
		}
		for _, checkpoint := range entry.Manifest.Checkpoints {
			usedBlobs[checkpoint.Keys.Key], usedBlobs[checkpoint.Entries.Key] = true, true
		}
	}
	_, deletionErr := deleteDroppedKeys(objectstore.WithDeleteMarkers(ctx), store, checkpointPrefix, func(id ID, key string) bool {
		blobKey, _, _ := strings.Cut(key, ".")
		return state.isDropped(id) && !usedBlobs[blobKey]
	})
	return true, errors.Join(err, deletionErr)
}

// deleteDroppedKeys considers the keys in which an ID follows prefix, and returns all listed keys.
func deleteDroppedKeys(ctx context.Context, store objectstore.Store, prefix string, isDropped func(id ID, key string) bool) ([]string, error) {
	keys, err := listKeys(ctx, store, prefix)
	if err != nil {
		return keys, err
	}
	var dropped []string
	for index := range keys {
		var id ID
		if _, parseErr := fmt.Sscanf(keys[index], prefix+"%016x", &id); parseErr == nil && isDropped(id, keys[index]) {
			dropped = append(dropped, keys[index])
		}
	}
	return keys, objectstore.DeleteObjects(ctx, store, dropped)
}
