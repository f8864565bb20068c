package statuspage

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/statemachine"
)

func requirePage(t *testing.T, status *membership.Status, statusErr error, expectedParts ...string) {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler(Config{
		NodeName: "<i>", GetShardCount: func() int { return 2 },
		GetClusterStatus: func(context.Context) (*membership.Status, error) { return status, statusErr },
		ProbeObjectStore: func(context.Context) error { return errors.New("denied <i>") },
		FetchTopReport: func(context.Context) accounting.Report {
			rows := []accounting.Row{{Target: accounting.Target{Tenant: "refused<i>", Database: "<i>"}, Totals: accounting.Totals{RefusalCount: 1}}}
			return accounting.Report{Tenants: rows, Collections: rows, MissingNodes: []string{"silent<i>"}}
		},
		GetShardStatistics: func(_ context.Context, shard statemachine.ShardID) (map[string]float64, error) {
			if shard == 2 {
				return nil, errors.New("no leader <i>")
			}
			return map[string]float64{"logvec_shard_tail_bytes": 3 << 19, "logvec_shard_oldest_tail_seconds": 61.52}, nil
		},
	}).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	body := recorder.Body.String()
	for _, part := range append(expectedParts, "1.5 MiB", "1m1.5s", "Shard 2 did not answer: no leader &lt;i&gt;", "</html>",
		"refused&lt;i&gt;", "object store failed: denied &lt;i&gt;", "did not report: silent&lt;i&gt;") {
		if !strings.Contains(body, part) || strings.Contains(body, "<i>") {
			t.Fatalf("expected %q and no <i> element in:\n%s", part, body)
		}
	}
}

func TestPageShowsStatisticsAndProblemsAsText(t *testing.T) {
	requirePage(t, &membership.Status{
		Nodes: []membership.NodeStatus{
			{Member: placement.Member{Node: membership.Node{Name: "log<i>", Role: membership.RoleLog, Zone: "<i>", Address: "<i>"}}, HeartbeatAge: 7 * time.Second},
			{Member: placement.Member{Node: membership.Node{Name: "query", Role: membership.RoleQuery}}, IsLive: true, Statistics: map[string]float64{
				"read_p99_seconds": 0.025, "recall": 0.975, "recall_sample_count": 4, "cold_read_count": 1, "warm_read_count": 7,
			}},
		},
		Shards: []membership.ShardStatus{{Leader: "log<i>", Replicas: []string{"log<i>"}, Learners: []string{"new<i>"}}},
	}, nil, "Node log&lt;i&gt; has sent no heartbeat for 7s", "No compactor", "25 ms", "97.5% (4 samples)", "12.5%", "catching up: new&lt;i&gt;")
}

func TestPageShowsReleasesAndTheClusterVersion(t *testing.T) {
	createNode := func(name string, build version.Build) membership.NodeStatus {
		node := membership.Node{Name: name, Role: membership.RoleCompactor}
		return membership.NodeStatus{Member: placement.Member{Node: node}, Build: build, IsLive: true}
	}
	requirePage(t, &membership.Status{Nodes: []membership.NodeStatus{
		createNode("new", version.Build{Release: "0123abc<i>", BinaryVersion: 25}), createNode("old<i>", version.Build{}),
	}}, nil, "0123abc&lt;i&gt; (version 25)", "Cluster version 0. Version 25 waits for old&lt;i&gt; (release not reported).")
}

func TestPageShowsDataShardsWithoutSystemShard(t *testing.T) {
	requirePage(t, nil, errors.New("no quorum"), "Shard 0 did not answer: no quorum")
}
