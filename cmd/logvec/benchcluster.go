package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/tools/bench"
	"github.com/nerola/logvec/internal/tools/haproxy"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// scenarioDefaults replace the defaults of flags if a scenario runs on a temporary cluster. With scenarioServerFlags,
// they describe one cell that loads in seconds and needs about 4 GiB per server, including its files.
var (
	scenarioDefaults = map[string]string{
		"servers": "3", "route": "true", "small-only": "true", "scale": "0.007", "mean-size": "12", "warmup": "5s",
	}
	scenarioServerFlags = []string{
		"--flush-age=20s", "--deletion-delay=20s", "--backup-interval=0",
		"--wal-bytes=1GiB", "--query-cache-bytes=1800MiB", "--disk-cache-bytes=768MiB",
	}
)

// temporaryClusterFlags configures the cluster that `logvec bench` starts.
type temporaryClusterFlags struct {
	options                                     localcluster.Options
	serverCores, haproxyDirectory, haproxyCores string
}

func (f *temporaryClusterFlags) addFlags(flags *pflag.FlagSet) {
	options := &f.options
	flags.StringArrayVar(&options.LogArguments, "log-flag", []string{"--flush-age=20s", "--deletion-delay=20s"},
		"flag for the temporary cluster's log nodes")
	flags.StringArrayVar(&options.QueryArguments, "query-flag", nil, "flag for the temporary cluster's query nodes")
	flags.IntVar(&options.QueryNodeCount, "query-nodes", 2, "query nodes of the temporary cluster")
	addServerFlags(flags, options)
	flags.StringVar(&options.ObjectLatency, "object-latency", "s3",
		"latency of the temporary cluster's object store: s3, express or none")
	addSizeFlag(flags, &options.ObjectBandwidth, "object-bandwidth",
		"bytes per second of that object store (default unlimited)")
	flags.StringVar(&options.Binary, "server-binary", "", "executable of the temporary cluster (default: this one)")
	flags.IntVar(&options.Port, "first-port", 0, "first of the temporary cluster's 102 ports (default: a free range)")
	flags.StringVar(&f.serverCores, "server-cores", "", "cores of each of its servers, such as 0-1/2-3/4-5")
	flags.StringVar(&f.haproxyDirectory, "haproxy", "",
		"directory such as deploy/haproxy; the temporary cluster's traffic passes through HAProxy with that configuration")
	flags.StringVar(&f.haproxyCores, "haproxy-cores", "", "cores of HAProxy, such as 6-9 (default: those of the generator)")
}

func addScenarioFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Func("scenario", "events such as 5:kill=1,30:end, or one of "+strings.Join(bench.ListScenarios(), ", "),
		func(text string) (err error) {
			options.Scenario, err = bench.ParseScenario(text)
			return err
		})
	flags.IntVar(&options.IntervalSeconds, "interval-seconds", 1, "length of each interval in the JSON report")
	flags.DurationVar(&options.StallDuration, "stall-duration", 500*time.Millisecond, "each pause of the action stall")
	flags.StringSliceVar(&options.SampledMetrics, "sample-metrics", nil,
		"further metrics that a scenario records for each server and interval")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for the temporary cluster's logs and profiles")
}

func (f *temporaryClusterFlags) applyScenarioDefaults(flags *pflag.FlagSet) (err error) {
	for name, value := range scenarioDefaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	// A server gets both lists, and the last value of a flag applies.
	arguments := slices.Concat(scenarioServerFlags, f.options.LogArguments, f.options.QueryArguments)
	f.options.LogArguments, f.options.QueryArguments = arguments, arguments
	return err
}

func (f *temporaryClusterFlags) runBench(ctx context.Context, options *bench.Options) (_ *bench.Report, err error) {
	if f.options.ServerCount == 0 && (f.serverCores != "" || f.haproxyDirectory != "" || options.Scenario != nil) {
		return nil, errors.New("--server-cores, --haproxy and --scenario need --servers")
	}
	if f.serverCores != "" {
		f.options.ServerCores, err = localcluster.ParseCoreSets(f.serverCores)
		if err != nil {
			return nil, fmt.Errorf("--server-cores: %w", err)
		}
	}
	f.options.LogDirectory = options.OutputDirectory
	f.options.DataDirectory, err = os.MkdirTemp("", "logvec-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.options.DataDirectory)) }()
	cluster, err := localcluster.Start(ctx, f.options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	setBenchTarget(options, cluster.GetDescription())
	names := cluster.GetDescription().ListMachineNames()
	if options.Scenario == nil {
		options.ClearCaches = func() error { return clearQueryCaches(ctx, cluster) }
	} else {
		addedNames, err := prepareScenarioServers(options, cluster, f.options.ServerCount)
		if err != nil {
			return nil, err
		}
		names = append(names, addedNames...)
	}
	if f.haproxyDirectory != "" {
		return f.runBenchThroughProxy(ctx, options, names)
	}
	return bench.Run(ctx, options)
}

// prepareScenarioServers adds the endpoints of the servers that join during the scenario, and returns their names.
func prepareScenarioServers(options *bench.Options, cluster *localcluster.Cluster, founderCount int) ([]string, error) {
	var addedNames []string
	options.Servers, options.FounderCount = map[int]localcluster.Server{}, founderCount
	for _, index := range options.Scenario.ListServerIndexes(founderCount) {
		server, err := cluster.PrepareServer(index)
		if err != nil {
			return nil, err
		}
		options.Servers[index] = server
		if index >= len(cluster.GetDescription().Endpoints) {
			const role = localcluster.CommandServer
			options.Endpoints = append(options.Endpoints, cluster.GetEndpoint(index))
			options.MetricsURLs[role] = append(options.MetricsURLs[role], server.GetNode().MetricsURL)
			addedNames = append(addedNames, server.GetNode().Name)
		}
	}
	return addedNames, nil
}

// runBenchThroughProxy takes the name of each of options.Endpoints.
func (f *temporaryClusterFlags) runBenchThroughProxy(
	ctx context.Context, options *bench.Options, names []string,
) (*bench.Report, error) {
	proxyOptions := haproxy.Options{
		ConfigurationDirectory: f.haproxyDirectory, AdminKey: options.AdminKey, Output: options.Progress,
		Cores: f.haproxyCores,
	}
	if f.options.Port != 0 {
		proxyOptions.Port = f.options.Port + localcluster.PortCount
	}
	for index, endpoint := range options.Endpoints {
		server := haproxy.Server{Name: names[index], Address: strings.TrimPrefix(endpoint, "http://")}
		proxyOptions.Servers = append(proxyOptions.Servers, server)
	}
	proxy, err := haproxy.Start(ctx, proxyOptions)
	if err != nil {
		return nil, err
	}
	options.Endpoints, options.IsRouted = []string{proxy.URL}, false
	report, err := bench.Run(ctx, options)
	return report, errors.Join(err, proxy.Close())
}

// clearQueryCaches makes the supervisor restart every query node with an empty data directory.
func clearQueryCaches(ctx context.Context, cluster *localcluster.Cluster) error {
	for _, node := range cluster.GetDescription().Nodes {
		if node.Role == localcluster.RoleQuery {
			if err := errors.Join(syscall.Kill(node.PID, syscall.SIGSTOP), os.RemoveAll(node.DataDirectory), syscall.Kill(node.PID, syscall.SIGKILL)); err != nil {
				return fmt.Errorf("clear the cache of %s: %w", node.Name, err)
			}
		}
	}
	return cluster.WaitUntilReady(ctx)
}
