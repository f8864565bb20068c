// Package localcluster runs a whole cluster as child processes on loopback. It is `logvec up`.
//
// A data directory holds:
//
//	cluster.json   the running cluster's Description; absent until it is ready, and after it stops
//	layout.json    the settings that are fixed at creation
//	credentials/   shared by all nodes, and outside every node's directory
//	logs/NAME.log  each node's output
//	NAME/          each node's data
//	lock           held by the supervisor
//
// On Linux the children die with the supervisor, also if it is killed.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/process"
)

const (
	readinessPollInterval = 25 * time.Millisecond
	readinessProbeTimeout = time.Second
	waitReportInterval    = 10 * time.Second
)

// Options configures a Cluster. A zero field gets the value that the data directory was created with, or its default.
type Options struct {
	// Binary is the logvec executable. The default is the running one.
	Binary        string
	DataDirectory string
	// LogDirectory replaces logs/ of the data directory.
	LogDirectory string
	// Port is the first of PortCount ports. Zero selects a free range.
	Port int

	LogNodeCount, QueryNodeCount, CompactorCount, ObjectStoreCount int
	ShardCount, ReplicationFactor, ZoneCount                       int
	// ServerCount above zero runs that many servers, instead of the log nodes, query nodes and compactors. Each server
	// has the name and the directory of a log node, so a data directory opens either way.
	ServerCount int
	// ServerCores, unless empty, pins server i to ServerCores[i%len(ServerCores)]. It needs Linux.
	ServerCores [][]int
	// PoolCount is the number of servers for large collections.
	PoolCount int
	// NoCompactors starts no compactor, so that the backlog only grows.
	NoCompactors bool
	// ObjectLatency is s3, express or none.
	ObjectLatency string
	// ObjectBandwidth, if not 0, limits the bytes per second of each object store.
	ObjectBandwidth int64
	// LogArguments and QueryArguments are further flags of `logvec log` and `logvec query`, such as --flush-age=50ms.
	LogArguments, QueryArguments []string
	// LogLevel is the --log-level of every node.
	LogLevel slog.Level
	// NoRestart leaves a node that exits stopped, for fault tests.
	NoRestart bool
	// OnReady, unless nil, runs when every node is ready, before DescriptionFile is written.
	OnReady func(context.Context, Description)
	// Logger receives the supervisor's events.
	Logger *slog.Logger
}

// Cluster supervises the processes of a local cluster. It is safe for concurrent use.
type Cluster struct {
	options      Options
	layout       layout
	lock         io.Closer
	children     []*child
	closeCluster func() error

	mutex       sync.Mutex // guards the fields below
	description Description
	// isPublished is set once the cluster has become ready. Until then a node that exits fails Start.
	isPublished bool
}

// Start creates or reopens a cluster, and returns when every node is ready. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	for _, directory := range []string{options.DataDirectory, options.LogDirectory} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	lock, err := vfs.Default.Lock(filepath.Join(options.DataDirectory, "lock"))
	if err != nil {
		return nil, fmt.Errorf("another cluster is running in --data-dir=%s: %w", options.DataDirectory, err)
	}
	cluster := &Cluster{options: options, lock: lock}
	cluster.closeCluster = sync.OnceValue(cluster.stopChildren)
	if err := cluster.startChildren(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (o *Options) applyDefaults() (err error) {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.DataDirectory == "" {
		return errors.New("--data-dir is empty")
	}
	if o.ServerCount > 0 {
		o.LogNodeCount, o.QueryNodeCount = o.ServerCount, o.ServerCount
	}
	o.QueryNodeCount = cmp.Or(o.QueryNodeCount, DefaultQueryNodeCount)
	if err := validateCounts(o); err != nil {
		return err
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Port == 0 {
		if o.Port, err = FindFreePorts(); err != nil {
			return err
		}
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return err
	}
	o.DataDirectory, err = filepath.Abs(o.DataDirectory)
	o.LogDirectory = cmp.Or(o.LogDirectory, filepath.Join(o.DataDirectory, logDirectoryName))
	return err
}

func (c *Cluster) startChildren(ctx context.Context) error {
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	// The Go runtime can miss a goroutine that enters a blocking system call, here the wait for a child, while it
	// stops the world. It looks again at the next timer, or after a minute if there is none (journal/decisions/test-stages.md).
	timerContext, stopTimer := context.WithCancel(ctx)
	defer stopTimer()
	go func() {
		for timerContext.Err() == nil {
			clock.SleepFor(timerContext, readinessPollInterval)
		}
	}()
	// Log nodes read the object store when they start, and the other roles wait for a log node.
	if err := c.startRoles(ctx, RoleObjectStore); err != nil {
		return err
	}
	if err := c.omitRetiredNodes(ctx); err != nil {
		return err
	}
	if err := removeUnusedCaches(c.options.DataDirectory, c.GetDescription().Nodes); err != nil {
		return err
	}
	if err := writeJSONFile(filepath.Join(c.options.DataDirectory, addressesFile), c.GetDescription()); err != nil {
		return err
	}
	if err := c.startRoles(ctx, RoleLog, RoleQuery, RoleCompactor); err != nil {
		return err
	}
	if c.options.OnReady != nil {
		c.options.OnReady(ctx, c.GetDescription())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPublished = true
	return writeJSONFile(c.getDescriptionPath(), c.description)
}

// startRoles starts the nodes that have one of roles, and waits until they are ready.
func (c *Cluster) startRoles(ctx context.Context, roles ...string) error {
	for _, node := range slices.CompactFunc(c.GetDescription().Nodes, Node.sharesProcess) {
		if slices.Contains(roles, node.Role) {
			started := newChild(c, node)
			c.children = append(c.children, started)
			if err := started.startProcess(); err != nil {
				return err
			}
		}
	}
	return c.waitForChildren(ctx, c.selectChildren(roles...))
}

// omitRetiredNodes plans the nodes again, without the removed log nodes. Only the object stores are running.
func (c *Cluster) omitRetiredNodes(ctx context.Context) error {
	description := c.GetDescription()
	store, err := connectToStore(description)
	if err != nil {
		return err
	}
	retiredNames := map[string]bool{}
	for index := range c.layout.LogNodeCount {
		name := formatNodeName(RoleLog, index)
		if retiredNames[name], err = multiraft.IsNodeRetired(ctx, store, name); err != nil {
			return fmt.Errorf("read the marker of node %s: %w", name, err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	planned := createPlan(&c.options, c.layout, retiredNames).description
	copy(planned.Nodes, description.Nodes[:c.layout.ObjectStoreCount]) // They have PIDs.
	c.description.Nodes, c.description.Seeds, c.description.Endpoints = planned.Nodes, planned.Seeds, planned.Endpoints
	return nil
}

// prepareDirectory plans the nodes, checks their ports, and creates what is missing in the data directory.
func (c *Cluster) prepareDirectory() error {
	if err := c.removeDescription(); err != nil {
		return err
	}
	resolved, err := resolveLayout(&c.options)
	if err != nil {
		return err
	}
	planned := createPlan(&c.options, resolved, nil)
	for _, address := range planned.listenAddresses {
		if err := checkAddressIsFree(address); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d; stop the other program or choose another --port: %w",
				c.options.Port, c.options.Port+PortCount-1, err)
		}
	}
	c.layout, c.description = resolved, planned.description
	directory := c.description.CredentialsDirectory
	if _, err := os.Stat(directory); errors.Is(err, os.ErrNotExist) {
		if err := credentials.Generate(directory); err != nil {
			return err
		}
	}
	if c.description.AdminKey, err = credentials.ReadSecretFile(directory, credentials.AdminKey); err != nil {
		return err
	}
	return writeJSONFile(filepath.Join(c.options.DataDirectory, layoutFile), resolved)
}

func (c *Cluster) getDescriptionPath() string {
	return filepath.Join(c.options.DataDirectory, DescriptionFile)
}

func (c *Cluster) removeDescription() error {
	for _, name := range []string{DescriptionFile, addressesFile} {
		if err := os.Remove(filepath.Join(c.options.DataDirectory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Cluster) selectChildren(roles ...string) []*child {
	return slices.DeleteFunc(slices.Clone(c.children), func(child *child) bool { return !slices.Contains(roles, child.node.Role) })
}

// recordPID publishes the new process of a node.
func (c *Cluster) recordPID(started Node, pid int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, node := range c.description.Nodes {
		if node.sharesProcess(started) {
			c.description.Nodes[index].PID = pid
		}
	}
	if c.isPublished {
		if err := writeJSONFile(c.getDescriptionPath(), c.description); err != nil {
			c.options.Logger.Error("cluster description is out of date", "error", err)
		}
	}
}

func (c *Cluster) shouldRestart() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isPublished && !c.options.NoRestart
}

// GetDescription returns the current content of DescriptionFile.
func (c *Cluster) GetDescription() Description {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	description := c.description
	description.Nodes = slices.Clone(description.Nodes)
	return description
}

// WaitUntilReady returns when every node is ready. It fails if a node has exited and is not restarted.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.waitForChildren(ctx, slices.Clone(c.children))
}

func (c *Cluster) waitForChildren(ctx context.Context, pending []*child) error {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: readinessProbeTimeout}
	all, reportTime := slices.Clone(pending), time.Now().Add(waitReportInterval)
	for {
		for _, child := range all {
			if err := child.getExitError(); err != nil {
				return err
			}
		}
		if pending = slices.DeleteFunc(pending, func(child *child) bool { return probeReadiness(ctx, client, child.node) }); len(pending) == 0 {
			return nil
		}
		if time.Now().After(reportTime) {
			reportTime = reportTime.Add(waitReportInterval)
			c.options.Logger.Info("waiting for a node", "node", pending[0].node.Name, "log", pending[0].logPath)
		}
		if !clock.SleepFor(ctx, readinessPollInterval) {
			return fmt.Errorf("wait until node %s is ready: %w\n%s", pending[0].node.Name, ctx.Err(), pending[0].readLogTail())
		}
	}
}

func probeReadiness(ctx context.Context, client *http.Client, node Node) bool {
	url := strings.TrimSuffix(node.MetricsURL, process.MetricsPath) + process.ReadinessPath
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode == http.StatusOK
}

// Close stops every node gracefully, each role before those it depends on. It may be called again.
func (c *Cluster) Close() error { return c.closeCluster() }

func (c *Cluster) stopChildren() error {
	c.mutex.Lock()
	c.isPublished = false
	c.mutex.Unlock()
	err := c.removeDescription()
	var stops sync.WaitGroup
	for _, child := range c.selectChildren(RoleQuery, RoleCompactor) {
		stops.Go(func() { child.stopProcess(stopTimeout) })
	}
	stops.Wait()
	// Log nodes that stop together refuse each other's leaderships, and wait for the handover's timeout.
	for _, child := range append(c.selectChildren(RoleLog), c.selectChildren(RoleObjectStore)...) {
		child.stopProcess(stopTimeout)
	}
	return errors.Join(err, c.lock.Close())
}
