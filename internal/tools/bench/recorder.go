package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/stages"
)

// Names of latency series. A request can belong to several.
const (
	seriesQuery           = "query"
	seriesSmallQuery      = "query_small_and_medium"
	seriesLargeQuery      = "query_large"
	seriesFirstTouchQuery = "query_first_touch"
	seriesTierPrefix      = "query_from_"
	seriesWrite           = "write"
	seriesLookup          = "get_or_create"
	seriesBulkQuery       = "bulk_query"
	seriesBulkWrite       = "bulk_write"
	seriesHotQuery        = "hot_query"
	seriesHotWrite        = "hot_write"
	// seriesRefusal holds the time until each 429 arrived. The other series count that request as late.
	seriesRefusal   = "refusal"
	seriesWakeQuery = "wake_query"
	// These two are references, not requests to logvec.
	seriesFloor    = "floor_probe"
	seriesLateness = "generator_lateness"
)

const (
	// failedLatency is recorded for a refused or failed request, so that it counts as late.
	failedLatency      = 10 * time.Second
	maxRecordedLatency = 10 * time.Minute
	significantDigits  = 2
)

// Series is the latency distribution of one kind of request.
type Series struct {
	histogram *hdrhistogram.Histogram
	// Failures counts the failed requests by HTTP status or transport error.
	Failures map[string]int64
	stages   stageProfile
}

func newSeries() *Series {
	return &Series{histogram: hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits), Failures: map[string]int64{}, stages: stageProfile{}}
}

// getPercentile returns a latency in milliseconds.
func (s *Series) getPercentile(percentile float64) float64 {
	return float64(s.histogram.ValueAtPercentile(percentile)) / 1000
}

func (s *Series) addRequest(latency time.Duration, err error) {
	_ = s.histogram.RecordValue(latency.Microseconds()) // The recorder clamps latency to the histogram's range.
	if err != nil {
		s.Failures[describeFailure(err)]++
	}
}

func (s *Series) mergeSeries(other *Series) {
	s.histogram.Merge(other.histogram)
	for index, bucket := range other.stages {
		s.stages.addBucket(index, bucket)
	}
	for failure, count := range other.Failures {
		s.Failures[failure] += count
	}
}

func (s *Series) getFailureCount() (failureCount int64) {
	for _, count := range s.Failures {
		failureCount += count
	}
	return failureCount
}

type seriesJSON struct {
	Count     int64            `json:"count"`
	Failures  map[string]int64 `json:"failures"`
	P50       float64          `json:"p50_ms"`
	P99       float64          `json:"p99_ms"`
	P999      float64          `json:"p999_ms"`
	Max       float64          `json:"max_ms"`
	Histogram string           `json:"hdr_histogram_microseconds"`
	Stages    stageProfile     `json:"stages,omitempty"`
}

// MarshalJSON writes the percentiles, and the histogram so that reports can be merged.
func (s *Series) MarshalJSON() ([]byte, error) {
	histogram, err := s.histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(seriesJSON{
		s.histogram.TotalCount(), s.Failures, s.getPercentile(50), s.getPercentile(99), s.getPercentile(99.9), s.getPercentile(100), string(histogram), s.stages,
	})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (s *Series) UnmarshalJSON(data []byte) (err error) {
	decoded := seriesJSON{Stages: stageProfile{}}
	if err = json.Unmarshal(data, &decoded); err == nil {
		s.Failures, s.stages = decoded.Failures, decoded.Stages
		s.histogram, err = hdrhistogram.Decode([]byte(decoded.Histogram))
	}
	return err
}

type seriesSet map[string]*Series

func (set seriesSet) getSeries(name string) *Series {
	if set[name] == nil {
		set[name] = newSeries()
	}
	return set[name]
}

// getP99 returns milliseconds, or 0 for a series without requests.
func (set seriesSet) getP99(name string) float64 {
	if set[name] == nil {
		return 0
	}
	return set[name].getPercentile(99)
}

// recorder collects latencies for the whole measurement, for each of its seconds, and for the current progress interval.
type recorder struct {
	// Only requests scheduled from startTime on are part of the measurement.
	startTime time.Time

	mutex           sync.Mutex // guards the fields below
	total, interval seriesSet
	// seconds is indexed by the scheduled time.
	seconds      []*Period
	recordCounts map[string]int64
	firstFailure error
	// failureMessages counts the failed requests of the measurement by their cause.
	failureMessages messageCounts
}

func newRecorder(startTime time.Time) *recorder {
	return &recorder{
		startTime: startTime, total: seriesSet{}, interval: seriesSet{},
		recordCounts: map[string]int64{}, failureMessages: messageCounts{},
	}
}

// sleepUntilSecond returns false if ctx ends first.
func (r *recorder) sleepUntilSecond(ctx context.Context, second int) bool {
	return clock.SleepUntil(ctx, r.startTime.Add(time.Duration(second)*time.Second))
}

func describeFailure(err error) string {
	switch {
	case getStatus(err) != 0:
		return fmt.Sprint(getStatus(err))
	case errors.Is(err, errGeneratorFull):
		return "generator_full"
	}
	return "connection"
}

func (r *recorder) recordLatency(scheduledTime time.Time, err error, names ...string) {
	r.recordRequest(scheduledTime, nil, err, names...)
}

// recordRequest is recordLatency with the stages that the server has reported, or nil.
func (r *recorder) recordRequest(scheduledTime time.Time, stageDurations *stages.Durations, err error, names ...string) {
	elapsed := min(time.Since(scheduledTime), maxRecordedLatency)
	latency := elapsed
	if err != nil {
		latency = max(latency, failedLatency)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sets := []seriesSet{r.interval, r.total}
	if scheduledTime.Before(r.startTime) {
		sets = sets[:1]
	} else {
		second := r.getSecondLocked(int(scheduledTime.Sub(r.startTime) / time.Second))
		second.addRequest(names[0], latency, err)
		if stageDurations != nil {
			second.Latency.getSeries(names[0]).stages.addRequest(latency, stageDurations)
			for _, name := range names {
				r.total.getSeries(name).stages.addRequest(latency, stageDurations)
			}
		}
		r.failureMessages.addFailure(names[0], err)
	}
	if r.firstFailure == nil {
		r.firstFailure = err
	}
	for _, set := range sets {
		if getStatus(err) == http.StatusTooManyRequests {
			_ = set.getSeries(seriesRefusal).histogram.RecordValue(elapsed.Microseconds())
		}
		for _, name := range names {
			set.getSeries(name).addRequest(latency, err)
		}
	}
}

// recordReference adds the time since scheduledTime to a series that describes no request to logvec.
func (r *recorder) recordReference(scheduledTime time.Time, name string) {
	r.recordLatency(scheduledTime, nil, name)
}

func (r *recorder) recordWrittenRecords(scheduledTime time.Time, name string, recordCount int) {
	if !scheduledTime.Before(r.startTime) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recordCounts[name] += int64(recordCount)
	}
}

// takeInterval returns the latencies since its previous call, and their first failure.
func (r *recorder) takeInterval() (seriesSet, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval, firstFailure := r.interval, r.firstFailure
	r.interval, r.firstFailure = seriesSet{}, nil
	return interval, firstFailure
}
