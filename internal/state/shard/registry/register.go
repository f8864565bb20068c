package registry

import (
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Register adds the handlers of r to table.
func (r *Registry) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandCreateCollection, r.CreateCollection)
	dispatch.AddCommand(table, shardproto.CommandDeleteDatabase, r.deleteDatabase)
	dispatch.AddCommand(table, shardproto.CommandPrepareAppend, r.prepareAppend)
	dispatch.AddCommand(table, shardproto.CommandResetUsage, r.resetUsage)
	table.AddRawCommand(deletelock.CommandLock, func(command *statemachine.Command) ([]byte, error) {
		return nil, r.Locks.ApplyCommand(command)
	})
	table.AddRawCommand(deletelock.CommandUnlock, func(command *statemachine.Command) ([]byte, error) {
		return nil, r.applyUnlock(command)
	})
	dispatch.AddRead(table, shardproto.ReadDescriptions, r.describeCollections)
	dispatch.AddRead(table, shardproto.ReadUsage, r.GetUsage)
	dispatch.AddRead(table, shardproto.ReadStoredBytes, r.getStoredBytes)
	dispatch.AddRead(table, shardproto.ReadCollectionPage, r.scanCollections)
	table.AddRawRead(shardproto.ReadResetSupport, func(*statemachine.Query) (statemachine.Reply, error) {
		return statemachine.Reply{}, nil
	})
	table.AddRawRead(deletelock.ReadExpired, func(query *statemachine.Query) (statemachine.Reply, error) {
		return r.Locks.ReadExpiredLocks(query.Time), nil
	})
	table.AddKeyType(checkpoint.KeyTenant, dispatch.AnyLength, r.loadTenant)
	table.AddKeyType(checkpoint.KeyDatabaseTombstone, 16, r.loadDatabaseTombstone)
	table.AddKeyType(checkpoint.KeyDatabase, 16, r.loadDatabase)
	table.AddKeyType(checkpoint.KeyCollectionTombstone, 16, r.loadCollectionTombstone)
	table.AddKeyType(checkpoint.KeyCatalog, 8, r.loadCatalog)
	table.AddKeyType(checkpoint.KeyLocks, 0, func(_, value []byte) error {
		return r.Locks.LoadLocks(value)
	})
}
