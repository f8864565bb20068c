package registry

import (
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
	"github.com/nerola/logvec/internal/statemachine"
)

// TestMoveKeepsEveryStoredField fails for a new field of StoredState that a slot move would drop.
func TestMoveKeepsEveryStoredField(t *testing.T) {
	source := New(slots.NewTable(1))
	if _, err := source.CreateCollection(shardproto.CollectionSpec{}, 0); err != nil {
		t.Fatal(err)
	}
	original := source.FindCollection(collection.ID{})
	for _, field := range reflect.ValueOf(&original.Stored).Elem().Fields() {
		switch {
		case !field.CanSet() || field.Type() == reflect.TypeFor[slab.Handle]():
		case field.Kind() == reflect.Bool:
			field.SetBool(true)
		default:
			field.Set(reflect.ValueOf(1).Convert(field.Type()))
		}
	}
	moved, _ := original.ExportState(0)
	imported := New(slots.NewTable(2)).ImportCollection(&moved, &statemachine.PayloadLocation{}, 0)
	if imported.Stored != original.Stored {
		t.Errorf("the moved collection has %+v, expected %+v", imported.Stored, original.Stored)
	}
}
