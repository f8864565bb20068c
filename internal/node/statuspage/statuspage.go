// Package statuspage renders a cluster's nodes and shards as one read-only HTML page.
//
// Invariants: the page has no script and loads nothing. Every value passes through html/template, and the
// Content-Security-Policy forbids scripts as a second defense. A part of the cluster that does not answer
// is reported on the page, and does not fail it. The caller authenticates requests.
package statuspage

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/statemachine"
)

// readTimeout exceeds a leader change, and is below the page's refresh interval.
const readTimeout = 2 * time.Second

// topRowCount is the number of tenants and of collections for each accounting.Ranking.
const topRowCount = 5

//go:embed page.html
var pageText string

// Config holds the sources of the page.
type Config struct {
	// NodeName is the node that serves the page.
	NodeName           string
	GetClusterStatus   func(context.Context) (*membership.Status, error)
	GetShardCount      func() int
	GetShardStatistics func(context.Context, statemachine.ShardID) (map[string]float64, error)
	FetchTopReport     func(context.Context) accounting.Report
	ProbeObjectStore   func(context.Context) error
}

type page struct {
	NodeName string
	Time     time.Time
	// Version and Resharding are empty if the system shard did not answer.
	Version, Resharding string
	Problems            []string
	NodesByRole         map[string][]membership.NodeStatus
	Shards              []shardRow
	Top                 accounting.Report
}

type shardRow struct {
	membership.ShardStatus
	// Statistics is nil for the system shard and for a shard that did not answer.
	Statistics map[string]float64
}

// NewHandler returns the handler of the page.
func NewHandler(config Config) http.Handler {
	pageTemplate := template.Must(template.New("page").Funcs(template.FuncMap{
		"join": strings.Join, "formatCount": formatCount, "formatBytes": formatBytes, "formatSeconds": formatSeconds,
		"formatPercent": formatPercent, "formatShare": formatShare,
	}).Parse(pageText))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-store")
		_ = pageTemplate.Execute(writer, config.collectPage(request.Context())) // It fails if the client has gone away.
	})
}

func (c *Config) collectPage(ctx context.Context) page {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	collected := page{
		NodeName: c.NodeName, Time: time.Now().UTC(),
		NodesByRole: map[string][]membership.NodeStatus{}, Shards: make([]shardRow, c.GetShardCount()+1),
	}
	shardErrors := make([]error, len(collected.Shards))
	var status *membership.Status
	var readers sync.WaitGroup
	readers.Go(func() { status, shardErrors[statemachine.SystemShard] = c.GetClusterStatus(ctx) })
	for shard := statemachine.ShardID(1); int(shard) < len(collected.Shards); shard++ {
		collected.Shards[shard].Shard = shard
		readers.Go(func() { collected.Shards[shard].Statistics, shardErrors[shard] = c.GetShardStatistics(ctx, shard) })
	}
	readers.Go(func() { collected.Top = c.FetchTopReport(ctx).SelectTop(topRowCount, accounting.Rankings...) })
	var storeErr error
	readers.Go(func() { storeErr = c.ProbeObjectStore(ctx) })
	readers.Wait()
	if storeErr != nil {
		collected.addProblem("A read from the object store failed: %v", storeErr)
	}
	if status != nil {
		collected.Version, collected.Resharding = status.DescribeVersion(), status.DescribeResharding()
	}
	status = cmp.Or(status, &membership.Status{})
	for _, node := range status.Nodes {
		collected.NodesByRole[string(node.Role)] = append(collected.NodesByRole[string(node.Role)], node)
		if !node.IsLive && node.State != membership.StateDrained {
			collected.addProblem("Node %s has sent no heartbeat for %s.", node.Name, node.HeartbeatAge.Round(time.Second))
		}
	}
	if len(status.Nodes) > 0 && !slices.ContainsFunc(status.Nodes, func(node membership.NodeStatus) bool { return node.Role == membership.RoleCompactor }) {
		collected.addProblem("No compactor is running.")
	}
	for _, shard := range status.Shards[:min(len(status.Shards), len(collected.Shards))] {
		slices.Sort(shard.Replicas)
		collected.Shards[shard.Shard].ShardStatus = shard
	}
	for shard, err := range shardErrors {
		if err != nil {
			collected.addProblem("Shard %d did not answer: %v", shard, err)
		}
	}
	return collected
}

func (p *page) addProblem(format string, arguments ...any) {
	p.Problems = append(p.Problems, fmt.Sprintf(format, arguments...))
}
