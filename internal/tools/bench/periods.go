package bench

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	// latencyTarget is the latency within which an answer counts as goodput, and the query p99 that defines capacity.
	latencyTarget = 50 * time.Millisecond
	// A second is degraded if less than minGoodputShare of its requests are answered within latencyTarget.
	minGoodputShare = 0.9
	// seriesAnswered has the successful requests of all kinds.
	seriesAnswered = "answered"
)

// Period describes the queries, writes and lookups of the agents traffic that were scheduled in a range of seconds.
// Unlike in a TimelinePoint, a late answer counts for the time of its request.
type Period struct {
	// Name lists the events that start a phase. An interval has none.
	Name        string `json:"name,omitempty"`
	StartSecond int    `json:"start_second"`
	EndSecond   int    `json:"end_second"`
	// The rates are requests per second. A refusal is a 429 or 503, and a failure is any other error.
	OfferedRate float64 `json:"offered_per_second"`
	GoodputRate float64 `json:"goodput_per_second"`
	RefusalRate float64 `json:"refused_per_second"`
	FailureRate float64 `json:"failed_per_second"`
	// RecoverySeconds is the time from StartSecond to the end of the period's last degraded second.
	RecoverySeconds int       `json:"recovery_seconds"`
	Latency         seriesSet `json:"latency"`
	// Nodes holds, by node and metric, the mean of a gauge or the rate of a counter.
	Nodes map[string]map[string]float64 `json:"nodes,omitempty"`
}

func newPeriod(startSecond, endSecond int) *Period {
	return &Period{
		StartSecond: startSecond, EndSecond: endSecond, Latency: seriesSet{}, Nodes: map[string]map[string]float64{},
	}
}

// addRequest counts a request in a period of one second.
func (p *Period) addRequest(series string, latency time.Duration, err error) {
	p.Latency.getSeries(series).addRequest(latency, err)
	if series != seriesQuery && series != seriesWrite && series != seriesLookup {
		return
	}
	p.OfferedRate++
	switch status := getStatus(err); {
	case err == nil:
		p.Latency.getSeries(seriesAnswered).addRequest(latency, nil)
		if latency <= latencyTarget {
			p.GoodputRate++
		}
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		p.RefusalRate++
	default:
		p.FailureRate++
	}
}

// addRequests adds the requests of other, with its rates multiplied by weight.
func (p *Period) addRequests(other *Period, weight float64) {
	p.OfferedRate += weight * other.OfferedRate
	p.GoodputRate += weight * other.GoodputRate
	p.RefusalRate += weight * other.RefusalRate
	p.FailureRate += weight * other.FailureRate
	for name, series := range other.Latency {
		p.Latency.getSeries(name).mergeSeries(series)
	}
}

func (p *Period) addNodeSample(node string, values map[string]float64, weight float64) {
	if p.Nodes[node] == nil {
		p.Nodes[node] = map[string]float64{}
	}
	for name, value := range values {
		p.Nodes[node][name] += weight * value
	}
}

func (p *Period) meetsLatencyTarget() bool {
	return p.OfferedRate > 0 && p.Latency.getP99(seriesQuery) <= float64(latencyTarget.Milliseconds())
}

func (r *recorder) getSecondLocked(second int) *Period {
	for len(r.seconds) <= second {
		r.seconds = append(r.seconds, newPeriod(len(r.seconds), len(r.seconds)+1))
	}
	return r.seconds[second]
}

func (r *recorder) recordNodeSample(second int, node string, values map[string]float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSecondLocked(second).addNodeSample(node, values, 1)
}

// summarizePeriod omits the requests that are still in flight.
func (r *recorder) summarizePeriod(startSecond, endSecond int) *Period {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	period, weight := newPeriod(startSecond, endSecond), 1/float64(endSecond-startSecond)
	for index := startSecond; index < endSecond; index++ {
		second := r.getSecondLocked(index)
		period.addRequests(second, weight)
		for node, values := range second.Nodes {
			period.addNodeSample(node, values, weight)
		}
		if second.GoodputRate < minGoodputShare*second.OfferedRate {
			period.RecoverySeconds = second.EndSecond - startSecond
		}
	}
	return period
}

func (r *recorder) summarizeIntervals(endSecond, intervalSeconds int) (intervals []*Period) {
	for second := 0; second < endSecond; second += intervalSeconds {
		intervals = append(intervals, r.summarizePeriod(second, min(second+intervalSeconds, endSecond)))
	}
	return intervals
}

// mergePeriods adds the requests of another copy of the generator.
func mergePeriods(periods, others []*Period) {
	for index := range min(len(periods), len(others)) {
		periods[index].addRequests(others[index], 1)
		periods[index].RecoverySeconds = max(periods[index].RecoverySeconds, others[index].RecoverySeconds)
	}
}

func writePhases(text *strings.Builder, phases []*Period) {
	if len(phases) == 0 {
		return
	}
	text.WriteString("\nphase\tseconds\toffered/s\tgoodput/s\trefused/s\tfailed/s\t" +
		"answered p99\tquery p99\tquery max\trecovery s\tserver cores\n")
	for _, phase := range phases {
		serverCores := 0.0
		for _, values := range phase.Nodes {
			serverCores += values[cpuMetric]
		}
		fmt.Fprintf(text, "%s\t%d-%d\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\t%d\t%.2f\n",
			phase.Name, phase.StartSecond, phase.EndSecond, phase.OfferedRate, phase.GoodputRate, phase.RefusalRate,
			phase.FailureRate, phase.Latency.getP99(seriesAnswered), phase.Latency.getP99(seriesQuery),
			phase.Latency.getSeries(seriesQuery).getPercentile(100), phase.RecoverySeconds, serverCores)
	}
}
