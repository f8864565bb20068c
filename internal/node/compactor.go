package node

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/cachesync"
	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/membership"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/shard"
)

// CompactorConfig configures a compactor.
type CompactorConfig struct {
	Config
	DiskCacheBytes int64
	// Compactor holds the optional settings. StartCompactor sets its dependencies.
	Compactor compactor.Config
}

// StartCompactor starts pulling jobs. It waits until a seed answers; ctx bounds only that wait.
func StartCompactor(ctx context.Context, config CompactorConfig) (*Node, error) {
	config.applyDefaults()
	node := &Node{}
	client, cache, err := node.openClients(ctx, &config.Config, config.DiskCacheBytes)
	if err != nil {
		return node.abortStart(err)
	}
	member, hasJoined := node.joinCluster(&config.Config, membership.RoleCompactor, client, nil)
	node.isReady = hasJoined.Load
	node.addLeave(member, config.Logger)

	settings := config.Compactor
	settings.Log, settings.Store, settings.Cache = client, config.Store, cache
	settings.Logger, settings.Registerer = config.Logger, config.Registerer
	router := routing.NewRouter(routing.Config{GetAddresses: (&addressLister{member: member}).GetQueryAddresses})
	settings.GetCacheOwner = func(id collection.ID) string { return router.RouteCollection(id).Owner.Address }
	node.addClose(compactor.Start(settings).Close)

	var synchronization sync.WaitGroup
	synchronizationContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	synchronization.Go(func() {
		cachesync.RunSynchronization(synchronizationContext, cachesync.Config{
			Shards: shard.NewClient(client), Blobs: cache, Logger: config.Logger, Registerer: config.Registerer,
		})
	})
	node.addClose(func() {
		cancel()
		synchronization.Wait()
	})
	return node, nil
}
