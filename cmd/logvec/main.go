// Command logvec runs a vector database cluster, any one of its nodes, and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "logvec:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "logvec",
		Short: "A multi-tenant vector database on a replicated log, with Chroma's HTTP API",
		Long: "A multi-tenant vector database on a replicated log, with Chroma's HTTP API.\n\n" +
			"Every flag is also an environment variable: --data-dir is LOGVEC_DATA_DIR.",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command.Flags()) },
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		root.Version = info.Main.Version
	}
	root.AddCommand(
		newUpCommand(),
		newInitCommand(),
		newLogCommand(),
		newQueryCommand(),
		newCompactorCommand(),
		newObjectStoreCommand(),
		newClusterCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newVerifyCommand(),
		newBenchCommand(),
		newCheckCommand(),
	)
	return root
}
