package multiraft

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/staging"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	tickInterval, heartbeatTicks, electionTicks = raftgroup.TickInterval, raftgroup.HeartbeatTicks, raftgroup.ElectionTicks
	maxSuccessorLagTicks                        = leadership.MaxSuccessorLagTicks
)

// DefaultRetentionPeriod is the default of Config.RetentionPeriod.
const DefaultRetentionPeriod = 5 * time.Minute

// Config describes a Host.
type Config struct {
	Node      Node
	Directory string
	// FS defaults to vfs.Default.
	FS      vfs.FS
	Network rpc.Network
	// Seeds holds the addresses of other nodes, for address discovery and the notices of a rollback.
	Seeds []string
	// Server receives the host's handlers during Open. The caller serves and closes it.
	Server *rpc.Server
	// Store holds each node's marker, under nodes/NAME.
	Store objectstore.Store
	// InitialGroups is the placement of a new cluster, and must be identical on all nodes that it names.
	// It is used only if the disk is empty and Store has no marker for this node. The first node of a group
	// campaigns at once. Every other replica is created by a snapshot from its group's leader. An address
	// that has changed since the last start overrides the stored one.
	InitialGroups map[statemachine.ShardID][]Node
	// LoadInitialKeys, if not nil, writes the keys that a replica of InitialGroups starts with. They must be
	// equal on all nodes, and refer to no entry. An error is fatal.
	LoadInitialKeys func(ctx context.Context, group statemachine.ShardID, writer statemachine.ChangeWriter) error
	// relocationChunkBytes, if not 0, replaces maxRelocatedBytes in a test.
	relocationChunkBytes int64
	// walFileBytes, if not 0, replaces the share of WALBytes in a test, whose file system copies a whole file at each sync.
	walFileBytes int64
	// ClaimFounding, if not nil, is called before the replicas of InitialGroups are stored. If it returns false, the
	// groups may exist with other members, and the node starts without replicas. An error is fatal.
	ClaimFounding func(ctx context.Context) (bool, error)
	// NewApplication returns empty state for a replica: at startup, concurrently for different groups, and
	// for every received snapshot, while the group's previous Application still runs. The result may be
	// discarded without Start or Stop.
	NewApplication func(replica *Replica) Application
	// Elider shortens large appends, and StagedBodies restores them. Both default to empty ones.
	Elider       *staging.Elider
	StagedBodies *staging.Store
	// WALBytes is the disk budget of the WAL. The default is 2 GiB.
	WALBytes int64
	// CacheBytes bounds the recent entries kept in memory. The default is 128 MiB.
	CacheBytes int64
	// CheckpointInterval defaults to 5 s. Checkpoints come sooner as the WAL budget fills.
	CheckpointInterval time.Duration
	// RetentionPeriod is how long entries that no replica needs stay readable, unless they are many. They are
	// deleted within 1.5 times this period. The default is 5 minutes.
	RetentionPeriod time.Duration
	// PurgeInterval is the time within which deleted values leave the checkpoint store. The default is 6 hours.
	PurgeInterval time.Duration
	// BatchInterval is the longest time that proposals and reads wait for the next batch of this node.
	BatchInterval time.Duration
	// PollSchedule, if not nil, is told about each batch. It belongs to the client sockets of this process.
	PollSchedule *rawsocket.PollSchedule
	// SyncsCommitRecords says that the Applications call Replica.WaitUntilRecorded before they acknowledge a command.
	SyncsCommitRecords bool
	// SnapshotFlushTimeout is how long a snapshot waits for a flush that makes no progress. With 0 it requests none.
	SnapshotFlushTimeout time.Duration
	// OnHealthChange, if not nil, is called after each change of Health.SlowCause. It must not block.
	OnHealthChange func()
	// GetCPUTime returns the CPU time of the process per processor. With nil, the node assumes idle processors.
	GetCPUTime func() time.Duration
	// OnFatal reports that the host has stopped, for example after a failed fsync, and that the process
	// should exit. The default panics.
	OnFatal    func(error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Controller, if not nil, paces catch-up, checkpoints and scrubs.
	Controller *overload.Controller
}

func (c *Config) applyDefaults() error {
	if c.Node.Name == "" || c.Node.Address == "" || c.Directory == "" {
		return errcode.Errorf(errcode.InvalidArgument, "open Raft host: name=%q, address=%q and directory=%q must not be empty",
			c.Node.Name, c.Node.Address, c.Directory)
	}
	if c.Network == nil || c.Server == nil || c.Store == nil || c.NewApplication == nil {
		return errcode.Errorf(errcode.InvalidArgument, "open Raft host: Network, Server, Store and NewApplication must not be nil")
	}
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.WALBytes = cmp.Or(c.WALBytes, 2<<30)
	c.CacheBytes = cmp.Or(c.CacheBytes, 128<<20)
	c.CheckpointInterval = cmp.Or(c.CheckpointInterval, 5*time.Second)
	c.RetentionPeriod = cmp.Or(c.RetentionPeriod, DefaultRetentionPeriod)
	c.PurgeInterval = cmp.Or(c.PurgeInterval, 6*time.Hour)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Elider, c.StagedBodies = cmp.Or(c.Elider, new(staging.Elider)), cmp.Or(c.StagedBodies, new(staging.Store))
	if c.OnFatal == nil {
		c.OnFatal = func(err error) { panic(err) }
	}
	return nil
}

const minWALFileBytes = 16 << 10

// getWALFileBytes makes a file a small share of the budget, because space is reclaimed by whole files.
func (c *Config) getWALFileBytes() int64 {
	return cmp.Or(c.walFileBytes, min(max(c.WALBytes/32, minWALFileBytes), 64<<20))
}
