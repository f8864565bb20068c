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

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "top", Args: cobra.NoArgs, Short: "List the tenants and collections with the most CPU time, slow requests or refusals",
	}
	var connection connectionFlags
	flags := command.Flags()
	connection.addFlags(flags)
	ranking := (*accounting.Ranking)(flags.String("sort", string(accounting.ByCPU), fmt.Sprintf("one of %s", accounting.Rankings)))
	rowCount := flags.Int("rows", 10, "length of each list")
	isJSON := flags.Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !slices.Contains(accounting.Rankings, *ranking) {
			return fmt.Errorf("--sort=%s: expected one of %s", *ranking, accounting.Rankings)
		}
		if *rowCount < 1 || *rowCount > accounting.MaxRowCount {
			return fmt.Errorf("--rows=%d: expected 1 to %d", *rowCount, accounting.MaxRowCount)
		}
		report, err := fetchTopReport(command.Context(), &connection)
		if err != nil {
			return err
		}
		if report = report.SelectTop(*rowCount, *ranking); *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		return writeTopTables(command.OutOrStdout(), report, *ranking)
	}
	return command
}

func fetchTopReport(ctx context.Context, connection *connectionFlags) (accounting.Report, error) {
	log, err := connection.connectToLog(ctx)
	if err != nil {
		return accounting.Report{}, err
	}
	defer log.Close()
	statusContext, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	status, err := membership.NewClient(log).GetStatus(statusContext)
	if err != nil {
		return accounting.Report{}, err
	}
	var queryNodes []*placement.Member
	for _, node := range status.Nodes {
		if node.Role == membership.RoleQuery {
			queryNodes = append(queryNodes, &node.Member)
		}
	}
	return accounting.FetchReport(ctx, connection.network, queryNodes), nil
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
	if len(report.MissingNodes) > 0 {
		fmt.Fprintf(&text, "\nThese nodes did not report: %s.\n", strings.Join(report.MissingNodes, ", "))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, text.String())
	return errors.Join(err, table.Flush())
}
