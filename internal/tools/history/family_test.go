package history

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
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

// The clients can stop between any two steps, and the audit then reads the collection.
func TestFamilyAcceptsExactlyTheAppliedAddAfterEachStep(t *testing.T) {
	firstTime, secondTime := time.Unix(100, 0), time.Unix(3700, 0)
	var storedTime atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/add") {
			storedTime.Store(secondTime.Unix())
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	for stepCount := 0; ; stepCount++ {
		storedTime.Store(firstTime.Unix())
		f := family{Recorder: NewRecorder(Config{Endpoints: []string{server.URL}}), random: rand.New(rand.NewPCG(1, 1))}
		f.model.expiring = map[string]*expiringRecord{"a": {expiryTime: firstTime}}
		f.planExpiringAdd("a", secondTime)
		for range stepCount {
			if f.pendingSteps[0]() {
				f.pendingSteps = f.pendingSteps[1:]
			}
		}
		checkTime := func(unixSeconds int64) error {
			answer := familyAnswer{IDs: []string{counterID, "a"}, Metadatas: []rowMetadata{{}, {ExpiresAt: float64(unixSeconds)}}}
			return f.model.checkAnswer(&answer, time.Unix(1, 0))
		}
		if err := checkTime(storedTime.Load()); err != nil {
			t.Errorf("step_count=%d: %v", stepCount, err)
		}
		if checkTime(secondTime.Unix()+1) == nil || storedTime.Load() == secondTime.Unix() && checkTime(firstTime.Unix()) == nil {
			t.Errorf("step_count=%d: the model accepted a time other than expires_at=%d", stepCount, storedTime.Load())
		}
		if len(f.pendingSteps) == 0 {
			return
		}
	}
}
