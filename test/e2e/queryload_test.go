package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// queryLoadVariable holds a queryLoad as JSON, and makes the test binary run that load instead of the tests.
// Each tenant needs its own process: in a shared one, its latency includes the other's goroutines and garbage collection.
const queryLoadVariable = "LOGVEC_E2E_QUERY_LOAD"

// queryLoad is Poisson arrivals from a pool that starts empty and grows to maxLoadConnections.
type queryLoad struct {
	URL, Key, CertificatePath string
	RequestRate               float64
	Duration                  time.Duration
}

const maxLoadConnections = 1024

// queryLoadResult has the latencies of the successes, from their scheduled times. Status 0 is a transport error.
type queryLoadResult struct {
	P50, P99, Max     time.Duration
	CountsByStatus    map[int]int
	HandshakeCount    int64
	Duration, CPUTime time.Duration
}

// runQueryLoad writes a queryLoadResult to the standard output.
func runQueryLoad(encodedLoad string) error {
	var load queryLoad
	if err := json.Unmarshal([]byte(encodedLoad), &load); err != nil {
		return err
	}
	certificate, err := os.ReadFile(load.CertificatePath)
	if err != nil {
		return err
	}
	var handshakeCount atomic.Int64
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12, VerifyConnection: func(tls.ConnectionState) error {
		handshakeCount.Add(1)
		return nil
	}}
	config.RootCAs.AppendCertsFromPEM(certificate)
	transport := &http.Transport{TLSClientConfig: config, MaxConnsPerHost: maxLoadConnections, MaxIdleConnsPerHost: maxLoadConnections}
	result := load.sendQueries(&http.Client{Transport: transport})
	result.HandshakeCount = handshakeCount.Load()
	return json.NewEncoder(os.Stdout).Encode(result)
}

func (l queryLoad) sendQueries(client *http.Client) queryLoadResult {
	bodies := make([][]byte, 256)
	for index := range bodies {
		bodies[index], _ = json.Marshal(map[string]any{"query_embeddings": makeRandomVectors(1)}) // The floats are finite.
	}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	var latencies []time.Duration
	result, startTime := queryLoadResult{CountsByStatus: map[int]int{}}, time.Now()
	for sendTime := startTime; sendTime.Sub(startTime) < l.Duration; {
		time.Sleep(time.Until(sendTime))
		scheduledTime := sendTime
		requests.Go(func() {
			status := l.sendQuery(client, bodies[rand.IntN(len(bodies))])
			latency := time.Since(scheduledTime)
			mutex.Lock()
			defer mutex.Unlock()
			if result.CountsByStatus[status]++; status == http.StatusOK {
				latencies = append(latencies, latency)
			}
		})
		sendTime = sendTime.Add(time.Duration(rand.ExpFloat64() / l.RequestRate * float64(time.Second)))
	}
	requests.Wait()
	result.Duration = time.Since(startTime)
	if slices.Sort(latencies); len(latencies) > 0 {
		result.P50, result.P99, result.Max = latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1]
	}
	return result
}

func (l queryLoad) sendQuery(client *http.Client, body []byte) (status int) {
	request, err := http.NewRequest(http.MethodPost, l.URL, bytes.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+l.Key)
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}
