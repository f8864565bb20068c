package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/platform/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version and the commit of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), "logvec version", formatVersion())
			return err
		},
	}
}

func formatVersion() string {
	info, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("%s, commit %s, %s, binary version %d",
		info.Main.Version, version.GetCommit(), info.GoVersion, version.Binary)
}
