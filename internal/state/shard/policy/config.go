// Package policy holds the compaction and admission settings of a log node, and the sizes and delays that follow from
// them.
package policy

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/statemachine"
)

// NoDelay as Config.DeletionDelay deletes objects at once, and as Config.RecycleAge keeps the recycle bin empty.
const NoDelay time.Duration = -1

const (
	defaultPurgeAge   = 24 * time.Hour
	defaultRecycleAge = 12 * time.Hour
)

// Config is a log node's compaction and admission policy. Zero fields get defaults. Nodes may differ:
// the policy of a shard is that of its leader.
type Config struct {
	// FlushAge is the longest that a record waits for a flush. The default is one minute.
	FlushAge time.Duration
	// DeletionDelay keeps an unreferenced object for readers of older manifests. The default is ten minutes.
	DeletionDelay time.Duration
	// PurgeAge is the time within which deleted and overwritten rows leave the object store. The last
	// fifth of it is reserved for the rewrite and DeletionDelay. The default is 24 hours.
	PurgeAge time.Duration
	// RecycleAge is the time for which a deleted collection, database or tenant can be restored. See GetRecycleAge.
	RecycleAge time.Duration
	// LeaseDuration is how long a job may go without a renewal. The default is five seconds.
	LeaseDuration time.Duration
	// CompactionRate caps the records per second indexed for one collection. It gains nothing, and is off
	// by default: it reproduces a slow compactor (journal/decisions/backpressure.md).
	CompactionRate int
	// MaxBacklogRecords limits a collection's tail plus delta segments. The default is 250,000.
	MaxBacklogRecords int
	// MaxBacklogBytes is the same limit in bytes. The default is 1 GiB.
	MaxBacklogBytes int64
	// MaxTenantLogBytes limits the uncompacted bytes of one tenant in one shard. The default is 2 GiB.
	MaxTenantLogBytes int64
	// PartitionRows is the row count above which partitions split. The default is 2,000,000.
	PartitionRows int
	// PartitionBytes is the same limit in bytes. Twice the default of 5 GiB fits the merge space of a default compactor.
	PartitionBytes int64
	// LargeBytes is the size from which a tail or a collection gets its own jobs and blobs instead of a
	// share of a pack. The default is 16 MiB.
	LargeBytes int64
	// MaxPackCollections bounds the collections of one pack, and so the time for which its commit holds the
	// shard: 4 to 6 ms at the default of 1,024 (journal/decisions/many-collections-memory.md).
	MaxPackCollections int
	// IdempotencyAge is the time for which an idempotency key is kept: ten minutes by default, and at most a quarter of
	// PurgeAge, because the checkpoint and the log take up to half of that to drop it.
	IdempotencyAge time.Duration
	// MaxTenantIdempotencyKeys limits the stored keys of one tenant in one shard. The default is 250,000.
	MaxTenantIdempotencyKeys int

	// ClusterID is the source of shardproto.HistoryKey. It is random, and a restored cluster has a new one.
	ClusterID string
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// ReadHistorySalt, if not nil, returns the salt of a shardproto.SaltedHistory.
	ReadHistorySalt func(context.Context, statemachine.HistoryNumber) (uint64, error)
	// PrepareHistory, if not nil, must succeed before a shard starts a history, and so before it serves after a loss.
	PrepareHistory func(context.Context, statemachine.Client, statemachine.ShardID, statemachine.HistoryNumber) error
	// MoveFlow paces slot moves. It may be nil.
	MoveFlow *overload.Flow
	// OnMoveStep is for tests. It runs on the source's leader after each step of a slot move.
	OnMoveStep func(MoveStep)
}

// MoveStep is a completed step of the protocol of package slots.
type MoveStep uint8

// The steps, in order.
const (
	MoveStepFrozen MoveStep = iota
	MoveStepInstalled
	MoveStepDecided
	MoveStepAssigned
	MoveStepCount
)

func (c *Config) ApplyDefaults() {
	c.FlushAge = cmp.Or(c.FlushAge, time.Minute)
	c.DeletionDelay = max(0, cmp.Or(c.DeletionDelay, 10*time.Minute))
	c.PurgeAge = cmp.Or(c.PurgeAge, defaultPurgeAge)
	c.IdempotencyAge = min(cmp.Or(c.IdempotencyAge, 10*time.Minute), c.PurgeAge/4)
	c.MaxTenantIdempotencyKeys = cmp.Or(c.MaxTenantIdempotencyKeys, 250_000)
	c.LeaseDuration = cmp.Or(c.LeaseDuration, 5*time.Second)
	c.MaxBacklogRecords = cmp.Or(c.MaxBacklogRecords, 250_000)
	c.MaxBacklogBytes = cmp.Or(c.MaxBacklogBytes, 1<<30)
	c.MaxTenantLogBytes = cmp.Or(c.MaxTenantLogBytes, 2<<30)
	c.PartitionRows = cmp.Or(c.PartitionRows, 2_000_000)
	c.PartitionBytes = cmp.Or(c.PartitionBytes, 5<<30)
	c.LargeBytes = cmp.Or(c.LargeBytes, 16<<20)
	c.MaxPackCollections = cmp.Or(c.MaxPackCollections, 1024)
}

// GetDrainSize returns the backlog that starts a job regardless of its age, and at which that job's input
// ends. At a fifth of the limit, four jobs can build before pacing begins.
func (c *Config) GetDrainSize() collection.LogSize {
	size := collection.LogSize{Records: uint64(c.MaxBacklogRecords / 5), Bytes: uint64(c.MaxBacklogBytes / 5)}
	if c.CompactionRate > 0 {
		// One second of work keeps the drain smooth. The lower bound limits the number of delta segments.
		size.Records = min(size.Records, uint64(max(c.CompactionRate, c.MaxBacklogRecords/64)))
	}
	return collection.LogSize{Records: max(1, size.Records), Bytes: max(1, size.Bytes)}
}

// flushSlotCount is the number of times per FlushAge at which a shard flushes the tails that cannot wait for the next.
const flushSlotCount = 4

// GetFlushTime returns the last slot that starts the flush of a batch within FlushAge. The slots of different shards
// are staggered, so that the shards of one machine do not flush together.
func (c *Config) GetFlushTime(shardID statemachine.ShardID, appendTime statemachine.Time) statemachine.Time {
	interval := max(1, statemachine.Time(c.FlushAge/flushSlotCount))
	_, phase := math.Modf(float64(shardID) * math.Phi)
	deadline := appendTime + statemachine.Time(max(0, c.FlushAge-c.GetPollDelay()))
	return max(appendTime, deadline-(deadline+statemachine.Time(phase*float64(interval)))%interval)
}

// GetIndexingTime returns the time that CompactionRate charges for recordCount records.
func (c *Config) GetIndexingTime(recordCount uint64) statemachine.Time {
	if c.CompactionRate <= 0 {
		return 0
	}
	return statemachine.Time(float64(recordCount) / float64(c.CompactionRate) * float64(time.Second))
}

// GetIdleDelay returns the time after its last flush at which a collection's burst is taken to be over.
func (c *Config) GetIdleDelay() statemachine.Time { return statemachine.Time(5 * c.FlushAge) }

// GetSmallIdleDelay returns the idle time after which a small collection is rewritten: one hour by default, because it saves
// only parallel GETs (journal/decisions/merge-policy.md). A FlushAge of seconds asks for prompt compaction, and gets GetIdleDelay.
func (c *Config) GetSmallIdleDelay() statemachine.Time {
	return statemachine.Time(min(max(c.FlushAge/(5*time.Second), 1), 12)) * c.GetIdleDelay()
}

// HasPromptCompaction reports whether FlushAge is so short that every idle collection is rewritten, whatever that costs.
func (c *Config) HasPromptCompaction() bool { return c.GetSmallIdleDelay() == c.GetIdleDelay() }

// GetPollDelay returns the interval at which compactors poll a shard without urgent work.
func (c *Config) GetPollDelay() time.Duration {
	return min(max(c.FlushAge/8, UrgentPollDelay), 250*time.Millisecond)
}

// UrgentPollDelay is the poll interval while a collection drains by size.
const UrgentPollDelay = 20 * time.Millisecond

// IdlePollDelay is the poll interval of a shard without tails and jobs.
const IdlePollDelay = time.Second

// GetTakeoverDelay exceeds the wait for a slot on a busy primary.
func (c *Config) GetTakeoverDelay() time.Duration { return 2 * c.LeaseDuration }

// maxSecondaryPollDelay lets a secondary poll during the suspension of a failing primary, whatever LeaseDuration is.
const maxSecondaryPollDelay = 5 * time.Second

func (c *Config) GetSecondaryPollDelay() time.Duration {
	return min(c.GetTakeoverDelay()/2, maxSecondaryPollDelay)
}

// GetRecycleAge returns RecycleAge, by default 12 hours. It is at most half of PurgeAge, which leaves the rest for
// the rewrite of packs and checkpoints.
func (c *Config) GetRecycleAge() time.Duration {
	return max(0, min(cmp.Or(c.RecycleAge, defaultRecycleAge), cmp.Or(c.PurgeAge, defaultPurgeAge)/2))
}
