package main

import (
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/tools/transfer"
)

// chromaFlags selects the source of 'import --from-chroma'.
type chromaFlags struct {
	url            string
	client         transfer.Client
	deletesMissing bool
}

// The flags that only one kind of source uses.
var (
	chromaFlagNames = []string{"from-chroma", "chroma-tenant", "chroma-database", "chroma-key", "delete-missing"}
	sharedFlagNames = []string{"collection", "tenant", "database", "data-dir", "endpoint", "endpoints", "key", "retry-timeout", "merge"}
)

func (c *chromaFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.url, "from-chroma", "", "URL of a Chroma server, instead of FILE; copies --collection, or else every collection")
	flags.StringVar(&c.client.Tenant, "chroma-tenant", tenant.DefaultName, "tenant in Chroma")
	flags.StringVar(&c.client.Database, "chroma-database", catalog.DefaultDatabaseName, "database in Chroma")
	flags.StringVar(&c.client.Key, "chroma-key", "", "API key for Chroma; prefer LOGVEC_CHROMA_KEY")
	flags.BoolVar(&c.deletesMissing, "delete-missing", false, "delete the records that Chroma does not have; implies --merge")
}

// checkSource refuses the arguments and flags that the selected kind of source would ignore.
func (c *chromaFlags) checkSource(command *cobra.Command, arguments []string) (err error) {
	if (c.url == "") == (len(arguments) == 0) {
		return errors.New("expected either FILE or --from-chroma")
	}
	command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		switch isChromaFlag := slices.Contains(chromaFlagNames, flag.Name); {
		case !flag.Changed || slices.Contains(sharedFlagNames, flag.Name) || flag.Name == "chroma-key":
		case isChromaFlag && c.url == "":
			err = fmt.Errorf("--%s needs --from-chroma", flag.Name)
		case !isChromaFlag && c.url != "":
			err = fmt.Errorf("--%s does not apply to --from-chroma", flag.Name)
		}
	})
	return err
}

// copyCollections continues after a collection that fails, so that one command reports all of them.
func (c *chromaFlags) copyCollections(command *cobra.Command, destination *transfer.Client, name string, merges bool) error {
	if parsed, err := url.Parse(c.url); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return errors.New("--from-chroma: expected a URL such as http://localhost:8000")
	}
	c.client.Endpoints, c.client.HTTPClient = []string{c.url}, destination.HTTPClient
	c.client.KeyVariable = "LOGVEC_CHROMA_KEY"
	c.client.RetryTimeout, c.client.ReportRetry = destination.RetryTimeout, destination.ReportRetry
	collections, err := c.client.ListCollections(command.Context())
	if err != nil {
		return fmt.Errorf("list the collections in Chroma: %w", err)
	}
	collections = slices.DeleteFunc(collections, func(listed transfer.ChromaCollection) bool { return name != "" && listed.Name != name })
	if len(collections) == 0 {
		return fmt.Errorf("no collection matches --chroma-tenant=%q --chroma-database=%q --collection=%q", c.client.Tenant, c.client.Database, name)
	}
	migration := transfer.Migration{Source: &c.client, Destination: destination, Merges: merges, DeletesMissing: c.deletesMissing}
	if err := migration.DetectRepetition(command.Context(), collections); err != nil {
		return err
	}
	failureCount := 0
	for index := 0; index < len(collections) && command.Context().Err() == nil; index++ {
		bar := newProgressBar(command.ErrOrStderr())
		migration.Progress = bar.reportProgress
		result, err := migration.CopyCollection(command.Context(), &collections[index])
		outcome := fmt.Sprintf("%d records are equal on both sides", result.RecordCount)
		if bar.finishBar(); err != nil {
			outcome, failureCount = "failed: "+err.Error(), failureCount+1
		}
		if _, err := fmt.Fprintf(command.OutOrStdout(), "%d/%d %q: wrote %d, deleted %d; %s\n",
			index+1, len(collections), collections[index].Name, result.WrittenCount, result.DeletedCount, outcome); err != nil {
			return err
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d collections are incomplete; a repetition with --merge resumes", failureCount, len(collections))
	}
	return command.Context().Err()
}
