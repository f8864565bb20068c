package blobs

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandQueueOrphans, version.Base, t.queueOrphans)
	dispatch.AddCommand(table, shardproto.CommandSealHold, version.Base, t.sealHold)
	dispatch.AddCommand(table, shardproto.CommandReleaseHolds, version.Base, t.releaseHolds)
	table.AddCommand(shardproto.CommandOpenHold, version.Base, statemachine.HandleControl(t.openHold))
	dispatch.AddRead(table, shardproto.ReadHolds, t.listHolds)
	dispatch.AddCommand(table, shardproto.CommandRestoreGrants, version.SlotMoves, t.restoreGrants)
	dispatch.AddRead(table, shardproto.ReadBorrowedBlobs, t.listBorrowedBlobs)
	table.AddLoader(checkpoint.KeyBorrowedObject, version.SlotMoves, borrowedIdentifierLength, t.loadObject)
	table.AddLoader(checkpoint.KeyObject, version.Base, 12, t.loadObject)
	table.AddLoader(checkpoint.KeyDeletion, version.Base, 8, t.loadDeletion)
	table.AddLoader(checkpoint.KeyHolds, version.Base, 0, func(_, value []byte) error {
		return wire.Unmarshal(value, &t.holds)
	})
}
