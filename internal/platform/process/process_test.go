package process

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestDiagnosticsAuthorization(t *testing.T) {
	for _, test := range []struct {
		host, path, authorization string
		expectedStatus            int
	}{
		{"127.0.0.1", MetricsPath, "", http.StatusOK},
		{"0.0.0.0", MetricsPath, "", http.StatusUnauthorized},
		{"0.0.0.0", MetricsPath, "Bearer other", http.StatusUnauthorized},
		{"0.0.0.0", MetricsPath, "Bearer key", http.StatusOK},
		{"0.0.0.0", LivenessPath, "", http.StatusOK},
		{"0.0.0.0", ReadinessPath, "", http.StatusServiceUnavailable},
		{"127.0.0.1", StatusPath, "", http.StatusUnauthorized},
		{"127.0.0.1", StatusPath, "Bearer key", http.StatusOK},
		{"127.0.0.1", "/debug/pprof/heap", "", http.StatusUnauthorized},
		{"127.0.0.1", "/debug/pprof/profile", "", http.StatusUnauthorized},
		{"127.0.0.1", "/debug/pprof/heap", "Basic OmtleQ==", http.StatusOK},
	} {
		server := NewDiagnosticsServer(&net.TCPAddr{IP: net.ParseIP(test.host)}, NewRegistry(), "key", func() bool { return false }, func(http.ResponseWriter, *http.Request) {})
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, test.path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", test.authorization)
		server.Handler.ServeHTTP(recorder, request)
		if recorder.Code != test.expectedStatus {
			t.Errorf("%+v: status = %d", test, recorder.Code)
		}
	}
}

func TestComputeGCPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 6400, 64 << 20: 400, 8 << 30: 50} {
		if percent := computeGCPercent(liveBytes, liveBytes, 50); percent != expected {
			t.Errorf("computeGCPercent(%d, 50) = %d, expected %d", liveBytes, percent, expected)
		}
	}
}

func TestComputeMemoryLimit(t *testing.T) {
	const budgetBytes = 100 << 20
	for retainedBytes, expected := range map[int64]int64{10 << 20: budgetBytes, 90 << 20: 138 << 20, 1000 << 20: 1200 << 20} {
		if limitBytes := computeMemoryLimit(budgetBytes, retainedBytes); limitBytes != expected {
			t.Errorf("computeMemoryLimit(%d, %d) = %d, expected %d", budgetBytes, retainedBytes, limitBytes, expected)
		}
	}
}

func TestHeapWithFewPointersGrowsLess(t *testing.T) {
	for pointerBytes, expected := range map[uint64]int{1 << 20: minGrowthPercent, 256 << 20: 62, 4 << 30: 100} {
		if percent := computeGCPercent(8<<30, pointerBytes, 100); percent != expected {
			t.Errorf("pointer_bytes=%d: percent=%d, expected %d", pointerBytes, percent, expected)
		}
	}
}
