package registry

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
)

// The catalog finishes a creation only after errcode.OK or errcode.NotFound.
func TestDatabaseThatOutlastsItsTenantRefusesACreationAsNotFound(t *testing.T) {
	r := New(&slots.Table{})
	spec := shardproto.CollectionSpec{Reference: collection.Reference{Tenant: "acme", Database: "main", ID: collection.ID{1}}, DatabaseID: collection.DatabaseID{2}}
	if _, err := r.CreateCollection(spec, 0); err != nil {
		t.Fatal(err)
	}
	r.changes = changeSet{}
	if r.removeTenant("acme"); len(r.changes.databases) != 1 {
		t.Errorf("changed_databases=%v, expected the renamed one", r.changes.databases)
	}
	if _, err := r.CreateCollection(spec, 0); errcode.GetCode(err) != errcode.NotFound {
		t.Errorf("error=%v, expected errcode.NotFound", err)
	}
}
