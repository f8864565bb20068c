// Command logvec runs a vector database cluster, any one of its nodes, and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/platform/process"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		// A failed node must exit also if standard error is blocked.
		output := process.NewLogWriter(os.Stderr, func(int) {})
		_, _ = fmt.Fprintln(output, "logvec:", err) // never fails
		output.FlushLines()
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "logvec",
		Short: "A multi-tenant vector database on a replicated log, with Chroma's HTTP API",
		Long: "A multi-tenant vector database on a replicated log, with Chroma's HTTP API.\n\n" +
			"Every flag is also an environment variable: --data-dir is LOGVEC_DATA_DIR.",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyEnvironment(command.Flags()); err != nil {
				return err
			}
			return checkPrerequisites(command.Flags())
		},
	}
	root.AddCommand(
		newUpCommand(),
		newInitCommand(),
		newServerCommand(),
		newLogCommand(),
		newQueryCommand(),
		newCompactorCommand(),
		newObjectStoreCommand(),
		newClusterCommand(),
		newTenantCommand(),
		newKeyCommand(),
		newTopCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newVerifyCommand(),
		newBenchCommand(),
		newCheckCommand(),
		newVersionCommand(),
	)
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		if !command.Runnable() {
			command.RunE = rejectUnknownSubcommand
		}
	}
	return root
}

// rejectUnknownSubcommand runs a command that only groups others. cobra would print its help and report success.
func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return command.Help()
	}
	var names []string
	for _, subcommand := range command.Commands() {
		names = append(names, subcommand.Name())
	}
	return fmt.Errorf("unknown command %q for %q; expected one of %q", arguments[0], command.CommandPath(), names)
}
