package main

import (
	"context"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func newKeyCommand() *cobra.Command {
	var api adminAPI
	group := api.createCommandGroup("key", "Create, list, rotate and revoke the API keys of a tenant")
	flags := pflag.NewFlagSet("create", pflag.ContinueOnError)
	flags.String("name", "", "label of the key in listings")
	flags.String("database", "", "limit the key to the collections of this database")
	flags.String("collection", "", "limit the key to the records of this collection of --database")
	isReadOnly := flags.Bool("read-only", false, "refuse all changes")
	isApplication := flags.Bool("application", false, "refuse the deletion of databases, their recycle bin, and updates of the tenant; implied by --database")
	lifetime := flags.Duration("expires-in", 0, "lifetime of the key, such as 720h (default unlimited)")
	api.addSubcommand(group, "create TENANT", "Create a key, and print its secret once", func(ctx context.Context, arguments []string) (any, error) {
		body := map[string]any{"read_only": *isReadOnly}
		// An empty value is sent too, so that an unset shell variable is an error and not a wider scope.
		for _, name := range []string{"name", "database", "collection"} {
			if flags.Changed(name) {
				body[name] = flags.Lookup(name).Value.String()
			}
		}
		if *isApplication {
			body["application"] = true
		}
		if flags.Changed("expires-in") {
			body["expires_at"] = time.Now().Add(*lifetime).UTC()
		}
		return api.sendRequest(ctx, http.MethodPost, body, arguments[0], "keys")
	}).Flags().AddFlagSet(flags)
	api.addSubcommand(group, "list TENANT", "List the keys, without their secrets", func(ctx context.Context, arguments []string) (any, error) {
		return api.sendRequest(ctx, http.MethodGet, nil, arguments[0], "keys")
	})
	api.addSubcommand(group, "rotate TENANT ID", "Replace the secret of a key", func(ctx context.Context, arguments []string) (any, error) {
		return api.sendRequest(ctx, http.MethodPost, nil, arguments[0], "keys", arguments[1], "rotate")
	})
	api.addSubcommand(group, "revoke TENANT ID", "Delete a key", func(ctx context.Context, arguments []string) (any, error) {
		return nil, api.sendChange(ctx, http.MethodDelete, nil, arguments[0], "keys", arguments[1])
	})
	return group
}
