package main

import "testing"

func TestExpiringRecordClassifiesReads(t *testing.T) {
	for _, test := range []struct {
		start, end           int64
		wasAbsent, isPresent bool
		expectedViolation    string
	}{
		{4e9, 6e9, false, false, ""},
		{7e9, 9e9, false, true, ""},
		{3e9, 4e9, false, false, "early_expiry"},
		{8e9, 9e9, false, true, "late_expiry"},
		{6e9, 7e9, true, true, "expired_record_returned"},
	} {
		record, o := expiringRecord{expiryTime: 5e9, wasAbsent: test.wasAbsent}, &Operation{Start: test.start, End: test.end}
		if record.observePresence(o, test.isPresent); o.Violation != test.expectedViolation {
			t.Errorf("%+v: violation=%q", test, o.Violation)
		}
	}
}

func TestRewrittenRecordShowsOnlyTheLaterWrite(t *testing.T) {
	for _, test := range []struct {
		kind              string
		metadatas         []object
		expectedViolation string
	}{
		{"add", []object{{}}, ""},
		{"update", nil, ""},
		{"", nil, ""},
		{"upsert", nil, "lost_write_of_expired_id"},
		{"update", []object{nil}, "expired_record_returned"},
		{"", []object{{expiryKey: 1}}, "late_expiry"},
	} {
		o := &Operation{}
		if checkRewrittenRecord(o, test.kind, test.metadatas); o.Violation != test.expectedViolation {
			t.Errorf("%+v: violation=%q", test, o.Violation)
		}
	}
}
