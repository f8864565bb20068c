package process

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOtherHostsCannotUseTheAdminKeyInPlainHTTP(t *testing.T) {
	server := NewDiagnosticsServer(&net.TCPAddr{}, NewRegistry(), "key", func() bool { return true }, func(http.ResponseWriter, *http.Request) {})
	for path, remoteStatus := range map[string]int{
		LivenessPath: http.StatusOK, ReadinessPath: http.StatusOK,
		MetricsPath: http.StatusForbidden, StatusPath: http.StatusForbidden, "/debug/pprof/heap": http.StatusForbidden,
	} {
		for localHost, expectedStatus := range map[string]int{"127.0.0.1": http.StatusOK, "192.0.2.1": remoteStatus} {
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(localHost)})
			request, recorder := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer key")
			if RefuseRemoteKeys(server.Handler).ServeHTTP(recorder, request); recorder.Code != expectedStatus {
				t.Errorf("local_host=%s path=%s: status=%d, expected %d", localHost, path, recorder.Code, expectedStatus)
			}
		}
	}
}
