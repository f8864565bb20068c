package accounting

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	methodReport rpc.Method = 0x0700
	// MaxRowCount is the length of a report's list for each Ranking.
	MaxRowCount = 32
	// reportTimeout bounds the wait for a silent node.
	reportTimeout = 2 * time.Second
)

// Target is a tenant, or with Database and CollectionID one of its collections.
type Target struct {
	Tenant       string `json:"tenant"`
	Database     string `json:"database,omitempty"`
	CollectionID string `json:"collection_id,omitempty"`
}

// Row has the totals of one Target.
type Row struct {
	Target
	Totals
}

// FormatCPUTime returns CPUTime for a table.
func (r Row) FormatCPUTime() string { return r.CPUTime.Round(time.Millisecond).String() }

// FormatMeanDuration returns the mean latency for a table.
func (r Row) FormatMeanDuration() string {
	return (r.Duration / time.Duration(max(1, r.RequestCount))).Round(100 * time.Microsecond).String()
}

// Ranking is an order of rows.
type Ranking string

// The rankings. ByLatency orders by the time in slow requests, because the time in all requests would list the busiest.
const (
	ByCPU      Ranking = "cpu"
	ByLatency  Ranking = "latency"
	ByRefusals Ranking = "refusals"
	ByRequests Ranking = "requests"
)

// Rankings lists every Ranking.
var Rankings = []Ranking{ByCPU, ByLatency, ByRefusals, ByRequests}

func (t *Totals) getValue(ranking Ranking) int64 {
	switch ranking {
	case ByCPU:
		return int64(t.CPUTime)
	case ByLatency:
		return int64(t.SlowDuration)
	case ByRefusals:
		return t.RefusalCount
	}
	return t.RequestCount
}

// Report has the top rows of the last 30 to 60 s.
type Report struct {
	Tenants     []Row `json:"tenants"`
	Collections []Row `json:"collections"`
	// MissingNodes names the nodes that did not report.
	MissingNodes []string `json:"missing_nodes,omitempty"`
}

// SelectTop adds up the rows of each target, and keeps those that are among the first rowCount with a positive value in
// any of rankings. The result is in the order of rankings[0].
func (r Report) SelectTop(rowCount int, rankings ...Ranking) Report {
	r.Tenants, r.Collections = selectTopRows(r.Tenants, rowCount, rankings), selectTopRows(r.Collections, rowCount, rankings)
	return r
}

func selectTopRows(rows []Row, rowCount int, rankings []Ranking) []Row {
	var merged []*Row
	rowsByTarget, isSelected := make(map[Target]*Row, len(rows)), map[*Row]bool{}
	for _, row := range rows {
		if earlier := rowsByTarget[row.Target]; earlier != nil {
			earlier.addTotals(row.Totals)
		} else {
			rowsByTarget[row.Target], merged = &row, append(merged, &row)
		}
	}
	for _, ranking := range slices.Backward(rankings) {
		slices.SortFunc(merged, func(left, right *Row) int { return cmp.Compare(right.getValue(ranking), left.getValue(ranking)) })
		for _, row := range merged[:min(rowCount, len(merged))] {
			isSelected[row] = isSelected[row] || row.getValue(ranking) > 0
		}
	}
	selected := []Row{}
	for _, row := range merged {
		if isSelected[row] {
			selected = append(selected, *row)
		}
	}
	return selected
}

// CreateReport returns the top rows of this node.
func (r *Recorder) CreateReport() Report {
	return Report{Tenants: r.tenants.collectRows(), Collections: r.collections.collectRows()}.SelectTop(MaxRowCount, Rankings...)
}

// RegisterHandler makes server answer FetchReport and FetchRouteReport.
func (r *Recorder) RegisterHandler(server *rpc.Server) {
	server.HandleBlocking(methodReport, func(context.Context, []byte) ([]byte, error) { return wire.Marshal(r.CreateReport()), nil })
	server.HandleBlocking(methodRouteReport, r.handleRouteReport)
}

// FetchReport concatenates the reports of queryNodes. The caller merges them with SelectTop.
func FetchReport(ctx context.Context, network rpc.Network, queryNodes []*placement.Member) (combined Report) {
	reports, missingNodes := callNodes[Report](ctx, network, queryNodes, methodReport, nil)
	for _, report := range reports {
		combined.Tenants, combined.Collections = append(combined.Tenants, report.Tenants...), append(combined.Collections, report.Collections...)
	}
	combined.MissingNodes = missingNodes
	return combined
}

// callNodes returns the replies of queryNodes, and the names of those without one.
func callNodes[Reply any](
	ctx context.Context, network rpc.Network, queryNodes []*placement.Member, method rpc.Method, request []byte,
) (replies []Reply, missingNodes []string) {
	// With the client of queries, a connection to every node would stay open.
	client := rpc.NewClient(network, rpc.ClientOptions{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	received := make([]*Reply, len(queryNodes))
	var calls sync.WaitGroup
	for index, node := range queryNodes {
		calls.Go(func() {
			var reply Reply
			if body, err := client.Call(ctx, node.Address, method, request); err == nil && wire.Unmarshal(body, &reply) == nil {
				received[index] = &reply
			}
		})
	}
	calls.Wait()
	for index, reply := range received {
		if reply == nil {
			missingNodes = append(missingNodes, queryNodes[index].Name)
		} else {
			replies = append(replies, *reply)
		}
	}
	return replies, missingNodes
}
