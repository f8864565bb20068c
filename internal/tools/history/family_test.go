package history

import (
	"testing"
	"time"
)

func TestFamilyModelRefusesLostIncrementsAndWrongExpiry(t *testing.T) {
	now := time.Now()
	for _, testCase := range []struct {
		name    string
		isValid bool
		counter uint32
		ids     []string
	}{
		{"before the expiry", true, 3, []string{counterID, "due", "future"}},
		{"after the expiry and an unacknowledged increment", true, 4, []string{counterID, "future"}},
		{"lost increment", false, 2, []string{counterID, "future"}},
		{"repeated increment", false, 5, []string{counterID, "future"}},
		{"lost counter", false, 3, []string{"future"}},
		{"early expiry", false, 3, []string{counterID}},
		{"returned record", false, 3, []string{counterID, "future", "expired"}},
	} {
		model := familyModel{minCounter: 3, maxCounter: 4, expiring: map[string]*expiringRecord{
			"expired": {now, true}, "due": {now, false}, "future": {now.Add(time.Minute), false},
		}}
		answer := familyAnswer{IDs: testCase.ids, Metadatas: make([]rowMetadata, len(testCase.ids))}
		for index, id := range testCase.ids {
			if expected := model.expiring[id]; expected != nil {
				answer.Metadatas[index].ExpiresAt = float64(expected.expiryTime.Unix())
			}
		}
		answer.Metadatas[0].Counter = testCase.counter
		if err := model.checkAnswer(&answer, now); (err == nil) != testCase.isValid {
			t.Errorf("%s: expected valid=%t, got %v", testCase.name, testCase.isValid, err)
		}
	}
}

func TestFamilyModelRefusesAnotherExpiryTime(t *testing.T) {
	model := familyModel{expiring: map[string]*expiringRecord{"a": {expiryTime: time.Unix(100, 0)}}}
	answer := familyAnswer{IDs: []string{counterID, "a"}, Metadatas: []rowMetadata{{}, {ExpiresAt: 99}}}
	if model.checkAnswer(&answer, time.Unix(1, 0)) == nil {
		t.Error("the model accepted expires_at=99, expected 100")
	}
}
