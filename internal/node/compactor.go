package node

import (
	"context"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/query/cachesync"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/identity"
)

// CompactorConfig configures a compactor.
type CompactorConfig struct {
	Config
	DiskCacheBytes int64
	// Compactor holds the optional settings. StartCompactor sets its dependencies.
	Compactor compactor.Config

	// queryCache and queryAddress are set if a query node runs in this process.
	queryCache   *blobcache.Cache
	queryAddress string
}

// StartCompactor starts pulling jobs. It waits until a seed has confirmed its bucket; ctx bounds only that wait.
func StartCompactor(ctx context.Context, config CompactorConfig) (*Node, error) {
	config.applyDefaults()
	node := newNode()
	node.cache = config.queryCache
	err := node.bindClient(ctx, &config.Config, identity.ReadWrite)
	if err == nil {
		err = node.waitUnlessFailed(ctx, node.store.WaitUntilWritable)
	}
	if err != nil {
		return node.abortStart(err)
	}
	client, cache, err := node.openClients(ctx, &config.Config, config.DiskCacheBytes)
	if err != nil {
		return node.abortStart(err)
	}
	member, hasJoined := node.joinCluster(&config.Config, membership.RoleCompactor, client, nil, nil)
	node.isReady = hasJoined.Load
	node.addLeave(member, config.Logger)

	settings := config.Compactor
	settings.Log, settings.Store, settings.Cache = client, config.Store, cache
	settings.Controller, settings.Logger, settings.Registerer = config.controller, config.Logger, config.Registerer
	settings.GetScopes = compactor.FollowMap(config.Name, client.GetShardCount(), member.GetMap)
	settings.IsOnlyCompactor = func() bool { return len(member.GetMap().Compactors) == 1 }
	settings.SharesMachine = config.Machine != ""
	router := routing.NewRouter(routing.Config{LocalAddress: config.queryAddress, GetMap: member.GetMap})
	settings.GetCacheOwner = func(id collection.ID) string { return router.RouteCollection(id).Owner.Address }
	if config.queryCache != nil {
		// The query node keeps the shared cache in step with the shards.
		settings.ShouldCacheOutput = func(id collection.ID) bool { return router.RouteCollection(id).Owner.IsLocal }
	} else {
		node.startTask(func(ctx context.Context) {
			cachesync.RunSynchronization(ctx, cachesync.Config{
				Shards: shardclient.NewClient(client), Blobs: cache, Logger: config.Logger, Registerer: config.Registerer,
			})
		})
	}
	node.addClose(compactor.Start(settings).Close)
	return node, nil
}
