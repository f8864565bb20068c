package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// progressInterval separates two lines of progress.
const progressInterval = 2 * time.Second

// reshardFlags are those of 'logvec cluster reshard'.
type reshardFlags struct {
	shardCount  int
	isAutomatic bool
}

func (r *reshardFlags) addFlags(command *cobra.Command) {
	command.Flags().IntVar(&r.shardCount, "shards", 0, "number of shards that hold collections, whatever the number of nodes")
	command.Flags().BoolVar(&r.isAutomatic, "automatic", false, "let the number of log nodes decide the count again")
	command.MarkFlagsOneRequired("shards", "automatic")
	markAlternatives(command.Flags(), "automatic", "shards")
	command.MarkFlagsMutuallyExclusive("shards", "automatic")
}

func (r *reshardFlags) changeShardCount(ctx context.Context, log *logclient.Client, _ string, output io.Writer) (err error) {
	client := membership.NewClient(log)
	if r.isAutomatic {
		err = client.ResetShardCount(ctx)
	} else {
		err = client.SetShardCount(ctx, r.shardCount)
	}
	if err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: progressInterval}
	for {
		status, err := client.GetStatus(ctx)
		if err == nil && len(status.Resharding.PendingMoves) == 0 {
			_, err = fmt.Fprintln(output, status.DescribeResharding())
			return err
		}
		progress.Do(func() { _, _ = fmt.Fprintln(output, describeProgress(ctx, log, status, err)) }) // Progress is optional.
		if !clock.SleepFor(ctx, statusPollInterval) {
			return errors.Join(fmt.Errorf("the slots continue to move, but the wait has ended: %w", ctx.Err()), err)
		}
	}
}

// describeProgress takes the results of membership.Client.GetStatus.
func describeProgress(ctx context.Context, log *logclient.Client, status *membership.Status, err error) string {
	switch {
	case err != nil:
		return fmt.Sprint("The progress is unknown: ", err)
	case backup.IsReadingShards(ctx, log):
		return status.DescribeResharding() + " Moves wait for a running backup or export."
	}
	return status.DescribeResharding()
}
