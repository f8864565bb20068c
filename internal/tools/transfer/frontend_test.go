package transfer

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// frontEndTransport answers the first request with its own status and body, and the others as a node does.
type frontEndTransport struct {
	status     int
	body       string
	writeCount int
}

func (f *frontEndTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, body := httptest.NewRecorder(), "{}"
	if f.status != 0 {
		response.Header().Set("Location", "/maintenance")
		response.WriteHeader(f.status)
		f.status, body = 0, f.body
	} else if request.Method == http.MethodPost && request.URL.Path != "/maintenance" {
		f.writeCount++
	}
	_, err := response.WriteString(body)
	return response.Result(), err
}

func TestWriteIsRepeatedAfterTheResponseOfAFrontEnd(t *testing.T) {
	for _, transport := range []frontEndTransport{
		{status: 301}, {status: 302}, {status: 307}, {status: 200}, {status: 200, body: "<html></html>"}, {status: 200, body: `{"status":"maintenance"}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			status := transport.status
			client := Client{HTTPClient: &http.Client{Transport: &transport}, Endpoints: []string{"http://query-0"}, RetryTimeout: time.Minute}
			if err := client.UpsertRecords(t.Context(), nil); err != nil || transport.writeCount != 1 {
				t.Errorf("status=%d body=%q: write_count=%d error=%v, expected one write", status, transport.body, transport.writeCount, err)
			}
		})
	}
}
