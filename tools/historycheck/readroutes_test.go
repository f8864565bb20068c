package main

import "testing"

func TestScanMayRepeatOnlyARecordThatWasAddedAgain(t *testing.T) {
	for kind, expectedCount := range map[string]int{"delete": 0, "upsert": 1} {
		operations := []*Operation{
			{ID: 1, Kind: "upsert", Start: 1, End: 2},
			{ID: 2, Kind: kind, Start: 4, End: 5},
			{ID: 3, Kind: "upsert", Start: 6, End: 7},
			{ID: 4, Kind: "scan", Key: -1, Start: 3, End: 8, Counts: map[int]int{0: blockSize}, RepeatedKeys: []int{0}},
		}
		for _, o := range operations {
			o.Workload, o.Status = "block", 200
		}
		if summary := checkHistory(Header{}, operations); summary.ViolationCount != expectedCount {
			t.Errorf("kind=%s: violations=%v, expected %d", kind, summary.Violations, expectedCount)
		}
	}
}
