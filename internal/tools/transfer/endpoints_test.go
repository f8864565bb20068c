package transfer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// hostTransport answers with the status of the request's host, and never for the status 0.
type hostTransport map[string]int

func (h hostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	status := h[request.Host]
	if status == 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	response := httptest.NewRecorder()
	response.WriteHeader(status)
	_, err := response.WriteString(formatScriptedBody(status))
	return response.Result(), err
}

func formatScriptedBody(status int) string {
	if status == http.StatusOK {
		return "{}"
	}
	return `{"message":"scripted"}`
}

func TestClientAvoidsASilentEndpointWhileAnotherWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := hostTransport{"a": http.StatusOK, "b": 0, "c": http.StatusOK}
		client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://a", "http://b", "http://c"}, RetryTimeout: 5 * time.Minute}
		startTime := time.Now()
		for range 20 {
			requireNoError(t, client.UpsertRecords(t.Context(), nil))
		}
		if duration, expected := time.Since(startTime), attemptTimeout+abandonedRequestDelay; duration != expected {
			t.Errorf("duration=%v, expected %v for one attempt without a response", duration, expected)
		}
		transport["a"], transport["b"], transport["c"] = http.StatusServiceUnavailable, http.StatusOK, http.StatusServiceUnavailable
		requireNoError(t, client.UpsertRecords(t.Context(), nil))
	})
}

func TestOpenCollectionRepeatsALostResponseWithoutWaitingForAWrongAddress(t *testing.T) {
	for _, lastStatus := range []int{http.StatusOK, 0} {
		synctest.Test(t, func(t *testing.T) {
			transport := &scriptedTransport{statuses: []int{0, lastStatus}, start: time.Now()}
			client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://a"}, RetryTimeout: time.Hour}
			if err := client.OpenCollection(t.Context(), "notes", Settings{}); (err == nil) != (lastStatus == http.StatusOK) || time.Since(transport.start) > 0 {
				t.Errorf("last_status=%d: error=%v after %v", lastStatus, err, time.Since(transport.start))
			}
		})
	}
}

func TestOpenCollectionWaitsForAnEndpointThatHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{statuses: []int{http.StatusBadRequest, 0, 0, 0, 0, http.StatusOK}, start: time.Now()}
		client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://a"}, RetryTimeout: time.Hour}
		if err := client.OpenCollection(t.Context(), "first", Settings{}); !hasStatus(err, http.StatusBadRequest) {
			t.Fatalf("error=%v, expected status 400", err)
		}
		requireNoError(t, client.OpenCollection(t.Context(), "second", Settings{}))
	})
}

func TestOpenCollectionWaitsOnceForAnEndpointThatHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{statuses: []int{http.StatusBadRequest, 0}, start: time.Now()}
		client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://a"}, RetryTimeout: time.Hour}
		for index, isDelayExpected := range []bool{false, true, false} {
			startTime := time.Now()
			if err := client.OpenCollection(t.Context(), "notes", Settings{}); err == nil || (time.Since(startTime) > 0) != isDelayExpected {
				t.Errorf("index=%d: error=%v after %v", index, err, time.Since(startTime))
			}
		}
	})
}

func TestThrottledClientReturnsToARecoveredEndpoint(t *testing.T) {
	for _, failureStatus := range []int{http.StatusServiceUnavailable, 0} {
		synctest.Test(t, func(t *testing.T) {
			transport := hostTransport{"a": http.StatusTooManyRequests, "b": failureStatus}
			client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://a", "http://b"}, RetryTimeout: 3 * time.Minute}
			client.ReportRetry = func(cause error, _ time.Duration) {
				if !strings.Contains(cause.Error(), "status 429") {
					transport["b"] = http.StatusOK
				}
			}
			requireNoError(t, client.UpsertRecords(t.Context(), nil))
		})
	}
}
