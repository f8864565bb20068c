package simulation

import "testing"

// invariantMutations damage state that no client of the simulation reads, so only a machine's invariants show them.
var invariantMutations = []mutation{
	{"collection_count_of_a_tenant", "state/catalog/state.go", []string{"state.collectionCount -= int64(database.entries.Len())", ""}},
	{"reserved_tenant_name", "state/tenant/bin.go", []string{"delete(m.reservedNames, finished.Successor.Name)", ""}},
	{"distinct_replicas", "placement/membership/growth.go", []string{
		"append(s.Targets, added.Replicas)", "append(s.Targets, slices.Concat(added.Replicas, added.Replicas[:1]))",
	}},
	{"peak_of_a_day", "state/usage/ledger.go", []string{"max(record.PeakLiveBytes, sample.value.LiveBytes)", "record.PeakLiveBytes"}},
}

func TestInvariantMutationsAreDetected(t *testing.T) {
	requireDetection(t, "slot-move,undelete", invariantMutations)
}
