package localcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/process"
)

const (
	credentialsDirectoryName = "credentials"
	defaultWALBytes          = 2 << 30
	// queryMemoryShare of the machine's memory is divided among the query nodes' caches.
	queryMemoryShare = 4
	// mergeRatePerProcessor keeps merges of small collections under a tenth of the cores.
	mergeRatePerProcessor = 8 << 20
)

// plan is the command line of every node.
type plan struct {
	options *Options
	layout  layout
	// retiredNames holds the log nodes that `logvec cluster remove` has removed. They get no process.
	retiredNames map[string]bool
	// description has neither PIDs nor the admin key.
	description     Description
	listenAddresses []string
}

func formatNodeName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func createPlan(options *Options, resolved layout, retiredNames map[string]bool) *plan {
	p := &plan{options: options, layout: resolved, retiredNames: retiredNames}
	description := &p.description
	description.CredentialsDirectory = filepath.Join(options.DataDirectory, credentialsDirectoryName)

	for index := range resolved.ObjectStoreCount {
		address := p.reserveAddress(objectStoreOffset + index)
		description.ObjectStoreEndpoints = append(description.ObjectStoreEndpoints, "http://"+address)
		arguments := []string{"--listen=" + address, "--latency=" + cmp.Or(options.ObjectLatency, DefaultObjectLatency)}
		if options.ObjectBandwidth > 0 {
			arguments = append(arguments, fmt.Sprint("--bandwidth=", options.ObjectBandwidth))
		}
		p.addNode(RoleObjectStore, index, objectStoreMetricsOffset, arguments...)
	}
	storeArgument := "--s3-endpoints=" + strings.Join(description.ObjectStoreEndpoints, ",")
	p.addLogNodes(storeArgument)
	seedsArgument := "--seeds=" + strings.Join(description.Seeds, ",")

	if options.ServerCount == 0 {
		for index := range options.QueryNodeCount {
			p.addNode(RoleQuery, index, queryMetricsOffset, append(p.reserveQueryRole("--listen="), seedsArgument, storeArgument)...)
		}
	}
	for index := range options.PoolCount {
		arguments := append(p.reserveQueryRole("--query-listen="), "--pool", seedsArgument, storeArgument)
		p.addServerRoles(p.createNode(CommandServer, formatNodeName("pool", index), queryMetricsOffset+options.QueryNodeCount+index, arguments))
	}
	if !options.NoCompactors && options.ServerCount == 0 {
		for index := range cmp.Or(options.CompactorCount, DefaultCompactorCount) {
			p.addNode(RoleCompactor, index, compactorMetricsOffset, seedsArgument, storeArgument,
				fmt.Sprint("--merge-rate=", mergeRatePerProcessor*p.computeProcessorCount(RoleCompactor)))
		}
	}
	return p
}

// A machine with minLowLatencyCoreCount cores has idle ones, so its nodes spend a quarter more CPU for less than half
// of the latency (journal/decisions/hot-path.md).
const (
	minLowLatencyCoreCount  = 16
	lowLatencyBatchInterval = time.Millisecond
)

func (p *plan) addLogNodes(storeArgument string) {
	formatZone := func(index int) string { return formatNodeName("zone", index%p.layout.ZoneCount) }
	var founders, addresses []string
	for index := range p.layout.LogNodeCount {
		address := p.reserveAddress(logRPCOffset + index)
		if addresses = append(addresses, address); !p.retiredNames[formatNodeName(RoleLog, index)] {
			p.description.Seeds = append(p.description.Seeds, address)
		}
		if index < p.layout.FounderCount {
			founders = append(founders, formatNodeName(RoleLog, index)+"="+address+"@"+formatZone(index))
		}
	}
	for index, address := range addresses {
		if p.retiredNames[formatNodeName(RoleLog, index)] {
			continue
		}
		arguments := []string{"--listen=" + address, "--zone=" + formatZone(index), storeArgument}
		if index < p.layout.FounderCount {
			arguments = append(arguments, "--initial-cluster="+strings.Join(founders, ","),
				fmt.Sprint("--shards=", p.layout.ShardCount), fmt.Sprint("--replication-factor=", p.layout.ReplicationFactor))
		}
		if p.layout.LogNodeCount > p.layout.FounderCount {
			arguments = append(arguments, "--seeds="+strings.Join(p.description.Seeds, ","))
		}
		arguments = append(arguments, addDefaultArgument(p.options.LogArguments, "--wal-bytes", defaultWALBytes)...)
		if runtime.GOMAXPROCS(0) >= minLowLatencyCoreCount && len(p.options.ServerCores) == 0 {
			arguments = addDefaultArgument(arguments, "--batch-interval", lowLatencyBatchInterval)
		}
		if p.options.ServerCount == 0 {
			p.addNode(RoleLog, index, logMetricsOffset, arguments...)
			continue
		}
		server := p.createNode(CommandServer, formatNodeName(RoleLog, index), logMetricsOffset+index, append(arguments, p.reserveQueryRole("--query-listen=")...))
		server.Role, server.cores = RoleLog, p.options.getServerCores(index)
		if server.cores != nil {
			// The last value of a flag applies. Zero selects the number of cores, as on a machine of that size.
			server.Command = append(server.Command, "--processors=0")
		}
		p.description.Nodes = append(p.description.Nodes, server)
		p.addServerRoles(server)
	}
}

// reserveQueryRole adds the next endpoint, and returns the arguments of its query role.
func (p *plan) reserveQueryRole(listenFlag string) []string {
	index := len(p.description.Endpoints)
	address := p.reserveAddress(queryHTTPOffset + index)
	p.description.Endpoints = append(p.description.Endpoints, "http://"+address)
	cacheBytes := process.GetMemoryBytes() / queryMemoryShare / int64(p.options.QueryNodeCount+p.options.PoolCount)
	return append([]string{"--http-listen=" + address, listenFlag + p.reserveAddress(queryRPCOffset+index)},
		addDefaultArgument(p.options.QueryArguments, "--query-cache-bytes", cacheBytes)...)
}

// addServerRoles describes the query node and the compactor of server.
func (p *plan) addServerRoles(server Node) {
	server.DataDirectory = filepath.Join(server.DataDirectory, node.CacheDirectoryName)
	query, compactor := server, server
	query.Name, query.Role = server.Name+node.QuerySuffix, RoleQuery
	compactor.Name, compactor.Role = server.Name+node.CompactorSuffix, RoleCompactor
	p.description.Nodes = append(p.description.Nodes, query, compactor)
}

func (p *plan) reserveAddress(offset int) string {
	address := formatAddress(p.options.Port + offset)
	p.listenAddresses = append(p.listenAddresses, address)
	return address
}

func (p *plan) addNode(role string, index, metricsOffset int, arguments ...string) {
	p.description.Nodes = append(p.description.Nodes, p.createNode(role, formatNodeName(role, index), metricsOffset+index, arguments))
}

func (p *plan) createNode(command, name string, metricsOffset int, arguments []string) Node {
	metricsAddress, dataDirectory := p.reserveAddress(metricsOffset), filepath.Join(p.options.DataDirectory, name)
	if command != RoleObjectStore {
		// Stored addresses may now belong to a copy of this directory, or to its original.
		arguments = append(arguments, fmt.Sprint("--connection-scope=", p.options.Port))
	}
	if p.options.LogLevel != slog.LevelInfo {
		arguments = append(arguments, "--log-level="+p.options.LogLevel.String())
	}
	return Node{
		Name: name, Role: command, DataDirectory: dataDirectory, MetricsURL: "http://" + metricsAddress + process.MetricsPath,
		Command: append([]string{
			p.options.Binary, command, "--name=" + name, "--data-dir=" + dataDirectory,
			"--credentials-dir=" + p.description.CredentialsDirectory, "--metrics-listen=" + metricsAddress,
			fmt.Sprint("--processors=", p.computeProcessorCount(command)),
		}, arguments...),
	}
}

// computeProcessorCount divides the cores among the nodes. A node with idle processors wakes a thread
// for each request instead of batching, which takes CPU from the others (journal/decisions/hot-path.md).
func (p *plan) computeProcessorCount(role string) int {
	coreCount := runtime.GOMAXPROCS(0)
	share := coreCount / 4
	switch role {
	case RoleLog:
		share = coreCount / 2 / p.layout.LogNodeCount
	case RoleQuery:
		share = coreCount / p.options.QueryNodeCount
	case CommandServer:
		// With an even share, the busiest server and processors in disk calls leave a quarter of the cores idle.
		share = min(coreCount, 2*coreCount/p.options.QueryNodeCount)
	}
	// One processor would stop a node during each blocking system call.
	return max(2, share)
}

func addDefaultArgument(arguments []string, flag string, value any) []string {
	if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, flag) }) {
		return arguments
	}
	return append(slices.Clone(arguments), fmt.Sprint(flag, "=", value))
}
