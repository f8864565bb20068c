package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// restoreFlags describes the restore of a cluster, or with selection that of a tenant.
type restoreFlags struct {
	recoveryPoint, sourceDirectory string
	source                         storeFlags
	// target is the new cluster, or the running one.
	target       dataFlags
	logNodeCount int
	skipsDamaged bool

	selection                      backup.Selection
	targetTenant, targetCollection string
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore", Short: "Restore a tenant or a collection from a backup, or create a new cluster from it", Args: cobra.NoArgs,
		Long: "With --tenant, copies that tenant or one of its collections into the running cluster, under a new name by default.\n" +
			"Otherwise copies the whole backup into an empty data directory, bucket or prefix, on which a new cluster starts.\n" +
			"To resume either kind after an interruption, repeat the command with the same backup ID.\n" +
			"The result has the state of the recovery point, without any later write or delete, but with later\n" +
			"revocations of keys and suspensions of tenants. The source is only read.",
		Example: "  logvec restore --backup 7 --tenant acme --database main --collection notes\n" +
			"  logvec restore --from-data-dir logvec-data --backup 7 --data-dir restored && logvec up --data-dir restored",
	}
	f := restoreFlags{source: storeFlags{flagPrefix: "from-"}}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.recoveryPoint, "backup", "", "a backup ID, 'latest', or an RFC 3339 time for the newest backup that had ended by then (required)")
	flags.StringVar(&f.selection.Tenant, "tenant", "", "restore only this tenant, into the running cluster")
	flags.StringVar(&f.selection.Collection, "collection", "", "restore only this collection of --tenant")
	flags.StringVar(&f.selection.Database, "database", catalog.DefaultDatabaseName, "database of --collection")
	flags.StringVar(&f.targetTenant, "to-tenant", "", "a new or empty tenant (default: TENANT-restored-ID); for --collection, an existing one (default: TENANT)")
	flags.StringVar(&f.targetCollection, "to-collection", "", "new name of --collection (default: COLLECTION-restored-ID)")
	f.target.store.addRetryFlag(command, flags)
	flags.StringVar(&f.sourceDirectory, "from-data-dir", "", "data directory of the source, if it is a cluster of 'logvec up'")
	f.source.addFlags(flags, "URLs of the source's object store; LOGVEC_FROM_S3_ACCESS_KEY and LOGVEC_FROM_S3_SECRET_KEY override its keys")
	flags.StringVar(&f.target.dataDirectory, "data-dir", "", "new data directory for 'logvec up'; with --tenant, that of the running one (default "+defaultDataDirectory+"); ignored with --s3-endpoints")
	flags.IntVar(&f.logNodeCount, "log-nodes", 0, "number of log nodes in a new --data-dir (default 3)")
	flags.StringSliceVar(&f.target.seeds, "seeds", nil, "with --tenant, HOST:PORT of some log nodes of a multi-host cluster")
	f.target.store.addFlags(flags, "URLs of the object store of the new cluster; with --tenant, of the running one")
	flags.StringVar(&f.target.credentialsDirectory, "credentials-dir", "", "directory written by 'logvec init'")
	flags.BoolVar(&f.skipsDamaged, "skip-damaged", false, "omit and list the collections that have a damaged segment, instead of failing")
	// The variables of an import or an export must not turn the restore of a cluster into that of a tenant.
	markAlternatives(flags, "backup", "tenant", "database", "collection")
	markAlternatives(flags, "from-data-dir", "from-s3-endpoints")
	markAlternatives(flags, "data-dir", "seeds", "s3-endpoints")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if f.recoveryPoint == "" {
			return errors.New("--backup is required; 'logvec backup list' shows the recovery points")
		}
		if err := checkRestoreSelection(flags); err != nil {
			return err
		}
		if f.source.retries = f.target.store.retries; f.selection.Tenant != "" {
			return f.restoreTenant(command)
		}
		return f.restoreCluster(command)
	}
	return command
}

func (f *restoreFlags) restoreCluster(command *cobra.Command) error {
	switch {
	case (f.sourceDirectory == "") == (len(f.source.Endpoints) == 0):
		return errors.New("set one of --from-data-dir and --from-s3-endpoints, or --tenant")
	case f.target.dataDirectory == "" && len(f.target.store.Endpoints) == 0:
		return errors.New("set --data-dir or --s3-endpoints to the location of the new cluster")
	}
	ctx := command.Context()
	sourceStore, err := f.source.openStore(ctx, f.sourceDirectory, f.target.credentialsDirectory, false)
	if err != nil {
		return err
	}
	defer func() { _ = sourceStore.Close() }() // It was only read.
	manifest, err := selectBackup(ctx, sourceStore, f.recoveryPoint)
	if err != nil {
		return err
	}
	local := localcluster.Options{DataDirectory: f.target.dataDirectory, LogNodeCount: f.logNodeCount, ShardCount: manifest.GetShardCount()}
	nextStep := fmt.Sprintf("Start new log nodes on that object store with empty data directories and --shards=%d.", local.ShardCount)
	var result backup.RestoreResult
	fillStore := func(store objectstore.Store) (err error) {
		result, err = backup.Restore(ctx, sourceStore, store, &manifest, backup.DamagePolicy(f.skipsDamaged))
		return err
	}
	if len(f.target.store.Endpoints) == 0 {
		nextStep, err = "Start it with: logvec up --data-dir "+local.DataDirectory, localcluster.RestoreDirectory(local, fillStore)
	} else {
		var store objectstore.Store
		if store, err = f.target.store.connectToS3(f.target.credentialsDirectory); err == nil {
			err = fillStore(store)
		}
	}
	if err != nil {
		return fmt.Errorf("restore backup %d: %w", manifest.ID, err)
	} else if result.ReusedBytes > 0 {
		command.PrintErrf("Resumed an earlier run, which had copied %d bytes.\n", result.ReusedBytes)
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
