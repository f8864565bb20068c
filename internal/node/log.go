package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/catalog"
	"github.com/nerola/logvec/internal/lognode"
	"github.com/nerola/logvec/internal/membership"
	"github.com/nerola/logvec/internal/multiraft"
	"github.com/nerola/logvec/internal/shard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/tenant"
)

// LogConfig configures a log node. Zero fields get the defaults of lognode.Config and shard.Config.
type LogConfig struct {
	Config
	FS vfs.FS
	// InitialCluster is equal on every founding node, at every start. A node that joins later sets Seeds instead.
	InitialCluster                       membership.InitialCluster
	WALBytes, CacheBytes                 int64
	CheckpointInterval, ReplacementDelay time.Duration
	RetentionPeriod, BarrierInterval     time.Duration
	Policy                               shard.Config
}

// StartLog recovers a log node and starts serving. It does not wait for a quorum.
func StartLog(config LogConfig) (*Node, error) {
	config.applyDefaults()
	config.Policy.Registerer = config.Registerer
	// The WAL and the checkpoint store drop deleted data within a fraction of the purge age.
	purgeInterval := config.Policy.PurgeAge / 4
	if config.RetentionPeriod == 0 && purgeInterval < multiraft.DefaultRetentionPeriod {
		config.RetentionPeriod = purgeInterval
	}
	logNode, err := lognode.Start(lognode.Config{
		Name: config.Name, Zone: config.Zone, Address: config.Address, ListenAddress: config.ListenAddress,
		InitialCluster: config.InitialCluster, Seeds: config.Seeds,
		Directory: config.Directory, FS: config.FS, Network: config.Network, ObjectStore: config.Store,
		Services: []statemachine.Service{shard.NewService(config.Policy), catalog.NewService(), tenant.NewService(catalog.DeleteTenantData)},
		WALBytes: config.WALBytes, CacheBytes: config.CacheBytes, CheckpointInterval: config.CheckpointInterval, ReplacementDelay: config.ReplacementDelay,
		RetentionPeriod: config.RetentionPeriod, PurgeInterval: purgeInterval, BarrierInterval: config.BarrierInterval,
		Logger: config.Logger, Registerer: config.Registerer,
	})
	if err != nil {
		return nil, err
	}
	node := &Node{isReady: logNode.IsReady, failed: logNode.Failed(), getFailure: logNode.Err}
	node.addStop(logNode.Shutdown)
	return node, nil
}
