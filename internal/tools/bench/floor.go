package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

// The floor probe makes a request's two round trips without logvec: from the generator to a relay on a server's host,
// and from there to another such relay. Its latency is what the machines and their network add during the measurement.
const (
	floorProbesPerSecond = 20
	// floorTimeout ends a probe of a host that a fault has cut off. The probe is omitted, which can only lower the floor.
	floorTimeout   = 500 * time.Millisecond
	floorRelayPath = "/relay"
	floorEchoPath  = "/echo"

	// latenessSamplePeriod is the number of requests per sample of the generator's delay before it starts one.
	latenessSamplePeriod = 16
	// maxLateness is the p99 of that delay above which a generator distorts the latencies.
	maxLateness = 10 * time.Millisecond
)

// GeneratorSummary describes one copy of the generator. Latencies are p99 values in milliseconds.
type GeneratorSummary struct {
	CopyIndex   int     `json:"copy"`
	Cores       float64 `json:"cores"`
	LatenessP99 float64 `json:"lateness_p99_ms"`
	FloorP99    float64 `json:"floor_p99_ms"`
	QueryP99    float64 `json:"query_p99_ms"`
}

// ServeFloorRelay answers floor probes until ctx ends. Each probe makes a round trip to a random one of peerURLs.
func ServeFloorRelay(ctx context.Context, listener net.Listener, peerURLs []string) error {
	if len(peerURLs) == 0 {
		return errors.Join(errors.New("--peers is empty"), listener.Close())
	}
	client := &fasthttp.Client{}
	defer client.CloseIdleConnections()
	server := &fasthttp.Server{Handler: func(request *fasthttp.RequestCtx) {
		if string(request.Path()) == floorRelayPath && !sendFloorProbe(client, peerURLs, floorEchoPath) {
			request.SetStatusCode(http.StatusBadGateway)
		}
	}}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	return server.Serve(listener)
}

func sendFloorProbe(client *fasthttp.Client, urls []string, path string) (isAnswered bool) {
	return probeURL(client, urls[rand.IntN(len(urls))]+path, floorTimeout)
}

func (r *runner) runFloorProbe(ctx context.Context) {
	if len(r.options.FloorRelays) == 0 {
		return
	}
	client := &fasthttp.Client{}
	defer client.CloseIdleConnections()
	generateArrivals(ctx, r.createRandom(8), floorProbesPerSecond, func(scheduledTime time.Time) {
		r.requests.TryGo(func() error {
			if sendFloorProbe(client, r.options.FloorRelays, floorRelayPath) {
				r.recorder.recordReference(scheduledTime, seriesFloor)
			}
			return nil
		})
	})
}

func (r *runner) summarizeGenerator() GeneratorSummary {
	latency := seriesSet(r.report.Latency)
	return GeneratorSummary{
		CopyIndex: r.options.CopyIndex, Cores: r.report.GeneratorCores,
		LatenessP99: latency.getP99(seriesLateness), FloorP99: latency.getP99(seriesFloor), QueryP99: latency.getP99(seriesQuery),
	}
}

// writeReferences prints what the machines and each generator have added to the latencies.
func (r *Report) writeReferences(text *strings.Builder) {
	if len(r.Generators) == 0 {
		return
	}
	text.WriteString("\ngenerator\tcores\tlateness p99 ms\tfloor p99 ms\tquery p99 ms\t\n")
	for _, generator := range r.Generators {
		fmt.Fprintf(text, "%d\t%.2f\t%.1f\t%.1f\t%.1f\t", generator.CopyIndex, generator.Cores,
			generator.LatenessP99, generator.FloorP99, generator.QueryP99)
		if generator.LatenessP99 > float64(maxLateness.Milliseconds()) {
			fmt.Fprintf(text, "late by over %v", maxLateness)
		}
		text.WriteString("\n")
	}
	if floorP99 := seriesSet(r.Latency).getP99(seriesFloor); floorP99 > 0 {
		fmt.Fprintf(text, "latency limit: %.0f ms, the higher of %v and twice the floor's p99\n",
			max(2*floorP99, float64(latencyTarget.Milliseconds())), latencyTarget)
	}
}
