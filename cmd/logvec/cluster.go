package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const statusPollInterval = 250 * time.Millisecond

// connectionFlags locates a cluster for a command that talks to its log nodes.
type connectionFlags struct {
	dataDirectory, credentialsDirectory string
	seeds                               []string
	// network is set by connectToLog.
	network rpc.Network
}

func (c *connectionFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.dataDirectory, "data-dir", defaultDataDirectory, "directory of a running 'logvec up'; ignored with --seeds")
	flags.StringSliceVar(&c.seeds, "seeds", nil, "HOST:PORT of some log nodes of a multi-host cluster")
	flags.StringVar(&c.credentialsDirectory, "credentials-dir", "", "directory written by 'logvec init'; needed with --seeds")
	markAlternatives(flags, "data-dir", "seeds", "s3-endpoints")
}

// connectToLog returns a client that the caller must close.
func (c *connectionFlags) connectToLog(ctx context.Context) (*logclient.Client, error) {
	if len(c.seeds) == 0 {
		description, err := localcluster.ReadAddresses(c.dataDirectory)
		if err != nil {
			return nil, fmt.Errorf("no cluster is running in --data-dir=%s, and --seeds is not set: %w", c.dataDirectory, err)
		}
		c.seeds, c.credentialsDirectory = description.Seeds, description.CredentialsDirectory
	}
	tlsConfig, err := loadNodeTLS(c.credentialsDirectory)
	if err != nil {
		return nil, err
	}
	c.network = rpc.NewTLSNetwork(tlsConfig)
	connectContext, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	client, err := logclient.Connect(connectContext, logclient.Config{Seeds: c.seeds, Network: c.network})
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, identity.DescribePeers(ctx, c.network, c.seeds))
	}
	return client, nil
}

func newClusterCommand() *cobra.Command {
	var connection connectionFlags
	var timeout time.Duration
	var isJSON, allowsZoneMajority bool
	cluster := &cobra.Command{Use: "cluster", Short: "Show and change the membership of a running cluster"}
	connection.addFlags(cluster.PersistentFlags())
	cluster.AddCommand(newAcceptLossCommand(&connection), newResumeCommand(&connection))
	cluster.PersistentFlags().DurationVar(&timeout, "timeout", time.Hour, "limit on waiting for replicas or slots to move")
	addSubcommand := func(use, summary string, run func(ctx context.Context, log *logclient.Client, name string, output io.Writer) error) *cobra.Command {
		command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(strings.Count(use, "NAME"))}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			log, err := connection.connectToLog(ctx)
			if err != nil {
				return err
			}
			defer log.Close()
			return run(ctx, log, strings.Join(arguments, ""), command.OutOrStdout())
		}
		cluster.AddCommand(command)
		return command
	}
	addSubcommand("status", "List the nodes, the shards and the replicas that wait for other nodes",
		func(ctx context.Context, log *logclient.Client, _ string, output io.Writer) error {
			return writeStatus(ctx, log, connection.network, isJSON, output)
		}).Flags().BoolVar(&isJSON, "json", false, "print JSON, with each node's statistics")
	addSubcommand("add NAME", "Wait until a new log node has its replicas, or return a drained one to service", addLogNode)
	addSubcommand("drain NAME", "Move every replica off a log node, and wait until it can be stopped",
		func(ctx context.Context, log *logclient.Client, name string, output io.Writer) error {
			return drainLogNode(ctx, log, name, allowsZoneMajority, output)
		}).Flags().BoolVar(&allowsZoneMajority, "allow-zone-majority", false, "drain even if the loss of one zone then stops the shards")
	addSubcommand("remove NAME", "Forget a drained or replaced log node whose process has stopped", removeLogNode)
	addSubcommand("finalize", "Activate the features of an upgrade, after which no node can be downgraded", finalizeUpgrade)
	var reshard reshardFlags
	reshard.addFlags(addSubcommand("reshard", "Change the number of shards, and wait until the collections have moved", reshard.changeShardCount))
	return cluster
}

func finalizeUpgrade(ctx context.Context, log *logclient.Client, _ string, output io.Writer) error {
	active, err := membership.NewClient(log).Finalize(ctx)
	if err == nil {
		_, err = fmt.Fprintf(output, "cluster version %d is active in every shard\n", active)
	}
	return err
}

func addLogNode(ctx context.Context, log *logclient.Client, name string, output io.Writer) error {
	client := membership.NewClient(log)
	err := waitForNode(ctx, client, name, output, "registered; start 'logvec server' or 'logvec log' with --name "+name+" and --seeds",
		func(node membership.NodeStatus, _ *membership.Status) bool { return node.IsLive })
	if err == nil {
		err = client.ResumeNode(ctx, name)
	}
	if err != nil {
		return err
	}
	return waitForNode(ctx, client, name, output, "in service", func(node membership.NodeStatus, status *membership.Status) bool {
		return status.HasItsReplicas(node)
	})
}

func drainLogNode(ctx context.Context, log *logclient.Client, name string, allowsZoneMajority bool, output io.Writer) error {
	client := membership.NewClient(log)
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := status.CheckZonesAfterDrain(name); err != nil && !allowsZoneMajority {
		return fmt.Errorf("%w, or pass --allow-zone-majority", err)
	}
	if err := client.DrainNode(ctx, name); err != nil {
		return err
	}
	return waitForNode(ctx, client, name, output, "drained", func(node membership.NodeStatus, _ *membership.Status) bool {
		return node.State == membership.StateDrained
	})
}

func removeLogNode(ctx context.Context, log *logclient.Client, name string, output io.Writer) error {
	client := membership.NewClient(log)
	// A node that has just stopped still counts as live. If the wait fails, RemoveNode states the reason.
	waitContext, cancel := context.WithTimeout(ctx, 2*membership.LivenessTimeout)
	defer cancel()
	_ = waitForNode(waitContext, client, name, io.Discard, "stopped", func(node membership.NodeStatus, _ *membership.Status) bool {
		return !node.IsLive || node.State == membership.StateActive
	})
	if err := client.RemoveNode(ctx, name); err != nil {
		return err
	}
	_, err := fmt.Fprintln(output, name, "is removed")
	return err
}

// waitForNode polls the status, and prints a line whenever the log node's progress changes.
func waitForNode(
	ctx context.Context, client *membership.Client, name string, output io.Writer,
	goal string, isReached func(membership.NodeStatus, *membership.Status) bool,
) error {
	for printedLine := ""; ; {
		line := fmt.Sprintf("waiting until %s is %s", name, goal)
		status, err := client.GetStatus(ctx)
		if err == nil {
			index := slices.IndexFunc(status.Nodes, func(node membership.NodeStatus) bool { return node.Role == membership.RoleLog && node.Name == name })
			if index >= 0 {
				node := status.Nodes[index]
				line = fmt.Sprintf("%s is %s, with %d replicas", name, node.State, node.ReplicaCount)
				if isReached(node, status) {
					reachedState, _, _ := strings.Cut(goal, ";")
					_, err := fmt.Fprintf(output, "%s is %s, with %d replicas\n", name, reachedState, node.ReplicaCount)
					return err
				}
			}
		}
		if line != printedLine {
			printedLine = line
			_, _ = fmt.Fprintln(output, line) // Progress is optional.
		}
		if !clock.SleepFor(ctx, statusPollInterval) {
			if errors.Is(ctx.Err(), context.Canceled) {
				err = nil // An interrupted read says nothing about the cluster.
			}
			return errors.Join(fmt.Errorf("wait until %s is %s: %w", name, goal, ctx.Err()), err)
		}
	}
}
