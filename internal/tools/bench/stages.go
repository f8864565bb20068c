package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/platform/stages"
)

// stageBucketsPerDoubling makes the latencies in one bucket of a stageProfile differ by at most 9%.
const stageBucketsPerDoubling = 8

func addTraceparent(request *fasthttp.Request) {
	var buffer [64]byte
	request.Header.SetBytesV("Traceparent", fmt.Appendf(buffer[:0], "00-%016x%016x-%016x-00", rand.Uint64(), rand.Uint64()|1, rand.Uint64()|1))
}

// parseStages returns nil for a server that does not report stages.
func parseStages(response *fasthttp.Response) *stages.Durations {
	if durations, isFound := stages.ParseServerTiming(string(response.Header.Peek("Server-Timing"))); isFound {
		return &durations
	}
	return nil
}

// stageBucket holds the number of requests, the sum of their latencies, and the sum of each stage. Times are microseconds.
type stageBucket [2 + stages.Count]int64

// stageProfile has the answered requests of a series by their latency, so that the profiles of several generators can be merged.
type stageProfile map[int]stageBucket

func (p stageProfile) addBucket(index int, added stageBucket) {
	for field, value := range p[index] {
		added[field] += value
	}
	p[index] = added
}

func (p stageProfile) addRequest(latency time.Duration, durations *stages.Durations) {
	added := stageBucket{1, latency.Microseconds()}
	for stage, duration := range durations {
		added[2+stage] = duration.Microseconds()
	}
	p.addBucket(int(stageBucketsPerDoubling*math.Log2(float64(max(1, latency.Microseconds())))), added)
}

// StageMeans has the mean times of some requests, in milliseconds. Rest is the network and the client.
type StageMeans struct {
	Latency float64 `json:"latency_ms"`
	Queue   float64 `json:"queue_ms"`
	Log     float64 `json:"log_ms"`
	Load    float64 `json:"load_ms"`
	Compute float64 `json:"compute_ms"`
	Rest    float64 `json:"rest_ms"`
}

// computeMeans describes the requests between two quantiles of the latency. p must not be empty.
func (p stageProfile) computeMeans(startQuantile, endQuantile float64) StageMeans {
	var totalCount, rank float64
	for _, bucket := range p {
		totalCount += float64(bucket[0])
	}
	startRank, endRank := startQuantile*totalCount, endQuantile*totalCount
	var means [len(stageBucket{})]float64
	for _, index := range slices.Sorted(maps.Keys(p)) {
		requestCount := float64(p[index][0])
		share := max(0, min(endRank, rank+requestCount)-max(startRank, rank)) / requestCount
		for field, sum := range p[index] {
			means[field] += share * float64(sum) / (endRank - startRank) / 1000
		}
		rank += requestCount
	}
	latency, parts := means[1], means[2:]
	result := StageMeans{latency, parts[stages.Queue], parts[stages.Log], parts[stages.Load], parts[stages.Compute], latency}
	for _, part := range parts {
		result.Rest -= part
	}
	return result
}

func (p stageProfile) computeTypical() StageMeans { return p.computeMeans(0.45, 0.55) }
func (p stageProfile) computeSlowest() StageMeans { return p.computeMeans(0.99, 1) }

type stageProfileJSON struct {
	Typical StageMeans          `json:"typical"`
	Slowest StageMeans          `json:"slowest_1_percent"`
	Buckets map[int]stageBucket `json:"buckets"`
}

// MarshalJSON writes the means, and the buckets so that reports can be merged.
func (p stageProfile) MarshalJSON() ([]byte, error) {
	return json.Marshal(stageProfileJSON{p.computeTypical(), p.computeSlowest(), p})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *stageProfile) UnmarshalJSON(data []byte) error {
	var decoded stageProfileJSON
	err := json.Unmarshal(data, &decoded)
	*p = decoded.Buckets
	return err
}

func (r *Report) writeStages(text *strings.Builder) {
	header := "\nmean ms by stage\tlatency\tqueue\tlog\tload\tcompute\tnetwork and client\n"
	writeRow := func(name string, means StageMeans) {
		fmt.Fprintf(text, "%s%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", header, name, means.Latency, means.Queue, means.Log, means.Load, means.Compute, means.Rest)
		header = ""
	}
	for _, name := range slices.Sorted(maps.Keys(r.Latency)) {
		if profile := r.Latency[name].stages; len(profile) > 0 {
			writeRow(name+", typical", profile.computeTypical())
			writeRow(name+", slowest 1%", profile.computeSlowest())
		}
	}
}
