// Package bench is an open-loop load generator for the public HTTP API that checks every answer.
//
// A record's content is a function of the seed, its collection, its key and its version, so the model of
// the database is one version number per key. Several copies split the tenants, and the keys of the
// large collections, between them.
package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/tools/localcluster"
)

// Workload names.
const (
	WorkloadAgents  = "agents"
	WorkloadBulk    = "bulk"
	WorkloadFleet   = "fleet"
	WorkloadMixed   = "mixed"
	WorkloadWake    = "wake"
	WorkloadCatalog = "catalog"
)

// Workloads lists the workload names.
var Workloads = []string{WorkloadAgents, WorkloadBulk, WorkloadFleet, WorkloadMixed, WorkloadWake, WorkloadCatalog}

// Sizes and rates of the workloads at scale 1 and rate 1.
const (
	tenantCount           = 40_000
	smallCollectionCount  = 3_000_000
	smallCollectionCap    = 1_000
	mediumCollectionCount = 1_000
	mediumCollectionMin   = 5_000
	mediumCollectionCap   = 50_000
	writesPerSecond       = 50_000
	queriesPerSecond      = 50_000
	followUpShare         = 0.25
	largeCollectionShare  = 0.02
	zipfExponent          = 0.9
	wakeCollectionCount   = 100_000
	wakeDuration          = 10 * time.Second
	bulkBackgroundShare   = 0.1
	// DefaultBulkRecordCount is the size of the bulk workload's collection.
	DefaultBulkRecordCount = 20_000_000
)

var largeCollectionSizes = [...]int{10_000_000, 50_000_000}

// Options describes a run.
type Options struct {
	Workload string
	// Scale multiplies the numbers of tenants and collections. LargeScale multiplies the sizes of the two
	// large collections, which do not exist at zero, or of the fleet's FleetCollectionCount collections.
	Scale, LargeScale    float64
	FleetCollectionCount int
	// IsSmallOnly omits the medium and large collections.
	IsSmallOnly bool
	Rate        float64
	Seed        uint64
	// MeanSize is the mean initial size of a small collection.
	MeanSize      float64
	Distribution  string
	FilteredShare float64
	ResultCount   int
	// EmbeddingsDirectory holds the vectors of the distribution "embeddings".
	EmbeddingsDirectory string

	Warmup, Duration time.Duration
	// StartTime, if not zero, is the start of the measurement, so that several hosts agree on the times of faults.
	StartTime time.Time
	// FloorRelays are the URLs of `logvec bench floor` on the servers' hosts.
	FloorRelays []string
	// IntervalSeconds is the length of each of Report.Intervals.
	IntervalSeconds int
	// BulkRecordCount records are loaded into one more collection during the measurement, at BulkRate per
	// second, or as fast as possible at zero.
	BulkRecordCount int
	BulkRate        float64
	BulkQueryRate   float64
	// WakeFactor multiplies the number of collections that the wake workload queries.
	WakeFactor float64

	// Scenario, if not nil, changes the load, injects faults, and replaces Duration.
	Scenario *Scenario
	// Servers holds the temporary cluster's servers by index. Those below FounderCount run initially.
	Servers      map[int]localcluster.Server
	FounderCount int
	// StallDuration is the length of each pause of a stalling server, and of the time between two.
	StallDuration time.Duration
	// SampledMetrics are recorded for each of Servers, beside defaultSampledMetrics.
	SampledMetrics []string
	// OutputDirectory receives profiles.
	OutputDirectory string

	CopyIndex, CopyCount int
	// LoadConcurrency is the number of requests in flight while loading and auditing.
	LoadConcurrency int
	// AuditShare is the share of collections, and of the key ranges of large ones, that the final audit reads.
	AuditShare float64
	// StatePath, if not empty, keeps the model between runs, so that a later run skips the load.
	StatePath string
	// ResumesLoad continues the load of a run that ended before its traffic began.
	ResumesLoad bool

	Endpoints []string
	// IsRouted sends each request to the node that the routing table names.
	IsRouted bool
	AdminKey string
	// MetricsURLs maps a role to its nodes' Prometheus endpoints.
	MetricsURLs map[string][]string
	// ClearCaches, if not nil, empties the query nodes' caches.
	ClearCaches func() error `json:"-"`
	Progress    io.Writer    `json:"-"`
}

func (o *Options) validateOptions() error {
	switch {
	case !slices.Contains(Workloads, o.Workload):
		return fmt.Errorf("workload %q is not one of agents, bulk, fleet, mixed, wake, catalog", o.Workload)
	case o.hasFleet() && o.FleetCollectionCount < 1:
		return fmt.Errorf("fleet-collections=%d must be at least 1", o.FleetCollectionCount)
	case o.CopyIndex < 0 || o.CopyIndex >= o.CopyCount:
		return fmt.Errorf("copy=%d is not between 0 and copies=%d - 1", o.CopyIndex, o.CopyCount)
	case min(o.Scale, o.LargeScale, o.Rate, o.BulkRate, o.BulkQueryRate, o.WakeFactor, float64(o.BulkRecordCount)) < 0:
		return fmt.Errorf("scale=%g, large-scale=%g, rate=%g and the bulk and wake settings must not be negative", o.Scale, o.LargeScale, o.Rate)
	case o.IntervalSeconds < 1 || o.StallDuration <= 0:
		return fmt.Errorf("interval-seconds=%d and stall-duration=%s must be positive", o.IntervalSeconds, o.StallDuration)
	case o.Scenario != nil && o.Workload == WorkloadCatalog:
		return errors.New("the workload catalog takes no scenario")
	case o.Scenario != nil && o.Servers == nil && slices.ContainsFunc(o.Scenario.events, event.isFault):
		return errors.New("a scenario that acts on servers needs a temporary cluster: omit --endpoint and --cluster-dir")
	case o.Duration <= 0 || o.MeanSize < 1 || o.ResultCount < 1 || o.LoadConcurrency < 1:
		return fmt.Errorf("duration=%s must be positive, and mean-size=%g, results=%d and load-concurrency=%d at least 1",
			o.Duration, o.MeanSize, o.ResultCount, o.LoadConcurrency)
	}
	return nil
}

// getBackgroundShare returns the factor on the size and rate of the agents traffic.
func (o *Options) getBackgroundShare() float64 {
	if o.Workload == WorkloadBulk {
		return bulkBackgroundShare
	}
	return 1
}
