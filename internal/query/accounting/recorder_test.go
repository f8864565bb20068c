package accounting

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

func createTarget(tenantName string) collection.Reference {
	return collection.Reference{Tenant: tenantName, Database: "main", ID: collection.ID{1}}
}

func createTargets(count int) (targets []collection.Reference) {
	for index := range count {
		targets = append(targets, createTarget(fmt.Sprintf("tenant-%05d", index)))
	}
	return targets
}

func TestEachRankingFindsItsTenantAmong40000(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nodes [2]Recorder
		targets := createTargets(40_000)
		for index := range 1_000_000 {
			node := &nodes[index/1000%2]
			node.RecordRequest(targets[index%len(targets)], Cost{Duration: 5 * time.Millisecond})
			if index%20 == 0 {
				node.RecordRequest(createTarget("requests"), Cost{Duration: 50 * time.Millisecond})
			}
			if index%1000 == 0 {
				node.RecordRequest(createTarget("cpu"), Cost{Duration: 20 * time.Millisecond, CPUTime: 10 * time.Millisecond})
				node.RecordRequest(createTarget("latency"), Cost{Duration: time.Second})
				node.RecordRequest(createTarget("refusals"), Cost{IsRefused: true})
			}
		}
		first, second := nodes[0].CreateReport(), nodes[1].CreateReport()
		combined := Report{Tenants: append(first.Tenants, second.Tenants...), Collections: append(first.Collections, second.Collections...)}
		// The tolerance of 15% is over eight standard deviations of the sampled count.
		for ranking, expected := range map[Ranking]int64{ByCPU: int64(10 * time.Second), ByLatency: int64(1000 * time.Second), ByRefusals: 1000, ByRequests: 50_000} {
			top := combined.SelectTop(1, ranking)
			for _, row := range []Row{top.Tenants[0], top.Collections[0]} {
				if value := row.getValue(ranking); row.Tenant != string(ranking) || value < expected*85/100 || value > expected*115/100 {
					t.Errorf("ranking=%s: row=%+v, expected value=%d", ranking, row, expected)
				}
			}
		}
		if entryCount := len(nodes[0].tenants.collectRows()); entryCount > setCount*entriesPerSet {
			t.Errorf("entry_count=%d, expected at most %d", entryCount, setCount*entriesPerSet)
		}
		index := 0
		if allocationCount := testing.AllocsPerRun(1000, func() {
			index++
			nodes[0].RecordRequest(targets[index], Cost{IsRefused: true})
		}); allocationCount > 0 {
			t.Errorf("allocation_count=%v for a replacement, expected 0", allocationCount)
		}
	})
}

func TestLowRequestRateIsCountedExactly(t *testing.T) {
	var recorder Recorder
	for range 7 {
		recorder.RecordRequest(createTarget("acme"), Cost{})
	}
	if rows := recorder.CreateReport().Tenants; len(rows) != 1 || rows[0].RequestCount != 7 {
		t.Errorf("rows=%+v, expected request_count=7", rows)
	}
}

func TestReportCoversTwoPeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		for _, expected := range []time.Duration{time.Second, 2 * time.Second, 2 * time.Second} {
			recorder.RecordForwardedWork(createTarget("acme"), time.Second)
			if rows := recorder.CreateReport().Tenants; len(rows) != 1 || rows[0].Totals != (Totals{CPUTime: expected}) {
				t.Errorf("rows=%+v, expected cpu_time=%v and no request", rows, expected)
			}
			time.Sleep(periodSeconds * time.Second)
		}
		time.Sleep(periodSeconds * time.Second)
		if rows := recorder.CreateReport().Tenants; len(rows) > 0 {
			t.Errorf("rows=%+v after two idle periods, expected none", rows)
		}
	})
}

func BenchmarkRecordRequest(b *testing.B) {
	for _, tenantCount := range []int{1, 40_000} {
		for _, duration := range []time.Duration{time.Millisecond, slowDuration} {
			b.Run(fmt.Sprintf("tenants=%d/duration=%v", tenantCount, duration), func(b *testing.B) {
				recorder, targets := new(Recorder), createTargets(tenantCount)
				b.ReportAllocs()
				for b.Loop() {
					recorder.RecordRequest(targets[rand.IntN(tenantCount)], Cost{Duration: duration})
				}
			})
		}
	}
}
