package simulation

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

const (
	rpcPort, serverQueryPort, httpPort = ":7000", ":7001", ":80"
	// clientHost is where clients and checks run. No fault affects its links.
	clientHost = "client"
	// convergenceTimeout exceeds the longest backoff of a failing job.
	convergenceTimeout = 2 * time.Minute
	pollInterval       = 250 * time.Millisecond
)

// countedMessages are the texts whose occurrences in the nodes' logs are added to the run's counters.
var countedMessages = []string{"assigning a large collection", "IsMoving:true", "changing configuration", "transferring leadership", "replica waits for other nodes"}

// cluster is the simulated deployment.
type cluster struct {
	scenario
	t        *testing.T
	counters *counters
	logger   *slog.Logger
	// noise draws latencies and per-request faults, in an order that depends on scheduling.
	noise   *rand.Rand
	network *rpctest.Network
	store   *objectStore
	initial membership.InitialCluster
	seeds   []string
	// cacheDirectory holds the disk caches.
	cacheDirectory string

	transport *http.Transport
	// deletionSignal, if not nil, is closed when a client sends the next deletion.
	deletionSignal atomic.Pointer[chan struct{}]
	log            *logclient.Client
	shards         *shardclient.Client
	membership     *membership.Client

	// clockStep is added to every wall clock.
	clockStep atomic.Int64
	// slowLinks holds an additional delay for what some hosts send.
	slowLinks atomic.Pointer[map[string]time.Duration]
	// redirections maps an address to the address that its new connections reach.
	redirections sync.Map
	// auditOverflow, if not nil, checks the writes of overflowBacklog after the faults.
	auditOverflow func() error
	// jobPause, if not nil, pauses the next job that reaches its step.
	jobPause atomic.Pointer[jobPause]
	// moveCrash is nil unless a crash waits for a slot move.
	moveCrash atomic.Pointer[moveCrash]
	// A slot move that receives a context from movePauses after a step waits until it ends.
	movePauses [policy.MoveStepCount]chan context.Context
	// periodIndex is that of the current period of TestSimulation.
	periodIndex int
	models      []*modelClient
	// faultPeriodStart is closed when the drawn faults may follow the AssignedFault.
	faultPeriodStart chan struct{}
	// backgroundCount counts delayed requests and paused jobs.
	backgroundCount atomic.Int64

	supervisors sync.WaitGroup
	hostMutex   sync.Mutex // guards hosts
	hosts       []*host
}

// runCluster calls run in a bubble, with a cluster whose nodes are ready. A failure prints the nodes' logs.
func runCluster(t *testing.T, random *rand.Rand, totals *counters, run func(*cluster), adjustments ...func(*scenario)) {
	c := &cluster{scenario: generateScenario(random), counters: totals, noise: deriveRandom(random), cacheDirectory: t.TempDir()}
	for _, adjust := range adjustments {
		adjust(&c.scenario)
	}
	var logs bytes.Buffer
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("scenario: %+v\n%s", c.scenario, &logs)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		startTime := time.Now()
		c.t, c.logger = t, createLogger(&logs, startTime)
		defer func() {
			c.removeHosts(c.listHosts(""))
			c.supervisors.Wait()
			c.store.lateRequests.Wait()
			for _, message := range countedMessages {
				totals.addCount(message, bytes.Count(logs.Bytes(), []byte(message)))
			}
			totals.addCount("virtual_seconds", int(time.Since(startTime).Seconds()))
		}()
		c.startHosts()
		defer c.transport.CloseIdleConnections()
		if random.IntN(8) == 0 {
			c.crashDuringCreation(deriveRandom(random))
		}
		c.connectToLog()
		defer func() { c.log.Close() }()
		run(c)
	})
}

// connectToLog waits until every node is ready, and replaces the clients of the log.
func (c *cluster) connectToLog() {
	c.waitUntil(c.checkReadiness)
	client, err := logclient.Connect(c.t.Context(), logclient.Config{Seeds: c.seeds, Network: c.network.GetHost(clientHost)})
	requireNoError(c.t, err)
	if c.log != nil {
		c.log.Close()
	}
	c.log, c.shards, c.membership = client, shardclient.NewClient(client), membership.NewClient(client)
}

func createLogger(output *bytes.Buffer, startTime time.Time) *slog.Logger {
	options := &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", attribute.Value.Time().Sub(startTime).Seconds()))
		}
		return attribute
	}}
	if *debugLogsFlag {
		options.Level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (c *cluster) startHosts() {
	for step := range c.movePauses {
		c.movePauses[step] = make(chan context.Context)
	}
	c.network, c.store = rpctest.NewNetwork(), newObjectStore(c)
	c.network.SetDelay(func(from, to string) time.Duration {
		delay := drawDuration(c.noise, c.NetworkLatency)
		if slowLinks := c.slowLinks.Load(); slowLinks != nil && to != clientHost {
			delay += (*slowLinks)[from]
		}
		return delay
	})
	c.transport = &http.Transport{
		MaxIdleConnsPerHost: 16, DisableCompression: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := c.network.GetHost(clientHost).Dial(ctx, address)
			if err != nil {
				return nil, &net.OpError{Op: "dial", Err: err}
			}
			return connection, nil
		},
	}
	c.initial = membership.InitialCluster{ShardCount: c.ShardCount, ReplicationFactor: c.ReplicationFactor, CellSize: c.CellSize}
	for index := range c.LogNodeCount {
		name := fmt.Sprintf("%s-%d", membership.RoleLog, index)
		c.initial.LogNodes = append(c.initial.LogNodes, membership.Node{Name: name, Address: name + rpcPort, Zone: name})
		c.seeds = append(c.seeds, name+rpcPort)
	}
	c.addFoundingHosts()
}

func (c *cluster) addFoundingHosts() {
	for range c.LogNodeCount {
		c.addHost(membership.RoleLog)
	}
	for range c.QueryNodeCount + c.PoolCount {
		c.addHost(membership.RoleQuery)
	}
	for range c.CompactorCount {
		c.addHost(membership.RoleCompactor)
	}
}

func (c *cluster) addHost(role membership.Role) *host {
	c.hostMutex.Lock()
	defer c.hostMutex.Unlock()
	index := 0
	for _, existing := range c.hosts {
		if existing.role == role {
			index++
		}
	}
	added := newHost(c, role, index)
	c.hosts = append(c.hosts, added)
	c.supervisors.Go(added.superviseProcesses)
	return added
}

// listHosts returns the hosts that run role, or of every role if it is empty, that have not been removed.
func (c *cluster) listHosts(role membership.Role) []*host {
	c.hostMutex.Lock()
	defer c.hostMutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h.lifetime.Err() != nil || role != "" && !h.runsRole(role) })
}

// removeHosts stops hosts permanently, and waits until their nodes have closed.
func (c *cluster) removeHosts(hosts []*host) {
	for _, h := range hosts {
		h.remove()
	}
	for _, h := range hosts {
		<-h.stopped
	}
}

// restartHosts cuts the power of hosts at one instant, empties their caches, and waits until every node is ready.
func (c *cluster) restartHosts(hosts []*host) {
	for _, h := range hosts {
		h.cacheGeneration.Add(1)
		h.stopProcess(outage{unsyncedPercent: pickValue(c.noise, 0, 50)})
	}
	c.waitUntil(c.checkReadiness)
	// A crashed process keeps its connections until its shutdown, and never answers on them.
	c.transport.CloseIdleConnections()
}

func (c *cluster) isLastPeriod() bool { return c.periodIndex == len(c.Recoveries) }

func (c *cluster) listEndpoints() (endpoints []string) {
	for _, h := range c.listHosts(membership.RoleQuery) {
		endpoints = append(endpoints, "http://"+h.name)
	}
	return endpoints
}

func (c *cluster) getAPI(random *rand.Rand) nodetest.API {
	return nodetest.API{HTTPClient: &http.Client{Transport: deletionTransport{c}}, Endpoint: pickValue(random, c.listEndpoints()...), Key: nodetest.AdminKey}
}

// recordEvent counts an event, and logs it among the nodes' messages.
func (c *cluster) recordEvent(name string, attributes ...any) {
	c.counters.addCount(name, 1)
	c.logger.Info("SIMULATION "+name, attributes...)
}

func (c *cluster) reportViolation(format string, arguments ...any) {
	c.t.Helper()
	c.logger.Error("SIMULATION violation")
	c.t.Errorf("violation: "+format, arguments...)
}

// pollUntil repeats check until it returns nil or ctx ends, and returns its last error.
func pollUntil(ctx context.Context, check func() error) error {
	for {
		if err := check(); err == nil || !clock.SleepFor(ctx, pollInterval) {
			return err
		}
	}
}

// waitUntil ends the run unless check returns nil within convergenceTimeout.
func (c *cluster) waitUntil(check func() error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	if err := pollUntil(ctx, check); err != nil {
		c.t.Fatalf("violation: no convergence within timeout=%s: %v", convergenceTimeout, err)
	}
}
