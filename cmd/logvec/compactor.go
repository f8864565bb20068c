package main

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

func newCompactorCommand() *cobra.Command {
	// The heap is mostly large buffers without pointers, so frequent collections are cheap.
	const heapGrowthPercent = 50
	var member memberFlags
	var config node.CompactorConfig
	command := newRoleCommand(localcluster.RoleCompactor, "Run a compactor, which moves records from the log to the object store", heapGrowthPercent,
		func(ctx context.Context, p *roleProcess) (_ runningRole, err error) {
			if config.Config, err = member.createClientConfig(p); err != nil {
				return nil, err
			}
			return node.StartCompactor(ctx, config)
		})
	member.addFlags(command.Flags(), "")
	addSizeFlag(command.Flags(), &config.DiskCacheBytes, "disk-cache-bytes", "disk for the inputs of merges (default 16GiB)")
	member.addPoolFlag(command.Flags())
	addMergeRateFlag(command.Flags(), &config.Compactor)
	return command
}

func addMergeRateFlag(flags *pflag.FlagSet, config *compactor.Config) {
	addSizeFlag(flags, &config.MergeRate, "merge-rate", "bytes per second written by merges of small collections; set it where nodes share cores (default unlimited)")
}
