package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/stages"
)

const (
	// clientTimeout exceeds the server's 10 s deadline, so that the server's answer arrives first.
	clientTimeout   = 15 * time.Second
	setupTimeout    = 5 * time.Minute
	setupRetryDelay = 200 * time.Millisecond
)

// apiClient spreads requests over the endpoints. Like the official clients, it never repeats a write that was sent.
type apiClient struct {
	endpoints []*endpoint
	// routes is nil without routing.
	routes *routetable.Follower
}

func newAPIClient(baseURLs []string, isRouted bool) (*apiClient, error) {
	client := &apiClient{}
	for _, baseURL := range baseURLs {
		endpoint, err := newEndpoint(baseURL, totalConnectionLimit/len(baseURLs), isRouted)
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, endpoint)
	}
	if len(client.endpoints) == 0 {
		return nil, errors.New("no endpoint was given")
	}
	return client, nil
}

// startRouting follows the routing table and checks the endpoints' health as deploy/haproxy does, until ctx ends.
func (c *apiClient) startRouting(ctx context.Context, baseURLs []string, adminKey string) (err error) {
	for _, endpoint := range c.endpoints {
		go endpoint.reads.runHealthChecks(ctx, endpoint.origin, readHealthPolicy)
		go endpoint.writes.runHealthChecks(ctx, endpoint.origin, writeHealthPolicy)
	}
	c.routes, err = routetable.StartFollower(ctx, baseURLs, adminKey)
	return err
}

func (c *apiClient) closeConnections() {
	for _, endpoint := range c.endpoints {
		endpoint.reads.closeConnections()
		endpoint.writes.closeConnections()
	}
}

// selectEndpoint returns the endpoint of call.path or a random one, other than call.endpointIndex and recently failed ones where possible.
func (c *apiClient) selectEndpoint(call *apiRequest) int {
	avoidedIndex := call.endpointIndex
	now := time.Now()
	isUsable := func(index int) bool {
		return index != avoidedIndex && c.endpoints[index].getPool(call.isRead).isUsable(now)
	}
	if c.routes != nil && len(call.body) <= routetable.MaxRoutedBodyBytes {
		if index, isFound := c.routes.SelectEndpoint(call.path, isUsable); isFound {
			return index
		}
	}
	// The order is random, so that a failed endpoint's share spreads over all others.
	for _, index := range rand.Perm(len(c.endpoints)) {
		if isUsable(index) {
			return index
		}
	}
	return rand.IntN(len(c.endpoints))
}

// apiRequest is one POST, or a GET if body is nil.
type apiRequest struct {
	path, key string
	body      []byte
	// isRepeatable allows another endpoint to be tried after a broken connection.
	isRepeatable bool
	// isRead lets a failed health check break the connection.
	isRead bool
	// isTraced asks for the request's stages, which sendRequest stores in stageDurations after a success.
	isTraced       bool
	stageDurations *stages.Durations
	// endpointIndex is the endpoint to avoid, or -1. sendRequest sets it to the one that it used.
	endpointIndex int
}

// statusError is a response other than 2xx.
type statusError struct {
	status int
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.body) }

func getStatus(err error) int {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return failure.status
	}
	return 0
}

func classifyOutcome(err error) outcome {
	status := getStatus(err)
	switch {
	case err == nil:
		return outcomeAcknowledged
	case status/100 == 4, status == http.StatusServiceUnavailable, errors.Is(err, errNotSent), errors.Is(err, fasthttp.ErrNoFreeConns):
		return outcomeRejected
	}
	return outcomeUnknown
}

func (c *apiClient) sendRequest(call *apiRequest, response *fasthttp.Response) (err error) {
	request := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(request)
	request.Header.Set("X-Chroma-Token", call.key)
	if call.isTraced {
		addTraceparent(request)
	}
	if call.body != nil {
		request.Header.SetMethod(http.MethodPost)
		request.Header.SetContentType("application/json")
		request.SetBodyRaw(call.body)
	}
	for range len(c.endpoints) + 1 {
		call.endpointIndex = c.selectEndpoint(call)
		selected := c.endpoints[call.endpointIndex]
		pool := selected.getPool(call.isRead)
		request.SetRequestURI(selected.origin + "/api/v2" + call.path)
		if err = pool.client.DoTimeout(request, response, clientTimeout); err == nil {
			if status := response.StatusCode(); status/100 != 2 {
				return &statusError{status, string(response.Body())}
			}
			call.stageDurations = parseStages(response)
			return nil
		}
		pool.recordFailure()
		canRepeat := call.isRepeatable && len(c.endpoints) > 1 && !errors.Is(err, fasthttp.ErrTimeout)
		if !errors.Is(err, errNotSent) && !canRepeat {
			break
		}
	}
	return err
}

// retrySetup repeats an idempotent step outside the measurement until it succeeds, fails permanently, or setupTimeout passes.
func retrySetup(step func() error) error {
	for deadline := time.Now().Add(setupTimeout); ; time.Sleep(setupRetryDelay) {
		err := step()
		if status := getStatus(err); err == nil || time.Now().After(deadline) || status/100 == 3 || status/100 == 4 && status != http.StatusTooManyRequests {
			return err
		}
	}
}

// callSetup sends an idempotent request with retries, and decodes the answer into result unless that is nil.
// It treats acceptedStatuses as success.
func (c *apiClient) callSetup(path, key string, body []byte, result any, acceptedStatuses ...int) error {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	err := retrySetup(func() error {
		return c.sendRequest(&apiRequest{path: path, key: key, body: body, isRepeatable: true, endpointIndex: -1}, response)
	})
	if err == nil && result != nil {
		err = json.Unmarshal(response.Body(), result)
	}
	if err != nil && !slices.Contains(acceptedStatuses, getStatus(err)) {
		return fmt.Errorf("request to %s: %w", path, err)
	}
	return nil
}
