package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/tools/history"
)

func newCheckCommand() *cobra.Command {
	var config history.Config
	command := &cobra.Command{
		Use:   "check",
		Short: "Record concurrent clients on a test cluster and check that their history is linearizable",
		Long: "Writes to its own collections in default_tenant, and to its own tenants. Inject faults while it runs. After --duration it waits\n" +
			"--audit-delay, in which to end the faults and empty the query nodes' caches, and then reads everything back.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.Endpoints, "endpoint", []string{"http://127.0.0.1:8000"}, "URLs of query nodes")
	flags.StringVar(&config.Key, "admin-key", "", "admin key; prefer LOGVEC_ADMIN_KEY")
	flags.Uint64Var(&config.Seed, "seed", 0, "determines the requests and names; each run on a cluster needs its own (default: the time)")
	flags.IntVar(&config.ClientCount, "clients", 32, "concurrent clients")
	flags.IntVar(&config.CollectionCount, "collections", 9, "collection names")
	flags.IntVar(&config.TenantCount, "tenants", 3, "further tenants, which are deleted and created again, as are their databases")
	flags.IntVar(&config.FillerCount, "filler-records", 20_000, "records that a third of the collections grow to")
	flags.DurationVar(&config.ThinkTime, "think-time", 0, "mean pause of a client between requests")
	duration := flags.Duration("duration", time.Minute, "length of the run")
	auditDelay := flags.Duration("audit-delay", 0, "time between the run and the audit")
	auditTimeout := flags.Duration("audit-timeout", 10*time.Minute, "limit on the audit, which retries until every read is answered")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if config.Seed == 0 {
			config.Seed = uint64(time.Now().UnixNano())
		}
		recorder := history.NewRecorder(config)
		runContext, cancelRun := context.WithTimeout(command.Context(), *duration)
		defer cancelRun()
		go printCheckProgress(runContext, command, recorder)
		recorder.Run(runContext)
		time.Sleep(*auditDelay)
		auditContext, cancelAudit := context.WithTimeout(command.Context(), *auditTimeout)
		defer cancelAudit()
		auditErr := recorder.Audit(auditContext)
		result := recorder.Check()
		err := errors.Join(auditErr, json.NewEncoder(command.OutOrStdout()).Encode(result))
		if result.ViolationCount > 0 {
			return errors.Join(err, fmt.Errorf("%d violations with seed=%d; the first is: %s", result.ViolationCount, config.Seed, result.Violations[0]))
		}
		return err
	}
	return command
}

func printCheckProgress(ctx context.Context, command *cobra.Command, recorder *history.Recorder) {
	for ticks := time.Tick(5 * time.Second); ; {
		select {
		case now := <-ticks:
			outcomes, slowestAnswer := recorder.TakeProgress()
			command.PrintErrf("%s outcomes so far: %v, slowest recent answer: %s\n", now.UTC().Format(time.TimeOnly), outcomes, slowestAnswer)
		case <-ctx.Done():
			return
		}
	}
}
