package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// These two are the values of deploy/haproxy.
	connectTimeout       = 500 * time.Millisecond
	totalConnectionLimit = 8000
	// endpointRetryDelay is how long a pool gets no requests after a failed connection.
	endpointRetryDelay = 2 * time.Second
)

var errNotSent = errors.New("request was not sent")

// healthPolicy describes a load balancer's check of /readyz.
type healthPolicy struct {
	interval, timeout time.Duration
	// A pool is down after fallCount consecutive failures, and up after riseCount consecutive successes.
	fallCount, riseCount int
	// endsRequests closes the connections of a pool that goes down, so that their requests are repeated elsewhere.
	endsRequests bool
}

// These are the checks of the backends read_nodes and nodes in deploy/haproxy/haproxy.cfg.
var (
	readHealthPolicy  = healthPolicy{200 * time.Millisecond, 400 * time.Millisecond, 1, 3, true}
	writeHealthPolicy = healthPolicy{500 * time.Millisecond, time.Second, 2, 2, false}
)

// endpoint is one query node. Without health checks, reads and writes are the same pool.
type endpoint struct {
	origin        string
	reads, writes *connectionPool
}

func newEndpoint(baseURL string, connectionLimit int, hasHealthChecks bool) (*endpoint, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" {
		return nil, fmt.Errorf("endpoint %q is not a URL such as http://127.0.0.1:8000", baseURL)
	}
	origin := parsed.Scheme + "://" + parsed.Host
	if !hasHealthChecks {
		pool := newConnectionPool(parsed, connectionLimit)
		return &endpoint{origin, pool, pool}, nil
	}
	return &endpoint{origin, newConnectionPool(parsed, connectionLimit/2), newConnectionPool(parsed, connectionLimit/2)}, nil
}

func (e *endpoint) getPool(isRead bool) *connectionPool {
	if isRead {
		return e.reads
	}
	return e.writes
}

type connectionPool struct {
	client *fasthttp.HostClient
	// connections has the open *trackedConnection values as its keys.
	connections sync.Map
	retryTime   atomic.Int64
	isDown      atomic.Bool
}

type trackedConnection struct {
	net.Conn
	pool *connectionPool
}

func (c *trackedConnection) Close() error {
	c.pool.connections.Delete(c)
	return c.Conn.Close()
}

func newConnectionPool(address *url.URL, connectionLimit int) *connectionPool {
	pool, isTLS := &connectionPool{}, address.Scheme == "https"
	pool.client = &fasthttp.HostClient{
		Addr: fasthttp.AddMissingPort(address.Host, isTLS), IsTLS: isTLS, Dial: pool.openConnection,
		MaxConns: connectionLimit, MaxConnWaitTimeout: clientTimeout, MaxIdemponentCallAttempts: 1,
		MaxIdleConnDuration: 30 * time.Second, ConnPoolStrategy: fasthttp.LIFO,
		ReadBufferSize: 16 << 10, WriteBufferSize: 32 << 10, DisablePathNormalizing: true,
	}
	return pool
}

func (p *connectionPool) openConnection(address string) (net.Conn, error) {
	connection, err := fasthttp.DialDualStackTimeout(address, connectTimeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	tracked := &trackedConnection{connection, p}
	p.connections.Store(tracked, nil)
	return tracked, nil
}

func (p *connectionPool) isUsable(now time.Time) bool {
	return !p.isDown.Load() && p.retryTime.Load() < now.UnixNano()
}

// recordFailure avoids the pool for endpointRetryDelay, unless its health check already decides that.
func (p *connectionPool) recordFailure() {
	if !p.isDown.Load() {
		p.retryTime.Store(time.Now().Add(endpointRetryDelay).UnixNano())
	}
}

// runHealthChecks requests origin's /readyz until ctx ends.
func (p *connectionPool) runHealthChecks(ctx context.Context, origin string, policy healthPolicy) {
	client := &fasthttp.Client{DialDualStack: true}
	defer client.CloseIdleConnections()
	// changeCount is the number of consecutive results that contradict p.isDown.
	for changeCount := 0; clock.SleepFor(ctx, policy.interval); {
		isDown := !probeURL(client, origin+"/readyz", policy.timeout)
		if changeCount++; isDown == p.isDown.Load() {
			changeCount = 0
		}
		if isDown && changeCount >= policy.fallCount || !isDown && changeCount >= policy.riseCount {
			changeCount = 0
			if p.isDown.Store(isDown); isDown && policy.endsRequests {
				p.closeConnections()
			}
			p.client.CloseIdleConnections() // Unlike HAProxy, the client does not notice that a restart has closed them.
		}
	}
}

// probeURL reports whether a GET of address returns status 200 within timeout.
func probeURL(client *fasthttp.Client, address string, timeout time.Duration) bool {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURI(address)
	return client.DoTimeout(request, response, timeout) == nil && response.StatusCode() == http.StatusOK
}

func (p *connectionPool) closeConnections() {
	p.client.CloseIdleConnections()
	for connection := range p.connections.Range {
		_ = connection.(*trackedConnection).Close() // Its request may have closed it too.
	}
}
