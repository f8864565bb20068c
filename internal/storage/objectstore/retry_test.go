package objectstore

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottledRequestUsesItsWholeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			ctx              context.Context
			throttleDuration time.Duration
			shouldSucceed    bool
			maxAttemptCount  int
		}{{t.Context(), 8 * time.Second, true, 22}, {t.Context(), time.Hour, false, 26}, {WithoutRetries(t.Context()), time.Second, false, 1}} {
			startTime, attemptCount := time.Now(), 0
			err := runAttempts(test.ctx, getStallTimeout, func(attempt) error {
				if attemptCount++; time.Since(startTime) < test.throttleDuration {
					return errors.New("SlowDown")
				}
				return nil
			})
			if (err == nil) != test.shouldSucceed || attemptCount > test.maxAttemptCount || time.Since(startTime) > retryBudget {
				t.Errorf("throttle_duration=%s: error = %v after attempt_count=%d and %s", test.throttleDuration, err, attemptCount, time.Since(startTime))
			}
		}
	})
}

func TestStallTimeoutGrowsUntilASlowAttemptCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		err := runAttempts(t.Context(), getStallTimeout, func(current attempt) error {
			attemptCount++
			select {
			case <-current.ctx.Done():
			case <-time.After(3 * getStallTimeout):
			}
			return current.ctx.Err()
		})
		if err != nil || attemptCount != 3 {
			t.Fatalf("error = %v after attempt_count=%d, expected success after 3", err, attemptCount)
		}
	})
}

// http.ProxyFromEnvironment exempts loopback and reads the environment once, so no request of a test can show it.
func TestHTTPClientFollowsTheProxyVariables(t *testing.T) {
	transport, _ := newHTTPClient(0).Transport.(*http.Transport)
	if reflect.ValueOf(transport.Proxy).Pointer() != reflect.ValueOf(http.ProxyFromEnvironment).Pointer() {
		t.Error("Proxy is not http.ProxyFromEnvironment")
	}
}

func TestRedirectToAnotherHostOmitsTheSessionToken(t *testing.T) {
	tokens := map[string]string{}
	store := createStoreWithTransport(&mockTransport{handler: func(writer http.ResponseWriter, request *http.Request) {
		if tokens[request.URL.Host] = request.Header.Get("X-Amz-Security-Token"); request.URL.Host != "127.0.0.2" {
			http.Redirect(writer, request, "http://127.0.0.2/key", http.StatusTemporaryRedirect)
		}
	}})
	store.httpClient.CheckRedirect = newHTTPClient(0).CheckRedirect
	if _, err := store.GetObject(t.Context(), "key"); err != nil || len(tokens) != 2 || tokens["127.0.0.2"] != "" {
		t.Fatalf("tokens=%v error=%v, expected two requests, and no token in the second", tokens, err)
	}
}
