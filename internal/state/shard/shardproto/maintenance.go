package shardproto

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// Maintenance is the work that the leader does without a compactor.
type Maintenance struct {
	// ExpiredJobs are revoked.
	ExpiredJobs []collection.FencingEpoch
	// Removals are collections of deleted databases.
	Removals []collection.ID
	// FirstIndex is the oldest entry in the leader's log. Compacted history before it is freed.
	FirstIndex statemachine.RaftIndex
	// KeyCutoffTime expires the idempotency keys that were stored before it.
	KeyCutoffTime statemachine.Time `cbor:",omitempty"`
}

type MaintenanceReply struct {
	Maintenance Maintenance
	IsDue       bool
	// NeedsClock is set once the shard has had an expiring record or a TTL.
	NeedsClock bool `cbor:",omitempty"`
	Gauges     [GaugeCount]float64
	// HasMoveWork is set while the shard has a move, an order or a grant.
	HasMoveWork bool `cbor:",omitempty"`
	// PendingHistory, if not 0, is the argument of a due CommandStartHistory.
	PendingHistory statemachine.HistoryNumber `cbor:",omitempty"`
	// UnsaltedHistory, if not 0, has started without a salt, which CommandStartSaltedHistory can add.
	UnsaltedHistory statemachine.HistoryNumber `cbor:",omitempty"`
}

const GaugeCount = 7

// GaugeOptions is in the order of readGauges. Only a shard's leader exports them, so they can be summed.
var GaugeOptions = [GaugeCount]prometheus.GaugeOpts{
	{Name: "logvec_shard_collections", Help: "Collections in the shard."},
	{Name: "logvec_shard_tail_bytes", Help: "Bytes of log records that are not yet in a segment."},
	{Name: "logvec_shard_oldest_tail_seconds", Help: "Age of the oldest record that is not yet in a segment."},
	{Name: "logvec_shard_merge_lag_seconds", Help: "Time for which the most overdue merge has waited."},
	{Name: "logvec_shard_running_jobs", Help: "Compaction jobs that hold a fencing epoch."},
	{Name: "logvec_shard_blobs", Help: "Committed packs and segment blobs that are not yet deleted."},
	{Name: "logvec_shard_queued_deletions", Help: "Entries in the deletion queue."},
}
