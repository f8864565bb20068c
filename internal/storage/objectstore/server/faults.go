package server

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

// LatencyDistribution is a lognormal time to first byte. The zero value adds no delay.
type LatencyDistribution struct{ Median, P99 time.Duration }

// LatencyProfile models a storage service. Listing uses Get, and deletion uses Put.
type LatencyProfile struct {
	Get, Put LatencyDistribution
	// BytesPerSecond limits each request; zero is unlimited.
	BytesPerSecond float64
}

// ParseLatencyProfile returns the profile named s3, express or none.
func ParseLatencyProfile(name string) (LatencyProfile, error) {
	const millisecond, bytesPerSecond = time.Millisecond, 80 << 20
	switch name {
	case "s3":
		return LatencyProfile{LatencyDistribution{25 * millisecond, 75 * millisecond}, LatencyDistribution{40 * millisecond, 150 * millisecond}, bytesPerSecond}, nil
	case "express":
		return LatencyProfile{LatencyDistribution{4 * millisecond, 8 * millisecond}, LatencyDistribution{7 * millisecond, 15 * millisecond}, bytesPerSecond}, nil
	case "none":
		return LatencyProfile{}, nil
	}
	return LatencyProfile{}, fmt.Errorf("object latency %q is not one of s3, express, none", name)
}

// standardNormalP99 is the 99th percentile of the standard normal distribution.
const standardNormalP99 = 2.3263

func (p LatencyProfile) sampleDelay(distribution LatencyDistribution, byteCount int64) time.Duration {
	var delay float64
	if distribution.Median > 0 {
		sigma := math.Log(float64(distribution.P99)/float64(distribution.Median)) / standardNormalP99
		delay = float64(distribution.Median) * math.Exp(sigma*rand.NormFloat64())
	}
	if p.BytesPerSecond > 0 {
		delay += float64(byteCount) / p.BytesPerSecond * float64(time.Second)
	}
	return time.Duration(delay)
}

// delayedWriter holds a response until the modelled time of its last byte.
type delayedWriter struct {
	http.ResponseWriter
	// waitForBytes receives the length of the response body.
	waitForBytes func(byteCount int64)
}

func (w delayedWriter) WriteHeader(status int) {
	byteCount, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
	w.waitForBytes(byteCount)
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w delayedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// ReadFrom keeps the sendfile path of the wrapped writer.
func (w delayedWriter) ReadFrom(source io.Reader) (int64, error) {
	return io.Copy(w.ResponseWriter, source)
}

// FaultsKey is the key to which a signed PUT of Faults, as JSON, changes the injected faults.
const FaultsKey = ".faults"

// Faults are the probabilities, from 0 to 1, of failures per request.
type Faults struct {
	// ErrorRate answers 503 SlowDown without executing the request.
	ErrorRate float64 `json:"error_rate"`
	// LostReplyRate executes the request and then drops the connection.
	LostReplyRate float64 `json:"lost_reply_rate"`
	// CutUploadRate drops the connection in the middle of an upload.
	CutUploadRate float64 `json:"cut_upload_rate"`
	// CutDownloadRate drops the connection in the middle of a GET's body.
	CutDownloadRate float64 `json:"cut_download_rate"`
	// StalledDownloadRate stops sending in the middle of a GET's body, until the client disconnects.
	StalledDownloadRate float64 `json:"stalled_download_rate"`
}

// interruptedWriter sends half of the first write of a body.
type interruptedWriter struct {
	http.ResponseWriter
	// stallEnd is nil if the connection drops at once.
	stallEnd <-chan struct{}
}

func (w interruptedWriter) Write(data []byte) (int, error) {
	if _, err := w.ResponseWriter.Write(data[:len(data)/2]); err == nil && http.NewResponseController(w.ResponseWriter).Flush() == nil && w.stallEnd != nil {
		<-w.stallEnd
	}
	panic(http.ErrAbortHandler)
}

func (f *Faults) wrapDownload(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
	switch {
	case rand.Float64() < f.CutDownloadRate:
		return interruptedWriter{writer, nil}
	case rand.Float64() < f.StalledDownloadRate:
		return interruptedWriter{writer, request.Context().Done()}
	}
	return writer
}
