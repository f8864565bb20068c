package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/platform/stages"
)

const (
	testTraceID     = "4bf92f3577b34da6a3ce929d0e0e4736"
	testTraceparent = "00-" + testTraceID + "-00f067aa0ba902b7-01"
)

func (s *testServer) sendTraced(key, method, path string, body io.Reader, traceparents ...string) testResponse {
	request := s.createRequest(key, method, path, body)
	request.Header["Traceparent"] = traceparents
	return s.sendRequest(request)
}

func TestOnlyAValidTraceparentIsContinued(t *testing.T) {
	s, generatedPattern := startServer(t, Config{}), regexp.MustCompile(`^[0-9a-f]{16}$`)
	for _, traceparent := range []string{testTraceparent, testTraceparent[:53] + "00", "cc" + testTraceparent[2:], "cc" + testTraceparent[2:] + "-later"} {
		for requestPath, expectedStatus := range map[string]int{"/healthz": 200, defaultDatabasePath: 401, "/unknown": 404} {
			response := s.sendTraced("", "GET", requestPath, nil, traceparent)
			_, hasStages := stages.ParseServerTiming(response.header.Get("Server-Timing"))
			if response.status != expectedStatus || response.header.Get("Chroma-Trace-Id") != testTraceID || !hasStages {
				t.Errorf("traceparent=%s: status=%d header=%v, expected %d, the trace ID and stages", traceparent, response.status, response.header, expectedStatus)
			}
		}
	}
	for _, traceparents := range [][]string{
		nil, {""}, {testTraceparent, testTraceparent}, {testTraceparent[:54]}, {testTraceparent + "-later"}, {strings.ToUpper(testTraceparent)},
		{"ff" + testTraceparent[2:]}, {"cc" + testTraceparent[2:] + "0"}, {strings.ReplaceAll(testTraceparent, "-", "0")},
		{strings.Replace(testTraceparent, "4bf9", `"<b>`, 1)}, {testTraceparent[:54] + "g"},
		{strings.Replace(testTraceparent, testTraceID, strings.Repeat("0", 32), 1)}, {"00-" + testTraceID + "-0000000000000000-01"},
	} {
		response := s.sendTraced("", "GET", "/healthz", nil, traceparents...)
		if response.status != 200 || !generatedPattern.MatchString(response.header.Get("Chroma-Trace-Id")) || response.header.Get("Server-Timing") != "" {
			t.Errorf("traceparents=%q: status=%d header=%v, expected 200, a generated ID and no Server-Timing", traceparents, response.status, response.header)
		}
	}
}

func TestSlowRequestThresholdSelectsLogEntries(t *testing.T) {
	const threshold = 30 * time.Millisecond
	var output bytes.Buffer
	runInVirtualTime(t, Config{Logger: slog.New(slog.NewTextHandler(&output, nil)), SlowRequestThreshold: threshold}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		for _, delay := range []time.Duration{threshold - time.Millisecond, threshold} {
			s.interceptAppends(func(ctx context.Context, execute func() ([]byte, error)) ([]byte, error) {
				defer stages.BeginSpan(ctx, stages.Log).End() // The log client does this.
				time.Sleep(delay)
				return execute()
			})
			s.sendTraced(owner.key, "POST", owner.collectionPath+"/add", strings.NewReader(`{"ids":["a"],"embeddings":[[1]]}`), testTraceparent)
		}
		synctest.Wait()
		pattern := fmt.Sprintf(`msg="slow request" request_id=%s route=add .* duration=30ms tenant_hash=%s collection_id=%s queue=0s log=30ms load=0s compute=0s `,
			testTraceID, s.gateway.hashName("acme"), path.Base(owner.collectionPath))
		if text := output.String(); strings.Count(text, "slow request") != 1 || !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("expected one slow request with pattern=%q in:\n%s", pattern, text)
		}
	})
}

func TestStagesHaveTheWaitForMemoryAndOmitTheUpload(t *testing.T) {
	const delay = 40 * time.Millisecond
	registry := prometheus.NewRegistry()
	runInVirtualTime(t, Config{Registerer: registry}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		for range 2 {
			holder, err := s.gateway.scheduler.AdmitRequest(t.Context(), "acme")
			requireNoError(t, err)
			requireNoError(t, holder.ReserveMemory(t.Context(), 256<<20))
			time.AfterFunc(delay, holder.Close)
		}
		body, writer := io.Pipe()
		go func() {
			_, _ = io.WriteString(writer, `{"ids":["a"],`)
			time.Sleep(3 * delay)
			_, _ = io.WriteString(writer, `"embeddings":[[1]]}`)
			_ = writer.Close()
		}()
		response := s.sendTraced(owner.key, "POST", owner.collectionPath+"/add", body, testTraceparent)
		const expected = "total;dur=120, queue;dur=40, log;dur=0, load;dur=0, compute;dur=0"
		if timing := response.header.Get("Server-Timing"); response.status != http.StatusCreated || timing != expected {
			t.Errorf("status=%d timing=%q, expected 201 and %q", response.status, timing, expected)
		}
		families, err := registry.Gather()
		requireNoError(t, err)
		sums := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if labels := metric.GetLabel(); family.GetName() == "logvec_http_stage_duration_seconds" {
					sums[labels[0].GetValue()+" "+labels[1].GetValue()] = metric.GetHistogram().GetSampleSum()
				}
			}
		}
		if len(sums) != 2*int(stages.Count) || sums["write queue"] != delay.Seconds() || sums["read queue"] != 0 {
			t.Errorf("sums=%v, expected four stages of reads and of writes, with %v in the queue of writes", sums, delay)
		}
	})
}

// BenchmarkTracing runs what diagnostics add to a request with one wait for the log.
func BenchmarkTracing(b *testing.B) {
	metrics := startServer(b, Config{}).gateway.metrics.createRouteMetrics("query")
	for name, traceparent := range map[string][]byte{"untraced": nil, "traced": []byte(testTraceparent)} {
		b.Run(name, func(b *testing.B) {
			e, header := exchange{response: response{status: 200}, exchangeBuffers: &exchangeBuffers{}}, make([]byte, 0, 512)
			for b.Loop() {
				timer := new(stages.Timer)
				e.requestID = createRequestID(traceparent)
				stages.BeginSpan(timer.AttachTo(b.Context(), time.Now()), stages.Log).End()
				e.duration, e.stageDurations = timer.Measure()
				metrics.observeResponse(&e.response)
				e.appendResponseHeader(header, "")
			}
		})
	}
}
