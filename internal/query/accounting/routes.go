package accounting

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

// methodRouteReport has a tenant's name as its body. Only `logvec top --tenant` sends it.
const methodRouteReport rpc.Method = 0x0701

// LatencyBounds holds the upper bounds of the latency histograms of requests, in seconds.
var LatencyBounds = [...]float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

// Histogram has a count for each of LatencyBounds, and one for longer requests.
type Histogram [len(LatencyBounds) + 1]uint32

func (h *Histogram) addRequests(duration time.Duration, requestCount int64) {
	index, _ := slices.BinarySearch(LatencyBounds[:], duration.Seconds())
	h[index] += uint32(requestCount)
}

// FindBound returns the upper bound of the bucket that holds quantile, or nil if that is above all of LatencyBounds.
func (h *Histogram) FindBound(quantile float64) *float64 {
	var totalCount float64
	for _, count := range h {
		totalCount += float64(count)
	}
	remainingCount := math.Ceil(quantile * totalCount)
	for index, bound := range LatencyBounds {
		if remainingCount -= float64(h[index]); remainingCount <= 0 {
			return &bound
		}
	}
	return nil
}

// RouteRow has the requests of one route of one collection. Its CPUTime omits other nodes' work for them.
type RouteRow struct {
	Row
	Route     string    `json:"route"`
	Latencies Histogram `json:"latencies"`
}

// RouteReport has one tenant's rows of the last 30 to 60 s.
type RouteReport struct {
	Rows []RouteRow
	// MissingNodes names the nodes that did not report.
	MissingNodes []string
}

// CreateRouteReport returns the rows of tenant on this node.
func (r *Recorder) CreateRouteReport(tenant string) (report RouteReport) {
	for index := range r.routes {
		r.routes[index].visitEntries(func(visited *entry) {
			if string(visited.tenant) == tenant {
				report.Rows = append(report.Rows, RouteRow{visited.convertToRow(), visited.route, visited.latencies})
			}
		})
	}
	return report
}

// SelectTop adds up the rows of each collection and route, and keeps the first rowCount by ranking.
func (r RouteReport) SelectTop(rowCount int, ranking Ranking) RouteReport {
	type rowKey struct {
		target Target
		route  string
	}
	var merged []RouteRow
	indexes := map[rowKey]int{}
	for _, row := range r.Rows {
		index, isFound := indexes[rowKey{row.Target, row.Route}]
		if !isFound {
			indexes[rowKey{row.Target, row.Route}], merged = len(merged), append(merged, row)
			continue
		}
		merged[index].addTotals(row.Totals)
		for bucket, count := range row.Latencies {
			merged[index].Latencies[bucket] += count
		}
	}
	slices.SortFunc(merged, func(left, right RouteRow) int {
		return cmp.Or(cmp.Compare(right.getValue(ranking), left.getValue(ranking)), cmp.Compare(right.RequestCount, left.RequestCount),
			cmp.Compare(left.CollectionID, right.CollectionID), cmp.Compare(left.Route, right.Route))
	})
	r.Rows = merged[:min(rowCount, len(merged))]
	return r
}

func (r *Recorder) handleRouteReport(_ context.Context, body []byte) ([]byte, error) {
	return wire.Marshal(r.CreateRouteReport(string(body))), nil
}

// FetchRouteReport concatenates the rows of tenant on queryNodes. The caller merges them with SelectTop.
func FetchRouteReport(ctx context.Context, network rpc.Network, queryNodes []*placement.Member, tenant string) (combined RouteReport) {
	reports, missingNodes := callNodes[RouteReport](ctx, network, queryNodes, methodRouteReport, []byte(tenant))
	for _, report := range reports {
		combined.Rows = append(combined.Rows, report.Rows...)
	}
	combined.MissingNodes = missingNodes
	return combined
}
