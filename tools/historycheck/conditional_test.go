package main

import "testing"

func TestCheckerClassifiesExtendedHistories(t *testing.T) {
	type sequence = []Operation
	const groupViolation = "not_linearizable_group"
	buildVersionRead := func(vector, version int64) Operation {
		return Operation{Kind: "get_versions", Status: 200, Returned: []Row{{Vector: vector, RecordVersion: version}}}
	}
	buildConditional := func(status int, version int64) Operation {
		return Operation{Kind: "delete", Status: status, Sent: []Row{{}}, IfVersions: map[int]int64{0: version}}
	}
	buildCommit := func(status int) Operation {
		return Operation{Kind: "delete", Status: status, Sent: []Row{{}}, IfVersions: map[int]int64{0: 7, 1: 0}, SnapshotStart: 1e9}
	}
	buildBlockCount := func(kind string, rowCount int) Operation {
		return Operation{Kind: kind, Key: -1, Status: 200, Counts: map[int]int{0: rowCount}}
	}
	buildOrderedGet := func(rows ...Row) Operation {
		return Operation{Kind: "get_ordered", Status: 200, Limit: 2, Returned: rows}
	}
	first, other := Row{Vector: 1}, Row{Index: 1, Vector: 3, Label: 2}
	upsert, read := buildWrite("upsert", 200, first), buildVersionRead(1, 7)
	overwrite, upsertOther := buildWrite("upsert", 200, Row{Vector: 3}), buildWrite("upsert", 200, other)
	patch := Operation{Kind: "patch", Status: 200, RowCount: 1}
	for _, test := range []struct {
		name, workload, expectedViolation string
		operations                        sequence
	}{
		{"increment", "group", "", sequence{upsert, patch, buildGet(Row{Vector: 1, Counter: 1, Metadata: [3]int64{2}})}},
		{"increment applied twice", "group", groupViolation, sequence{upsert, patch, buildGet(Row{Vector: 1, Counter: 2, Metadata: [3]int64{2}})}},
		{"wrong patched count", "group", groupViolation, sequence{patch}},
		{"version rises", "group", "", sequence{upsert, read, overwrite, buildVersionRead(3, 8)}},
		{"version rises without a write", "group", groupViolation, sequence{upsert, read, buildVersionRead(1, 8)}},
		{"write keeps the version", "group", groupViolation, sequence{upsert, read, overwrite, buildVersionRead(3, 7)}},
		{"version falls", "group", groupViolation, sequence{upsert, read, overwrite, buildVersionRead(3, 6)}},
		{"condition holds", "group", "", sequence{upsert, read, upsertOther, buildConditional(200, 7), buildGet(other)}},
		{"conflict", "group", "", sequence{upsert, read, overwrite, buildConditional(409, 7), buildGet(Row{Vector: 3})}},
		{"missed conflict", "group", groupViolation, sequence{upsert, read, overwrite, buildConditional(200, 7)}},
		{"missed conflict after a 504", "group", groupViolation, sequence{upsert, read, overwrite, buildConditional(504, 7), buildGet()}},
		{"conflict with another record", "group", groupViolation, sequence{upsert, read, upsertOther, buildConditional(409, 7)}},
		{"present record counts as absent", "group", groupViolation, sequence{upsert, buildConditional(200, 0)}},
		{"commit", "group", "", sequence{upsert, read, buildCommit(200), buildGet()}},
		{"write skew", "group", groupViolation, sequence{upsert, read, upsertOther, buildCommit(200)}},
		{"commit conflicts without a write", "group", groupViolation, sequence{upsert, read, buildCommit(409)}},
		{"commit conflicts with an ineffective write", "group", "", sequence{upsert, read, buildWrite("update", 200, other), buildCommit(409)}},
		{"stale filtered count", "group", groupViolation, sequence{upsert, {Kind: "count", Status: 200}}},
		{"grouped count", "group", "", sequence{upsert, {Kind: "count_groups", Status: 200, RowCount: 1, Counts: map[int]int{0: 1}}}},
		{"wrong group", "group", groupViolation, sequence{upsert, {Kind: "count_groups", Status: 200, RowCount: 1, Counts: map[int]int{2: 1}}}},
		{"ordered get", "group", "", sequence{upsert, read, upsertOther, buildOrderedGet(other, first)}},
		{"wrong order", "group", groupViolation, sequence{upsert, read, upsertOther, buildOrderedGet(first, other)}},
		{"complete scan", "block", "", sequence{upsert, buildBlockCount("scan", blockSize)}},
		{"scan skips a row", "block", "scan_mismatch", sequence{upsert, buildBlockCount("scan", blockSize-1)}},
		{"count of a deleted block", "block", "count_groups_mismatch", sequence{upsert, buildWrite("delete", 200), buildBlockCount("count_groups", blockSize)}},
	} {
		t.Run(test.name, func(t *testing.T) {
			summary := checkSequence(test.workload, test.operations)
			if _, isFound := summary.Violations[test.expectedViolation]; !isFound && (test.expectedViolation != "" || summary.ViolationCount > 0) {
				t.Errorf("violations=%v, expected %q", summary.Violations, test.expectedViolation)
			}
		})
	}
}
