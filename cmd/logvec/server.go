package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

func newServerCommand() *cobra.Command {
	var member memberFlags
	var log logFlags
	var query queryFlags
	var config node.ServerConfig
	var queryListenAddress string
	command := newRoleCommand(localcluster.CommandServer, "Run a machine of a cell or of the pool: all roles in one process", queryHeapGrowthPercent,
		func(ctx context.Context, p *roleProcess) (_ runningRole, err error) {
			if config.OmitsLog = config.OmitsLog || member.isPool; config.OmitsLog {
				config.Log.Config, err = member.createClientConfig(p)
			} else {
				config.Log, err = log.createConfig(p, &member)
			}
			if err != nil {
				return nil, err
			}
			if query.config.Address, query.config.ListenAddress, err = resolveQueryAddresses(&member, queryListenAddress); err != nil {
				return nil, err
			}
			if config.Query, err = query.createConfig(p); err != nil {
				return nil, err
			}
			config.CacheDirectory = filepath.Join(p.dataDirectory, node.CacheDirectoryName)
			return node.StartServer(ctx, config)
		})
	flags := command.Flags()
	member.addFlags(flags, defaultLogAddress)
	member.addPoolFlag(flags)
	flags.BoolVar(&config.OmitsLog, "no-log", false, "omit the log node, which runs as 'logvec log' with the same --machine")
	flags.StringVar(&queryListenAddress, "query-listen", ":7001", "[HOST]:PORT of the query role for other nodes; HOST defaults to that of --listen")
	query.addFlags(flags)
	log.addFlags(flags)
	addMergeRateFlag(flags, &config.Compactor)
	return command
}

// resolveQueryAddresses takes the port from --query-listen. The advertised host is that of --advertise, --query-listen or --listen.
func resolveQueryAddresses(member *memberFlags, flagValue string) (advertised, listen string, err error) {
	host, port, err := net.SplitHostPort(flagValue)
	if err != nil {
		return "", "", fmt.Errorf("--query-listen: %w", err)
	}
	listenHost, _, err := net.SplitHostPort(member.listenAddress)
	if err != nil {
		return "", "", fmt.Errorf("--listen: %w", err)
	}
	advertisedHost, _, _ := net.SplitHostPort(member.advertisedAddress) // memberFlags has checked it, unless it is empty.
	if !net.ParseIP(host).IsUnspecified() {
		advertisedHost = cmp.Or(advertisedHost, host)
	}
	return net.JoinHostPort(cmp.Or(advertisedHost, listenHost), port), net.JoinHostPort(cmp.Or(host, listenHost), port), nil
}
