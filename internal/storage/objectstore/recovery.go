package objectstore

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

// LongRetries is the retry policy of a command such as a restore, which no client waits for.
type LongRetries struct {
	// Timeout is the time for which one request is repeated after transient errors.
	Timeout time.Duration
	// Report is called after each retryBudget of failures, possibly by several goroutines at once.
	Report func(error)
}

// SetLongRetries must precede the first request to store. An endpoint that has never answered keeps retryBudget, so that
// a wrong URL fails soon.
func SetLongRetries(store Store, retries LongRetries) {
	for _, stripe := range GetStripes(store) {
		if endpoint, isS3 := stripe.(*s3Store); isS3 {
			endpoint.longRetries = retries
		}
	}
}

// runRequest is runRecoveringAttempts, repeated according to s.longRetries.
func (s *s3Store) runRequest(ctx context.Context, stallTimeout time.Duration, send func(attempt) error) error {
	for startTime := time.Now(); ; {
		err := s.runRecoveringAttempts(ctx, stallTimeout, send)
		if err == nil || s.longRetries.Timeout == 0 || ctx.Err() != nil || !isRetryable(err) || !s.hasAnswered.Load() || ctx.Value(singleAttemptKey{}) != nil {
			return err
		} else if time.Since(startTime) >= s.longRetries.Timeout {
			return fmt.Errorf("still failing after --retry-timeout=%s: %w", s.longRetries.Timeout, err)
		}
		s.longRetries.Report(err)
	}
}

// runRecoveringAttempts is runAttempts, and discards the cached state with which the next attempt would fail as well.
func (s *s3Store) runRecoveringAttempts(ctx context.Context, stallTimeout time.Duration, send func(attempt) error) error {
	return runAttempts(ctx, stallTimeout, func(current attempt) error {
		err := send(current)
		if !s.hasAnswered.Load() && (err == nil || getAPIErrorCode(err) != "") {
			s.hasAnswered.Store(true)
		}
		// A token can expire in transit, or earlier by the server's clock than by ours.
		if cache, isCached := s.credentials.(interface{ Invalidate() }); isCached && isCredentialsError(err) {
			cache.Invalidate()
			current.stallTimer.Reset(current.stallTimeout)
			err = send(current)
		}
		// The failover of a NAT gateway or a front end breaks all connections at once.
		if err != nil && (current.hasStalled() || errors.Is(err, syscall.ECONNRESET)) {
			s.httpClient.CloseIdleConnections()
			s.pacedHTTPClient.CloseIdleConnections()
		}
		return err
	})
}
