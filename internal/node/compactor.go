package node

import (
	"context"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/membership"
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
	node.addClose(compactor.Start(settings).Close)
	return node, nil
}
