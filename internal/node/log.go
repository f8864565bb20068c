package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wallclock"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/reshard"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/identity"
)

// writableStoreTimeout exceeds the confirmation of a registration on a healthy object store.
const writableStoreTimeout = 4 * time.Second

// LogConfig configures a log node. Zero fields get the defaults of lognode.Config and shard.Config.
type LogConfig struct {
	Config
	FS vfs.FS
	// InitialCluster is equal on every founding node, at every start. A node that joins later sets Seeds instead.
	InitialCluster                       membership.InitialCluster
	WALBytes, CacheBytes                 int64
	CheckpointInterval, ReplacementDelay time.Duration
	RetentionPeriod, BatchInterval       time.Duration
	GetCPUTime                           func() time.Duration
	FinalizationDelay                    time.Duration
	SyncsCommitRecords                   bool
	Policy                               shard.Config
	Backup                               backup.Policy
	// pollSchedule is shared with the gateway of a server.
	pollSchedule *rawsocket.PollSchedule
	Clocks       wallclock.Machine
	// The next two are those of lognode.Config, and set by a server.
	warmSuccessor     func(ctx context.Context, shard statemachine.ShardID, machine string)
	describeQueryRole func(*membership.LogReport)
	// OnInvariantViolation is that of lognode.Config.
	OnInvariantViolation func(error)
}

// StartLog recovers a log node and starts serving. It does not wait for a quorum. With a directory that has no
// cluster ID yet, it waits for other log nodes and the object store, and at a new location for the object store.
// ctx bounds only those waits.
func StartLog(ctx context.Context, config LogConfig) (*Node, error) {
	config.shareNetwork() // A shard's leader polls its own replica.
	return startLog(ctx, config)
}

func startLog(ctx context.Context, config LogConfig) (*Node, error) {
	config.applyDefaults()
	initialCluster, err := config.InitialCluster.ApplyDefaults()
	if err != nil && len(config.InitialCluster.LogNodes) > 0 {
		return nil, err
	}
	node := newNode()
	var startedLog atomic.Pointer[lognode.Node]
	registration, identityConfig, err := node.identifyLog(ctx, &config, initialCluster, func() map[string]string {
		if logNode := startedLog.Load(); logNode != nil {
			return logNode.ListSystemReplicas()
		}
		return nil
	})
	if err != nil {
		return node.abortStart(err)
	}
	config.Policy.Registerer = config.Registerer
	// The WAL and the checkpoint store drop deleted data within a fraction of the purge age.
	purgeInterval := config.Policy.PurgeAge / 4
	if config.RetentionPeriod == 0 && purgeInterval < multiraft.DefaultRetentionPeriod {
		config.RetentionPeriod = purgeInterval
	}
	leaseDuration := backup.ComputeLeaseDuration(config.Policy.PurgeAge)
	backupFlow := config.controller.GetFlow(overload.ClassMaintenance)
	resharding := reshard.Config{IsPaused: backup.IsReadingShards, Store: config.Store, Logger: config.Logger}
	config.Policy.MoveFlow = backupFlow
	config.Policy.PrepareHistory = resharding.PrepareHistory
	config.Policy.ReadHistorySalt = func(ctx context.Context, history statemachine.HistoryNumber) (uint64, error) {
		return rollback.ReadHistorySalt(ctx, config.Store, history)
	}
	backups := backup.NewService(backup.ServiceConfig{
		Policy: config.Backup, Network: config.Network, Store: config.Store, Logger: config.Logger, Registerer: config.Registerer,
		MaxSweepInterval: purgeInterval, LeaseDuration: leaseDuration, Flow: backupFlow,
		GetShardCount: func() int {
			if logNode := startedLog.Load(); logNode != nil {
				return logNode.GetShardCount()
			}
			return 0
		},
	})
	restored := &backup.InitialLoader{Store: config.Store, ShardCount: initialCluster.ShardCount, Logger: config.Logger}
	config.Policy.ClusterID = string(node.clusterID)
	recycleAge := config.Policy.GetRecycleAge()
	tenants := tenant.AddRevocationList(catalog.NewTenantService(recycleAge), tenant.RevocationConfig{
		GetStore: func(log statemachine.Client) tenant.ListStore {
			return backup.KeyListStore{Cluster: backup.Cluster{Log: log, Network: config.Network, Store: config.Store}}
		},
		Logger: config.Logger,
	})
	logNode, err := lognode.Start(lognode.Config{
		Name: config.Name, Zone: config.Zone, Machine: config.Machine, Address: config.Address, ListenAddress: config.ListenAddress,
		InitialCluster: config.InitialCluster, Seeds: config.Seeds,
		Build: config.Build, FinalizationDelay: config.FinalizationDelay, SyncsCommitRecords: config.SyncsCommitRecords,
		Directory: config.Directory, FS: config.FS, Network: config.Network, ObjectStore: config.Store,
		WALBytes: config.WALBytes, CacheBytes: config.CacheBytes, CheckpointInterval: config.CheckpointInterval, ReplacementDelay: config.ReplacementDelay,
		RetentionPeriod: config.RetentionPeriod, PurgeInterval: purgeInterval, BatchInterval: config.BatchInterval, PollSchedule: config.pollSchedule,
		GetCPUTime: config.GetCPUTime, WarmSuccessor: config.warmSuccessor, DescribeQueryRole: config.describeQueryRole,
		Controller: config.controller, Logger: config.Logger, Registerer: config.Registerer,
		Clocks: config.Clocks, OnInvariantViolation: config.OnInvariantViolation,
		Services: []statemachine.Service{
			shard.NewService(config.Policy), catalog.NewService(recycleAge), tenants, backups,
			usage.NewService(),
		},
		RunResharding:   resharding.RunController,
		LoadInitialKeys: restored.LoadKeys,
		ClaimFounding:   node.store.ClaimFounding,
		RegisterHandlers: func(logNode *lognode.Node, server *rpc.Server) {
			backup.RegisterHandler(logNode, server, config.Store, leaseDuration)
			registration.RegisterHandlers(server)
		},
	})
	if err != nil {
		return node.abortStart(err)
	}
	startedLog.Store(logNode)
	node.isReady, node.hasRecovered, node.handOverShards = logNode.IsReady, logNode.HasRecovered, logNode.HandOverShards
	node.getLaggingVoters = logNode.GetLaggingVoters
	node.addStop(logNode.Shutdown)
	node.addStop(node.waitForWritableStore)
	node.startTask(func(ctx context.Context) {
		select {
		case <-logNode.Failed():
			node.setFailure(logNode.Err())
		case <-ctx.Done():
		}
	})
	node.startTask(func(ctx context.Context) { identity.ReportPeers(ctx, identityConfig, node.clusterID, logNode.IsReady) })
	return node, nil
}

// waitForWritableStore lets a node that stops just after its start upload its final commit record. The log reports a failed upload.
func (n *Node) waitForWritableStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writableStoreTimeout)
	defer cancel()
	if n.store.IsVerified() {
		_ = n.waitUnlessFailed(ctx, n.store.WaitUntilWritable)
	}
	return nil
}
