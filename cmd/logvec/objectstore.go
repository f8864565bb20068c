package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/storage/objectstore/server"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// objectStoreRole is the running stand-in for S3.
type objectStoreRole struct {
	store      *server.Server
	httpServer *http.Server
	serveErr   chan error
}

func newObjectStoreCommand() *cobra.Command {
	const heapGrowthPercent = 100
	var config server.Config
	var address, latency string
	var bandwidth int64
	command := newRoleCommand(localcluster.RoleObjectStore, "Run a local stand-in for S3", heapGrowthPercent,
		func(_ context.Context, p *roleProcess) (_ runningRole, err error) {
			if config.Latency, err = server.ParseLatencyProfile(latency); err != nil {
				return nil, err
			}
			if config.AccessKey, config.SecretKey, err = p.loadObjectStoreKeys(); err != nil {
				return nil, err
			}
			config.DataDirectory = p.dataDirectory
			return startObjectStore(config, address, bandwidth)
		})
	flags := command.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:9000", "HOST:PORT of the S3 API")
	flags.StringVar(&config.Bucket, "bucket", defaultBucket, "name of the only bucket")
	flags.StringVar(&latency, "latency", localcluster.DefaultObjectLatency, "injected latency: s3, express or none")
	flags.IntVar(&config.RateLimit.GetRate, "get-rate", server.S3GetRate, "GETs per second of one key prefix above which it answers SlowDown; divide it among striped stores; 0 is unlimited")
	flags.IntVar(&config.RateLimit.PrefixDepth, "prefix-depth", server.ShardPrefixDepth, "path components of that prefix: 2 is one shard, and 0 is all keys, as in a new S3 bucket")
	addSizeFlag(flags, &bandwidth, "bandwidth", "bytes per second of all transfers together (default unlimited)")
	return command
}

func startObjectStore(config server.Config, address string, bandwidth int64) (*objectStoreRole, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	store, err := server.Open(config)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	role := &objectStoreRole{store: store, httpServer: &http.Server{Handler: store, ReadHeaderTimeout: time.Minute}, serveErr: make(chan error, 1)}
	go func() { role.serveErr <- role.httpServer.Serve(server.LimitBandwidth(listener, bandwidth)) }()
	return role, nil
}

func (*objectStoreRole) IsReady() bool { return true }

func (r *objectStoreRole) WaitForFailure(ctx context.Context) error {
	select {
	case err := <-r.serveErr:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (r *objectStoreRole) Shutdown(ctx context.Context) error {
	if err := r.httpServer.Shutdown(ctx); err != nil {
		return err
	}
	return r.store.Close()
}
