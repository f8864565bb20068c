package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const (
	// hangTimeout bounds every wait. It is far above the time that any recovery takes on two busy cores.
	hangTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
	shardCount   = 4
	smallDisk    = "size=192m"
)

// churnFlags keep flushes, merges, splits, truncation and object deletion running under a light load.
var churnFlags = []string{
	"--flush-age=300ms", "--deletion-delay=0", "--wal-bytes=16MiB", "--partition-rows=1500", "--large-collection-bytes=128KiB",
	"--job-lease=1s", "--max-backlog-records=20000", "--purge-age=30s",
}

var cacheFlags = []string{"--query-cache-bytes=256MiB", "--disk-cache-bytes=128MiB"}

type clusterOptions struct {
	logNodeCount, replicationFactor, compactorCount int
	logFlags                                        []string
	// hasSmallDisks puts each node but the object store on its own tmpfs, which can be filled.
	hasSmallDisks bool
	// hasSmallCache makes one query node evict and reload its views all the time.
	hasSmallCache bool
	// hasServers makes each log node a server of a cell, and each query node a server of the pool. -chaos.servers sets it
	// unless needsSeparateRoles is set.
	hasServers, needsSeparateRoles bool
	// binaryPath defaults to logvecPath.
	binaryPath string
}

type cluster struct {
	t *testing.T
	clusterOptions
	directory, outputDirectory, hostPrefix, adminKey string
	network                                          *network
	httpClient                                       *http.Client
	// nodes holds every node that was ever added; the lists below hold the current members.
	nodes, logNodes, queryNodes, compactors []*node
	storeNode                               *node

	// These clients belong to the driver, and no partition affects them.
	log        *logclient.Client
	membership *membership.Client
	store      objectstore.Store
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	c := &cluster{
		t: t, clusterOptions: options, directory: t.TempDir(), outputDirectory: t.TempDir(), network: newNetwork(),
		hostPrefix: fmt.Sprintf("127.%d.%d.", 64+rand.IntN(128), rand.IntN(256)),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}, Timeout: 30 * time.Second},
	}
	t.Cleanup(c.stopCluster)
	c.binaryPath = cmp.Or(c.binaryPath, logvecPath)
	c.hasServers = c.hasServers || *serversFlag && !c.needsSeparateRoles
	c.runCommand("init")
	var err error
	c.adminKey, err = credentials.LoadSecret(c.getCredentialsPath(), credentials.AdminKey)
	requireNoError(t, err)

	c.storeNode = c.addNode(localcluster.RoleObjectStore, "--latency=express")
	var founders []string
	for range options.logNodeCount {
		founder := c.addLogNode(fmt.Sprint("--shards=", shardCount), fmt.Sprint("--replication-factor=", cmp.Or(options.replicationFactor, 3)))
		founders = append(founders, founder.name+"="+founder.formatAddress(proxyPort))
	}
	for _, founder := range c.logNodes {
		founder.arguments = append(founder.arguments, "--initial-cluster="+strings.Join(founders, ","))
	}
	for index := range 3 {
		added := c.addNode(localcluster.RoleQuery, append([]string{c.formatSeedsFlag()}, cacheFlags...)...)
		if index == 0 && options.hasSmallCache {
			added.arguments = append(added.arguments, "--query-cache-bytes=2MiB", "--disk-cache-bytes=32MiB")
		}
		added.arguments = append(added.arguments, "--http-listen="+added.formatAddress(httpPort))
		c.queryNodes = append(c.queryNodes, added)
	}
	for range options.compactorCount {
		c.compactors = append(c.compactors, c.addNode(localcluster.RoleCompactor, c.formatSeedsFlag(), "--disk-cache-bytes=128MiB"))
	}
	for _, member := range c.nodes {
		member.startProcess()
	}

	var transport rpc.Network
	transport, c.store, err = createClients(c.getCredentialsPath(), "http://"+c.storeNode.formatAddress(servicePort))
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	c.log, err = logclient.Connect(ctx, logclient.Config{Seeds: c.listSeeds(), Network: transport})
	requireNoError(t, err)
	t.Cleanup(c.log.Close)
	c.membership = membership.NewClient(c.log)
	c.waitUntilHealthy()
	c.startInterference()
	return c
}

// runCommand runs a subcommand of logvec with the cluster's credentials.
func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.t.Context(), c.binaryPath, append(arguments, "--credentials-dir="+c.getCredentialsPath())...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("logvec %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func createClients(credentialsPath, storeEndpoint string) (rpc.Network, objectstore.Store, error) {
	tlsConfig, tlsErr := credentials.LoadNodeTLS(credentialsPath)
	accessKey, accessErr := credentials.LoadSecret(credentialsPath, credentials.S3AccessKey)
	secretKey, secretErr := credentials.LoadSecret(credentialsPath, credentials.S3SecretKey)
	if err := errors.Join(tlsErr, accessErr, secretErr); err != nil {
		return nil, nil, err
	}
	store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{storeEndpoint}, Bucket: "logvec", AccessKey: accessKey, SecretKey: secretKey})
	return rpc.NewTLSNetwork(tlsConfig), store, err
}

func (c *cluster) getCredentialsPath() string { return filepath.Join(c.directory, "credentials") }
func (c *cluster) getStoreEndpoint() string   { return "http://" + c.storeNode.formatAddress(proxyPort) }
func (c *cluster) formatSeedsFlag() string    { return "--seeds=" + strings.Join(c.listSeeds(), ",") }

func (c *cluster) listSeeds() (seeds []string) {
	for _, member := range c.logNodes {
		seeds = append(seeds, member.formatAddress(proxyPort))
	}
	return seeds
}

func (c *cluster) listMembers() []*node {
	return slices.Concat([]*node{c.storeNode}, c.logNodes, c.queryNodes, c.compactors)
}

// addNode prepares a node without starting it.
func (c *cluster) addNode(role string, flags ...string) *node {
	added := &node{cluster: c, name: fmt.Sprint(role, "-", len(c.nodes)), role: role, host: fmt.Sprint(c.hostPrefix, len(c.nodes)+1)}
	added.diskPath = filepath.Join(c.directory, added.name)
	requireNoError(c.t, errors.Join(os.Mkdir(added.diskPath, 0o700), os.WriteFile(added.getClockPath(), make([]byte, 4), 0o600)))
	if c.hasSmallDisks && role != localcluster.RoleObjectStore {
		requireNoError(c.t, syscall.Mount("tmpfs", added.diskPath, "tmpfs", 0, smallDisk))
	}
	added.arguments = append([]string{
		c.binaryPath, role, "--name=" + added.name, "--data-dir=" + added.getDataPath(), "--credentials-dir=" + c.getCredentialsPath(),
		"--metrics-listen=" + added.formatAddress(metricsPort),
	}, flags...)
	if role != localcluster.RoleCompactor {
		added.arguments = append(added.arguments, "--listen="+added.formatAddress(servicePort))
		added.listenAddresses = map[int]string{proxyPort: added.formatAddress(servicePort)}
	}
	if role == localcluster.RoleLog || role == localcluster.RoleQuery {
		added.arguments = append(added.arguments, "--advertise="+added.formatAddress(proxyPort))
		if c.hasServers {
			c.convertToServer(added, len(c.nodes))
		}
	}
	for port := range added.listenAddresses {
		requireNoError(c.t, c.network.startProxy(added, port))
	}
	if role != localcluster.RoleObjectStore {
		added.arguments = append(added.arguments, "--s3-endpoints="+c.getStoreEndpoint())
	}
	c.nodes = append(c.nodes, added)
	return added
}

// convertToServer gives the query role a second host to listen on, because a server advertises that role's own port.
func (c *cluster) convertToServer(target *node, nodeIndex int) {
	queryAddress := fmt.Sprint(c.hostPrefix, 128+nodeIndex, ":", serverQueryPort)
	target.arguments[1], target.listenAddresses[serverQueryPort] = localcluster.CommandServer, queryAddress
	if target.arguments = append(target.arguments, "--query-listen="+queryAddress); target.role == localcluster.RoleQuery {
		target.arguments, target.listenAddresses[proxyPort] = append(target.arguments, "--pool"), queryAddress
	} else {
		target.arguments = slices.Concat(target.arguments, cacheFlags, []string{"--http-listen=" + target.formatAddress(httpPort)})
	}
}

func (c *cluster) addLogNode(flags ...string) *node {
	added := c.addNode(localcluster.RoleLog, slices.Concat(flags, c.logFlags)...)
	c.logNodes = append(c.logNodes, added)
	return added
}

func (c *cluster) stopCluster() {
	for _, member := range c.nodes {
		if c.t.Failed() && member.process != nil {
			for name, path := range map[string]string{"goroutines": "/debug/pprof/goroutine?debug=1", "metrics": "/metrics"} {
				text, _ := member.fetchDiagnostics(path)
				_ = os.WriteFile(member.getOutputPath()+"."+name, []byte(text), 0o600)
			}
		}
	}
	for _, member := range c.nodes {
		member.stopProcess(syscall.SIGKILL)
		if c.hasSmallDisks && member != c.storeNode {
			_ = syscall.Unmount(member.diskPath, syscall.MNT_DETACH) // The removal of the directory reports a failure.
		}
		if c.t.Failed() {
			c.t.Logf("end of the output of %s:\n%s", member, member.readOutputTail())
		}
	}
	c.network.closeProxies()
	if c.t.Failed() && *artifactsFlag != "" {
		path := filepath.Join(*artifactsFlag, fmt.Sprint(c.t.Name(), "-", *seedFlag, "-", time.Now().Format("150405")))
		c.t.Logf("the nodes' output is in %s (error: %v)", path, os.CopyFS(path, os.DirFS(c.outputDirectory)))
	}
}

func (c *cluster) logEvent(format string, arguments ...any) {
	c.t.Helper()
	c.t.Log(time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// waitUntil polls check until it returns nil, and returns the time that this took.
func (c *cluster) waitUntil(goal string, check func() error) time.Duration {
	c.t.Helper()
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return time.Since(startTime)
		}
		if time.Since(startTime) > hangTimeout || c.t.Failed() {
			c.t.Fatalf("stopped waiting until %s after %s: %v", goal, time.Since(startTime), err)
		}
	}
}

// waitUntilHealthy returns when every node is ready and every shard has its target voters. A status that
// was assembled before the nodes became ready could describe a disk that has since been lost.
func (c *cluster) waitUntilHealthy() time.Duration {
	c.t.Helper()
	var readyTime time.Time
	return c.waitUntil("the cluster is healthy", func() error {
		for _, member := range c.listMembers() {
			if err := member.checkReadiness(); err != nil {
				readyTime = time.Time{}
				if c.isBelowFloor() {
					return err
				}
				status, _ := c.membership.GetStatus(c.t.Context())
				return fmt.Errorf("%w; status=%+v", err, status)
			}
		}
		if c.isBelowFloor() { // c.membership refuses such a cluster.
			return nil
		}
		if readyTime.IsZero() {
			readyTime = time.Now()
		}
		return c.checkPlacement(time.Since(readyTime))
	})
}

func (c *cluster) checkPlacement(maxHeartbeatAge time.Duration) error {
	status, err := c.membership.GetStatus(c.t.Context())
	if err != nil {
		return err
	}
	for _, member := range c.logNodes {
		if reported := findNodeStatus(status, member); !reported.IsLive || reported.State != membership.StateActive || reported.HeartbeatAge > maxHeartbeatAge {
			return fmt.Errorf("%s has status=%+v", member, reported)
		}
	}
	for _, shard := range status.Shards {
		if len(shard.Learners) > 0 || !slices.Equal(slices.Sorted(slices.Values(shard.Replicas)), slices.Sorted(slices.Values(shard.Target))) {
			return fmt.Errorf("shard has status=%+v", shard)
		}
	}
	return nil
}

// findNodeStatus returns the zero value for an unknown node.
func findNodeStatus(status *membership.Status, member *node) membership.NodeStatus {
	for _, reported := range status.Nodes {
		if reported.Name == member.name {
			return reported
		}
	}
	return membership.NodeStatus{}
}

func (c *cluster) getAPI(queryNode *node) nodetest.API {
	return nodetest.API{HTTPClient: c.httpClient, Endpoint: cmp.Or(queryNode.externalEndpoint, "http://"+queryNode.formatAddress(httpPort)), Key: c.adminKey}
}

// listGateways returns the nodes that serve the HTTP API.
func (c *cluster) listGateways() []*node {
	if c.hasServers {
		return slices.Concat(c.queryNodes, c.logNodes)
	}
	return c.queryNodes
}

func (c *cluster) listEndpoints() (endpoints []string) {
	for _, queryNode := range c.listGateways() {
		endpoints = append(endpoints, c.getAPI(queryNode).Endpoint)
	}
	return endpoints
}

func (c *cluster) setStoreFaults(faults server.Faults) {
	encoded, err := json.Marshal(faults)
	requireNoError(c.t, err)
	c.waitUntil("the object store accepts its faults", func() error { return c.store.PutObject(c.t.Context(), server.FaultsKey, encoded) })
}
