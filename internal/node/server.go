package node

import (
	"context"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/identity"
)

// The names of a server's query node and compactor are its own with these suffixes.
const (
	QuerySuffix     = "-query"
	CompactorSuffix = "-compactor"
)

// CacheDirectoryName is the part of a server's data directory that can be emptied without affecting its log.
const CacheDirectoryName = "cache"

// ServerConfig configures one process with all roles of a machine.
type ServerConfig struct {
	// Log.Config applies to every role. The log node has the server's name and directory, so a log node can become a server.
	Log LogConfig
	// OmitsLog is for a machine of the pool, and for one whose log node is another process.
	OmitsLog bool
	// Query.Config has only the query node's Address and ListenAddress.
	Query     QueryConfig
	Compactor compactor.Config
	// CacheDirectory is the Directory of the disk cache that the query node and the compactor share.
	CacheDirectory string
}

// StartServer starts the roles, which call each other without the network. It waits as StartLog and StartQuery do.
func StartServer(ctx context.Context, config ServerConfig) (*Node, error) {
	common := &config.Log.Config
	common.applyDefaults()
	if common.Machine == "" {
		common.Machine = common.Name
	}
	common.shareNetwork()
	server := newNode()
	server.addClose(func() { _ = config.Query.HTTPListener.Close() }) // The query node has usually closed it already.
	clientConfig := *common
	clientConfig.Directory, clientConfig.binding = config.CacheDirectory, &server.clusterBinding
	if config.OmitsLog {
		if err := server.identifyClient(ctx, &clientConfig, identity.ReadWrite); err != nil {
			return server.abortStart(err)
		}
	} else {
		config.Log.pollSchedule = &rawsocket.PollSchedule{}
		config.Query.Gateway.PollSchedule = config.Log.pollSchedule
		server.roles = &serverRoles{}
		config.Log.warmSuccessor, config.Log.describeQueryRole = server.roles.warmSuccessor, server.roles.describeQueryRole
		log, err := startLog(ctx, config.Log)
		if err != nil {
			return server.abortStart(err)
		}
		server.addRole(log)
		server.clusterBinding, server.roles.log = log.clusterBinding, log
		config.Query.Query.GetLaggingVoters = log.getLaggingVoters
		config.Query.hasLogRecovered, clientConfig.Seeds = log.hasRecovered, append([]string{common.Address}, common.Seeds...)
	}

	config.Query.Config = clientConfig.deriveRole(QuerySuffix, config.Query.Address, config.Query.ListenAddress)
	var query *Node
	err := server.waitUnlessFailed(ctx, func(ctx context.Context) (err error) {
		if query, err = StartQuery(ctx, config.Query); err == nil {
			server.addRole(query)
		}
		return err
	})
	if err != nil {
		return server.abortStart(err)
	}
	server.statusPage = query.statusPage
	if server.isReady = query.IsReady; server.roles != nil {
		server.roles.query.Store(query)
	}
	server.startCompactor(CompactorConfig{
		Config: clientConfig.deriveRole(CompactorSuffix, "", ""), Compactor: config.Compactor,
		queryCache: query.cache, queryAddress: config.Query.Address,
	})
	return server, nil
}

func (c Config) deriveRole(suffix, address, listenAddress string) Config {
	c.Name, c.Address, c.ListenAddress = c.Name+suffix, address, listenAddress
	return c
}

// shareNetwork makes the cluster's network a process network.
func (c *Config) shareNetwork() {
	network, createNetwork := c.Network, c.CreateClusterNetwork
	c.CreateClusterNetwork = func(id identity.ClusterID) rpc.Network {
		if createNetwork != nil {
			network = createNetwork(id)
		}
		return rpc.NewProcessNetwork(network)
	}
}

// addRole makes a started role fail and stop with n.
func (n *Node) addRole(role *Node) {
	n.followFailure(role)
	n.addStop(role.Shutdown)
}

func (n *Node) followFailure(role *Node) {
	context.AfterFunc(role.failure, func() { n.setFailure(context.Cause(role.failure)) })
}

// startCompactor does not wait, because a compactor needs the object store and the other roles do not.
func (n *Node) startCompactor(config CompactorConfig) {
	var role *Node
	n.addStop(func(ctx context.Context) error {
		if role == nil {
			return nil
		}
		return role.Shutdown(ctx)
	})
	n.startCheck(func(ctx context.Context) (err error) {
		if role, err = StartCompactor(ctx, config); err == nil {
			n.followFailure(role)
		}
		return err
	})
}
