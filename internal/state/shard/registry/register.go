package registry

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Register adds the handlers of r to table.
func (r *Registry) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandDeleteDatabase, version.Base, r.deleteDatabase)
	dispatch.AddCommand(table, shardproto.CommandHideDatabase, version.RecycleBin, r.HideDatabase)
	dispatch.AddCommand(table, shardproto.CommandReleaseDatabases, version.StateValidation, r.releaseDatabases)
	dispatch.AddCommand(table, shardproto.CommandResetUsage, version.Base, r.resetUsage)
	table.AddCommand(deletelock.CommandLock, version.Base, func(command *statemachine.Command) ([]byte, error) {
		return nil, r.Locks.ApplyCommand(command)
	})
	table.AddCommand(deletelock.CommandUnlock, version.Base, func(command *statemachine.Command) ([]byte, error) {
		return nil, r.applyUnlock(command)
	})
	dispatch.AddCommand(table, shardproto.CommandMergeDatabases, version.SlotMoves, r.mergeDatabases)
	dispatch.AddRead(table, shardproto.ReadDatabaseMarks, r.readDatabaseMarks)
	dispatch.AddRead(table, shardproto.ReadDatabaseDigest, r.readDatabaseDigest)
	dispatch.AddRead(table, shardproto.ReadFinishedBefore, r.readFinishedBefore)
	dispatch.AddRead(table, shardproto.ReadDescriptions, r.describeCollections)
	dispatch.AddRead(table, shardproto.ReadUsage, r.GetUsage)
	dispatch.AddRead(table, shardproto.ReadStoredBytes, r.getStoredBytes)
	dispatch.AddRead(table, shardproto.ReadLiveData, r.readLiveData)
	dispatch.AddRead(table, shardproto.ReadCollectionPage, r.scanCollections)
	table.AddRawRead(deletelock.ReadExpired, func(query *statemachine.Query) (statemachine.Reply, error) {
		return r.Locks.ReadExpiredLocks(query.Time), nil
	})
	table.AddLoader(checkpoint.KeyTenant, version.Base, dispatch.AnyLength, r.loadTenant)
	table.AddLoader(checkpoint.KeyDatabaseTombstone, version.Base, 16, r.loadDatabaseTombstone)
	table.AddLoader(checkpoint.KeyDatabase, version.Base, 16, r.loadDatabase)
	table.AddLoader(checkpoint.KeyCollectionTombstone, version.Base, 16, r.loadCollectionTombstone)
	table.AddLoader(checkpoint.KeyOrigin, version.RecycleBin, 16, r.loadOrigin)
	table.AddLoader(checkpoint.KeyCatalog, version.Base, 8, r.loadCatalog)
	table.AddLoader(checkpoint.KeyLocks, version.Base, 0, func(_, value []byte) error {
		return r.Locks.LoadLocks(value)
	})
}
