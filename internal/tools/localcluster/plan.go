package localcluster

import (
	"cmp"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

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
	// description has neither PIDs nor the admin key.
	description     Description
	listenAddresses []string
}

func formatNodeName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func createPlan(options *Options, resolved layout) *plan {
	p := &plan{options: options, layout: resolved}
	description := &p.description
	description.CredentialsDirectory = filepath.Join(options.DataDirectory, credentialsDirectoryName)

	for index := range resolved.ObjectStoreCount {
		address := p.reserveAddress(objectStoreOffset + index)
		description.ObjectStoreEndpoints = append(description.ObjectStoreEndpoints, "http://"+address)
		p.addNode(RoleObjectStore, index, objectStoreMetricsOffset,
			"--listen="+address, "--latency="+cmp.Or(options.ObjectLatency, DefaultObjectLatency))
	}
	storeArgument := "--s3-endpoints=" + strings.Join(description.ObjectStoreEndpoints, ",")
	p.addLogNodes(storeArgument)
	seedsArgument := "--seeds=" + strings.Join(description.Seeds, ",")

	queryNodeCount := cmp.Or(options.QueryNodeCount, DefaultQueryNodeCount)
	queryArguments := addDefaultArgument(options.QueryArguments, "--query-cache-bytes", process.GetMemoryBytes()/queryMemoryShare/int64(queryNodeCount))
	for index := range queryNodeCount {
		address := p.reserveAddress(queryHTTPOffset + index)
		description.Endpoints = append(description.Endpoints, "http://"+address)
		p.addNode(RoleQuery, index, queryMetricsOffset, append([]string{
			"--http-listen=" + address, "--listen=" + p.reserveAddress(queryRPCOffset+index), seedsArgument, storeArgument,
		}, queryArguments...)...)
	}
	if !options.NoCompactors {
		for index := range cmp.Or(options.CompactorCount, DefaultCompactorCount) {
			p.addNode(RoleCompactor, index, compactorMetricsOffset, seedsArgument, storeArgument,
				fmt.Sprint("--merge-rate=", mergeRatePerProcessor*p.computeProcessorCount(RoleCompactor)))
		}
	}
	return p
}

func (p *plan) addLogNodes(storeArgument string) {
	formatZone := func(index int) string { return formatNodeName("zone", index%p.layout.ZoneCount) }
	var founders []string
	for index := range p.layout.LogNodeCount {
		address := p.reserveAddress(logRPCOffset + index)
		p.description.Seeds = append(p.description.Seeds, address)
		if index < p.layout.FounderCount {
			founders = append(founders, formatNodeName(RoleLog, index)+"="+address+"@"+formatZone(index))
		}
	}
	for index, address := range p.description.Seeds {
		arguments := []string{"--listen=" + address, "--zone=" + formatZone(index), storeArgument}
		if index < p.layout.FounderCount {
			arguments = append(arguments, "--initial-cluster="+strings.Join(founders, ","),
				fmt.Sprint("--shards=", p.layout.ShardCount), fmt.Sprint("--replication-factor=", p.layout.ReplicationFactor))
		}
		if p.layout.LogNodeCount > p.layout.FounderCount {
			arguments = append(arguments, "--seeds="+strings.Join(p.description.Seeds, ","))
		}
		p.addNode(RoleLog, index, logMetricsOffset, append(arguments, addDefaultArgument(p.options.LogArguments, "--wal-bytes", defaultWALBytes)...)...)
	}
}

func (p *plan) reserveAddress(offset int) string {
	address := formatAddress(p.options.Port + offset)
	p.listenAddresses = append(p.listenAddresses, address)
	return address
}

func (p *plan) addNode(role string, index, metricsOffset int, arguments ...string) {
	name, metricsAddress := formatNodeName(role, index), p.reserveAddress(metricsOffset+index)
	dataDirectory := filepath.Join(p.options.DataDirectory, name)
	p.description.Nodes = append(p.description.Nodes, Node{
		Name: name, Role: role, DataDirectory: dataDirectory, MetricsURL: "http://" + metricsAddress + process.MetricsPath,
		Command: append([]string{
			p.options.Binary, role, "--name=" + name, "--data-dir=" + dataDirectory,
			"--credentials-dir=" + p.description.CredentialsDirectory, "--metrics-listen=" + metricsAddress,
			fmt.Sprint("--processors=", p.computeProcessorCount(role)),
		}, arguments...),
	})
}

// computeProcessorCount divides the cores among the nodes. A node with idle processors wakes a thread
// for each request instead of batching, which takes CPU from the others (journal/hot-path.md).
func (p *plan) computeProcessorCount(role string) int {
	coreCount := runtime.GOMAXPROCS(0)
	share := coreCount / 4
	switch role {
	case RoleLog:
		share = coreCount / 2 / p.layout.LogNodeCount
	case RoleQuery:
		share = coreCount / cmp.Or(p.options.QueryNodeCount, DefaultQueryNodeCount)
	}
	// One processor would stop a node during each blocking system call.
	return max(2, share)
}

func addDefaultArgument(arguments []string, flag string, value int64) []string {
	if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, flag) }) {
		return arguments
	}
	return append(slices.Clone(arguments), fmt.Sprint(flag, "=", value))
}
