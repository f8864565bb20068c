package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/retry"
)

// The only retry policy for the object store; the SDK's is off. An attempt includes the response body. A request starts
// attempts until its context ends or its budget is used, with exponential backoff and jitter. An attempt that stalls
// is repeated with twice the timeout, so that a slow link still completes one. The first attempt that lasts twice its
// timeout does not count against the budget: it made progress, or the process was paused.
const (
	// retryBudget is the deadline of a client's request.
	retryBudget = 10 * time.Second
	// A throttled request sends about 17 attempts in 10 s.
	initialRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// getStallTimeout without a byte is 13 times S3's p99.
	getStallTimeout = time.Second
	// Any other attempt gets attemptTimeout. An upload also gets 1 s per MB, for the bytes that socket buffers hold.
	attemptTimeout    = 3 * time.Second
	uploadTimePerByte = time.Microsecond
	// pacingStepBytes take 1 ms of a link of 1 Gbit/s.
	pacingStepBytes = 128 << 10
)

var errStalled = errors.New("the request made no progress")

type singleAttemptKey struct{}

// WithoutRetries returns a context whose requests make one attempt. A hedge uses it, so that it does not double the retries.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleAttemptKey{}, true)
}

// attempt is one try of a request. Its context ends when it stalls.
type attempt struct {
	ctx          context.Context
	stallTimer   *time.Timer
	stallTimeout time.Duration
}

// bodyReader paces a body, and restarts the stall timeout with each read.
type bodyReader struct {
	attempt
	source io.Reader
	flow   *overload.Flow
	// reportProgress may be nil.
	reportProgress func(byteCount int)
	// reservedBytes of remainingBytes have waited for flow.
	remainingBytes, reservedBytes int
	// responseTimeout applies after the last byte, if it exceeds stallTimeout.
	responseTimeout time.Duration
	// endTime is nil until the last byte is read.
	endTime atomic.Pointer[time.Time]
}

func (a attempt) wrapBody(source io.Reader, length int) *bodyReader {
	body := &bodyReader{attempt: a, source: source, flow: overload.GetFlow(a.ctx), remainingBytes: length}
	body.reportProgress, _ = a.ctx.Value(progressReportKey{}).(func(int))
	return body
}

type progressReportKey struct{}

// WithProgressReport returns a context whose transfers call report with the length of each part of their body.
func WithProgressReport(ctx context.Context, report func(byteCount int)) context.Context {
	return context.WithValue(ctx, progressReportKey{}, report)
}

func (r *bodyReader) Read(destination []byte) (int, error) {
	if r.remainingBytes == 0 && r.endTime.Load() != nil {
		return r.source.Read(destination)
	}
	if r.flow != nil && r.reservedBytes == 0 && r.remainingBytes > 0 {
		r.reservedBytes = min(r.remainingBytes, pacingStepBytes)
		r.stallTimer.Stop()
		if err := r.flow.AcquireBytes(r.ctx, r.reservedBytes); err != nil {
			return 0, err
		}
	}
	if r.reservedBytes > 0 {
		destination = destination[:min(len(destination), r.reservedBytes)]
	}
	r.stallTimer.Reset(r.stallTimeout)
	length, err := r.source.Read(destination)
	if r.reportProgress != nil {
		r.reportProgress(length)
	}
	r.reservedBytes = max(0, r.reservedBytes-length)
	if r.remainingBytes -= length; r.remainingBytes == 0 {
		r.endTime.Store(new(time.Now()))
		r.stallTimer.Reset(max(r.stallTimeout, r.responseTimeout))
	}
	return length, err
}

func (a attempt) hasStalled() bool { return errors.Is(context.Cause(a.ctx), errStalled) }

// runAttempts returns the error of the last attempt that was not ended by ctx.
func runAttempts(ctx context.Context, stallTimeout time.Duration, send func(attempt) error) (lastErr error) {
	deadline := time.Now().Add(retryBudget)
	if ctx.Value(singleAttemptKey{}) != nil {
		deadline, stallTimeout = time.Time{}, retryBudget
	}
	isExtended := false
	for attemptIndex := 0; ; attemptIndex++ {
		startTime := time.Now()
		attemptContext, cancel := context.WithCancelCause(ctx)
		timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
		err := send(attempt{attemptContext, timer, stallTimeout})
		timer.Stop()
		cancel(nil)
		if duration := time.Since(startTime); duration > 2*stallTimeout && !isExtended {
			deadline, isExtended = deadline.Add(duration), true
		}
		switch {
		case err == nil || !isRetryable(err):
			return err
		case ctx.Err() != nil:
			return errors.Join(lastErr, err)
		case errors.Is(context.Cause(attemptContext), errStalled):
			err = fmt.Errorf("%w for timeout=%s", errStalled, stallTimeout)
			stallTimeout *= 2
		}
		lastErr = err
		reportRateLimit(ctx, err)
		backoff := retry.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}.GetDelay(attemptIndex)
		if delay := backoff/2 + rand.N(backoff/2); time.Until(deadline) < delay || !clock.SleepFor(ctx, delay) {
			return errors.Join(err, ctx.Err())
		}
	}
}

func isRetryable(err error) bool {
	if errcode.GetCode(err) == errcode.Corruption {
		return false
	}
	switch getAPIErrorCode(err) {
	// S3 asks for a retry of OperationAborted, and the other two are damage in transit. Their statuses are 409 and 400.
	case "OperationAborted", "BadDigest", "IncompleteBody":
		return true
	}
	_, isTimeout := awsretry.DefaultRetryableErrorCodes[getAPIErrorCode(err)]
	if _, isThrottled := awsretry.DefaultThrottleErrorCodes[getAPIErrorCode(err)]; isTimeout || isThrottled {
		return true
	}
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	if !hasResponse {
		return true
	}
	// A status below 300 comes with a transport error or errForeignResponse, and a redirect from a front end in an outage.
	status := response.HTTPStatusCode()
	return (status < http.StatusBadRequest && !isWrongEndpoint(err)) || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		(status >= http.StatusInternalServerError && status != http.StatusNotImplemented)
}

type rateLimitKey struct{}

// ObserveRateLimit returns a context whose requests set isLimited when an attempt gets status 429. Cloudflare R2 sends
// it for the second write of one key within a second. S3 itself throttles with 503.
func ObserveRateLimit(ctx context.Context, isLimited *atomic.Bool) context.Context {
	return context.WithValue(ctx, rateLimitKey{}, isLimited)
}

func reportRateLimit(ctx context.Context, err error) {
	isLimited, isObserved := ctx.Value(rateLimitKey{}).(*atomic.Bool)
	if response, hasResponse := errors.AsType[*awshttp.ResponseError](err); isObserved && hasResponse &&
		response.HTTPStatusCode() == http.StatusTooManyRequests {
		isLimited.Store(true)
	}
}
