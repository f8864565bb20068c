package statemachinetest

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Disk is an immutable copy of one shard's state.
type Disk struct {
	checkpoints map[statemachine.ServiceID]storedKeys
	entries     [][]byte
	log         statemachine.LogStatus
	startTime   time.Time
}

func cloneCheckpoints(checkpoints map[statemachine.ServiceID]storedKeys) map[statemachine.ServiceID]storedKeys {
	cloned := map[statemachine.ServiceID]storedKeys{}
	for serviceID, keys := range checkpoints {
		cloned[serviceID] = maps.Clone(keys)
	}
	return cloned
}

// CopyDisks returns the state of all shards at one time, by shard ID.
func (c *Cluster) CopyDisks() (disks []Disk) {
	for _, shard := range c.shards {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		for serviceID, machine := range shard.machines {
			statemachine.WriteCheckedChanges(machine, shard.getVersionLocked(), shard.checkpoints[serviceID])
		}
		disks = append(disks, Disk{cloneCheckpoints(shard.checkpoints), slices.Clone(shard.entries), shard.log, c.startTime})
	}
	return disks
}

// RaiseDisks returns a copy of disks, which are below target, as they are after the leaders have raised their version.
func RaiseDisks(disks []Disk, target version.Version) []Disk {
	disks = slices.Clone(disks)
	for index := range disks {
		disks[index].checkpoints = cloneCheckpoints(disks[index].checkpoints)
		disks[index].checkpoints[statemachine.ServiceVersion].SetKey([]byte(statemachine.VersionKey), wire.Marshal(target))
	}
	return disks
}

// NewClusterFromDisks starts a cluster that does not notice its restart.
func NewClusterFromDisks(disks []Disk, services ...statemachine.Service) *Cluster {
	return startCluster(version.Base, disks, services)
}

// NewClusterAfterLoss starts a cluster in history, after a restart of a majority. Each of disks may be from another CopyDisks.
func NewClusterAfterLoss(disks []Disk, history statemachine.HistoryNumber, services ...statemachine.Service) *Cluster {
	disks = slices.Clone(disks)
	for index := range disks {
		disks[index].log.History, disks[index].log.RestartTerm = history, uint64(time.Now().UnixMilli())
	}
	return startCluster(version.Base, disks, services)
}
