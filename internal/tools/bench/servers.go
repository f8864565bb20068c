package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	clientmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	scrapeTimeout = 2 * time.Second
	cpuMetric     = "process_cpu_seconds_total"
	memoryMetric  = "process_resident_memory_bytes"
)

// RoleUsage summarizes the metrics of one role's nodes during the measurement.
type RoleUsage struct {
	// CounterRates holds each counter's increase per second, summed over the nodes.
	CounterRates map[string]float64 `json:"counter_rates"`
	// GaugeMaxima holds each gauge's highest sample on any node.
	GaugeMaxima map[string]float64 `json:"gauge_maxima"`
}

// serverMonitor samples the nodes' Prometheus endpoints.
type serverMonitor struct {
	metricsURLs map[string][]string

	mutex sync.Mutex // guards the fields below
	usage map[string]RoleUsage
	// lastCounters is keyed by URL and series name.
	lastCounters map[[2]string]float64
	sampleCount  int
}

func newServerMonitor(metricsURLs map[string][]string) *serverMonitor {
	monitor := &serverMonitor{metricsURLs: metricsURLs, usage: map[string]RoleUsage{}, lastCounters: map[[2]string]float64{}}
	for role := range metricsURLs {
		monitor.usage[role] = RoleUsage{CounterRates: map[string]float64{}, GaugeMaxima: map[string]float64{}}
	}
	return monitor
}

func scrapeMetrics(ctx context.Context, url string) (map[string]*clientmodel.MetricFamily, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return families, errors.Join(err, response.Body.Close())
}

// sampleServers scrapes every node, and returns the highest gauges of this sample. It skips a node that is down.
func (m *serverMonitor) sampleServers(ctx context.Context) map[string]float64 {
	gauges := map[string]float64{}
	var scrapes sync.WaitGroup
	for role, urls := range m.metricsURLs {
		for _, url := range urls {
			scrapes.Go(func() {
				if families, err := scrapeMetrics(ctx, url); err == nil {
					m.addSample(role, url, families, gauges)
				}
			})
		}
	}
	scrapes.Wait()
	m.sampleCount++
	return gauges
}

// finishUsage converts the counters' increases to rates. No sample may follow.
func (m *serverMonitor) finishUsage(duration time.Duration) map[string]RoleUsage {
	for _, usage := range m.usage {
		for name := range usage.CounterRates {
			usage.CounterRates[name] /= duration.Seconds()
		}
	}
	return m.usage
}

func (m *serverMonitor) addSample(role, url string, families map[string]*clientmodel.MetricFamily, gauges map[string]float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.usage[role]
	for familyName, family := range families {
		if !strings.HasPrefix(familyName, "logvec_") && familyName != cpuMetric && familyName != memoryMetric {
			continue
		}
		for _, metric := range family.GetMetric() {
			name := familyName
			for _, label := range metric.GetLabel() {
				name += fmt.Sprintf(",%s=%s", label.GetName(), label.GetValue())
			}
			if value := metric.GetGauge().GetValue(); value > 0 {
				usage.GaugeMaxima[name] = max(usage.GaugeMaxima[name], value)
				gauges[role+":"+name] = max(gauges[role+":"+name], value)
			}
			if value := metric.GetCounter().GetValue(); value > 0 {
				increase := value - m.lastCounters[[2]string{url, name}]
				if increase < 0 {
					// The node restarted.
					increase = value
				}
				if m.lastCounters[[2]string{url, name}] = value; m.sampleCount > 0 {
					usage.CounterRates[name] += increase
				}
			}
		}
	}
}
