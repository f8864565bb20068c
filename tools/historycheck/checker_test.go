package main

import (
	"maps"
	"slices"
	"sort"
	"testing"
)

var testHeader = Header{Dimension: 8, RecycleAge: 3e9, Spaces: map[string]string{"test": "l2"}}

// checkSequence runs the operations one after another. The operation at index i has ID i+1.
func checkSequence(workload string, sequence []Operation) *Summary {
	var operations []*Operation
	for i, o := range sequence {
		o.ID, o.Collection, o.Workload, o.Start, o.End = int64(i+1), "test", workload, int64(i)*1e9, int64(i)*1e9+1
		operations = append(operations, &o)
	}
	return checkHistory(testHeader, operations)
}

func buildWrite(kind string, status int, rows ...Row) Operation {
	return Operation{Kind: kind, Status: status, Sent: rows}
}

func buildAbandonedWrite(closeTime int64, row Row) Operation {
	return Operation{Kind: "upsert", Status: statusNoResponse, CloseTime: closeTime, Sent: []Row{row}}
}

func buildGet(rows ...Row) Operation { return Operation{Kind: "get", Status: 200, Returned: rows} }

// buildBlockQuery returns an exact search of block 0 at version 1, without its skippedCount nearest rows.
func buildBlockQuery(queryVersion int64, skippedCount int, distanceError float64) Operation {
	var rows []Row
	for index := range blockSize {
		distance := computeDistance("l2", generateVector(queryVersion, 0, testHeader.Dimension), generateVector(1, index, testHeader.Dimension))
		rows = append(rows, Row{Index: index, Vector: 1, Distance: distance + distanceError})
	}
	sort.Slice(rows, func(i, j int) bool { return rows[i].Distance < rows[j].Distance })
	return Operation{Kind: "query", Key: -1, Status: 200, Query: &Row{Vector: queryVersion}, Returned: rows[skippedCount:][:resultCount]}
}

func TestCheckerClassifiesHistories(t *testing.T) {
	type sequence = []Operation
	first, second := Row{Vector: 1}, Row{Vector: 2}
	upsertFirst, upsertSecond := buildWrite("upsert", 200, first), buildWrite("upsert", 200, second)
	withMetadata := buildWrite("upsert", 200, Row{Vector: 1, Metadata: [3]int64{1, 1}})
	merge := buildWrite("update", 200, Row{Metadata: [3]int64{0, removeKey, 2}})
	create, remove := buildWrite("create_collection", 200), buildWrite("delete_collection", 200)
	upsertByName := Operation{Kind: "upsert", Status: 200, Generation: 1}
	canceled := Operation{Kind: "upsert", Status: 409, IsKeyed: true, Sent: []Row{first}}
	exactQueries, inexactQueries := sequence{upsertFirst}, sequence{upsertFirst}
	for id := int64(2); id < 30; id++ {
		exactQueries, inexactQueries = append(exactQueries, buildBlockQuery(id, 0, 0)), append(inexactQueries, buildBlockQuery(id, 2, 0))
	}
	for _, test := range []struct {
		name, workload, expectedViolation string
		operations                        sequence
	}{
		{"overwrite", "group", "", sequence{upsertFirst, upsertSecond, buildGet(second)}},
		{"lost write", "group", "not_linearizable_group", sequence{upsertFirst, buildGet()}},
		{"stale read", "group", "not_linearizable_group", sequence{upsertFirst, upsertSecond, buildGet(first)}},
		{"resurrected record", "group", "not_linearizable_group", sequence{upsertFirst, buildWrite("delete", 200, Row{}), buildGet(first)}},
		{"partial batch", "group", "not_linearizable_group", sequence{buildWrite("upsert", 504, first, Row{Index: 1, Vector: 1}), buildGet(first)}},
		{"add overwrites", "group", "not_linearizable_group", sequence{upsertFirst, buildWrite("add", 201, second), buildGet(second)}},
		{"update inserts", "group", "not_linearizable_group", sequence{buildWrite("update", 200, first), buildGet(first)}},
		{"metadata merge", "group", "", sequence{withMetadata, merge, buildGet(Row{Vector: 1, Metadata: [3]int64{1, 0, 2}})}},
		{"merge drops a key", "group", "not_linearizable_group", sequence{withMetadata, merge, buildGet(Row{Vector: 1, Metadata: [3]int64{0, 0, 2}})}},
		{"filter deletes a later write", "group", "not_linearizable_group", sequence{buildWrite("delete_where", 200), upsertSecond, buildGet()}},
		{"wrong deleted count", "group", "not_linearizable_group", sequence{upsertFirst, buildWrite("delete_where", 200)}},
		{"503 applied", "group", "refused_write_visible", sequence{buildWrite("upsert", 503, first), buildGet(first)}},
		{"429 delete applied", "group", "not_linearizable_group", sequence{upsertFirst, buildWrite("delete", 429, Row{}), buildGet()}},
		{"504 applied after a read", "group", "", sequence{buildWrite("upsert", 504, first), buildGet(), buildGet(first)}},
		{"504 applied after a later write", "group", "not_linearizable_group", sequence{buildWrite("upsert", 504, first), upsertSecond, buildGet(first)}},
		{"abandoned write applied after a read", "group", "", sequence{buildAbandonedWrite(2, first), buildGet(), buildGet(first)}},
		{"abandoned write applied after a later write", "group", "not_linearizable_group", sequence{buildAbandonedWrite(2, first), upsertSecond, buildGet(first)}},
		{"abandoned write applied after a later delete", "group", "not_linearizable_group", sequence{buildAbandonedWrite(2, first), buildWrite("delete", 200, Row{}), buildGet(first)}},
		{"abandoned write applied after a write that precedes its close", "group", "", sequence{buildAbandonedWrite(1.5e9, first), upsertSecond, buildGet(first)}},
		{"canceled write", "group", "", sequence{canceled, buildGet()}},
		{"canceled write applied", "group", "refused_write_visible", sequence{canceled, buildGet(first)}},
		{"status 500", "group", "unexpected_status", sequence{buildWrite("upsert", 500, first)}},
		{"failed audit", "group", "audit_incomplete", sequence{{Kind: "get", Status: 503, IsAudit: true}}},
		{"partial block", "block", "partial_batch", sequence{upsertFirst, {Kind: "get", Status: 200, RowCount: 50, Versions: []int64{1}}}},
		{"stale count", "block", "count_mismatch", sequence{upsertFirst, {Kind: "count", Key: -1, Status: 200}}},
		{"empty result", "block", "short_result", sequence{upsertFirst, {Kind: "query", Key: -1, Status: 200, Query: &second}}},
		{"exact search", "block", "", exactQueries},
		{"recall 0.8", "block", "low_recall", inexactQueries},
		{"inexact distance", "block", "distance_mismatch", sequence{upsertFirst, buildBlockQuery(2, 0, 0.001)}},
		{"written vector omitted", "block", "written_vector_missing", sequence{upsertFirst, buildBlockQuery(1, 1, 0)}},
		{"search returns an overwritten row", "block", "not_linearizable_block", sequence{upsertFirst, upsertSecond, buildBlockQuery(3, 0, 0)}},
		{"re-created collection is empty", "name", "", sequence{create, upsertByName, remove, create, {Kind: "get", Status: 200, Generation: 4}}},
		{"re-created collection has an old record", "name", "not_linearizable_name", sequence{create, upsertByName, remove, create, {Kind: "get", Status: 200, Generation: 4, Versions: []int64{2}}}},
		{"write to a deleted collection", "name", "not_linearizable_name", sequence{create, remove, upsertByName}},
		{"504 deletion follows a later write", "name", "not_linearizable_name", sequence{create, buildWrite("delete_collection", 504), upsertByName, {Kind: "lookup", Status: 404}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			summary := checkSequence(test.workload, test.operations)
			if _, isFound := summary.Violations[test.expectedViolation]; !isFound && (test.expectedViolation != "" || summary.ViolationCount > 0) {
				t.Errorf("violations=%v, expected %q", slices.Sorted(maps.Keys(summary.Violations)), test.expectedViolation)
			}
		})
	}
}

func TestLongestGapIncludesAnOutageAtTheEnd(t *testing.T) {
	refused := buildWrite("delete", 503, Row{})
	if gap := checkSequence("group", []Operation{buildWrite("delete", 200, Row{}), refused, refused, refused}).Writes.LongestGapSeconds; gap != 3 {
		t.Errorf("longest write gap=%v s, expected 3", gap)
	}
}
