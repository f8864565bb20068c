package gateway

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

func TestStatisticsDescribeRecentRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{}
		g.metrics = newMetrics(g)
		for index := range 300 {
			g.metrics.durations.WithLabelValues("query").Observe(0.002)
			if index%50 == 0 {
				g.metrics.durations.WithLabelValues("get").Observe(0.2)
			}
		}
		for _, expected := range []map[string]float64{
			{"reads_per_second": 10.2, "read_p50_seconds": 0.0025, "read_p99_seconds": 0.25, "writes_per_second": 0},
			{"reads_per_second": 0, "writes_per_second": 0},
		} {
			time.Sleep(statisticsPeriod)
			if statistics := g.GetStatistics(); !maps.Equal(statistics, expected) {
				t.Errorf("statistics=%v, expected %v", statistics, expected)
			}
		}
	})
}
