package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/tools/bench"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var cluster temporaryClusterFlags
	var clusterDirectory, jsonPath string
	var metricsURLs []string
	command := &cobra.Command{
		Use:   "bench [agents|bulk|fleet|mixed|wake|catalog]",
		Short: "Send a workload through the HTTP API and check every answer",
		Long: "Loads a data set, sends open-loop traffic, measures recall and audits the result. Without --endpoint or\n" +
			"--cluster-dir it starts a temporary cluster. The exit status is not zero after a wrong answer.",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && slices.Contains(bench.Workloads, arguments[0]) {
				arguments = arguments[1:]
			}
			return cobra.NoArgs(command, arguments)
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.Scale, "scale", 0.001, "size of the data set; 1 is 3 million collections")
	flags.Float64Var(&options.LargeScale, "large-scale", 0, "size of the large collections; 1 is 10 and 50 million records, or 100 million in all for fleet and mixed (default: --scale)")
	flags.IntVar(&options.FleetCollectionCount, "fleet-collections", 0,
		"collections of the workloads fleet and mixed (default 300 and 3)")
	flags.BoolVar(&options.IsSmallOnly, "small-only", false, "omit the medium and large collections")
	flags.Float64Var(&options.Rate, "rate", 0.01, "traffic; 1 is 200,000 records and 50,000 queries per second")
	flags.Uint64Var(&options.Seed, "seed", 1, "determines the data; each data set on a cluster needs its own")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "traffic before the measurement")
	flags.Func("start-time", "Unix time in seconds at which the measurement starts (default: after the load and the warm-up)",
		func(text string) error {
			seconds, err := strconv.ParseInt(text, 10, 64)
			options.StartTime = time.Unix(seconds, 0)
			return err
		})
	flags.StringSliceVar(&options.FloorRelays, "floor-relays", nil, "URLs of 'logvec bench floor' on the servers' hosts, for the floor probe")
	flags.Float64Var(&options.MeanSize, "mean-size", 60, "mean number of records in a small collection")
	flags.StringVar(&options.Distribution, "distribution", "uniform", "vectors: uniform, clustered, planted or embeddings")
	flags.StringVar(&options.EmbeddingsDirectory, "embeddings-dir", "", "output directory of tools/embeddings")
	flags.Float64Var(&options.FilteredShare, "filtered-share", 0.6, "share of queries with a filter on user_id")
	flags.IntVar(&options.ResultCount, "results", 10, "n_results of each query")
	flags.IntVar(&options.BulkRecordCount, "bulk-records", 0, "records loaded into one more collection during the measurement (default for bulk: 20 million times --scale)")
	flags.Float64Var(&options.BulkRate, "bulk-rate", 30_000, "records per second of that load; 0 is as fast as possible")
	flags.Float64Var(&options.BulkQueryRate, "bulk-query-rate", 100, "queries per second on that collection")
	flags.Float64Var(&options.WakeFactor, "wake-factor", 1, "multiplies the 100,000 times --scale collections that wake queries within 10 s")
	flags.IntVar(&options.CopyIndex, "copy", 0, "index of this copy, from 0")
	flags.IntVar(&options.CopyCount, "copies", 1, "number of copies that share the workload; all get the same flags")
	flags.IntVar(&options.LoadConcurrency, "load-concurrency", 64, "requests in flight while loading and auditing")
	flags.Float64Var(&options.AuditShare, "audit-share", 1, "share of the data that the final audit reads; 0 also skips recall")
	flags.StringVar(&options.StatePath, "state", "", "file that keeps the expected data between runs, so that later runs skip the load")
	flags.BoolVar(&options.ResumesLoad, "resume-load", false, "continue the load of a run that ended before its traffic began")
	flags.StringSliceVar(&options.Endpoints, "endpoint", nil, "URLs of query nodes")
	flags.BoolVar(&options.IsRouted, "route", false, "follow the routing table, as a load balancer does")
	flags.StringVar(&options.AdminKey, "admin-key", "", "admin key for --endpoint; prefer LOGVEC_ADMIN_KEY")
	flags.StringSliceVar(&metricsURLs, "metrics", nil, "ROLE=URL of Prometheus endpoints, to report the servers' CPU and memory")
	flags.StringVar(&clusterDirectory, "cluster-dir", "", "data directory of a running `logvec up`, instead of --endpoint, --admin-key and --metrics")
	markAlternatives(flags, "cluster-dir", "endpoint", "metrics")
	flags.StringVar(&jsonPath, "json", "-", "file for the JSON report; - is standard output, with the table on standard error")
	cluster.addFlags(flags)
	addScenarioFlags(flags, &options)
	command.MarkFlagsMutuallyExclusive("scenario", "duration")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options.Workload, options.Progress = append(arguments, bench.WorkloadAgents)[0], command.ErrOrStderr()
		if !flags.Changed("large-scale") {
			options.LargeScale = options.Scale
		}
		if options.Workload == bench.WorkloadBulk && !flags.Changed("bulk-records") {
			options.BulkRecordCount = int(bench.DefaultBulkRecordCount * options.Scale)
		}
		if !flags.Changed("fleet-collections") {
			options.FleetCollectionCount = bench.DefaultFleetCollectionCounts[options.Workload]
		}
		options.MetricsURLs = map[string][]string{}
		for _, entry := range metricsURLs {
			role, url, isValid := strings.Cut(entry, "=")
			if !isValid {
				return fmt.Errorf("--metrics %q is not ROLE=URL", entry)
			}
			options.MetricsURLs[role] = append(options.MetricsURLs[role], url)
		}
		var report *bench.Report
		switch {
		case (len(options.Endpoints) > 0 || clusterDirectory != "") && cluster.serverCores+cluster.haproxyDirectory != "":
			err = errors.New("--server-cores and --haproxy apply to a temporary cluster, not to --endpoint or --cluster-dir")
		case len(options.Endpoints) > 0:
			report, err = bench.Run(command.Context(), &options)
		case clusterDirectory != "":
			var description localcluster.Description
			if description, err = localcluster.ReadRunningDescription(clusterDirectory); err == nil {
				setBenchTarget(&options, description)
				report, err = bench.Run(command.Context(), &options)
			}
		default:
			if options.Scenario != nil {
				err = cluster.applyScenarioDefaults(flags)
			}
			if err == nil {
				report, err = cluster.runBench(command.Context(), &options)
			}
		}
		if err != nil {
			return err
		}
		return writeBenchReport(command, report, jsonPath)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchFloorCommand())
	return command
}

func setBenchTarget(options *bench.Options, description localcluster.Description) {
	options.Endpoints, options.AdminKey = description.Endpoints, description.AdminKey
	for _, node := range description.Nodes {
		if command := node.Command[1]; !slices.Contains(options.MetricsURLs[command], node.MetricsURL) {
			options.MetricsURLs[command] = append(options.MetricsURLs[command], node.MetricsURL)
		}
	}
}

func writeBenchReport(command *cobra.Command, report *bench.Report, jsonPath string) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if jsonPath == "-" {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", encoded)
		return errors.Join(err, report.WriteTable(command.ErrOrStderr()), report.CheckAnswers())
	}
	return errors.Join(report.WriteTable(command.OutOrStdout()), os.WriteFile(jsonPath, encoded, 0o644), report.CheckAnswers())
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge REPORT...", Short: "Combine the JSON reports of several copies", Args: cobra.MinimumNArgs(1)}
	jsonPath := command.Flags().String("json", "-", "file for the combined report; - is standard output, with the table on standard error")
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports := make([]bench.Report, len(paths))
		for index, path := range paths {
			data, err := os.ReadFile(path)
			if err == nil {
				err = json.Unmarshal(data, &reports[index])
			}
			if err != nil {
				return fmt.Errorf("read report %s: %w", path, err)
			}
			if index > 0 {
				reports[0].MergeReport(&reports[index])
			}
		}
		return writeBenchReport(command, &reports[0], *jsonPath)
	}
	return command
}

func newBenchFloorCommand() *cobra.Command {
	command := &cobra.Command{Use: "floor", Short: "Relay the floor probes of --floor-relays to other hosts", Args: cobra.NoArgs}
	listenAddress := command.Flags().String("listen", "127.0.0.1:7004", "address of this relay")
	peerURLs := command.Flags().StringSlice("peers", nil, "URLs of the relays on the other servers' hosts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", *listenAddress)
		if err != nil {
			return err
		}
		return bench.ServeFloorRelay(command.Context(), listener, *peerURLs)
	}
	return command
}
