package accounting

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

func TestRouteReportHasTheLatenciesOfOneTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorders [2]Recorder
		target := collection.Reference{Tenant: "acme", Database: "main", ID: collection.ID{1}}
		for range 49 {
			recorders[0].RecordRequest(target, Cost{Route: "query", Duration: 2 * time.Millisecond})
			recorders[1].RecordRequest(target, Cost{Route: "query", Duration: 2 * time.Millisecond})
		}
		time.Sleep(periodSeconds * time.Second)
		for range 2 {
			recorders[1].RecordRequest(target, Cost{Route: "query", Duration: 200 * time.Millisecond})
		}
		recorders[0].RecordRequest(target, Cost{Route: "add", Duration: 11 * time.Second})
		recorders[0].RecordForwardedWork(target, time.Second)
		recorders[0].RecordRequest(collection.Reference{Tenant: "other", ID: collection.ID{2}}, Cost{Route: "query"})

		report := RouteReport{Rows: append(recorders[0].CreateRouteReport("acme").Rows, recorders[1].CreateRouteReport("acme").Rows...)}
		rows := report.SelectTop(MaxRowCount, ByRequests).Rows
		if len(rows) != 2 || rows[0].Route != "query" || rows[0].RequestCount != 100 || rows[1].Route != "add" {
			t.Fatalf("rows=%+v, expected 100 queries and one add", rows)
		}
		if p50, p99 := *rows[0].Latencies.FindBound(0.5), *rows[0].Latencies.FindBound(0.99); p50 != 0.0025 || p99 != 0.25 {
			t.Errorf("p50=%g p99=%g, expected 0.0025 and 0.25", p50, p99)
		}
		if bound := rows[1].Latencies.FindBound(0.5); bound != nil {
			t.Errorf("bound=%g for a request of 11 s, expected nil", *bound)
		}
		if rows := report.SelectTop(1, ByLatency).Rows; len(rows) != 1 || rows[0].Route != "add" {
			t.Errorf("rows=%+v by latency, expected only the add", rows)
		}
	})
}
