package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/gateway"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// defaultCachePercent of the memory leaves the rest to the page cache, from which large collections read their vectors.
const defaultCachePercent = 60

// queryHeapGrowthPercent is high because the heap budget bounds the growth of a large heap.
const queryHeapGrowthPercent = 100

func newQueryCommand() *cobra.Command {
	var member memberFlags
	var query queryFlags
	command := newRoleCommand(localcluster.RoleQuery, "Run a query node, which serves the HTTP API", queryHeapGrowthPercent,
		func(ctx context.Context, p *roleProcess) (_ runningRole, err error) {
			if query.config.Config, err = member.createClientConfig(p); err != nil {
				return nil, err
			}
			config, err := query.createConfig(p)
			if err != nil {
				return nil, err
			}
			return node.StartQuery(ctx, config)
		})
	flags := command.Flags()
	member.addFlags(flags, "127.0.0.1:7001")
	member.addPoolFlag(flags)
	query.addFlags(flags)
	return command
}

// queryFlags configures the query role.
type queryFlags struct {
	config                                node.QueryConfig
	httpAddress, certificatePath, keyPath string
}

func (q *queryFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&q.httpAddress, "http-listen", "127.0.0.1:8000", "HOST:PORT of the public HTTP API")
	flags.StringVar(&q.certificatePath, "tls-cert", "", "PEM certificate chain that makes the public API use HTTPS; a renewed file is loaded without a restart")
	flags.StringVar(&q.keyPath, "tls-key", "", "PEM private key of --tls-cert")
	flags.AddFlagSet(newQueryPolicyFlags(&q.config))
}

// createConfig also opens the public port and sets the process's heap budget.
func (q *queryFlags) createConfig(p *roleProcess) (config node.QueryConfig, err error) {
	config = q.config
	if config.Gateway.AdminKey, err = credentials.LoadSecret(p.credentialsDirectory, credentials.AdminKey); err != nil {
		return config, err
	}
	if q.certificatePath != "" || q.keyPath != "" {
		if config.Gateway.TLS, err = gateway.LoadTLSConfig(q.certificatePath, q.keyPath, config.Logger); err != nil {
			return config, fmt.Errorf("--tls-cert=%s --tls-key=%s: %w", q.certificatePath, q.keyPath, err)
		}
	} else if err := checkPlainHTTP(q.httpAddress, p.allowsPlainHTTP); err != nil {
		return config, err
	}
	listener, err := listenForClients(q.httpAddress, config.Gateway.NoAuth || config.Gateway.AllowReset)
	if err != nil {
		return config, err
	}
	config.HTTPListener, config.ReleaseListener = listener, gateway.ServeStartup(listener, config.Gateway.TLS)
	config.Query.MemoryBytes = process.SetHeapBudget(cmp.Or(config.Query.MemoryBytes, process.GetMemoryBytes()/100*defaultCachePercent))
	config.Query.WatchHeap, config.Query.GetCPUTime = process.WatchHeap, process.GetCPUTimePerProcessor
	return config, nil
}

// newQueryPolicyFlags returns the flags of `query` that `up` passes on.
func newQueryPolicyFlags(config *node.QueryConfig) *pflag.FlagSet {
	flags := pflag.NewFlagSet("query policy", pflag.ContinueOnError)
	flags.SortFlags = false
	addSizeFlag(flags, &config.Query.MemoryBytes, "query-cache-bytes", "heap of a query node, with requests and garbage; collections get up to 70% of it (default 60% of the memory; under up, 25% shared by all)")
	addSizeFlag(flags, &config.DiskCacheBytes, "disk-cache-bytes", "disk of a query node for segments (default 16GiB)")
	addSizeFlag(flags, &config.Query.FillRate, "fill-rate", "highest bytes per second with which a query node copies the segments that it owns to its disk cache (default 32MiB per core)")
	flags.BoolVar(&config.Query.DisableFill, "no-fill", false, "cache only the segments that queries have read")
	flags.DurationVar(&config.KeyCacheTimeout, "key-cache-timeout", tenant.DefaultKeyCacheTimeout, "time for which a query node accepts tenant keys while it cannot read the system shard")
	config.Gateway.SlowRequestThreshold = gateway.DefaultSlowRequestThreshold
	flags.Var((*positiveDuration)(&config.Gateway.SlowRequestThreshold), "slow-request-threshold", "duration from which a query node logs a tenant's request with its stages, at most once per second after a burst of 10")
	flags.BoolVar(&config.Gateway.NoAuth, "no-auth", false, "accept requests without an API key; only on loopback")
	flags.BoolVar(&config.Gateway.AllowReset, "allow-reset", false, "enable POST /reset, which deletes all data; only on loopback")
	return flags
}

// positiveDuration is a pflag.Value.
type positiveDuration time.Duration

func (d *positiveDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed <= 0 {
		return errors.New("expected a positive duration, such as 100ms")
	}
	*d = positiveDuration(parsed)
	return nil
}

func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (*positiveDuration) Type() string { return "duration" }

// checkPlainHTTP refuses an address on which other hosts would send their keys without encryption.
func checkPlainHTTP(address string, isAllowed bool) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	if !isAllowed && !process.IsLoopback(resolved) {
		return fmt.Errorf("--http-listen=%s is not a loopback address, and would take API keys in plain HTTP; "+
			"set --tls-cert and --tls-key, or --allow-plain-http if a proxy in front of this node ends TLS", address)
	}
	return nil
}

// listenForClients checks the resolved address before it binds it.
func listenForClients(address string, needsLoopback bool) (*net.TCPListener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	if needsLoopback && !process.IsLoopback(resolved) {
		return nil, errors.New("--no-auth and --allow-reset are refused with --http-listen=" + address + ", which is not a loopback address")
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	return listener, nil
}
