package bench

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/stages"
)

func TestStagesOfMergedReportsSeparateTheSlowestRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const millisecond = time.Millisecond
		merged := &Report{Latency: seriesSet{}}
		// The second generator has all slow requests, which are 1% of both.
		for _, slowCount := range []int{0, 20} {
			r := newRecorder(time.Now().Add(-time.Minute))
			for index := range 1000 {
				latency, durations := 10*millisecond, stages.Durations{stages.Log: 6 * millisecond, stages.Compute: millisecond}
				if index < slowCount {
					latency, durations = 200*millisecond, stages.Durations{20 * millisecond, 10 * millisecond, 150 * millisecond, 5 * millisecond}
				}
				r.recordRequest(time.Now().Add(-latency), &durations, nil, seriesQuery)
			}
			r.recordLatency(time.Now(), errors.New("connection reset"), seriesQuery)
			r.recordLatency(time.Now(), nil, seriesLookup)
			encoded, err := json.Marshal(&Report{Latency: r.total, Intervals: r.summarizeIntervals(60, 60)})
			var decoded Report
			if err = errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil || strings.Count(string(encoded), `"slowest_1_percent"`) != 2 {
				t.Fatalf("error=%v, expected the stages of queries in the total and in the interval of %s", err, encoded)
			}
			merged.MergeReport(&decoded)
		}
		var text strings.Builder
		merged.writeStages(&text)
		const expected = "query, typical\t10.0\t0.0\t6.0\t0.0\t1.0\t3.0\nquery, slowest 1%\t200.0\t20.0\t10.0\t150.0\t5.0\t15.0\n"
		if !strings.HasSuffix(text.String(), "client\n"+expected) {
			t.Errorf("text=%q, expected the rows %q", text.String(), expected)
		}
		if means := merged.Latency[seriesQuery].stages.computeMeans(0.98, 1); math.Abs(means.Load-75) > 1e-6 {
			t.Errorf("load_ms=%g in the slowest 2%%, expected 75", means.Load)
		}
	})
}
