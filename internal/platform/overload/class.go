package overload

import "time"

// Class is a kind of background work.
type Class uint8

const (
	// ClassUrgent is work that writers or a loading view wait for. It has no rate limit.
	ClassUrgent Class = iota
	// ClassFlush moves records from the log to the object store.
	ClassFlush
	// ClassCatchUp sends snapshots and committed entries to a lagging replica.
	ClassCatchUp
	// ClassShardCopy sends the keys and retained entries of a shard to a backup or an export.
	ClassShardCopy
	// ClassMerge rewrites segments: merges, splits and moves.
	ClassMerge
	// ClassCacheFill copies segments to the disk cache before a query needs them.
	ClassCacheFill
	// ClassMaintenance is checkpoints, scrubs and backups.
	ClassMaintenance
	classCount
)

type classPolicy struct {
	name string
	// weight divides the shared rate between the classes that have work. It is 0 for a class without a rate limit.
	weight float64
	// minRate is in bytes per second and processor. It doubles with each doublingPeriod of backlog, up to maxDoublingCount times.
	minRate          float64
	doublingPeriod   time.Duration
	maxDoublingCount time.Duration
	// maxSharedRate, if not 0, bounds the class's part of the shared rate, in bytes per second and processor.
	maxSharedRate float64
	// isDeferrable is set if the backlog retains no WAL. It then does not raise the minimum rate on a congested object store.
	isDeferrable bool
	// maxReadDelay is how long a read of the object store waits for those of requests.
	maxReadDelay time.Duration
}

// Flushes and the copies of shards must exceed any rate of writes. Merges move at most four times the bytes of the flushes, which on a
// saturated server are 12 MiB/s per processor.
var classPolicies = [classCount]classPolicy{
	ClassUrgent: {name: "urgent", maxReadDelay: time.Second},
	ClassFlush: {
		name: "flush", weight: 4, minRate: 4 << 20, doublingPeriod: 5 * time.Second, maxDoublingCount: 9, maxSharedRate: 2 << 20,
	},
	// Catch-up gets the rate of writes in addition, so it needs no fast growth. The shared rate finds a link's limit by exceeding it.
	ClassCatchUp: {
		name: "catch_up", weight: 4, minRate: 2 << 20, doublingPeriod: 30 * time.Second, maxDoublingCount: 6, maxSharedRate: 2 << 20,
	},
	ClassShardCopy: {name: "shard_copy", weight: 4, minRate: 2 << 20, doublingPeriod: 4 * time.Second, maxDoublingCount: 6},
	ClassMerge: {
		name: "merge", weight: 2, minRate: 4 << 20, doublingPeriod: 10 * time.Second, maxDoublingCount: 4,
		isDeferrable: true,
	},
	ClassCacheFill: {
		name: "cache_fill", weight: 2, minRate: 1 << 20, doublingPeriod: 30 * time.Second, maxDoublingCount: 2,
		isDeferrable: true, maxReadDelay: 15 * time.Second,
	},
	ClassMaintenance: {
		name: "maintenance", weight: 1, minRate: 2 << 20, doublingPeriod: 10 * time.Second, maxDoublingCount: 2,
		isDeferrable: true,
	},
}
