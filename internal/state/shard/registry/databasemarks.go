package registry

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A shard that receives a slot needs every deleted and hidden database of the source, because a delayed creation in
// that slot may name any of them.

func (d *Database) getSpec() shardproto.DatabaseSpec {
	return shardproto.DatabaseSpec{ID: d.ID, Tenant: d.Tenant.Name, Name: d.name}
}

// visitDatabaseMarks passes a nil database for a deleted one. It omits the database of a single hidden collection.
func (r *Registry) visitDatabaseMarks(visit func(id collection.DatabaseID, hidden *Database)) {
	for id := range r.deletedDatabases {
		visit(id, nil)
	}
	for id, database := range r.hiddenDatabases {
		if !database.isDeleted && r.FindCollection(collection.ID(id)) == nil {
			visit(id, database)
		}
	}
}

// ComputeDatabaseDigest returns the digest of the marks that ExportDatabaseMarks lists.
func (r *Registry) ComputeDatabaseDigest() (digest shardproto.DatabaseDigest) {
	var buffer []byte
	r.visitDatabaseMarks(func(id collection.DatabaseID, hidden *Database) {
		if buffer = append(buffer[:0], id[:]...); hidden != nil {
			buffer = wire.AppendString(buffer, hidden.Tenant.Name)
		}
		digest[id[0]] += xxhash.Sum64(buffer)
	})
	return digest
}

// ExportDatabaseMarks returns the marks that a shard with targetDigest may lack.
func (r *Registry) ExportDatabaseMarks(
	targetDigest *shardproto.DatabaseDigest, now statemachine.Time,
) shardproto.DatabaseMarks {
	marks, digest := shardproto.DatabaseMarks{Time: now}, r.ComputeDatabaseDigest()
	if digest == *targetDigest {
		return marks
	}
	r.visitDatabaseMarks(func(id collection.DatabaseID, hidden *Database) {
		switch {
		case digest[id[0]] == targetDigest[id[0]]:
		case hidden == nil:
			marks.Deleted = append(marks.Deleted, id)
		default:
			listed := shardproto.HiddenDatabase{DatabaseSpec: hidden.getSpec(), HideTime: hidden.hideTime}
			marks.Hidden = append(marks.Hidden, listed)
		}
	})
	return marks
}

// ImportDatabaseMarks is safe at any time, because each mark stands for a committed deletion. After an accepted loss
// that holds because package reshard repeats the deletions that a shard has lost.
func (r *Registry) ImportDatabaseMarks(marks *shardproto.DatabaseMarks, shift shardproto.TimeShift) {
	for _, id := range marks.Deleted {
		if !r.IsDatabaseDeleted(id) {
			_, _ = r.deleteDatabase(id, 0) // It cannot fail.
		}
	}
	for _, hidden := range marks.Hidden {
		r.importHiddenDatabase(hidden, shift)
	}
}

func (r *Registry) importHiddenDatabase(hidden shardproto.HiddenDatabase, shift shardproto.TimeShift) {
	_, _ = r.HideDatabase(hidden.DatabaseSpec, shift.ConvertTime(hidden.HideTime)) // It cannot fail.
	if database := r.databases.FindValue(hidden.ID); database != nil && hidden.Tenant == deletedTenantName &&
		database.Tenant.Name != deletedTenantName {
		r.MoveToDeletedTenant(hidden.ID)
	}
}

func (r *Registry) readDatabaseMarks(
	targetDigest shardproto.DatabaseDigest, query *statemachine.Query,
) (shardproto.DatabaseMarks, error) {
	return r.ExportDatabaseMarks(&targetDigest, query.Time), nil
}

func (r *Registry) mergeDatabases(marks shardproto.DatabaseMarks, now statemachine.Time) (shardproto.Empty, error) {
	r.ImportDatabaseMarks(&marks, shardproto.TimeShift(now-marks.Time))
	return shardproto.Empty{}, nil
}

func (r *Registry) readDatabaseDigest(shardproto.Empty, *statemachine.Query) (shardproto.DatabaseDigest, error) {
	return r.ComputeDatabaseDigest(), nil
}
