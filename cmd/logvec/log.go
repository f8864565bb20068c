package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/wallclock"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const defaultLogAddress = "127.0.0.1:7000"

func newLogCommand() *cobra.Command {
	// About 500 bytes are live per collection, and this keeps the whole heap within 1 KiB per collection.
	const heapGrowthPercent = 60
	var member memberFlags
	var log logFlags
	command := newRoleCommand(localcluster.RoleLog, "Run a log node", heapGrowthPercent, func(ctx context.Context, p *roleProcess) (runningRole, error) {
		config, err := log.createConfig(p, &member)
		if err != nil {
			return nil, err
		}
		return node.StartLog(ctx, config)
	})
	flags := command.Flags()
	member.addFlags(flags, defaultLogAddress)
	log.addFlags(flags)
	return command
}

// logFlags configures the log role.
type logFlags struct {
	config   node.LogConfig
	founders []string
}

func (l *logFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&l.founders, "initial-cluster", nil, "NAME=HOST:PORT[@ZONE] of every founding log node; equal on all of them, at every start")
	addShardFlags(flags, &l.config.InitialCluster.ShardCount, &l.config.InitialCluster.ReplicationFactor)
	flags.IntVar(&l.config.InitialCluster.CellSize, "cell-size", 0, "log nodes that share their shards, fixed at creation (default: the replication factor)")
	flags.AddFlagSet(newLogPolicyFlags(&l.config))
}

func (l *logFlags) createConfig(p *roleProcess, member *memberFlags) (config node.LogConfig, err error) {
	config = l.config
	if len(l.founders) == 0 && len(member.seeds) == 0 {
		return config, errors.New("set --initial-cluster on a founding node, or --seeds on a node that joins later")
	}
	if config.InitialCluster.LogNodes, err = parseFounders(l.founders); err != nil {
		return config, err
	}
	if len(l.founders) > 0 {
		index := slices.IndexFunc(config.InitialCluster.LogNodes, func(founder membership.Node) bool { return founder.Name == p.name })
		if index < 0 {
			return config, fmt.Errorf("--initial-cluster does not list --name=%s; a node that joins later sets --seeds instead", p.name)
		}
		founder := config.InitialCluster.LogNodes[index]
		member.advertisedAddress, member.zone = cmp.Or(member.advertisedAddress, founder.Address), cmp.Or(member.zone, founder.Zone)
	}
	if config.Config, err = member.createConfig(p); err != nil {
		return config, err
	}
	config.Policy.DeletionDelay = cmp.Or(config.Policy.DeletionDelay, shard.NoDelay)
	config.FinalizationDelay = cmp.Or(config.FinalizationDelay, membership.ManualFinalization)
	config.Backup.Interval = cmp.Or(config.Backup.Interval, backup.NoSchedule)
	return config, validateRecycleAge(&config.Policy)
}

func addShardFlags(flags *pflag.FlagSet, shardCount, replicationFactor *int) {
	flags.IntVar(shardCount, "shards", 0, "number of data shards at creation; see 'logvec cluster reshard' (default: 10 per founding log node, at most 1024)")
	flags.IntVar(replicationFactor, "replication-factor", 0, "replicas per shard, fixed at creation: 1, 3 or 5 (default 3, or 1 with fewer than 3 log nodes)")
}

const finalizeDelayFlag = "finalize-delay"

// newLogPolicyFlags returns the flags of `log` that `up` passes on.
func newLogPolicyFlags(config *node.LogConfig) *pflag.FlagSet {
	flags, policy := pflag.NewFlagSet("log policy", pflag.ContinueOnError), &config.Policy
	flags.SortFlags = false
	flags.DurationVar(&policy.FlushAge, "flush-age", time.Minute, "longest time that a record waits for a flush")
	flags.DurationVar(&policy.DeletionDelay, "deletion-delay", 10*time.Minute, "time for which an unreferenced object is kept")
	flags.DurationVar(&policy.PurgeAge, "purge-age", 0, "time within which deleted data that no backup needs leaves every disk (default 24h)")
	flags.Var((*recycleAgeValue)(&policy.RecycleAge), "recycle-age",
		"time for which a deleted collection, database or tenant can be restored; "+
			"at most half of --purge-age (default: that, up to 12h)")
	flags.DurationVar(&config.Backup.Interval, "backup-interval", backup.DefaultInterval, "time between backups, and before the first; 0 turns scheduled backups off")
	flags.DurationVar(&config.Backup.Retention, "backup-retention", 0, "time for which a scheduled backup, and every object that it needs, is kept (default 24h)")
	flags.DurationVar(&policy.LeaseDuration, "job-lease", 0, "silence after which a compactor's job is revoked (default 5s)")
	flags.IntVar(&policy.CompactionRate, "compaction-rate", 0, "records per second compacted for one collection, to reproduce a slow compactor (default unlimited)")
	flags.IntVar(&policy.MaxBacklogRecords, "max-backlog-records", 0, "unindexed records of one collection at which writes get 429 (default 250000)")
	addSizeFlag(flags, &policy.MaxBacklogBytes, "max-backlog-bytes", "the same limit in bytes (default 1GiB)")
	addSizeFlag(flags, &policy.MaxTenantLogBytes, "max-tenant-log-bytes", "unflushed bytes of one tenant in one shard at which writes get 429 (default 2GiB)")
	flags.DurationVar(&policy.IdempotencyAge, "idempotency-age", 0,
		"time for which an Idempotency-Key is kept; at most a quarter of --purge-age (default 10m)")
	flags.IntVar(&policy.MaxTenantIdempotencyKeys, "max-tenant-idempotency-keys", 0,
		"kept keys of one tenant in one shard at which keyed writes get 429 (default 250000)")
	flags.IntVar(&policy.PartitionRows, "partition-rows", 0, "rows above which a collection's partitions split (default 2000000)")
	addSizeFlag(flags, &policy.LargeBytes, "large-collection-bytes", "size from which a collection gets its own objects instead of a share of a pack (default 16MiB)")
	addSizeFlag(flags, &config.WALBytes, "wal-bytes", "disk budget of a log node's write-ahead log; flushes come sooner as it fills (default 2GiB)")
	flags.DurationVar(&config.ReplacementDelay, "replacement-delay", 0, "silence after which a log node's replicas move to other nodes (default 15s; 2m after a graceful shutdown; 5m if many nodes are silent)")
	flags.DurationVar(&config.FinalizationDelay, finalizeDelayFlag, membership.DefaultFinalizationDelay,
		"time from the upgrade of the last node until 'logvec cluster finalize' runs by itself; 0 turns that off")
	flags.BoolVar(&config.SyncsCommitRecords, "commit-record-sync", false,
		"acknowledge a write only after the object store has recorded its position; writes then fail in its outage")
	config.GetCPUTime, config.Clocks = process.GetCPUTimePerProcessor, wallclock.DetectMachine()
	flags.DurationVar(&config.BatchInterval, "batch-interval", lognode.DefaultBatchInterval,
		"longest delay by which a busy node batches writes and read barriers; less lowers latency and costs CPU")
	return flags
}

// recycleAgeValue is a duration flag that tells 0 from its default, which depends on --purge-age.
type recycleAgeValue time.Duration

func (v *recycleAgeValue) Set(text string) error {
	age, err := time.ParseDuration(text)
	if err == nil && age < 0 {
		return errors.New("the duration is negative")
	}
	*v = recycleAgeValue(cmp.Or(age, shard.NoDelay))
	return err
}

func (v *recycleAgeValue) String() string {
	if *v == 0 {
		return ""
	}
	return max(0, time.Duration(*v)).String()
}

func (*recycleAgeValue) Type() string { return "duration" }

func validateRecycleAge(policy *shard.Config) error {
	if maxAge := policy.GetRecycleAge(); policy.RecycleAge > maxAge {
		return fmt.Errorf("--recycle-age=%v exceeds %v, which is half of --purge-age", policy.RecycleAge, maxAge)
	}
	return nil
}

func parseFounders(entries []string) ([]membership.Node, error) {
	var founders []membership.Node
	for _, entry := range entries {
		name, location, _ := strings.Cut(entry, "=")
		address, zone, _ := strings.Cut(location, "@")
		if name == "" || !strings.Contains(address, ":") {
			return nil, fmt.Errorf("--initial-cluster entry %q is not NAME=HOST:PORT or NAME=HOST:PORT@ZONE", entry)
		}
		founders = append(founders, membership.Node{Name: name, Address: address, Zone: zone})
	}
	return founders, nil
}
