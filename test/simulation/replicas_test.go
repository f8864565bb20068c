package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// These restate the stored layout of a log node.
const (
	walDirectory        = dataDirectory + "/state/wal"
	walSuffix           = ".wal"
	checkpointDirectory = dataDirectory + "/state/checkpoint"
	quarantineDirectory = dataDirectory + "/quarantine"
	nodeStateKey        = "n"
	applicationKeyTag   = 'k'
	deduplicationPrefix = 0xff
)

type replicaVersion struct {
	shard        statemachine.ShardID
	appliedIndex uint64
}

type replicaKeys map[string]string

// compareReplicas stops the cluster, and requires equal checkpoints of replicas with the same applied index.
func (c *cluster) compareReplicas() {
	c.removeHosts(slices.DeleteFunc(c.listHosts(""), func(h *host) bool { return h.role == membership.RoleLog }))
	clock.SleepFor(c.t.Context(), pollInterval)
	hosts := c.listHosts(membership.RoleLog)
	c.removeHosts(hosts)
	firstKeys, firstHosts := map[replicaVersion]replicaKeys{}, map[replicaVersion]*host{}
	for _, h := range hosts {
		disk := h.process.Load().disk
		replicas, err := readCheckpoint(disk)
		_, quarantineErr := disk.Stat(quarantineDirectory)
		isRejoining := errors.Is(err, pebble.ErrNotFound) && quarantineErr == nil
		if (pebble.IsCorruptionError(err) || isRejoining) && c.counters.getCount("corrupt disk") > 0 {
			continue // The node has not read the flipped bit yet, or read it just before it was stopped.
		}
		if err != nil {
			c.reportViolation("read the checkpoint of node=%s: %v", h, err)
		}
		for version, keys := range replicas {
			expected, isSeen := firstKeys[version]
			if !isSeen {
				firstKeys[version], firstHosts[version] = keys, h
				continue
			}
			if c.counters.addCount("compared replicas", 1); !maps.Equal(keys, expected) {
				c.reportViolation("replicas of %+v differ:\n%s%s", version, describeDifference(h, keys, expected), describeDifference(firstHosts[version], expected, keys))
			}
		}
	}
}

func describeDifference(h *host, keys, otherKeys replicaKeys) (description string) {
	for key, value := range keys {
		if other, exists := otherKeys[key]; !exists || other != value {
			description += fmt.Sprintf("node=%s has key=%x value=%x\n", h, key, value)
		}
	}
	return description
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openCheckpointStore(disk vfs.FS) (*pebble.DB, error) {
	return pebble.Open(checkpointDirectory, &pebble.Options{
		FS: disk, ReadOnly: true, Logger: silentLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

func readCheckpoint(disk vfs.FS) (replicas map[replicaVersion]replicaKeys, err error) {
	store, err := openCheckpointStore(disk)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	encoded, closer, err := store.Get([]byte(nodeStateKey))
	if err != nil {
		return nil, err
	}
	var state struct {
		Replicas map[statemachine.ShardID]struct{ Instance, AppliedIndex uint64 }
	}
	if err := errors.Join(wire.Unmarshal(encoded, &state), closer.Close()); err != nil {
		return nil, err
	}
	replicas = map[replicaVersion]replicaKeys{}
	for shardID, replica := range state.Replicas {
		keys, err := readKeys(store, binary.BigEndian.AppendUint64([]byte{applicationKeyTag}, replica.Instance))
		if err != nil {
			return nil, err
		}
		replicas[replicaVersion{shardID, replica.AppliedIndex}] = keys
	}
	return replicas, nil
}

func readKeys(store *pebble.DB, prefix []byte) (replicaKeys, error) {
	iterator, err := store.NewIter(&pebble.IterOptions{LowerBound: prefix})
	if err != nil {
		return nil, err
	}
	keys := replicaKeys{}
	for iterator.First(); iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
		key := iterator.Key()[len(prefix):]
		if key[0] == deduplicationPrefix {
			// Each replica cuts the deduplication table into chunks at its own checkpoints.
			key = key[:1]
		}
		keys[string(key)] += string(iterator.Value())
	}
	return keys, iterator.Close()
}
