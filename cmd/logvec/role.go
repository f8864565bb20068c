package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const (
	// shutdownTimeout lets a request in flight reach its own deadline.
	shutdownTimeout = statemachine.RequestTimeout + 2*time.Second
	defaultBucket   = localcluster.Bucket
)

// runningRole is what a role's process supervises.
type runningRole interface {
	IsReady() bool
	WaitForFailure(ctx context.Context) error
	Shutdown(ctx context.Context) error
}

// roleProcess holds the flags and the environment that the processes of all roles share.
type roleProcess struct {
	name, dataDirectory, credentialsDirectory, metricsAddress string
	logLevel, logFormat                                       string
	processorCount                                            int

	// These are set before the role starts.
	logger          *slog.Logger
	logWriter       *process.LogWriter
	registry        *prometheus.Registry
	allowsPlainHTTP bool
}

// newRoleCommand returns the command that runs start's role until a signal or a fatal error.
// heapGrowthPercent is the growth of a large heap between two garbage collections.
func newRoleCommand(role, summary string, heapGrowthPercent int, start func(context.Context, *roleProcess) (runningRole, error)) *cobra.Command {
	var p roleProcess
	command := &cobra.Command{Use: role, Short: summary, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&p.name, "name", "", "unique and stable name of this node (default ROLE-HOSTNAME)")
	flags.StringVar(&p.dataDirectory, "data-dir", "", "directory of this node's data (required)")
	flags.StringVar(&p.credentialsDirectory, "credentials-dir", "", "directory written by 'logvec init'")
	flags.StringVar(&p.metricsAddress, "metrics-listen", "", "HOST:PORT for /metrics, /readyz, /healthz, /status and /debug/pprof (default none)")
	flags.BoolVar(&p.allowsPlainHTTP, "allow-plain-http", false, "accept keys in plain HTTP beyond loopback; set it only if a proxy in front of this node ends TLS, or the network encrypts")
	flags.StringVar(&p.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&p.logFormat, "log-format", "text", "text or json")
	flags.IntVar(&p.processorCount, "processors", 0, "threads that run at once; set it where nodes share cores (default: all cores)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(rejectNegativeFlags(flags), p.prepareEnvironment(role)); err != nil {
			return err
		}
		defer p.logWriter.FlushLines()
		// The kernel sends SIGHUP when the terminal closes, or when the shell that started a paused node exits.
		signal.Ignore(syscall.SIGHUP)
		panics.SetLogger(p.logger)
		process.ConfigureRuntime(heapGrowthPercent, p.processorCount)
		go process.ReleaseIdleHeap(command.Context())
		return p.runRole(command.Context(), start)
	}
	return command
}

func (p *roleProcess) prepareEnvironment(role string) error {
	if p.dataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	if p.name == "" {
		hostname, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("--name is required: %w", err)
		}
		p.name = role + "-" + hostname
	}
	var level slog.Level
	if level.UnmarshalText([]byte(p.logLevel)) != nil {
		return fmt.Errorf("--log-level=%s: expected debug, info, warn or error", p.logLevel)
	}
	p.logWriter = process.NewLogWriter(os.Stderr, func(lineCount int) { reportDroppedLines(p.logger, lineCount) })
	var handler slog.Handler
	switch options := (&slog.HandlerOptions{Level: level, ReplaceAttr: process.RedactAttribute}); p.logFormat {
	case "text":
		handler = slog.NewTextHandler(p.logWriter, options)
	case "json":
		handler = slog.NewJSONHandler(p.logWriter, options)
	default:
		return fmt.Errorf("--log-format=%s: expected text or json", p.logFormat)
	}
	p.logger, p.registry = slog.New(handler).With("node", p.name), process.NewRegistry()
	return nil
}

func reportDroppedLines(logger *slog.Logger, lineCount int) {
	logger.Error("dropped log lines while standard error was blocked", "line_count", lineCount)
}

func (p *roleProcess) runRole(ctx context.Context, start func(context.Context, *roleProcess) (runningRole, error)) error {
	// The diagnostics port answers liveness probes during a long recovery.
	var started atomic.Pointer[runningRole]
	if p.metricsAddress != "" {
		listener, err := net.Listen("tcp", p.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		// Without an admin key, every path that needs one is refused.
		adminKey, _ := credentials.LoadSecret(p.credentialsDirectory, credentials.AdminKey)
		server := process.NewDiagnosticsServer(listener.Addr(), p.registry, adminKey, func() bool {
			role := started.Load()
			return role != nil && (*role).IsReady()
		}, func(writer http.ResponseWriter, request *http.Request) {
			serveStatusPage(started.Load(), writer, request)
		})
		if !p.allowsPlainHTTP && !process.IsLoopback(listener.Addr()) {
			server.Handler = process.RefuseRemoteKeys(server.Handler)
			p.logger.Warn("without --allow-plain-http, other hosts can use only /healthz and /readyz", "metrics_listen", p.metricsAddress)
		}
		defer func() { _ = server.Close() }()
		go func() { _ = server.Serve(listener) }()
	}
	p.logger.Info("node is starting", "pid", os.Getpid())
	role, err := start(ctx, p)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	started.Store(&role)
	p.logger.Info("node has started")
	if err := role.WaitForFailure(ctx); err != nil {
		// After a failed write, nothing more may be written: recovery starts from what is on disk.
		return fmt.Errorf("node %s failed: %w", p.name, err)
	}
	if member, isNode := role.(*node.Node); isNode {
		member.HandOverShards(context.WithoutCancel(ctx))
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	err = role.Shutdown(shutdownContext)
	p.logger.Info("node has stopped")
	return err
}

// serveStatusPage accepts a nil role, which has not started yet.
func serveStatusPage(role *runningRole, writer http.ResponseWriter, request *http.Request) {
	if role != nil {
		if member, isNode := (*role).(*node.Node); isNode && member.GetStatusPage() != nil {
			member.GetStatusPage().ServeHTTP(writer, request)
			return
		}
	}
	http.Error(writer, "only a query node that has started serves the status page", http.StatusNotFound)
}

func (p *roleProcess) loadObjectStoreKeys() (accessKey, secretKey string, err error) {
	if accessKey, err = credentials.LoadSecret(p.credentialsDirectory, credentials.S3AccessKey); err == nil {
		secretKey, err = credentials.LoadSecret(p.credentialsDirectory, credentials.S3SecretKey)
	}
	return accessKey, secretKey, err
}

// memberFlags configures a node that is a member of the cluster.
type memberFlags struct {
	zone, listenAddress, advertisedAddress string
	machine, connectionScope               string
	isPool                                 bool
	seeds                                  []string
	store                                  storeFlags
}

// addFlags omits the RPC address if defaultAddress is empty.
func (m *memberFlags) addFlags(flags *pflag.FlagSet, defaultAddress string) {
	if defaultAddress != "" {
		flags.StringVar(&m.listenAddress, "listen", defaultAddress, "HOST:PORT for other nodes, with mutual TLS")
		flags.StringVar(&m.advertisedAddress, "advertise", "", "HOST:PORT at which other nodes reach this one (default --listen)")
	}
	flags.StringVar(&m.zone, "zone", "", "failure domain of this node")
	flags.StringVar(&m.machine, "machine", "", "name that the processes of one machine share, so that placement keeps their work together")
	flags.StringSliceVar(&m.seeds, "seeds", nil, "HOST:PORT of some log nodes")
	flags.StringVar(&m.connectionScope, "connection-scope", "", "set by 'logvec up'; nodes with different scopes cannot connect")
	flags.Lookup("connection-scope").Hidden = true
	m.store.addFlags(flags, "URLs of the object store (required); keys are striped over several, so the list is fixed")
}

func (m *memberFlags) addPoolFlag(flags *pflag.FlagSet) {
	flags.BoolVar(&m.isPool, "pool", false, "join the pool, which serves and compacts only large collections")
}

func (m *memberFlags) createConfig(p *roleProcess) (config node.Config, err error) {
	config = node.Config{
		Name: p.name, Zone: m.zone, Address: cmp.Or(m.advertisedAddress, m.listenAddress), ListenAddress: m.listenAddress,
		Machine: m.machine, IsPool: m.isPool, Seeds: m.seeds, Directory: p.dataDirectory, Logger: p.logger, Registerer: p.registry,
	}
	if config.Address != "" {
		host, _, err := net.SplitHostPort(config.Address)
		if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return config, fmt.Errorf("other nodes cannot reach address %q: set --advertise to HOST:PORT", config.Address)
		}
	}
	if len(m.store.Endpoints) == 0 {
		return config, errors.New("--s3-endpoints is required")
	}
	tlsConfig, err := loadNodeTLS(p.credentialsDirectory)
	if err != nil {
		return config, err
	}
	config.Network = rpc.NewTLSNetwork(tlsConfig)
	config.CreateClusterNetwork = func(id identity.ClusterID) rpc.Network {
		return identity.NewClusterNetwork(tlsConfig, id, m.connectionScope, p.dataDirectory, m.seeds...)
	}
	store, err := m.store.connectToS3(p.credentialsDirectory)
	if err == nil {
		config.Store = objectstore.WithMetrics(store, p.registry)
	}
	return config, err
}

// createClientConfig is createConfig for a role that finds the log through seeds.
func (m *memberFlags) createClientConfig(p *roleProcess) (node.Config, error) {
	if len(m.seeds) == 0 {
		return node.Config{}, errors.New("--seeds is required")
	}
	return m.createConfig(p)
}

func loadNodeTLS(credentialsDirectory string) (*tls.Config, error) {
	if credentialsDirectory == "" {
		return nil, errors.New("--credentials-dir is required; 'logvec init' creates it")
	}
	return credentials.LoadNodeTLS(credentialsDirectory)
}
