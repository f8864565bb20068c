package blobs

import (
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandQueueOrphans, t.queueOrphans)
	dispatch.AddCommand(table, shardproto.CommandSealHold, t.sealHold)
	dispatch.AddCommand(table, shardproto.CommandReleaseHolds, t.releaseHolds)
	table.AddRawCommand(shardproto.CommandOpenHold, func(command *statemachine.Command) ([]byte, error) {
		return dispatch.CallHandler(t.openHold, command.Body, command)
	})
	dispatch.AddRead(table, shardproto.ReadHolds, t.listHolds)
	table.AddKeyType(checkpoint.KeyObject, 12, t.loadObject)
	table.AddKeyType(checkpoint.KeyDeletion, 8, t.loadDeletion)
	table.AddKeyType(checkpoint.KeyHolds, 0, func(_, value []byte) error {
		return wire.Unmarshal(value, &t.holds)
	})
}
