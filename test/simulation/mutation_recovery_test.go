package simulation

import "testing"

var recoveryMutations = []mutation{
	{"key_generations", "state/shard/history.go", []string{"m.writeKeys.RenewGenerations(m.writeKeys.ListCollectionIDs(), m.shardID, history)", ""}},
	{"history_key", "state/shard/historykey.go", []string{"copy(historyKey[:], digest[:])", "historyKey[0] = digest[0]&0 + 1"}},
	{"epochs_of_a_history", "state/shard/history.go", []string{"const epochsPerHistory = 1 << 32", "const epochsPerHistory = 0"}},
	{"borrowed_blobs_of_a_restore", "state/shard/restore.go", []string{"m.blobs.RemoveBorrowedBlobs()", ""}},
	{"frozen_slots_of_a_restore", "backup/image.go", []string{"c.shards[index].collections.DiscardSlotState()", ""}},
}

var keyMoveMutations = []mutation{
	{"expired_keys_of_a_target", "state/shard/idempotency/transfer.go", []string{"cursor.FirstSequence < clock.firstSequence {", "false {"}},
	{"repeated_key_of_an_import", "state/shard/idempotency/transfer.go", []string{
		"cursor.FirstSequence < clock.firstSequence {", "false {", " || t.isKeptByImport(&imported, moved)", "",
	}},
}

func TestKeyMoveMutationsAreDetected(t *testing.T) {
	requireDetection(t, "keyed-increment", keyMoveMutations)
}

func TestRecoveryMutationsAreDetected(t *testing.T) {
	requireDetection(t, "accept-loss,cluster-restore,conditional-write,keyed-write,slot-move", recoveryMutations)
}
