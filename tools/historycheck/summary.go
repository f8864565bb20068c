package main

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// responseDeadline is the documented request timeout of 10 s, plus 1 s for transfer and scheduling.
const responseDeadline = 11 * time.Second

type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

type Recall struct {
	Mean            float64 `json:"mean"`
	QueryCount      int     `json:"query_count"`
	MaximumRowCount int     `json:"maximum_row_count"`
}

// Gap is the longest time between two successes on one collection.
type Gap struct {
	Seconds   float64 `json:"seconds"`
	StartUnix float64 `json:"start_unix"`
}

// Traffic describes either all writes or all reads of the load phase.
type Traffic struct {
	StatusCounts      map[string]int     `json:"status_counts"`
	LatencyMillis     map[string]float64 `json:"success_latency_ms"`
	LateResponseCount int                `json:"late_response_count"`
	LongestGapSeconds float64            `json:"longest_gap_s"`
	Gaps              map[string]Gap     `json:"longest_gap_by_collection"`
}

type Summary struct {
	OperationCount  int                  `json:"operation_count"`
	SuccessCounts   map[string]int       `json:"success_counts"`
	KeyCount        int                  `json:"key_count"`
	ReducedKeyCount int                  `json:"reduced_key_count"`
	Writes          Traffic              `json:"writes"`
	Reads           Traffic              `json:"reads"`
	Recall          map[string]Recall    `json:"recall_at_10"`
	ViolationCount  int                  `json:"violation_count"`
	Violations      map[string]Violation `json:"violations"`
}

// summarizeHistory requires operations to be sorted by End.
func summarizeHistory(header Header, operations []*Operation) *Summary {
	successCounts := map[string]int{}
	for _, o := range operations {
		if o.isSuccess() {
			successCounts[o.Workload+"/"+o.Kind]++
		}
	}
	return &Summary{
		SuccessCounts:  successCounts,
		OperationCount: len(operations), Writes: summarizeTraffic(header, operations, true), Reads: summarizeTraffic(header, operations, false),
		Recall: map[string]Recall{}, Violations: map[string]Violation{},
	}
}

func formatStatus(status int) string {
	switch status {
	case statusNoResponse:
		return "no_response"
	case statusNotSent:
		return "not_sent"
	}
	return strconv.Itoa(status)
}

func summarizeTraffic(header Header, operations []*Operation, isWrite bool) Traffic {
	traffic := Traffic{StatusCounts: map[string]int{}, LatencyMillis: map[string]float64{}, Gaps: map[string]Gap{}}
	loadStart, loadEnd := int64(math.MaxInt64), int64(0)
	for _, o := range operations {
		if !o.IsAudit {
			loadStart, loadEnd = min(loadStart, o.Start), max(loadEnd, o.Start)
		}
	}
	lastSuccessTimes := map[string]int64{}
	recordSuccess := func(collection string, endTime int64) {
		startTime := max(loadStart, lastSuccessTimes[collection])
		if seconds := math.Round(float64(endTime-startTime)/1e6) / 1e3; seconds > traffic.Gaps[collection].Seconds {
			traffic.Gaps[collection] = Gap{seconds, float64((header.StartUnixNanos+startTime)/1e6) / 1e3}
			traffic.LongestGapSeconds = max(traffic.LongestGapSeconds, seconds)
		}
		lastSuccessTimes[collection] = endTime
	}
	var latencies []int64
	for _, o := range operations {
		if o.IsAudit || o.isWrite() != isWrite {
			continue
		}
		traffic.StatusCounts[formatStatus(o.Status)]++
		if o.Status > 0 && !o.IsKeyed && o.End-o.Start > int64(responseDeadline) {
			traffic.LateResponseCount++
		}
		if o.isSuccess() && o.Workload != "name" && o.Workload != "key" && o.Workload != "catalog" {
			latencies = append(latencies, o.End-o.Start)
			recordSuccess(o.Collection, o.End)
		}
	}
	// An outage that lasts until the end of the load is a gap too.
	for collection := range header.Spaces {
		recordSuccess(collection, loadEnd)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1} {
			traffic.LatencyMillis[name] = math.Round(float64(latencies[int(quantile*float64(len(latencies)-1))])/1e5) / 10
		}
	}
	return traffic
}
