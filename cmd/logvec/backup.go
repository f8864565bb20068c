package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func newBackupCommand() *cobra.Command {
	var data dataFlags
	var retention time.Duration
	var isJSON, skipsVerification bool
	list := &cobra.Command{Use: "list", Short: "List the backups in the object store; the cluster need not run", Args: cobra.NoArgs}
	list.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	list.RunE = func(command *cobra.Command, _ []string) error {
		return data.runWithStore(command.Context(), func(store objectstore.Store) error {
			manifests, err := backup.ListManifests(command.Context(), store)
			if isJSON {
				return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(append([]backup.Manifest{}, manifests...)))
			}
			return errors.Join(err, writeBackupTable(command.OutOrStdout(), manifests...))
		})
	}
	create := &cobra.Command{Use: "create", Short: "Write a backup now, and verify its checkpoints and segments", Args: cobra.NoArgs}
	create.Flags().DurationVar(&retention, "retention", backup.DefaultRetention, "time for which this backup, and every object that it needs, is kept")
	create.Flags().BoolVar(&skipsVerification, "no-verify", false, "do not read the backup afterwards")
	create.RunE = func(command *cobra.Command, _ []string) error {
		if retention <= 0 {
			return fmt.Errorf("--retention=%s is not positive", retention)
		}
		data.writesObjects = true
		return data.runWithCluster(command.Context(), func(cluster backup.Cluster) error {
			manifest, err := cluster.CreateBackupWithRetries(command.Context(), retention, data.store.retries)
			if err != nil {
				return err
			}
			if err := writeBackupTable(command.OutOrStdout(), manifest); err != nil || skipsVerification {
				return err
			}
			report, err := backup.Verify(command.Context(), cluster.Store, &manifest)
			if err := writeVerifyReport(command.ErrOrStderr(), &report, err); err != nil {
				return fmt.Errorf("backup %d was written, but %w", manifest.ID, err)
			}
			return nil
		})
	}
	remove := &cobra.Command{Use: "delete ID", Short: "Delete a backup before it expires, and release its objects", Args: cobra.ExactArgs(1)}
	remove.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := parseBackupID(arguments[0])
		if err != nil {
			return err
		}
		data.writesObjects = true
		return data.runWithCluster(command.Context(), func(cluster backup.Cluster) error { return cluster.DeleteBackup(command.Context(), id) })
	}
	command := &cobra.Command{Use: "backup", Short: "List, create and delete backups"}
	data.addFlags(command.PersistentFlags())
	data.store.addRetryFlag(command, command.PersistentFlags())
	command.AddCommand(list, create, remove)
	return command
}

func parseBackupID(text string) (backup.ID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a backup ID; 'logvec backup list' shows them", text)
	}
	return backup.ID(id), nil
}

func writeBackupTable(output io.Writer, manifests ...backup.Manifest) error {
	rows := "ID\tRECOVERY POINT\tDURATION\tEXPIRES\tSHARDS\tWRITTEN BYTES\n"
	for _, manifest := range manifests {
		rows += fmt.Sprintf("%d\t%s\t%s\t%s\t%d\t%d\n", manifest.ID, manifest.StartTime.Format(time.RFC3339),
			manifest.EndTime.Sub(manifest.StartTime).Round(time.Millisecond), manifest.ExpireTime.Format(time.RFC3339),
			manifest.GetShardCount(), manifest.GetWrittenBytes())
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, rows)
	return errors.Join(err, table.Flush())
}
