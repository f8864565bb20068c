package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/tools/transfer"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export FILE", Short: "Write one consistent snapshot of a collection as JSON Lines or Parquet", Args: cobra.ExactArgs(1),
		Long: "Writes the collection as it was when the command started, to FILE or to standard output for -. It reads the\n" +
			"log and the object store directly, and keeps the collection's segments in TMPDIR while it runs.\n" +
			"After a pause of an eighth of --purge-age, it may start again with a newer snapshot.",
	}
	var target transferFlags
	var data dataFlags
	var timeout time.Duration
	var mayOverwrite bool
	target.addFlags(command, "jsonl or parquet")
	command.Flags().BoolVar(&mayOverwrite, "overwrite", false, "replace FILE if it exists")
	data.addFlags(command.Flags())
	data.store.addRetryFlag(command, command.Flags())
	command.Flags().DurationVar(&timeout, "timeout", 12*time.Hour, "limit on the export")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, startTime := arguments[0], time.Now()
		format, err := transfer.SelectFormat(target.format, path)
		if err != nil {
			return err
		} else if target.collection == "" {
			return errors.New("--collection is required")
		} else if strings.HasSuffix(path, ".gz") {
			return fmt.Errorf("%s ends in .gz, but an export is not compressed; export to - and pipe it through gzip", path)
		}
		checkDestination := func() error {
			// An empty file, as from mktemp, has nothing to lose.
			if info, err := os.Stat(path); err == nil && path != "-" && info.Mode().IsRegular() && info.Size() > 0 && !mayOverwrite {
				return fmt.Errorf("%s exists; choose another path, or set --overwrite to replace it", path)
			}
			return nil
		}
		if err := checkDestination(); err != nil {
			return err
		}
		// By default these signals end the process, which would leave the hold and the copies of the segments.
		signal.Ignore(syscall.SIGPIPE)
		ctx := command.Context()
		if !signal.Ignored(syscall.SIGHUP) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return data.runWithCluster(ctx, func(cluster backup.Cluster) error {
			return runWithSnapshot(ctx, cluster, &target, timeout, func(snapshot *transfer.Snapshot) error {
				bar := newProgressBar(command.ErrOrStderr())
				writeRecords := func(output io.Writer) error { return snapshot.Export(ctx, output, format, bar.reportProgress) }
				summary := command.OutOrStdout()
				switch {
				case path == "-":
					summary, err = command.ErrOrStderr(), streamUntilCanceled(ctx, command.OutOrStdout(), writeRecords)
				case mayOverwrite:
					err = atomicfile.StreamFile(path, writeRecords)
				default:
					// Another export may have created the file meanwhile.
					err = atomicfile.StreamFileIf(path, writeRecords, checkDestination)
				}
				if bar.finishBar(); err == nil {
					_, err = fmt.Fprintf(summary, "Exported %d records at log offset %d in %s.\n",
						snapshot.RowCount, snapshot.Offset, time.Since(startTime).Round(time.Millisecond))
				}
				return err
			})
		})
	}
	return command
}

// streamUntilCanceled passes the bytes of write to output. It returns when ctx ends, also if a write to output is blocked.
func streamUntilCanceled(ctx context.Context, output io.Writer, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })()
	copyResult := make(chan error, 1)
	go func() {
		_, err := io.Copy(output, reader)
		reader.CloseWithError(err)
		copyResult <- err
	}()
	if err := errors.Join(write(writer), writer.Close()); err != nil {
		return err
	}
	select {
	case err := <-copyResult:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func runWithSnapshot(ctx context.Context, cluster backup.Cluster, target *transferFlags, timeout time.Duration, run func(*transfer.Snapshot) error) error {
	tenants := tenant.NewClient(tenant.Config{Client: cluster.Log})
	defer tenants.Close()
	owner, err := tenants.ReadTenant(ctx, target.tenant)
	if err != nil {
		return err
	}
	found, err := catalog.NewClient(cluster.Log).GetCollection(ctx, owner, target.database, target.collection)
	if err != nil {
		return err
	}
	return transfer.RunWithFetcher(cluster.Store, "logvec-export-", func(fetcher table.Fetcher) error {
		reference := collection.Reference{Tenant: target.tenant, Database: target.database, ID: found.ID}
		snapshot, err := transfer.OpenSnapshot(ctx, cluster, fetcher, reference, timeout)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		snapshot.SettingsText, err = transfer.EncodeSettings(&found)
		if err != nil {
			return err
		}
		return run(snapshot)
	})
}
