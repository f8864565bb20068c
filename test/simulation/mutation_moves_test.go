package simulation

import "testing"

var moveMutations = []mutation{
	{"frozen_append", "state/shard/registry/registry.go", []string{"if r.slots.IsFrozen(reference.ID) {", "if false {"}},
	{"grant", "state/shard/move.go", []string{"m.blobs.GrantBlob(entry.Object, run.Owner)", "_ = entry"}},
	{"end_of_grant", "state/shard/move.go", []string{"m.blobs.EndGrants(&update, now)", ""}},
	{"release_after_install", "state/shard/mover.go", []string{"plan.FoundingShardCount, false)", "plan.FoundingShardCount, true)"}},
	{"stored_slots", "state/shard/checkpoint.go", []string{"m.slots.WriteChanges(writer)", ""}},
}

// scriptedMoveMutations matter only in races that random faults rarely reach.
var scriptedMoveMutations = []mutation{
	{"moved_before_not_found", "state/shard/registry/registry.go", []string{"cmp.Or(r.slots.CheckOwned(reference.ID), ", "cmp.Or("}},
	{"frozen_commit", "state/shard/jobs.go", []string{"m.slots.IsFrozen(task.ID)", "false"}},
	{"frozen_slots_are_not_reached", "state/shard/wrapped.go", []string{"Frozen: ownership.Frozen, ", ""}},
	{"wrapped_deletion", "state/shard/wrapped.go", []string{"if m.slots.HasTable() && isShardWideCommand(command) {", "if false {"}},
	{"moved_locks", "state/shard/registry/transfer.go", []string{"r.Locks.MergeLock(lock)", ""}},
	{"moved_tombstones", "state/shard/registry/transfer.go", []string{"r.tombstones.addTombstone(moved.ID, moved.Position)", ""}},
	{"moved_fingerprints", "state/shard/registry/logmark.go", []string{"if b.movedFingerprint != 0 {", "if false {"}},
	{"moved_database_marks", "state/shard/registry/databasemarks.go", []string{"if digest == *targetDigest {", "if true {"}},
	{"moved_idempotency_keys", "state/shard/move.go", []string{"m.writeKeys.ImportKeys(&transfer.Keys, transfer.ListCollectionIDs(), shift, rules.renewsKeyGenerations())", ""}},
	{"delayed_key_page", "state/shard/movekeys.go", []string{"m.slots.CheckForeign(page.Order), ", ""}},
	{"moved_usage", "state/shard/move.go", []string{"m.registry.ImportRecordsWritten(transfer.RecordsWritten)", ""}},
	{"retained_copy", "state/shard/slots/slots.go", []string{"if installed.Tails.Length > 0 &&", "if false &&"}},
	{"delayed_copy", "state/shard/slots/slots.go", []string{" || transfer.Sequence <= t.state.DecidedSequences[transfer.Source]", ""}},
	{"borrower_deletes_nothing", "state/shard/blobs/deletions.go", []string{"if entry.Object.Shard != uint32(t.shardID) {", "if false {"}},
}

func TestMoveMutationsAreDetected(t *testing.T) {
	requireDetection(t, "history,slot-move", moveMutations)
}

func TestScriptedMoveMutationsAreDetected(t *testing.T) {
	requireScriptedDetection(t, "state/shard", "Move|Slot|Grant", scriptedMoveMutations)
}
