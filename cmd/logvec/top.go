package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/statemachine"
)

type topOptions struct {
	tenantName string
	ranking    accounting.Ranking
	rowCount   int
	isJSON     bool
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "top", Args: cobra.NoArgs, Short: "List the tenants and collections with the most CPU time, slow requests or refusals",
	}
	var connection connectionFlags
	var options topOptions
	flags := command.Flags()
	connection.addFlags(flags)
	flags.StringVar(&options.tenantName, "tenant", "", "list this tenant's collections by name and route, with their latencies")
	flags.StringVar((*string)(&options.ranking), "sort", "", fmt.Sprintf("one of %s (default cpu; with --tenant, requests)", accounting.Rankings))
	flags.IntVar(&options.rowCount, "rows", 10, "length of each list")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case flags.Changed("tenant") && options.tenantName == "":
			return errors.New("--tenant is empty: expected the name of a tenant")
		case options.tenantName == "":
			options.ranking = cmp.Or(options.ranking, accounting.ByCPU)
		case options.ranking == accounting.ByCPU:
			return errors.New("--sort=cpu is not available with --tenant, because CPU time is not recorded by route")
		default:
			options.ranking = cmp.Or(options.ranking, accounting.ByRequests)
		}
		if !slices.Contains(accounting.Rankings, options.ranking) {
			return fmt.Errorf("--sort=%s: expected one of %s", options.ranking, accounting.Rankings)
		}
		if options.rowCount < 1 || options.rowCount > accounting.MaxRowCount {
			return fmt.Errorf("--rows=%d: expected 1 to %d", options.rowCount, accounting.MaxRowCount)
		}
		return runTop(command.Context(), &connection, options, command.OutOrStdout())
	}
	return command
}

func runTop(ctx context.Context, connection *connectionFlags, options topOptions, output io.Writer) error {
	log, err := connection.connectToLog(ctx)
	if err != nil {
		return err
	}
	defer log.Close()
	statusContext, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	status, err := membership.NewClient(log).GetStatus(statusContext)
	if err != nil {
		return err
	}
	var queryNodes []*placement.Member
	for _, node := range status.Nodes {
		if node.Role == membership.RoleQuery {
			queryNodes = append(queryNodes, &node.Member)
		}
	}
	if options.tenantName != "" {
		report, err := fetchTenantReport(ctx, log, connection.network, queryNodes, options)
		if err != nil {
			return err
		}
		if options.isJSON {
			return json.NewEncoder(output).Encode(report)
		}
		return writeTenantTable(output, report, options.ranking)
	}
	report := accounting.FetchReport(ctx, connection.network, queryNodes).SelectTop(options.rowCount, options.ranking)
	if options.isJSON {
		return json.NewEncoder(output).Encode(report)
	}
	return writeTopTables(output, report, options.ranking)
}

// escapeName keeps a user's text from controlling the terminal.
func escapeName(name string) string {
	quoted := strconv.Quote(cmp.Or(name, "-"))
	return quoted[1 : len(quoted)-1]
}

func writeTopTables(output io.Writer, report accounting.Report, ranking accounting.Ranking) error {
	const totalsHeader = "CPU\tREQUESTS\tMEAN LATENCY\tSLOW\tREFUSED\n"
	var text strings.Builder
	writeRow := func(row accounting.Row, names ...string) {
		for _, name := range names {
			text.WriteString(escapeName(name) + "\t")
		}
		fmt.Fprintf(&text, "%s\t%d\t%s\t%d\t%d\n", row.FormatCPUTime(), row.RequestCount, row.FormatMeanDuration(), row.SlowCount, row.RefusalCount)
	}
	fmt.Fprintf(&text, "Totals of the last 30 to 60 s, by %s. Rows for which that is zero are omitted.\n\nTENANT\t%s", ranking, totalsHeader)
	for _, row := range report.Tenants {
		writeRow(row, row.Tenant)
	}
	text.WriteString("\nTENANT\tDATABASE\tCOLLECTION\t" + totalsHeader)
	for _, row := range report.Collections {
		writeRow(row, row.Tenant, row.Database, row.CollectionID)
	}
	return writeAlignedText(output, text.String(), report.MissingNodes)
}

func writeAlignedText(output io.Writer, text string, missingNodes []string) error {
	if len(missingNodes) > 0 {
		text += fmt.Sprintf("\nThese nodes did not report: %s.\n", strings.Join(missingNodes, ", "))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, text)
	return errors.Join(err, table.Flush())
}
