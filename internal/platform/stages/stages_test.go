package stages

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// testSpan has its times in milliseconds.
type testSpan struct {
	stage      Stage
	start, end time.Duration
	reported   Durations
}

func convertMilliseconds(durations Durations) Durations {
	for stage := range durations {
		durations[stage] *= time.Millisecond
	}
	return durations
}

func TestEachInstantCountsForOneStage(t *testing.T) {
	const total = 100 * time.Millisecond
	for name, test := range map[string]struct {
		spans    []testSpan
		expected Durations
	}{
		"no wait":           {nil, Durations{Compute: 100}},
		"consecutive waits": {[]testSpan{{Queue, 0, 10, Durations{}}, {Log, 10, 30, Durations{}}, {Load, 40, 70, Durations{}}}, Durations{10, 20, 30, 40}},
		"parallel loads":    {[]testSpan{{Load, 0, 20, Durations{}}, {Load, 0, 60, Durations{}}}, Durations{Load: 60, Compute: 40}},
		"precedence":        {[]testSpan{{Queue, 0, 90, Durations{}}, {Log, 0, 50, Durations{}}, {Load, 0, 20, Durations{}}}, Durations{40, 30, 20, 10}},
		"an upload":         {[]testSpan{{Network, 0, 90, Durations{}}}, Durations{Compute: 10}},
		"a forwarded read":  {[]testSpan{{Delegated, 0, 90, Durations{1, 20, 30, 9}}}, Durations{1, 20, 30, 19}},
		"a failed call":     {[]testSpan{{Delegated, 0, 10, Durations{Log: 10}}, {Delegated, 20, 90, Durations{}}}, Durations{Log: 10, Compute: 20}},
		"the slowest call": {
			[]testSpan{{Delegated, 0, 30, Durations{Log: 30}}, {Delegated, 0, 80, Durations{Load: 75}}}, Durations{Load: 75, Compute: 20},
		},
		"a canceled call after the answer of its hedge": {
			[]testSpan{{Delegated, 0, 91, Durations{}}, {Delegated, 80, 90, Durations{Log: 8}}}, Durations{Log: 8, Compute: 9},
		},
		"a call beside a local wait": {
			[]testSpan{{Log, 0, 50, Durations{}}, {Delegated, 0, 100, Durations{Load: 60, Compute: 40}}}, Durations{0, 50, 30, 20},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var timer Timer
			ctx := context.WithoutCancel(timer.AttachTo(t.Context(), time.Now()))
			var branches sync.WaitGroup
			for _, wait := range test.spans {
				branches.Go(func() {
					time.Sleep(wait.start * time.Millisecond)
					span := BeginSpan(ctx, wait.stage)
					time.Sleep((wait.end - wait.start) * time.Millisecond)
					span.EndWithStages(convertMilliseconds(wait.reported))
				})
			}
			time.Sleep(total)
			branches.Wait()
			if elapsed, durations := timer.Measure(); elapsed != total || durations != convertMilliseconds(test.expected) {
				t.Errorf("%s: total=%v durations=%v, expected %v and %v", name, elapsed, durations, total, convertMilliseconds(test.expected))
			}
		})
	}
}

func TestServerTimingHasMillisecondsWithinItsTotal(t *testing.T) {
	const expected = "total;dur=4.101, queue;dur=0.2, log;dur=1.301, load;dur=0, compute;dur=2.599"
	text := string(AppendServerTiming(nil, 4_100_001, Durations{200_000, 1_301_001, 0, 2_599_000}))
	durations, isFound := ParseServerTiming(text)
	if text != expected || !isFound || durations != (Durations{200_000, 1_301_000, 0, 2_599_000}) {
		t.Errorf("text=%q durations=%v is_found=%t, expected %q", text, durations, isFound, expected)
	}
	if _, isFound := ParseServerTiming("total;dur=1, log;dur=1"); isFound {
		t.Error("is_found=true without three of the stages")
	}
}
