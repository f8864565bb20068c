package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"
)

func (a *adminAPI) addUsageCommand(group *cobra.Command) {
	descriptions := map[string]string{"tenant": "list only this name", "from": "first day, such as 2027-01-01", "to": "last day"}
	var command *cobra.Command
	command = a.addSubcommand(group, "usage", "Print one line of JSON for each tenant and UTC day", func(ctx context.Context, _ []string) (any, error) {
		parameters := url.Values{}
		for name := range descriptions {
			if flag := command.Flag(name); flag.Changed {
				parameters.Set(name, flag.Value.String())
			}
		}
		for {
			var page struct {
				Usage      []json.RawMessage `json:"usage"`
				NextCursor string            `json:"next_cursor"`
			}
			text, err := a.callRoute(ctx, http.MethodGet, "/usage?"+parameters.Encode(), nil)
			if err == nil {
				err = json.Unmarshal(text, &page)
			}
			for index := 0; err == nil && index < len(page.Usage); index++ {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", page.Usage[index])
			}
			if err != nil || page.NextCursor == "" {
				return nil, err
			}
			parameters.Set("cursor", page.NextCursor)
		}
	})
	for name, description := range descriptions {
		command.Flags().String(name, "", description)
	}
}
