package backup

import (
	"context"
	"time"
)

// ShiftStoredTimes moves the times of every backup, as if its creator's wall clock had been wrong by offset.
func (c Cluster) ShiftStoredTimes(ctx context.Context, offset time.Duration) error {
	state, err := callRegistry(ctx, c.Log.Read, readRegistry, request{})
	for _, entry := range state.Registry.Entries {
		entry.ExpireTime = entry.ExpireTime.Add(offset)
		if manifest := entry.Manifest; manifest != nil {
			manifest.StartTime, manifest.EndTime, manifest.ExpireTime = manifest.StartTime.Add(offset), manifest.EndTime.Add(offset), entry.ExpireTime
		}
		if err == nil {
			_, err = callRegistry(ctx, c.Log.Propose, commandCommit, request{Entry: entry})
		}
	}
	return err
}

// AddRegistryEntries occupies entryCount entries for an hour, as exports do.
func (c Cluster) AddRegistryEntries(ctx context.Context, entryCount int) (err error) {
	for ; entryCount > 0 && err == nil; entryCount-- {
		_, err = c.beginEntry(ctx, time.Hour, false)
	}
	return err
}

// WriteCheckpointAfterMoves is WriteCheckpoint with a status in which every replica is at formerAddress.
func (h Hold) WriteCheckpointAfterMoves(ctx context.Context, formerAddress string) error {
	replicas, err := h.cluster.connectToReplicas(ctx)
	if err != nil {
		return err
	}
	defer replicas.Close()
	for index := range replicas.status.Nodes {
		replicas.status.Nodes[index].Address = formerAddress
	}
	_, err = replicas.requestCheckpoint(ctx, h.request)
	return err
}
