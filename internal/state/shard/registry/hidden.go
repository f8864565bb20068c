package registry

// A hidden collection is in the recycle bin. No reference resolves to it, and it counts only in StoredBytes. Jobs treat
// it like any other, so its tail does not retain the log, and its dead rows leave on time.
//
// Only a Database is hidden, which takes constant time and adds nothing to a Collection. A single collection moves
// to a database of its own, which has its ID, and so outlasts the deletion of its former database.

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// IsHidden reports whether c is in the recycle bin.
func (c *Collection) IsHidden() bool { return c.GetDatabase().isHidden }

// GetDeleteTime returns when the user deleted c, or now if c is not hidden.
func (c *Collection) GetDeleteTime(now statemachine.Time) statemachine.Time {
	if database := c.GetDatabase(); database.isHidden {
		return database.hideTime
	}
	return now
}

// IsDatabaseHidden also takes the ID of a collection that was hidden by itself.
func (r *Registry) IsDatabaseHidden(id collection.DatabaseID) bool {
	return r.databases.FindValue(id) != nil && r.databases.FindValue(id).isHidden
}

func (r *Registry) markHidden(d *Database, hideTime statemachine.Time) {
	r.hiddenDatabases[d.ID] = d
	d.isHidden, d.hideTime = true, hideTime
	d.Tenant.usage.CollectionCount -= uint64(d.collectionCount)
	if d.Tenant.hiddenDatabases == nil {
		d.Tenant.hiddenDatabases = map[collection.DatabaseID]struct{}{}
	}
	d.Tenant.hiddenDatabases[d.ID] = struct{}{}
}

// HideDatabase also records a database without collections, so that a delayed creation is refused.
func (r *Registry) HideDatabase(spec shardproto.DatabaseSpec, hideTime statemachine.Time) (shardproto.Empty, error) {
	r.Locks.RemoveLock(deletelock.Target{ID: spec.ID})
	if !r.IsDatabaseDeleted(spec.ID) && !r.IsDatabaseHidden(spec.ID) {
		r.markHidden(r.ensureDatabase(spec), hideTime)
		r.changes.databases = append(r.changes.databases, spec.ID)
	}
	return shardproto.Empty{}, nil
}

// HideCollection moves c to a hidden database of its own, unless it is there.
func (r *Registry) HideCollection(c *Collection, now statemachine.Time) {
	r.Locks.RemoveLock(deletelock.Target{ID: c.ID})
	former := c.GetDatabase()
	if c.hasOwnDatabase() {
		return
	}
	own := &Database{ID: collection.DatabaseID(c.ID), name: former.name, Tenant: former.Tenant}
	r.markHidden(own, c.GetDeleteTime(now))
	r.insertDatabase(own)
	r.changes.databases = append(r.changes.databases, own.ID)
	r.collections.unlinkCollection(c)
	r.collections.linkCollection(c, own)
	r.MarkCollection(c)
}

func (c *Collection) hasOwnDatabase() bool {
	return c.IsHidden() && c.GetDatabase().ID == collection.DatabaseID(c.ID)
}
