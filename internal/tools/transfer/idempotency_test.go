package transfer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

// delayingProxy loses the response to the first upsert, and keeps that request for a later delivery.
type delayingProxy struct {
	upstream http.RoundTripper
	// onLoss runs before the client gets its error.
	onLoss  func()
	request *http.Request
}

func (p *delayingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.request != nil || !strings.HasSuffix(request.URL.Path, "/upsert") {
		return p.upstream.RoundTrip(request)
	}
	p.request = request
	p.onLoss()
	return nil, io.ErrUnexpectedEOF
}

func (p *delayingProxy) deliverRequest(t *testing.T) {
	request := p.request.Clone(t.Context())
	request.Body, _ = request.GetBody() // The body is in memory.
	response, err := p.upstream.RoundTrip(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
}

func TestNoAttemptIsAppliedAfterUpsertRecordsReturns(t *testing.T) {
	for _, test := range []struct{ isInterrupted, isDelivered, isApplied bool }{
		{isApplied: true}, {isInterrupted: true}, {isInterrupted: true, isDelivered: true, isApplied: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			const keyAge = 4 * time.Second
			c := startClusterWithPartitionRows(t, 500, func(config *node.LogConfig) { config.Policy.IdempotencyAge = keyAge })
			client := c.openCollection("notes", "")
			api := nodetest.API{HTTPClient: c.HTTPClient, Endpoint: c.Endpoints[0], Key: nodetest.AdminKey}
			path := nodetest.DefaultCollectionsPath + "/" + client.collection.ID
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			proxy := &delayingProxy{upstream: c.HTTPClient.Transport}
			proxy.onLoss = func() {
				if test.isDelivered {
					proxy.deliverRequest(t)
				}
				if test.isInterrupted {
					cancel()
				}
			}
			client.HTTPClient, client.RetryTimeout = &http.Client{Transport: proxy}, time.Minute
			err := client.UpsertRecords(ctx, []byte(`{"ids":["late"],"embeddings":[[1]]}`))
			if ids := api.GetIDs(t, path); (err == nil) != test.isApplied || (len(ids) == 1) != test.isApplied {
				t.Fatalf("%+v: error=%v ids=%v", test, err, ids)
			}
			api.RequireSuccess(t, http.MethodPost, path+"/delete", nodetest.Object{"ids": []string{"late"}}, nil)
			proxy.deliverRequest(t)
			time.Sleep(2 * keyAge)
			// This write must renew the issue time.
			requireNoError(t, client.UpsertRecords(t.Context(), []byte(`{"ids":["next"],"embeddings":[[1]]}`)))
			proxy.deliverRequest(t)
			if ids := api.GetIDs(t, path); !slices.Equal(ids, []string{"next"}) {
				t.Errorf("%+v: ids=%v, expected [next]", test, ids)
			}
		})
	}
}

func TestWriteIsNotRepeatedOnceItsOutcomeIsForgotten(t *testing.T) {
	const keyAge = 20 * time.Second
	// In the second case, the client's first issue time expires during a short outage.
	for _, test := range []struct {
		idleDuration, outageDuration time.Duration
		isDelivered                  bool
		expectedErr                  error
	}{{0, 2 * keyAge, true, errForgottenOutcome}, {keyAge - 5*time.Second, keyAge / 2, false, nil}} {
		synctest.Test(t, func(t *testing.T) {
			c := startClusterWithPartitionRows(t, 500, func(config *node.LogConfig) { config.Policy.IdempotencyAge = keyAge })
			client, application := c.openCollection("notes", ""), c.openCollection("notes", "")
			proxy := &delayingProxy{upstream: c.HTTPClient.Transport}
			proxy.onLoss = func() {
				if test.isDelivered {
					proxy.deliverRequest(t)
					requireNoError(t, application.sendWrite(t.Context(), "delete", []byte(`{"ids":["a"]}`)))
				}
				time.Sleep(test.outageDuration)
			}
			client.HTTPClient, client.RetryTimeout = &http.Client{Transport: proxy}, time.Hour
			time.Sleep(test.idleDuration)
			err := client.UpsertRecords(t.Context(), []byte(`{"ids":["a"],"embeddings":[[1]]}`))
			ids, readErr := application.listIDs(t.Context())
			if requireNoError(t, readErr); !errors.Is(err, test.expectedErr) || (len(ids) == 0) != test.isDelivered {
				t.Errorf("%+v: error=%v ids=%q", test, err, ids)
			}
		})
	}
}
