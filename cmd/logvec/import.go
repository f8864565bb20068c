package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/tools/transfer"
)

// transferFlags names the collection and the file format of an import or an export.
type transferFlags struct{ tenant, database, collection, format string }

func (t *transferFlags) addFlags(command *cobra.Command, formatNames string) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&t.collection, "collection", "", "name of the collection (required with a file)")
	flags.StringVar(&t.tenant, "tenant", tenant.DefaultName, "tenant of the collection")
	flags.StringVar(&t.database, "database", catalog.DefaultDatabaseName, "database of the collection")
	flags.StringVar(&t.format, "format", "", formatNames+" (default: by the file's extension)")
}

// discardDestination accepts every record of a dry run.
type discardDestination struct{}

func (discardDestination) GetDimension() int                           { return 0 }
func (discardDestination) UpsertRecords(context.Context, []byte) error { return nil }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import {FILE | --from-chroma URL}", Short: "Upsert the records of a JSON Lines, Parquet, CSV or pg_dump file, or copy from Chroma",
		Args: cobra.MaximumNArgs(1),
		Long: "Creates the collection if it is missing, and upserts the records of FILE, or of standard input for -.\n" +
			"A collection that has had records needs --merge.\n" +
			`A record is {"id": "a", "embedding": [0.1, 0.2], "document": "text", "uri": "...", "metadata": {"key": 1}}.`,
	}
	var target transferFlags
	var options transfer.ImportOptions
	var client transfer.Client
	var cluster endpointFlags
	var space, encodingName string
	var isDryRun, merges bool
	var chroma chromaFlags
	target.addFlags(command, "jsonl, parquet, csv or pgdump")
	flags := command.Flags()
	flags.StringVar(&space, "space", "", "l2, cosine or ip, for a new collection (default: that of an exported file, or l2)")
	cluster.addFlags(flags)
	cluster.addPluralFlag()
	flags.StringVar(&client.Key, "key", "", "API key; prefer LOGVEC_KEY (default: the admin key of --data-dir)")
	for index, name := range payload.DefaultLineFields {
		flags.StringVar(&options.Fields[index], name+"-field", name, "field or column with the "+name)
	}
	flags.StringVar((*string)(&options.OtherFields), "other-fields", string(transfer.RejectOtherFields), "treatment of any other field: error, metadata or ignore")
	flags.StringSliceVar(&options.IgnoredFields, "ignore-fields", nil, "other fields that are skipped")
	flags.StringVar((*string)(&options.NestedMetadata), "nested-metadata", string(transfer.SerializeNested), "treatment of nested metadata values: json, flatten or error")
	flags.StringVar((*string)(&options.ElementType), "embedding-type", "", "elements of embeddings in bytes or base64: "+transfer.ElementTypeNames+" (default float32)")
	flags.BoolVar(&options.SkipsMissingVectors, "skip-missing-embeddings", false, "skip and count the rows without an embedding, instead of failing")
	flags.StringVar(&encodingName, "encoding", "", "encoding of a text file without a byte order mark, such as windows-1252 (default UTF-8)")
	flags.StringSliceVar(&options.DirectoryFields, "directory-fields", nil, "keys of the levels of subdirectories whose names are only values, such as user")
	flags.StringVar((*string)(&options.PartitionValues), "partition-values", "", "type of numbers and booleans in directory names such as year=2026: string or literal")
	flags.StringToStringVar(&options.ColumnTypes, "column-types", nil, "types of CSV columns that become metadata, such as year=int: string, int, float, bool or json")
	flags.StringVar(&options.Table, "table", "", "table of a pg_dump file (default: the only one with embeddings)")
	flags.BoolVar(&merges, "merge", false, "import into a collection that has had records, which can undo its later writes and deletes, and combine the rows of one ID")
	flags.BoolVar(&options.SkipsExisting, "skip-existing", false, "leave the records that the collection already has, instead of upserting them")
	flags.IntVar(&options.BatchSize, "batch-size", transfer.DefaultBatchSize, "most records in one request")
	// Off by default because it changes the insertion order; it gains throughput. See journal/decisions/import-export.md.
	flags.IntVar(&options.Concurrency, "concurrency", 1, "requests in flight; above 1, only the writes of one ID keep the file's order")
	flags.DurationVar(&client.RetryTimeout, "retry-timeout", 10*time.Minute, "time for which one request is retried after 429, 502, 503, 504 or a network error")
	flags.BoolVar(&isDryRun, "dry-run", false, "only validate the file")
	chroma.addFlags(flags)
	configureClient := func(bar *progressBar) error {
		endpoints, localKey, err := cluster.findEndpoints()
		if err != nil {
			return err
		}
		client.Endpoints, client.Key = endpoints, cmp.Or(client.Key, localKey)
		client.KeyVariable = "LOGVEC_KEY"
		client.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: transfer.DialWithoutLinger, MaxIdleConnsPerHost: options.Concurrency,
		}}
		client.Tenant, client.Database, client.ReportRetry = target.tenant, target.database, bar.reportRetry
		return nil
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := chroma.checkSource(command, arguments); err != nil {
			return err
		} else if chroma.url != "" {
			if err := configureClient(newProgressBar(command.ErrOrStderr())); err != nil {
				return err
			}
			return chroma.copyCollections(command, &client, target.collection, merges)
		}
		ctx, path, startTime := command.Context(), arguments[0], time.Now()
		if target.collection == "" && !isDryRun {
			return errors.New("--collection is required")
		} else if err := options.Validate(); err != nil {
			return err
		}
		bar := newProgressBar(command.ErrOrStderr())
		options.RejectsRepeatedIDs, options.ReportNotice = !merges && !options.SkipsExisting, bar.reportNotice
		for index, name := range payload.DefaultLineFields {
			if flags.Changed(name+"-field") || options.Fields[index] != name {
				options.NamedFields = append(options.NamedFields, options.Fields[index])
			}
		}
		source, file, err := openSource(path, target.format, encodingName, &options)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // It was only read.
		source.ReportEnclosingPartitions(path, &options)
		settings, err := source.GetSettings(space)
		if err == nil {
			err = settings.Validate(cmp.Or(target.collection, "dry-run"))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(source.GeneratedColumns) > 0 {
			command.PrintErrf("The dump has no values of the generated columns %q. To import them, export the table as CSV.\n", source.GeneratedColumns)
		}
		destination, verb := transfer.Destination(discardDestination{}), "Validated"
		if options.Progress = bar.reportProgress; !isDryRun {
			if err := configureClient(bar); err != nil {
				return err
			}
			switch err := client.OpenCollection(ctx, target.collection, settings); {
			case errors.Is(err, transfer.ErrOtherSpace):
				return fmt.Errorf("%w, or set --space=%s to accept its ranking", err, client.GetSpace())
			case err != nil:
				return err
			case client.HasHadRecords() && !merges:
				return fmt.Errorf("collection %q has had records, and the import could undo its later writes and deletes; "+
					"import into a new collection, or set --merge to resume an import or add a file", target.collection)
			}
			if settings.Space == "" {
				command.PrintErrf("Neither the file nor --space names a distance function. The collection has space=%s.\n", client.GetSpace())
			}
			destination, verb = &client, "Imported"
			if client.SkipsExisting = options.SkipsExisting; options.SkipsExisting {
				verb = "Added or skipped"
			}
			if !merges {
				writer := transfer.NewExclusiveWriter(&client)
				writer.HasDistinctIDs = options.RejectsRepeatedIDs
				if err := writer.ReadInitialOffset(ctx); err != nil {
					return err
				}
				destination = writer
			}
		}
		summary, err := transfer.Import(ctx, source, destination, &options)
		if bar.finishBar(); err != nil {
			return fmt.Errorf("%s: %w (%s %d records before it)", path, err, strings.ToLower(verb), summary.RecordCount)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d records in %s.\n%s",
			verb, summary.RecordCount, time.Since(startTime).Round(time.Millisecond), formatOtherRows(summary, options.SkipsExisting))
		return err
	}
	return command
}

// formatOtherRows returns a line for each kind of row that has not become a record of its own.
func formatOtherRows(summary transfer.ImportSummary, skipsExisting bool) (text string) {
	repetitionEffect := "merged into its record"
	if skipsExisting {
		repetitionEffect = "skipped"
	}
	if summary.RepeatedCount > 0 {
		text += fmt.Sprintf("%d further rows repeat the ID of an earlier row, and are %s.\n", summary.RepeatedCount, repetitionEffect)
	}
	if summary.ExpiredCount > 0 {
		text += fmt.Sprintf("%d further records have already expired.\n", summary.ExpiredCount)
	}
	if summary.SkippedCount > 0 {
		text += fmt.Sprintf("%d further rows have no embedding, and are skipped.\n", summary.SkippedCount)
	}
	return text
}
