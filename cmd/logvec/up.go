package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const defaultDataDirectory = "logvec-data"

func newUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: "Starts every node as a child process on loopback, restarts a node that exits, and stops them all on\n" +
			"SIGINT or SIGTERM. It reopens an existing --data-dir, and describes the running cluster in its cluster.json.",
		Args: cobra.NoArgs,
	}
	var options localcluster.Options
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.DataDirectory, "data-dir", defaultDataDirectory, "directory of all data, logs and credentials")
	flags.IntVar(&options.Port, "port", 8000, "first of 100 ports; query nodes listen on it and the following ones (0 selects a free range)")
	addServerFlags(flags, &options)
	flags.IntVar(&options.LogNodeCount, "log-nodes", 0, "number of log nodes; it can grow later (default 3)")
	flags.IntVar(&options.QueryNodeCount, "query-nodes", localcluster.DefaultQueryNodeCount, "number of query nodes")
	flags.IntVar(&options.CompactorCount, "compactors", localcluster.DefaultCompactorCount, "number of compactors")
	flags.IntVar(&options.ObjectStoreCount, "object-stores", 0, "number of object-store processes to stripe over, fixed at creation (default 1)")
	flags.StringVar(&options.ObjectLatency, "object-latency", localcluster.DefaultObjectLatency, "latency of the object store: s3, express or none")
	flags.IntVar(&options.ZoneCount, "zones", 0, "number of zones that the log nodes alternate between, fixed at creation (default one per node)")
	addShardFlags(flags, &options.ShardCount, &options.ReplicationFactor)
	flags.BoolVar(&options.NoRestart, "no-restart", false, "leave a node that exits stopped")
	var logLevel slog.Level
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error, for this process and for every node")
	logFlags, queryFlags := newLogPolicyFlags(&node.LogConfig{}), newQueryPolicyFlags(&node.QueryConfig{})
	flags.AddFlagSet(queryFlags)
	flags.AddFlagSet(logFlags)
	flags.Lookup(finalizeDelayFlag).DefValue = "at the start"

	for _, name := range []string{"log-nodes", "query-nodes", "compactors"} {
		command.MarkFlagsMutuallyExclusive("servers", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, latencyErr := server.ParseLatencyProfile(options.ObjectLatency)
		if err := errors.Join(latencyErr, rejectNegativeFlags(flags)); err != nil {
			return err
		}
		if options.QueryNodeCount == 0 || flags.Changed("log-nodes") && options.LogNodeCount == 0 {
			return errors.New("--log-nodes and --query-nodes must be at least 1")
		}
		options.NoCompactors = options.CompactorCount == 0
		options.LogArguments, options.QueryArguments = formatChangedFlags(logFlags), formatChangedFlags(queryFlags)
		logWriter := process.NewLogWriter(command.ErrOrStderr(), func(lineCount int) { reportDroppedLines(options.Logger, lineCount) })
		defer logWriter.FlushLines()
		options.Logger = slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: logLevel}))
		options.LogLevel = logLevel
		if !flags.Changed(finalizeDelayFlag) {
			options.OnReady = func(ctx context.Context, description localcluster.Description) {
				if err := finalizeLocalUpgrade(ctx, description); err != nil && ctx.Err() == nil {
					options.Logger.Warn("the features of this release are not active yet", "error", err)
				}
			}
		}
		cluster, err := localcluster.Start(command.Context(), options)
		if err != nil {
			if command.Context().Err() != nil {
				return nil
			}
			return err
		}
		_, _ = fmt.Fprint(command.OutOrStdout(), formatGreeting(cluster.GetDescription())) // A closed output does not stop the cluster.
		<-command.Context().Done()
		options.Logger.Info("stopping the cluster")
		return cluster.Close()
	}
	return command
}

// finalizeLocalUpgrade does not wait for the finalization delay, which a local cluster may never run for.
func finalizeLocalUpgrade(ctx context.Context, description localcluster.Description) error {
	connection := connectionFlags{seeds: description.Seeds, credentialsDirectory: description.CredentialsDirectory}
	log, err := connection.connectToLog(ctx)
	if err != nil {
		return err
	}
	defer log.Close()
	_, err = membership.NewClient(log).Finalize(ctx)
	return err
}

func addServerFlags(flags *pflag.FlagSet, options *localcluster.Options) {
	flags.IntVar(&options.ServerCount, "servers", 0, "number of processes that each run all roles, instead of one process per role")
	flags.IntVar(&options.PoolCount, "pool-servers", 0, "number of further servers for large collections")
}

// formatGreeting ends with a Python program. It reads the admin key from a file, to keep it out of logs.
func formatGreeting(description localcluster.Description) string {
	dataDirectory := filepath.Dir(description.CredentialsDirectory)
	endpoint, _ := url.Parse(description.Endpoints[0]) // localcluster formatted it.
	processIDs := map[int]bool{}                       // A server is listed once for each of its roles.
	for _, listed := range description.Nodes {
		processIDs[listed.PID] = true
	}
	return fmt.Sprintf(`logvec is ready at %s in %d processes. Ctrl-C stops it.
Data and logs are in %s.
The status page is %s; its password is admin_key in cluster.json there.
After "pip install chromadb", paste this into Python:

import json, chromadb
key = json.load(open(%q))["admin_key"]
client = chromadb.HttpClient(host=%q, port=%s, headers={"x-chroma-token": key})
memories = client.get_or_create_collection("memories", embedding_function=None)
memories.upsert(ids=["tea", "bike"], embeddings=[[1.0, 0.0], [0.0, 1.0]], documents=["likes tea", "cycles to work"])
print(memories.query(query_embeddings=[[0.9, 0.1]], n_results=1)["documents"])

`, strings.Join(description.Endpoints, " and "), len(processIDs), dataDirectory, description.GetStatusURL(),
		filepath.Join(dataDirectory, localcluster.DescriptionFile), endpoint.Hostname(), endpoint.Port())
}
