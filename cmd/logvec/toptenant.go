package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// tenantReport is the output of `logvec top --tenant`.
type tenantReport struct {
	Tenant       string           `json:"tenant"`
	Routes       []tenantRouteRow `json:"routes"`
	MissingNodes []string         `json:"missing_nodes,omitempty"`
}

type tenantRouteRow struct {
	Database string `json:"database"`
	// Collection is empty if the collection does not exist.
	Collection   string `json:"collection"`
	CollectionID string `json:"collection_id"`
	Route        string `json:"route"`
	RequestCount int64  `json:"requests"`
	// A percentile is nil if it exceeds every bound of the histogram.
	P50Seconds   *float64 `json:"p50_seconds"`
	P99Seconds   *float64 `json:"p99_seconds"`
	SlowCount    int64    `json:"slow_requests"`
	RefusalCount int64    `json:"refusals"`
}

func fetchTenantReport(
	ctx context.Context, log statemachine.Client, network rpc.Network, queryNodes []*placement.Member, options topOptions,
) (tenantReport, error) {
	tenants, names := tenant.NewClient(tenant.Config{Client: log}), catalog.NewClient(log)
	defer tenants.Close()
	owner, err := tenants.ReadTenant(ctx, options.tenantName)
	if err != nil {
		return tenantReport{}, err
	}
	top := accounting.FetchRouteReport(ctx, network, queryNodes, owner.Name).SelectTop(options.rowCount, options.ranking)
	report := tenantReport{Tenant: owner.Name, Routes: []tenantRouteRow{}, MissingNodes: top.MissingNodes}
	for _, row := range top.Rows {
		id, err := uuid.Parse(row.CollectionID)
		if err != nil {
			return tenantReport{}, err
		}
		// A request may have named any database, also an invalid one.
		entry, err := names.GetCollectionByID(ctx, owner, row.Database, collection.ID(id))
		if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.InvalidArgument {
			return tenantReport{}, fmt.Errorf("read the name of collection_id=%s: %w", row.CollectionID, err)
		}
		report.Routes = append(report.Routes, tenantRouteRow{
			Database: row.Database, Collection: entry.Name, CollectionID: row.CollectionID, Route: row.Route, RequestCount: row.RequestCount,
			P50Seconds: row.Latencies.FindBound(0.5), P99Seconds: row.Latencies.FindBound(0.99), SlowCount: row.SlowCount, RefusalCount: row.RefusalCount,
		})
	}
	return report, nil
}

func formatLatencyBound(seconds *float64) string {
	if seconds == nil {
		return fmt.Sprintf(">%gs", accounting.LatencyBounds[len(accounting.LatencyBounds)-1])
	}
	return "≤" + time.Duration(*seconds*float64(time.Second)).Round(time.Microsecond).String()
}

func writeTenantTable(output io.Writer, report tenantReport, ranking accounting.Ranking) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Requests of tenant %s in the last 30 to 60 s, by %s.\n\n", escapeName(report.Tenant), ranking)
	text.WriteString("DATABASE\tCOLLECTION\tID\tROUTE\tREQUESTS\tP50\tP99\tSLOW\tREFUSED\n")
	for _, row := range report.Routes {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%d\t%s\t%s\t%d\t%d\n", escapeName(row.Database), escapeName(row.Collection), row.CollectionID, row.Route,
			row.RequestCount, formatLatencyBound(row.P50Seconds), formatLatencyBound(row.P99Seconds), row.SlowCount, row.RefusalCount)
	}
	return writeAlignedText(output, text.String(), report.MissingNodes)
}
