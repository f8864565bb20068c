package main

import (
	"testing"
	"time"
)

func TestFeedCopyClassifiesPages(t *testing.T) {
	for _, test := range []struct {
		ids, deletedIDs               []string
		nextCursor, expectedViolation string
	}{
		{[]string{"a"}, []string{"b"}, "next", ""},
		{[]string{"a"}, []string{"a"}, "next", "invalid_feed_page"},
		{[]string{"a"}, []string{"b", "c"}, "next", "invalid_feed_page"},
		{nil, nil, "", "invalid_feed_page"},
	} {
		consumer, o := feedCopy[string]{}, &Operation{Limit: 2}
		consumer.applyPage(o, feedPage{DeletedIDs: test.deletedIDs, NextCursor: test.nextCursor}, test.ids, test.ids)
		if o.Violation != test.expectedViolation {
			t.Errorf("%+v: violation=%q", test, o.Violation)
		}
	}
}

func TestFeedCopyPermits410OnlyBeyondTheCursorAge(t *testing.T) {
	for end, expectedViolation := range map[int64]string{14e9: "early_cursor_expiry", 16e9: ""} {
		consumer, o := feedCopy[string]{cursor: "old", currentTime: 5e9}, &Operation{Status: 410, Start: end, End: end}
		if consumer.resetAfterFailure(o, 10*time.Second); o.Violation != expectedViolation || consumer.cursor != "" {
			t.Errorf("end=%d: violation=%q cursor=%q", end, o.Violation, consumer.cursor)
		}
	}
}

func TestLaneCopyMustEqualTheState(t *testing.T) {
	state := &laneState{chunks: []*[chunkLength]laneRecord{{{vector: 7}}}, rowCount: 1}
	createRow := func(laneIndex, index int, vector int32) laneCopyRow {
		return laneCopyRow{laneRow{index, laneRecord{vector: vector}}, laneIndex}
	}
	for name, records := range map[string]map[string]laneCopyRow{
		"equal":   {"0-0": createRow(0, 0, 7), "1-1": createRow(1, 1, 3)},
		"missing": {},
		"stale":   {"0-0": createRow(0, 0, 6)},
		"deleted": {"0-0": createRow(0, 0, 7), "0-1": createRow(0, 1, 3)},
	} {
		if mismatch := compareLaneCopy(state, 0, records); (mismatch == "") != (name == "equal") {
			t.Errorf("%s: mismatch=%q", name, mismatch)
		}
	}
}
