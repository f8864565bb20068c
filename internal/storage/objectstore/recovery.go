package objectstore

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// runRequest is runAttempts, and discards the cached state with which the next attempt would fail as well.
func (s *s3Store) runRequest(ctx context.Context, stallTimeout time.Duration, send func(attempt) error) error {
	return runAttempts(ctx, stallTimeout, func(current attempt) error {
		err := send(current)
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
