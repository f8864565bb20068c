package slottable

import (
	"sync/atomic"

	"github.com/nerola/logvec/internal/statemachine"
)

// Cache is the newest Table that a process knows. It is safe for concurrent use.
type Cache struct {
	founding Table
	table    atomic.Pointer[Table]
}

// NewCache returns a cache with the result of NewFoundingTable.
func NewCache(foundingShardCount int) *Cache {
	cache := &Cache{founding: NewFoundingTable(foundingShardCount)}
	cache.ResetTable(nil)
	return cache
}

// ResetTable forgets every move that table, which may be nil, lacks. An accepted loss may have undone it.
func (c *Cache) ResetTable(table Table) {
	if table == nil {
		table = c.founding
	}
	c.table.Store(&table)
}

// CacheProvider is a statemachine.Client whose users share one Cache.
type CacheProvider interface{ GetSlotCache() *Cache }

// GetCache returns the cache of client, or a new one if client is no CacheProvider.
func GetCache(client statemachine.Client) *Cache {
	if provider, hasCache := client.(CacheProvider); hasCache {
		return provider.GetSlotCache()
	}
	return NewCache(client.GetShardCount())
}

// GetTable returns the current table.
func (c *Cache) GetTable() Table { return *c.table.Load() }

// MergeRuns is Table.MergeRuns for the current table.
func (c *Cache) MergeRuns(runs []Run) {
	for {
		current := c.table.Load()
		newer := current.ListNewerRuns(runs)
		if len(newer) == 0 || c.table.CompareAndSwap(current, new(current.ReplaceRuns(newer))) {
			return
		}
	}
}
