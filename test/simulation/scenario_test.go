package simulation

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/state/shard"
)

// scenario is the configuration that a seed selects. Sizes and ages are tiny, so that a few seconds of
// traffic cause flushes, merges, splits, truncation, snapshots, eviction and backpressure.
type scenario struct {
	Seed uint64

	LogNodeCount, ReplicationFactor, ShardCount, QueryNodeCount, CompactorCount int
	// CellSize is 0 for the default.
	CellSize int
	// With HasServers, each log node is a server with all roles, and PoolCount servers replace the query nodes and compactors.
	HasServers bool
	PoolCount  int

	// Operations set the fields of this group.
	Operations []*operation
	// With HasUpgrade, the first hosts start with the binary of the previous release.
	HasUpgrade        bool
	FinalizationDelay time.Duration
	// With HasSlotMoves, each fault waits briefly for a move, and starts between two of its steps.
	HasSlotMoves bool
	// HasWrongClocks allows late expiry.
	HasWrongClocks bool
	// AssignedFault, if not nil, starts during a move of the last period, in addition to the drawn faults.
	AssignedFault *faultKind
	// QuietPeriod is the time for which the clients of the last period run before its faults.
	QuietPeriod time.Duration
	// Recoveries has the end of each period but the last.
	Recoveries []*recovery
	// HasTTLModel adds a model whose collection has a TTL.
	HasTTLModel bool

	WALBytes, EntryCacheBytes                                            int64
	CheckpointInterval, RetentionPeriod, ReplacementDelay, BatchInterval time.Duration
	Policy                                                               shard.Config
	QueryMemoryBytes                                                     int64
	// DiskCacheBytes is zero for no disk cache. A disk cache uses the real file system, and has no faults.
	DiskCacheBytes int64
	// DocumentBytes is the mean size of the model's documents.
	DocumentBytes int

	// The latencies are means.
	NetworkLatency, SyncLatency, StoreLatency time.Duration

	timing
}

// timing trades the density of requests against the length of faults, at a similar cost.
type timing struct {
	// FaultPeriod is the time during which faults start. The others are means.
	FaultPeriod, FaultDuration, ThinkTime time.Duration
}

var (
	defaultTiming = timing{7 * time.Second, time.Second, 120 * time.Millisecond}
	// denseTiming makes requests share Raft entries and read barriers.
	denseTiming = timing{2 * time.Second, 300 * time.Millisecond, 15 * time.Millisecond}
	// longTiming makes faults outlast request deadlines, deduplication results and the replacement delay.
	longTiming = timing{25 * time.Second, 5 * time.Second, 500 * time.Millisecond}
)

// extendFaultPeriod makes FaultPeriod at least minPeriod, at about the same number of requests.
func (t *timing) extendFaultPeriod(minPeriod time.Duration) {
	if t.FaultPeriod < minPeriod {
		*t = timing{minPeriod, time.Second, max(t.ThinkTime, minPeriod/60)}
	}
}

const shortReplacementDelay = 6 * time.Second

func generateScenario(random *rand.Rand) scenario {
	const ms = time.Millisecond
	replicationFactor := pickValue(random, 3, 3, 3, 3, 5)
	selected := scenario{
		ReplicationFactor: replicationFactor, LogNodeCount: replicationFactor + pickValue(random, 0, 0, 0, 1),
		ShardCount: pickValue(random, 1, 1, 2, 3), QueryNodeCount: pickValue(random, 2, 2, 3), CompactorCount: pickValue(random, 1, 2),
		WALBytes:           pickValue[int64](random, 512<<10, 1<<20, 8<<20),
		EntryCacheBytes:    pickValue[int64](random, 1, 4<<10, 64<<20),
		CheckpointInterval: pickValue(random, 500*ms, 2000*ms, 5000*ms),
		RetentionPeriod:    pickValue(random, 400*ms, 1000*ms, 3000*ms),
		ReplacementDelay:   pickValue(random, shortReplacementDelay, shortReplacementDelay, time.Hour),
		BatchInterval:      pickValue(random, 0, 0, 5*ms),
		Policy: shard.Config{
			FlushAge:           pickValue(random, 200*ms, 500*ms, 1500*ms),
			DeletionDelay:      pickValue(random, shard.NoDelay, shard.NoDelay, time.Second),
			PurgeAge:           pickValue(random, 5*time.Second, time.Hour),
			LeaseDuration:      pickValue(random, 500*ms, 2000*ms),
			CompactionRate:     pickValue(random, 0, 0, 0, 100),
			MaxBacklogRecords:  pickValue(random, 200, 600, 100_000),
			PartitionRows:      pickValue(random, 20, 50, 100_000),
			LargeBytes:         pickValue[int64](random, 256, 4<<10, 16<<20),
			MaxPackCollections: pickValue(random, 1, 2048, 2048),
		},
		QueryMemoryBytes: pickValue[int64](random, 16<<10, 64<<20, 64<<20),
		NetworkLatency:   pickValue(random, ms/5, 2*ms),
		SyncLatency:      pickValue(random, ms/2, 5*ms),
		StoreLatency:     pickValue(random, 2*ms, 30*ms),
		DiskCacheBytes:   pickValue[int64](random, 0, 0, 64<<20),
		DocumentBytes:    20,
		timing:           pickValue(random, defaultTiming, defaultTiming, defaultTiming, defaultTiming, denseTiming, longTiming),
	}
	// Large rows are rare because they are slow. They reach paged log reads, snapshots of several chunks and,
	// above 4 MiB per segment, mapped segments.
	switch draw := random.IntN(100); {
	case draw == 0:
		selected.DocumentBytes, selected.WALBytes, selected.Policy.PartitionRows = 160<<10, 64<<20, 100_000
	case draw < 5:
		selected.DocumentBytes, selected.WALBytes = 16<<10, 8<<20
	}
	if selected.HasServers = random.IntN(2) == 0; selected.HasServers {
		selected.QueryNodeCount, selected.CompactorCount, selected.PoolCount = 0, 0, pickValue(random, 0, 2, 2, 3)
		// Two cells.
		if replicationFactor == 3 && random.IntN(4) == 0 {
			selected.LogNodeCount, selected.ShardCount = 6, pickValue(random, 2, 4)
		}
	}
	return selected
}

func pickValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawDuration returns a duration from an exponential distribution, cut at five times its mean.
func drawDuration(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(min(random.ExpFloat64(), 5) * float64(mean))
}

// deriveRandom returns a generator whose numbers do not depend on later uses of parent.
func deriveRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(&lockedSource{source: rand.NewPCG(parent.Uint64(), parent.Uint64())})
}

// lockedSource makes a rand.Rand safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}
