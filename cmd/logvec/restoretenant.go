package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/tenantrestore"
)

// checkRestoreSelection refuses an empty name, as from an unset shell variable, and a flag that would have no effect.
func checkRestoreSelection(flags *pflag.FlagSet) error {
	for _, names := range [][2]string{
		{"tenant", "tenant"}, {"collection", "tenant"}, {"to-tenant", "tenant"}, {"database", "collection"}, {"to-collection", "collection"},
		{"from-data-dir", "from-data-dir"}, {"from-s3-endpoints", "from-s3-endpoints"},
	} {
		switch flag, requiredName := flags.Lookup(names[0]), names[1]; {
		case !flag.Changed:
		case flag.Value.String() == "", flag.Value.Type() == "stringSlice" && flag.Value.String() == "[]":
			return fmt.Errorf("--%s is empty", flag.Name)
		case !flags.Changed(requiredName):
			return fmt.Errorf("--%s needs --%s", flag.Name, requiredName)
		}
	}
	return nil
}

// restoreTenant reads the backup from the running cluster's object store, unless the flags name another source.
func (f *restoreFlags) restoreTenant(command *cobra.Command) error {
	ctx, hasOtherSource := command.Context(), f.sourceDirectory != "" || len(f.source.Endpoints) > 0
	switch {
	case f.sourceDirectory != "" && len(f.source.Endpoints) > 0:
		return errors.New("set at most one of --from-data-dir and --from-s3-endpoints")
	case hasOtherSource && f.selection.Collection != "" && f.targetTenant == "":
		return errors.New("--collection from another source needs --to-tenant, because its tenant's name may belong to another customer here")
	}
	f.target.dataDirectory = cmp.Or(f.target.dataDirectory, defaultDataDirectory)
	return f.target.runWithCluster(ctx, func(cluster backup.Cluster) error {
		if !hasOtherSource {
			return f.copyTenant(command, cluster, cluster.Store)
		}
		source, err := f.source.openStore(ctx, f.sourceDirectory, f.target.credentialsDirectory, false)
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }() // It was only read.
		return f.copyTenant(command, cluster, source.Store)
	})
}

func (f *restoreFlags) copyTenant(command *cobra.Command, cluster backup.Cluster, source objectstore.Store) error {
	ctx, startTime := command.Context(), time.Now()
	manifest, err := selectBackup(ctx, source, f.recoveryPoint)
	if err != nil {
		return err
	}
	recoveryTime := manifest.StartTime.Format(time.RFC3339)
	command.PrintErrf("Reading backup %d, recovery point %s. To resume after an interruption, repeat the command with --backup %d.\n",
		manifest.ID, recoveryTime, manifest.ID)
	bar := newProgressBar(command.ErrOrStderr())
	result, err := tenantrestore.Restore(ctx, cluster.Log, tenantrestore.Request{
		Source: source, Manifest: &manifest, Selection: f.selection, TargetTenant: f.targetTenant, TargetCollection: f.targetCollection,
		DamagePolicy: backup.DamagePolicy(f.skipsDamaged), RetryTimeout: f.source.retries.Timeout,
		ReportProgress: bar.reportProgress, ReportRetry: bar.reportRetry,
	})
	bar.finishBar()
	if err != nil {
		return fmt.Errorf("restore from backup %d: %w", manifest.ID, err)
	}
	if err := writeDamages(command.OutOrStdout(), "OMITTED", result.Omitted); err != nil {
		return err
	}
	target, nextStep := fmt.Sprintf("collection %q in database %q of tenant %q", result.TargetCollection, f.selection.Database, result.TargetTenant), ""
	if result.TargetCollection == "" {
		target = fmt.Sprintf("tenant %q with %d collections", result.TargetTenant, result.CollectionCount)
		nextStep = "API keys are not restored; 'logvec key create' adds one.\n"
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s. This run copied %d records in %s.\n"+
		"Writes and deletes after %s are not applied: the copy has the records that were deleted since, unless they have expired.\n%s",
		target, result.RecordCount, time.Since(startTime).Round(time.Millisecond), recoveryTime, nextStep)
	return err
}
