package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/platform/credentials"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create the credentials of a multi-host cluster", Args: cobra.NoArgs}
	directory := command.Flags().String("credentials-dir", "logvec-credentials", "directory to create")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := credentials.Generate(*directory); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(),
			"Wrote certificates, the admin key and object-store keys to %s.\nCopy that directory to every host, and pass it as --credentials-dir.\n", *directory)
		return err
	}
	return command
}
