package main

import "testing"

func TestSettlementRejectsContradictoryAnswers(t *testing.T) {
	type answer struct {
		kind   string
		status int
		body   string
	}
	applied, canceled := answer{"delete", 200, `{"deleted":1}`}, answer{"cancel", 200, `{"applied":false}`}
	for _, test := range []struct {
		name, expectedViolation string
		first, second           answer
	}{
		{"repetition", "", applied, applied},
		{"success after 504", "", answer{"delete", 504, ""}, applied},
		{"refusal after a cancellation", "", canceled, answer{"delete", 409, ""}},
		{"cancellation reports the write", "", applied, answer{"cancel", 200, `{"applied":true}`}},
		{"repetition has another body", "keyed_response", applied, answer{"delete", 200, `{"deleted":0}`}},
		{"success after a cancellation", "keyed_outcome", canceled, applied},
		{"success after 412", "keyed_outcome", answer{"delete", 412, ""}, applied},
		{"cancellation omits the write", "keyed_outcome", applied, canceled},
	} {
		t.Run(test.name, func(t *testing.T) {
			var state settlement
			state.addAnswer(&Operation{Kind: test.first.kind, Status: test.first.status, End: 1}, []byte(test.first.body))
			second := &Operation{Kind: test.second.kind, Status: test.second.status, End: 2}
			state.addAnswer(second, []byte(test.second.body))
			if second.Violation != test.expectedViolation {
				t.Errorf("violation=%q, expected %q", second.Violation, test.expectedViolation)
			}
		})
	}
}
