package registry

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// GetOrigin returns the zero value for a collection that was never undeleted.
func (r *Registry) GetOrigin(id collection.ID) shardproto.Origin { return r.origins[id] }

// setOrigin removes the entry of id if origin is the zero value.
func (r *Registry) setOrigin(id collection.ID, origin shardproto.Origin) {
	if r.origins[id] == origin {
		return
	}
	if r.origins[id] = origin; origin == (shardproto.Origin{}) {
		delete(r.origins, id)
	}
	r.changes.origins = append(r.changes.origins, id)
}

func (r *Registry) writeOrigins(writer statemachine.ChangeWriter, changedIDs []collection.ID) {
	for _, id := range changedIDs {
		if origin, exists := r.origins[id]; exists {
			writer.SetKey(checkpoint.MakeKey(checkpoint.KeyOrigin, id[:]), checkpoint.EncodeRecord(origin))
		} else {
			writer.DeleteKey(checkpoint.MakeKey(checkpoint.KeyOrigin, id[:]))
		}
	}
}

func (r *Registry) loadOrigin(identifier, value []byte) error {
	var origin shardproto.Origin
	err := wire.Unmarshal(value, &origin)
	r.origins[collection.ID(identifier)] = origin
	return err
}
