package objectstore

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedUploadsCompleteOnASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRepeatedUploads(t, 12, 230_000, 150_000, 4) })
}

// checkRepeatedUploads expects all uploads to succeed within maxSlowdown times their transfer time.
func checkRepeatedUploads(t *testing.T, uploadCount, uploadBytes, bytesPerSecond int64, maxSlowdown time.Duration) {
	store, data := createStoreWithTransport(&sharedLink{bytesPerSecond: bytesPerSecond}), make([]byte, uploadBytes)
	timeout := maxSlowdown * time.Duration(uploadCount*uploadBytes/bytesPerSecond) * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var uploads sync.WaitGroup
	for range uploadCount {
		uploads.Go(func() {
			for store.PutObject(ctx, "key", data) != nil && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	if uploads.Wait(); ctx.Err() != nil {
		t.Errorf("upload_bytes=%d: uploads remain after timeout=%s", uploadBytes, timeout)
	}
}

// runSmallUploads returns the duration of 40 concurrent uploads, each of which returns result after uploadDuration.
func runSmallUploads(ctx context.Context, path *uploadPath, uploadDuration time.Duration, result error) time.Duration {
	var uploads sync.WaitGroup
	startTime := time.Now()
	for range 40 {
		uploads.Go(func() {
			_ = path.runUpload(ctx, minWindowUploadBytes+1, func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				time.Sleep(uploadDuration)
				return result
			})
		})
	}
	uploads.Wait()
	return time.Since(startTime)
}

func TestCongestionWindowOpensWithoutCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		uploadDuration time.Duration
		result         error
		maxRoundCount  int
	}{
		"recovered store":   {100 * time.Millisecond, nil, 6},
		"high latency":      {2 * time.Second, nil, 15},
		"continuing outage": {retryBudget, errStalled, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := new(uploadPath)
			runSmallUploads(t.Context(), path, retryBudget, errStalled)
			// Canceled waiters must leak no permit.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			runSmallUploads(ctx, path, 2*time.Second, errStalled)
			duration := runSmallUploads(t.Context(), path, test.uploadDuration, test.result)
			if roundCount := int(duration / test.uploadDuration); roundCount > test.maxRoundCount {
				t.Errorf("%s: round_count=%d, expected at most %d", name, roundCount, test.maxRoundCount)
			}
		})
	}
}

// Only a reset discards the unsent bytes of a canceled upload.
func TestClosedConnectionIsReset(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	transport, _ := newHTTPClient(0).Transport.(*http.Transport)
	client, err := transport.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err = errors.Join(err, client.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	if _, err := io.Copy(io.Discard, server); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error=%v, expected ECONNRESET", err)
	}
}
