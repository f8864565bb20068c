package compactor

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestEveryMetricExistsBeforeTheFirstJob(t *testing.T) {
	const expectedFamilyCount = 6
	registry := prometheus.NewRegistry()
	newMetrics(registry)
	if families, err := registry.Gather(); err != nil || len(families) < expectedFamilyCount {
		t.Fatalf("family_count=%d err=%v, expected at least %d", len(families), err, expectedFamilyCount)
	}
}
