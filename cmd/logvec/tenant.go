package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/state/catalog"
)

// quotaFlags has one flag for each limit of a tenant.
type quotaFlags struct {
	flags        *pflag.FlagSet
	limitsByFlag map[string]*int64
}

func newQuotaFlags() quotaFlags {
	flags, maxStoredBytes := pflag.NewFlagSet("quota", pflag.ContinueOnError), new(int64)
	addSizeFlag(flags, maxStoredBytes, "max-stored-bytes", "storage quota; 0 is unlimited")
	return quotaFlags{flags, map[string]*int64{
		"requests-per-second": flags.Int64("requests-per-second", 0, "rate quota; 0 is unlimited"),
		"max-collections":     flags.Int64("max-collections", 0, "collection quota; 0 is unlimited"),
		"max-stored-bytes":    maxStoredBytes,
	}}
}

// collectChanges returns the limits that the user has set, by their names in the HTTP API.
func (q quotaFlags) collectChanges() map[string]int64 {
	changes := map[string]int64{}
	for name, limit := range q.limitsByFlag {
		if q.flags.Changed(name) {
			changes[strings.ReplaceAll(name, "-", "_")] = *limit
		}
	}
	return changes
}

func newTenantCommand() *cobra.Command {
	var api adminAPI
	var databaseName string
	var allowsExisting bool
	group, quota := api.createCommandGroup("tenant", "Create, list, limit, suspend and delete tenants, and list their usage"), newQuotaFlags()
	flags := api.addSubcommand(group, "create NAME", "Create a tenant with a quota, a database and an application key, and print that key",
		func(ctx context.Context, arguments []string) (any, error) {
			return api.onboardTenant(ctx, arguments[0], databaseName, quota.collectChanges(), allowsExisting)
		}).Flags()
	flags.StringVar(&databaseName, "database", catalog.DefaultDatabaseName, "name of the first database")
	flags.BoolVar(&allowsExisting, "allow-existing", false, "continue if the tenant or the database exists")
	flags.AddFlagSet(quota.flags)
	api.addSubcommand(group, "list", "List the tenants", func(ctx context.Context, _ []string) (any, error) {
		return api.sendRequest(ctx, http.MethodGet, nil)
	})
	api.addSubcommand(group, "quota NAME", "Change the limits that flags name, and print all limits", func(ctx context.Context, arguments []string) (any, error) {
		if changes := quota.collectChanges(); len(changes) > 0 {
			return api.sendRequest(ctx, http.MethodPatch, changes, arguments[0], "quota")
		}
		return api.sendRequest(ctx, http.MethodGet, nil, arguments[0], "quota")
	}).Flags().AddFlagSet(quota.flags)
	for action, summary := range map[string]string{"suspend": "Refuse all keys of a tenant, and keep its data", "resume": "End a suspension"} {
		api.addSubcommand(group, action+" NAME", summary, func(ctx context.Context, arguments []string) (any, error) {
			return nil, api.sendChange(ctx, http.MethodPost, nil, arguments[0], action)
		})
	}
	api.addSubcommand(group, "delete NAME", "Delete a tenant with its keys and data", func(ctx context.Context, arguments []string) (any, error) {
		return nil, api.sendChange(ctx, http.MethodDelete, nil, arguments[0])
	})
	api.addUsageCommand(group)
	return group
}

// onboardTenant creates the key last, so that no client can use a tenant without its quota.
func (a *adminAPI) onboardTenant(ctx context.Context, name, databaseName string, limits map[string]int64, allowsExisting bool) (key any, err error) {
	createResource := func(resourceName string, segments ...string) error {
		err := a.sendChange(ctx, http.MethodPost, map[string]string{"name": resourceName}, segments...)
		if failure, isResponse := errors.AsType[*responseError](err); isResponse && failure.status == http.StatusConflict && allowsExisting {
			return nil
		}
		return err
	}
	if err := createResource(name); err != nil {
		return nil, err
	}
	if err = createResource(databaseName, name, "databases"); err == nil && len(limits) > 0 {
		_, err = a.sendRequest(ctx, http.MethodPatch, limits, name, "quota")
	}
	if err == nil {
		key, err = a.sendRequest(ctx, http.MethodPost, map[string]any{"name": "initial", "application": true}, name, "keys")
	}
	if err != nil {
		return nil, fmt.Errorf("tenant %q exists, but is incomplete; repeat the command with --allow-existing: %w", name, err)
	}
	return key, nil
}
