package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/httpclient"
	"github.com/nerola/logvec/internal/platform/retry"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// attemptTimeout covers the gateway's limits on an upload, a wait for memory and the request itself.
	attemptTimeout = 90 * time.Second
	// abandonedRequestDelay follows a request without a key and without a response. The gateway may still wait for
	// memory and then apply it, which must not happen after a later write of the same ID.
	abandonedRequestDelay = 2*statemachine.RequestTimeout + time.Second
	// maxResponseBytes exceeds the JSON text of the largest record.
	maxResponseBytes = 256 << 20
)

// Client is the Destination for one collection of a cluster's HTTP API. It also reads from Chroma.
type Client struct {
	HTTPClient *http.Client
	// Endpoints holds base URLs of query nodes, which are used in turn.
	Endpoints             []string
	Key, Tenant, Database string
	// KeyVariable names the source of Key in an error.
	KeyVariable string
	// SkipsExisting makes UpsertRecords leave the records that the collection has.
	SkipsExisting bool
	// RetryTimeout bounds the retries of one request.
	RetryTimeout time.Duration
	// ReportRetry may be nil, and is called concurrently.
	ReportRetry func(cause error, delay time.Duration)

	selector endpointSelector
	// hasResponse is set once an endpoint has answered, which shows that the address is right. A request that exhausts
	// RetryTimeout clears it, so that a copy does not wait that long for each further collection.
	hasResponse atomic.Bool
	// issueTime is nil until the collection is open.
	issueTime  atomic.Pointer[issueTime]
	collection collectionDescription
}

type collectionDescription struct {
	ID            string
	Dimension     int
	Metadata      json.RawMessage
	Configuration struct{ HNSW struct{ Space string } } `json:"configuration_json"`
}

// sendFirstRequest is sendRequest that fails at once for a wrong address, instead of after RetryTimeout.
func (c *Client) sendFirstRequest(ctx context.Context, request apiRequest) (_ []byte, err error) {
	if c.hasResponse.Load() {
		return c.sendRequest(ctx, &request)
	}
	const attemptsPerEndpoint = 3 // One attempt cannot tell a wrong address from a lost response.
	for _, endpoint := range slices.Repeat(c.Endpoints, attemptsPerEndpoint) {
		var attempt attemptResult
		if attempt, err = c.sendAttempt(ctx, endpoint, &request); attempt.isRetryable && attempt.response != nil {
			return c.sendRequest(ctx, &request)
		} else if attempt.response != nil {
			return attempt.response, err
		}
	}
	return nil, err
}

// GetSpace returns the distance function of the open collection.
func (c *Client) GetSpace() string { return c.collection.Configuration.HNSW.Space }

// GetDimension implements Destination.
func (c *Client) GetDimension() int { return c.collection.Dimension }

// UpsertRecords implements Destination. It also retries an unknown outcome.
func (c *Client) UpsertRecords(ctx context.Context, body []byte) error {
	return c.sendWrite(ctx, c.getImportRoute(), body)
}

func (c *Client) getImportRoute() string {
	if c.SkipsExisting {
		return "add"
	}
	return "upsert"
}

func (c *Client) sendWrite(ctx context.Context, route string, body []byte) error {
	return c.sendWriteRequest(ctx, &apiRequest{path: c.formatPath(route), body: body, hasEmptyResult: route != "delete"})
}

func (c *Client) sendWriteRequest(ctx context.Context, request *apiRequest) error {
	if c.issueTime.Load() != nil {
		return c.sendKeyedWrite(ctx, request)
	}
	_, err := c.sendRequest(ctx, request)
	return err
}

func (c *Client) formatPath(route string) string { return "/" + c.collection.ID + "/" + route }

// apiRequest is a request to a path below the database's collections. Its default method is POST.
type apiRequest struct {
	method, path string
	body         []byte
	isRead       bool
	// hasEmptyResult says that the route's success has the body {}.
	hasEmptyResult bool
	// resultField, unless it is empty, is a field of the route's success.
	resultField string
	// idempotencyKey and issueTime are both set, or both empty.
	idempotencyKey, issueTime string
	// hasUnknownOutcome is set once an attempt may have been applied.
	hasUnknownOutcome bool
}

// statusError is a response whose status is neither 200 nor 201.
type statusError struct {
	status int
	// name is the field error of the body.
	name, message string
}

func (e *statusError) Error() string {
	return fmt.Sprintf("HTTP status %d: %.500s", e.status, e.message)
}

func hasStatus(err error, statuses ...int) bool {
	failure, isResponse := errors.AsType[*statusError](err)
	return isResponse && slices.Contains(statuses, failure.status)
}

// isStaleRead distinguishes an expired read token from an expired issue time, which has the same status.
func isStaleRead(err error) bool {
	failure, isResponse := errors.AsType[*statusError](err)
	return isResponse && failure.name == "StaleReadError"
}

func (c *Client) sendRequest(ctx context.Context, request *apiRequest) ([]byte, error) {
	deadline := time.Now().Add(c.RetryTimeout)
	var candidates []string
	for attemptIndex := 0; ; attemptIndex++ {
		backoff := retry.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}.GetDelay(attemptIndex)
		if len(candidates) == 0 {
			candidates = slices.Clone(c.Endpoints)
		}
		endpoint := c.selector.selectEndpoint(candidates)
		attempt, err := c.sendAttempt(ctx, endpoint, request)
		if !attempt.isRetryable || ctx.Err() != nil {
			return attempt.response, err
		}
		// A 429 usually applies to every endpoint, so only a lasting one justifies an endpoint that has failed recently.
		if attempt.isThrottled {
			candidates = slices.Clone(c.Endpoints)
		}
		if !attempt.isThrottled || backoff == maxRetryDelay {
			candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == endpoint })
		}
		if time.Now().After(deadline) {
			c.hasResponse.Store(false)
			return nil, fmt.Errorf("still failing after --retry-timeout=%s: %w", c.RetryTimeout, err)
		}
		delay := max(backoff, attempt.minDelay)
		if c.ReportRetry != nil {
			c.ReportRetry(err, delay)
		}
		if !clock.SleepFor(ctx, delay) {
			return nil, context.Cause(ctx)
		}
	}
}

type attemptResult struct {
	// response is nil if none arrived.
	response    []byte
	isRetryable bool
	isThrottled bool
	minDelay    time.Duration
}

func (c *Client) sendAttempt(ctx context.Context, endpoint string, sent *apiRequest) (result attemptResult, _ error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	startTime := time.Now()
	address := fmt.Sprintf("%s/api/v2/tenants/%s/databases/%s/collections%s", strings.TrimSuffix(endpoint, "/"), url.PathEscape(c.Tenant), url.PathEscape(c.Database), sent.path)
	request, err := http.NewRequestWithContext(ctx, cmp.Or(sent.method, http.MethodPost), address, bytes.NewReader(sent.body))
	if err != nil {
		return result, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Chroma-Token", c.Key)
	lostResponseDelay := abandonedRequestDelay
	if sent.isRead {
		lostResponseDelay = 0
	}
	if sent.idempotencyKey != "" {
		lostResponseDelay = 0
		request.Header.Set("Idempotency-Key", sent.idempotencyKey)
		request.Header.Set("X-Logvec-Issue-Time", sent.issueTime)
	}
	response, err := httpclient.SendRequest(c.HTTPClient, request)
	if err == nil {
		result.response, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
		_ = response.Body.Close() // The body was read.
	}
	if len(result.response) == maxResponseBytes {
		return result, &statusError{status: http.StatusRequestEntityTooLarge, message: fmt.Sprintf("the response exceeds the limit of %d bytes", maxResponseBytes)}
	}
	// A proxy's own page counts as a lost response.
	if err == nil {
		err = httpclient.CheckOrigin(response, result.response)
	}
	if err == nil && response.StatusCode/100 == 2 && sent.hasEmptyResult {
		err = httpclient.CheckEmptyResult(result.response)
	} else if err == nil && response.StatusCode/100 == 2 && sent.resultField != "" {
		err = httpclient.CheckResultField(result.response, sent.resultField)
	}
	if err != nil {
		if failure, isNetwork := errors.AsType[*net.OpError](err); !isNetwork || failure.Op != "dial" {
			result.minDelay, sent.hasUnknownOutcome = lostResponseDelay, true
		}
		c.selector.recordFailure(endpoint, time.Since(startTime)+result.minDelay)
		return attemptResult{isRetryable: true, minDelay: result.minDelay}, err
	}
	c.hasResponse.Store(true)
	status := response.StatusCode
	if status == http.StatusOK || status == http.StatusCreated {
		return result, nil
	}
	var failure struct{ Error, Message string }
	_ = json.Unmarshal(result.response, &failure) // A proxy's response is quoted instead.
	if status == http.StatusUnauthorized && c.Key == "" && c.KeyVariable != "" {
		failure.Message = "the server requires an API key; set " + c.KeyVariable
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	result.isThrottled = status == http.StatusTooManyRequests
	result.isRetryable = result.isThrottled || (status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout)
	if result.minDelay = time.Duration(seconds) * time.Second; failure.Message == "" && !result.isThrottled {
		result.minDelay = lostResponseDelay
	}
	if status >= http.StatusInternalServerError && (status != http.StatusServiceUnavailable || failure.Message == "") {
		sent.hasUnknownOutcome = true
	}
	if result.isRetryable && !result.isThrottled {
		c.selector.recordFailure(endpoint, time.Since(startTime)+result.minDelay)
	}
	return result, &statusError{status, failure.Error, cmp.Or(failure.Message, string(result.response))}
}
