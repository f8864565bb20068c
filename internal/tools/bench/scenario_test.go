package bench

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestParseScenario(t *testing.T) {
	for _, name := range ListScenarios() {
		if _, err := ParseScenario(name); err != nil {
			t.Errorf("scenario=%s: %v", name, err)
		}
	}
	for text, expected := range map[string]string{
		"overlod":            "or one of",
		"-1:end":             "SECOND:ACTION",
		"5:kill=1":           "must end with",
		"0:end":              "after second 0",
		"5:kill=1,4:end":     "out of order",
		"5:end,6:end":        "out of order",
		"5:kill,6:end":       "not a server's index",
		"5:load=NaN,6:end":   "not a multiple",
		"5:load=-1,6:end":    "not a multiple",
		"5:shutdown=1,6:end": "unknown action",
	} {
		if _, err := ParseScenario(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("scenario=%s: error=%v, expected %q", text, err, expected)
		}
	}
	scenario, _ := ParseScenario("successor")
	if indexes := scenario.ListServerIndexes(3); !slices.Equal(indexes, []int{0, 1, 2, 4}) {
		t.Errorf("server_indexes=%v, expected the founders and the successor", indexes)
	}
}

func TestRequestsCountForTheSecondInWhichTheyWereScheduled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		r := newRecorder(startTime)
		r.recordLatency(startTime.Add(-time.Millisecond), nil, seriesQuery)
		r.recordLatency(startTime, nil, seriesQuery)
		r.recordLatency(startTime, nil, seriesHotQuery)
		r.recordLatency(startTime, &statusError{status: http.StatusTooManyRequests}, seriesWrite)
		r.recordLatency(startTime, errors.New("connection reset"), seriesWrite)
		time.Sleep(1500 * time.Millisecond)
		r.recordLatency(startTime, nil, seriesQuery)
		r.recordLatency(time.Now(), nil, seriesQuery)

		period := r.summarizePeriod(0, 2)
		rates := [...]float64{period.OfferedRate, period.GoodputRate, period.RefusalRate, period.FailureRate}
		if expected := [...]float64{2.5, 1, 0.5, 0.5}; rates != expected || period.RecoverySeconds != 1 {
			t.Errorf("rates=%v recovery_seconds=%d, expected %v and 1", rates, period.RecoverySeconds, expected)
		}
		if p99 := period.Latency.getP99(seriesAnswered); p99 < 1500 || p99 > 1520 {
			t.Errorf("answered_p99=%g ms, expected that of the late query", p99)
		}
		if intervals := r.summarizeIntervals(2, 1); intervals[0].meetsLatencyTarget() || !intervals[1].meetsLatencyTarget() {
			t.Error("expected only the second interval to meet the latency target")
		}
	})
}

func TestCapacityIsTheHighestRateThatMeetsTheTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &runner{options: &Options{Rate: 2}, recorder: newRecorder(time.Now()), report: &Report{}}
		go func() {
			for index, latency := range []time.Duration{0, time.Second, 0, time.Second, time.Second} {
				r.recorder.sleepUntilSecond(t.Context(), index*capacityPhaseSeconds+2)
				r.recorder.recordLatency(time.Now().Add(-latency), nil, seriesQuery)
			}
		}()
		run := &scenarioRun{runner: r}
		run.searchCapacity(t.Context())
		run.reportPhases()
		if len(r.report.Phases) != 5 || r.report.CapacityRate < 2.64 || r.report.CapacityRate > 2.65 {
			t.Errorf("phase_count=%d capacity_rate=%g, expected 5 and 2.645", len(r.report.Phases), r.report.CapacityRate)
		}
	})
}

func FuzzParseScenario(f *testing.F) {
	for _, events := range namedScenarios {
		f.Add(events)
	}
	f.Add("1:kill=-1,2:end")
	f.Fuzz(func(t *testing.T, text string) {
		scenario, err := ParseScenario(text)
		if err != nil {
			return
		}
		second := 0
		for index, parsed := range scenario.events {
			isLoadValid, isLast := parsed.load >= 0 && parsed.load <= maxLoad, index == len(scenario.events)-1
			if parsed.second < second || !isLoadValid || parsed.serverIndex < 0 || (parsed.action == actionEnd) != isLast {
				t.Errorf("event=%+v was accepted after second=%d", parsed, second)
			}
			second = parsed.second
		}
	})
}
