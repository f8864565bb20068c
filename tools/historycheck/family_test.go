package main

import (
	"slices"
	"testing"
)

func TestCheckerClassifiesFamilyHistories(t *testing.T) {
	type sequence = []Operation
	buildRequest := func(kind string, status int, id int64, nameIndex int, returned ...Row) Operation {
		return Operation{Kind: kind, Status: status, Generation: id, Sent: []Row{{Index: nameIndex}, {}}, Returned: returned}
	}
	buildRead := func(id int64, versions ...int64) Operation {
		return Operation{Kind: "get", Status: 200, Generation: id, Versions: versions}
	}
	// Each history starts with collection 1, which has name 0 and record version 2.
	upsert, drop := buildRequest("upsert", 200, 1, 0), buildRequest("drop", 200, 0, 0)
	prefix := sequence{buildRequest("create", 200, 0, 0, Row{Vector: 1}), upsert}
	first, second := Row{Vector: 1}, Row{Index: 1, Vector: 2}
	fork, restore := buildRequest("fork", 200, 1, 1, second), buildRequest("restore", 200, 1, 1, second)
	swap, listBoth := buildRequest("swap", 200, 0, 1), buildRequest("list", 200, 0, 0, first, second)
	listSwapped := buildRequest("list", 200, 0, 0, Row{Vector: 2}, Row{Index: 1, Vector: 1})
	listBin, failedRestore := buildRequest("list_bin", 200, 0, 0, first), buildRequest("restore", 404, 1, 1)
	for _, test := range []struct {
		name       string
		isValid    bool
		operations sequence
	}{
		{"independent fork", true, sequence{fork, upsert, buildRead(2, 2), buildRead(1, 4)}},
		{"empty fork", false, sequence{fork, buildRead(2)}},
		{"fork has a later write", false, sequence{fork, upsert, buildRead(2, 4)}},
		{"fork with 504 exists", true, sequence{buildRequest("fork", 504, 1, 1), listBoth, buildRead(2, 2)}},
		{"fork with 504 has a later write", false, sequence{buildRequest("fork", 504, 1, 1), upsert, listBoth, buildRead(2, 4)}},
		{"fork with 503 exists", false, sequence{buildRequest("fork", 503, 1, 1), listBoth}},
		{"fork of a deleted collection", false, sequence{drop, fork}},
		{"swap", true, sequence{fork, swap, listSwapped}},
		{"lost swap", false, sequence{fork, swap, listBoth}},
		{"restore", true, sequence{drop, listBin, restore, buildRead(2, 2), failedRestore}},
		{"restore loses a write", false, sequence{upsert, drop, restore, buildRead(2, 2)}},
		{"restore returns the old ID", false, sequence{drop, buildRequest("restore", 200, 1, 0, first)}},
		{"old ID is readable", false, sequence{drop, restore, buildRead(1, 2)}},
		{"restore keeps the entry", false, sequence{drop, restore, listBin}},
		{"restore after a purge", false, sequence{drop, buildRequest("purge", 200, 1, 0), restore}},
		{"restore after a permanent deletion", false, sequence{buildRequest("drop_permanently", 200, 0, 0), restore}},
		{"expiry", true, sequence{drop, listBin, listBin, listBin, failedRestore}},
		{"early expiry", false, sequence{drop, failedRestore}},
	} {
		t.Run(test.name, func(t *testing.T) {
			summary := checkSequence("family", slices.Concat(prefix, test.operations))
			_, isRejected := summary.Violations["not_linearizable_family"]
			if isRejected == test.isValid || (test.isValid && summary.ViolationCount > 0) {
				t.Errorf("violations=%v, expected is_valid=%t", summary.Violations, test.isValid)
			}
		})
	}
}
