package history

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// createRefusedRecorder returns the recorder of a server that answers status if a path contains route, and otherwise 200.
func createRefusedRecorder(t *testing.T, config Config, route string, status int) *Recorder {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, route) {
			writer.WriteHeader(status)
		}
		_, _ = writer.Write([]byte(`{"issue_time": "1"}`))
	}))
	t.Cleanup(server.Close)
	config.Endpoints = []string{server.URL}
	return NewRecorder(config)
}

func TestRefusalIsAcceptedOnlyOnItsRoutes(t *testing.T) {
	for _, testCase := range []struct {
		route                    string
		status                   int
		isFinalized, isPermitted bool
	}{
		{"/conditional/commit", http.StatusPreconditionFailed, true, true},
		{"/conditional/commit", http.StatusGone, false, false},
		{"/changes", http.StatusGone, true, true},
		{"/changes", http.StatusPreconditionFailed, false, false},
		{"/patch", http.StatusPreconditionFailed, false, false},
		{"/patch", http.StatusNotImplemented, false, true},
		{"/patch", http.StatusNotImplemented, true, false},
	} {
		recorder := createRefusedRecorder(t, Config{IsFinalized: testCase.isFinalized}, testCase.route, testCase.status)
		_, err := recorder.sendRequest(recorder.config.Endpoints[0], http.MethodPost, testCase.route, nil, nil)
		if errors.Is(err, errMalformedAnswer) == testCase.isPermitted {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestExpiryBeforeItsAgeIsAViolation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	runPlan := func(plan func(*family)) func(*Recorder) {
		return func(recorder *Recorder) {
			f := &family{Recorder: recorder, random: random, id: "id", name: "name"}
			plan(f)
			for _, step := range f.pendingSteps {
				step()
			}
		}
	}
	for _, testCase := range []struct {
		route        string
		status       int
		sendRequests func(*Recorder)
	}{
		{"/restore", http.StatusNotFound, runPlan((*family).planRestore)},
		{"/patch", http.StatusPreconditionFailed, runPlan((*family).planIncrement)},
		{"/changes", http.StatusGone, func(recorder *Recorder) {
			(&feedConsumer{Recorder: recorder, collection: &incarnation{}, completeTime: time.Now()}).readPage(random)
		}},
	} {
		for age, expectedCount := range map[time.Duration]int{0: 0, 24 * time.Hour: 1} {
			recorder := createRefusedRecorder(t, Config{RecycleAge: age, IdempotencyAge: age, CursorAge: age}, testCase.route, testCase.status)
			if testCase.sendRequests(recorder); recorder.result.ViolationCount != expectedCount {
				t.Errorf("route=%s age=%s: violations=%v, expected %d", testCase.route, age, recorder.result.Violations, expectedCount)
			}
		}
	}
}
