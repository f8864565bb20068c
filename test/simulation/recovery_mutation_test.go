package simulation

import "testing"

var recoveryMutations = []mutation{
	{"key_generations", "state/shard/history.go", []string{"m.writeKeys.RenewGenerations(m.writeKeys.ListCollectionIDs(), m.shardID, history)", ""}},
	{"history_key", "state/shard/historykey.go", []string{"copy(historyKey[:], digest[:])", "historyKey[0] = digest[0]&0 + 1"}},
	{"epochs_of_a_history", "state/shard/history.go", []string{"const epochsPerHistory = 1 << 32", "const epochsPerHistory = 0"}},
}

// TestRecoveryDetectsMutations needs -mutations. Its name keeps it out of make test-mutations, which has no time left in CI.
func TestRecoveryDetectsMutations(t *testing.T) {
	requireDetection(t, "TestRecoveryUnderFaults", recoveryMutations)
}
