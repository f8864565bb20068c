package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore", Short: "Create a new cluster from a backup", Args: cobra.NoArgs,
		Long: "Copies a backup into an empty data directory, bucket or prefix. The cluster that is then started there has\n" +
			"the state of the recovery point, without any later write or delete. The source is only read, and need not run.",
		Example: "  logvec restore --from-data-dir logvec-data --backup 7 --data-dir restored && logvec up --data-dir restored",
	}
	source, destination := storeFlags{flagPrefix: "from-"}, storeFlags{}
	var sourceDirectory, credentialsDirectory, recoveryPoint string
	var skipsDamaged bool
	var local localcluster.Options
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&recoveryPoint, "backup", "", "a backup ID, 'latest', or an RFC 3339 time for the newest backup that had ended by then (required)")
	flags.StringVar(&sourceDirectory, "from-data-dir", "", "data directory of the source, if it is a cluster of 'logvec up'")
	source.addFlags(flags, "URLs of the source's object store; LOGVEC_FROM_S3_ACCESS_KEY and LOGVEC_FROM_S3_SECRET_KEY override its keys")
	flags.StringVar(&local.DataDirectory, "data-dir", "", "new data directory for 'logvec up'; ignored with --s3-endpoints")
	flags.IntVar(&local.LogNodeCount, "log-nodes", 0, "number of log nodes in --data-dir (default 3)")
	destination.addFlags(flags, "URLs of the new cluster's object store")
	flags.StringVar(&credentialsDirectory, "credentials-dir", "", "directory with the object-store keys")
	flags.BoolVar(&skipsDamaged, "skip-damaged", false, "omit and list the collections that have a damaged segment, instead of failing")
	markAlternatives(flags, "from-data-dir", "from-s3-endpoints")
	markAlternatives(flags, "data-dir", "s3-endpoints")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case recoveryPoint == "":
			return errors.New("--backup is required; 'logvec backup list' shows the recovery points")
		case (sourceDirectory == "") == (len(source.Endpoints) == 0):
			return errors.New("set one of --from-data-dir and --from-s3-endpoints")
		case local.DataDirectory == "" && len(destination.Endpoints) == 0:
			return errors.New("set --data-dir or --s3-endpoints to the location of the new cluster")
		}
		ctx := command.Context()
		sourceStore, err := source.openStore(ctx, sourceDirectory, credentialsDirectory, false)
		if err != nil {
			return err
		}
		defer func() { _ = sourceStore.Close() }() // It was only read.
		manifest, err := selectBackup(ctx, sourceStore, recoveryPoint)
		if err != nil {
			return err
		}
		local.ShardCount = manifest.GetShardCount()
		nextStep := fmt.Sprintf("Start new log nodes on that object store with empty data directories and --shards=%d.", local.ShardCount)
		var result backup.RestoreResult
		fillStore := func(store objectstore.Store) (err error) {
			result, err = backup.Restore(ctx, sourceStore, store, &manifest, backup.DamagePolicy(skipsDamaged))
			return err
		}
		if len(destination.Endpoints) == 0 {
			nextStep, err = "Start it with: logvec up --data-dir "+local.DataDirectory, localcluster.RestoreDirectory(local, fillStore)
		} else {
			var store objectstore.Store
			if store, err = destination.connectToS3(credentialsDirectory); err == nil {
				err = fillStore(store)
			}
		}
		if err != nil {
			return fmt.Errorf("restore backup %d: %w", manifest.ID, err)
		}
		if err := writeDamages(command.OutOrStdout(), "OMITTED", result.Omitted); err != nil {
			return err
		}
		if !result.HasKeyList {
			command.PrintErrln("The source has no list of valid API keys. Revoke again each key that was revoked after the backup.")
		} else if result.RevokedKeyCount > 0 {
			command.PrintErrf("Omitted %d API keys that became invalid after the backup.\n", result.RevokedKeyCount)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored backup %d, recovery point %s: %d tenants, %d collections, %d verified bytes.\n%s\n",
			manifest.ID, manifest.StartTime.Format(time.RFC3339), result.TenantCount, result.CollectionCount, result.SegmentBytes, nextStep)
		return err
	}
	return command
}

// selectBackup resolves the value of --backup.
func selectBackup(ctx context.Context, store objectstore.Store, recoveryPoint string) (backup.Manifest, error) {
	if recoveryPoint == "latest" {
		return backup.ReadLatestManifest(ctx, store)
	}
	if recoveryTime, err := time.Parse(time.RFC3339, recoveryPoint); err == nil {
		return backup.FindManifest(ctx, store, recoveryTime)
	}
	id, err := parseBackupID(recoveryPoint)
	if err != nil {
		return backup.Manifest{}, fmt.Errorf("--backup=%s: expected a backup ID, 'latest' or a time such as 2027-01-31T09:00:00Z", recoveryPoint)
	}
	return backup.ReadManifest(ctx, store, id)
}
