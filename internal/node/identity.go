package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/identity"
)

// clusterBinding is a cluster's ID, and the network and object store that reach only that cluster.
type clusterBinding struct {
	clusterID identity.ClusterID
	network   rpc.Network
	store     *identity.GuardedStore
	// logNetwork, unless nil, replaces network for the client of the log.
	logNetwork rpc.Network
}

func (c *Config) createIdentityConfig(fs vfs.FS) *identity.Config {
	return &identity.Config{
		NodeName: c.Name, Address: c.Address, ListenAddress: c.ListenAddress, Seeds: c.Seeds,
		FS: cmp.Or(fs, vfs.Default), Directory: c.Directory, Network: c.Network, Store: c.Store, Logger: c.Logger,
	}
}

// bindCluster replaces config.Network and config.Store with ones that reach only the cluster id. The node
// fails if the prefix is found to be another one.
func (n *Node) bindCluster(config *Config, settings *identity.Config, id identity.ClusterID, access identity.Access) {
	config.Logger.Info("node has identified its cluster", "cluster_id", id)
	if config.CreateClusterNetwork != nil {
		config.Network = config.CreateClusterNetwork(id)
	}
	n.clusterBinding = clusterBinding{clusterID: id, network: config.Network, store: identity.NewGuardedStore(settings, id, access)}
	config.Store = n.store
	n.startCheck(n.store.VerifyPrefix)
}

// startCheck runs check in the background. Its error is fatal.
func (n *Node) startCheck(check func(context.Context) error) {
	n.startTask(func(ctx context.Context) {
		if err := check(ctx); err != nil && ctx.Err() == nil {
			n.setFailure(err)
		}
	})
}

// identifyClient is bindCluster for a role that takes the cluster ID from its seeds. It waits until one answers or ctx ends.
func (n *Node) identifyClient(ctx context.Context, config *Config, access identity.Access) error {
	settings := config.createIdentityConfig(nil)
	id, err := identity.WaitForClusterID(ctx, settings)
	if err != nil {
		return err
	}
	n.bindCluster(config, settings, id, access)
	monitor := &identity.SeedMonitor{Network: n.network}
	n.logNetwork = monitor
	n.startTask(func(ctx context.Context) { monitor.ReportForeignSeeds(ctx, settings, id) })
	if access == identity.ReadWrite {
		n.startCheck(func(ctx context.Context) error { return n.store.AuthorizeWrites(ctx, n.network) })
	}
	return n.store.WaitForFirstCheck(ctx)
}

// bindClient is identifyClient, unless config has a binding. It also binds the cache directory.
func (n *Node) bindClient(ctx context.Context, config *Config, access identity.Access) error {
	if binding := config.binding; binding != nil {
		n.clusterBinding, config.Network, config.Store = *binding, binding.network, binding.store
	} else if err := n.identifyClient(ctx, config, access); err != nil {
		return err
	}
	return identity.BindCacheDirectory(config.createIdentityConfig(nil), n.clusterID)
}

// identifyLog is bindCluster for a log node. initialCluster has its defaults.
func (n *Node) identifyLog(
	ctx context.Context, config *LogConfig, initialCluster membership.InitialCluster, listSystemReplicas func() map[string]string,
) (*identity.Registration, *identity.Config, error) {
	settings := config.createIdentityConfig(config.FS)
	var founderNames []string
	for _, founder := range initialCluster.LogNodes {
		founderNames = append(founderNames, strings.TrimSuffix(founder.Name+"@"+founder.Zone, "@"))
		if founder.Name == config.Name {
			settings.IsFounder = true
		} else {
			settings.Founders = append(settings.Founders, founder.Address)
		}
	}
	// The prefix stores this text, so its format is fixed.
	settings.FoundingConfiguration = fmt.Sprintf("founders=%s shard_count=%d replication_factor=%d cell_size=%d", strings.Join(founderNames, ","),
		initialCluster.ShardCount, initialCluster.ReplicationFactor, cmp.Or(initialCluster.CellSize, initialCluster.ReplicationFactor))
	settings.CheckRestore = func(ctx context.Context) error {
		return (&backup.InitialLoader{Store: settings.Store, ShardCount: initialCluster.ShardCount}).CheckStore(ctx)
	}
	id, err := identity.IdentifyLogNode(ctx, settings)
	if err != nil {
		return nil, nil, err
	}
	n.bindCluster(&config.Config, settings, id, identity.ReadWrite)
	registration, err := identity.NewRegistration(n.store, n.network)
	if err != nil {
		return nil, nil, err
	}
	n.startCheck(registration.RunRegistration)
	n.startCheck(func(ctx context.Context) error {
		return registration.AuthorizeWrites(ctx, listSystemReplicas)
	})
	if err = n.store.WaitForFirstCheck(ctx); err == nil {
		err = n.waitUnlessFailed(ctx, registration.WaitUntilAccepted)
	}
	return registration, settings, err
}

// waitUnlessFailed ends wait with the node's fatal error, if there is one.
func (n *Node) waitUnlessFailed(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.failure, cancel)()
	err := wait(ctx)
	return cmp.Or(context.Cause(n.failure), err)
}
