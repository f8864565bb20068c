package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify", Short: "Check every manifest against its objects and their checksums", Args: cobra.NoArgs}
	var data dataFlags
	var tenantName, recoveryPoint string
	flags := command.Flags()
	data.addFlags(flags)
	data.store.addRetryFlag(command, flags)
	flags.StringVar(&tenantName, "tenant", "", "check only this tenant's collections")
	flags.StringVar(&recoveryPoint, "backup", "", "check this backup instead of the running cluster: an ID, 'latest' or a time")
	command.MarkFlagsMutuallyExclusive("tenant", "backup")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, output := command.Context(), command.OutOrStdout()
		if recoveryPoint != "" {
			return data.runWithStore(ctx, func(store objectstore.Store) error {
				manifest, err := selectBackup(ctx, store, recoveryPoint)
				if err != nil {
					return err
				}
				report, err := backup.Verify(ctx, store, &manifest)
				return writeVerifyReport(output, &report, err)
			})
		}
		return data.runWithCluster(ctx, func(cluster backup.Cluster) error {
			return verifyCluster(ctx, cluster, tenantName, output)
		})
	}
	return command
}

// verifyCluster checks every tenant if tenantName is empty.
func verifyCluster(ctx context.Context, cluster backup.Cluster, tenantName string, output io.Writer) error {
	tenants, names := tenant.NewClient(tenant.Config{Client: cluster.Log}), catalog.NewClient(cluster.Log)
	defer tenants.Close()
	if tenantName != "" {
		if _, err := tenants.ReadTenant(ctx, tenantName); err != nil {
			return err
		}
	}
	isHiddenByID := map[collection.ID]bool{}
	report, err := verify.CheckCluster(ctx, shardclient.NewClient(cluster.Log), cluster.Store, func(info *shardproto.CollectionInfo) bool {
		isHiddenByID[info.Reference.ID] = info.IsHidden
		return tenantName == "" || info.Reference.Tenant == tenantName
	})
	for index, damage := range report.Damages {
		// The ID identifies the collection if its name cannot be read.
		reference := damage.Collection.Reference
		if owner, err := tenants.GetTenant(ctx, reference.Tenant); err == nil {
			found, _ := names.GetCollectionByID(ctx, owner, reference.Database, reference.ID)
			report.Damages[index].CollectionName = found.Name
		}
	}
	var lost []verify.Damage
	if err == nil {
		lost, err = listLostCollections(ctx, cluster.Log, tenants, tenantName, isHiddenByID)
	}
	err = writeVerifyReport(output, &report, errors.Join(err, writeDamages(output, "LOST", lost)))
	if len(lost) > 0 {
		err = errors.Join(err, fmt.Errorf("%d collections are lost", len(lost)))
	}
	return err
}

func writeDamages(output io.Writer, outcome string, damages []verify.Damage) (err error) {
	for _, damage := range damages {
		reference := damage.Collection.Reference
		label := reference.ID.String()
		if damage.CollectionName != "" {
			label = damage.CollectionName + " (" + label + ")"
		}
		if damage.IsInRecycleBin {
			label += " of the recycle bin"
		}
		_, writeErr := fmt.Fprintf(output, "%s collection %s in tenant=%s database=%s: %v\n", outcome, label, reference.Tenant, reference.Database, damage.Err)
		err = errors.Join(err, writeErr)
	}
	return err
}

// writeVerifyReport returns an error if the check is incomplete or has found damage.
func writeVerifyReport(output io.Writer, report *verify.Report, err error) error {
	err = errors.Join(err, writeDamages(output, "DAMAGED", report.Damages))
	if err != nil {
		return fmt.Errorf("the check is incomplete: %w", err)
	}
	_, err = fmt.Fprintf(output, "Checked %d collections, %d segments and %d bytes: %d damaged segments.\n",
		report.CollectionCount, report.SegmentCount, report.SegmentBytes, len(report.Damages))
	if len(report.Damages) > 0 {
		return errors.New("the object store is damaged")
	}
	return err
}
