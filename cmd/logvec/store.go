package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// storeFlags locates the object store of a multi-host cluster.
type storeFlags struct {
	objectstore.S3Config
	// flagPrefix starts the name of each flag, and of the variables that override the keys.
	flagPrefix string
	retries    objectstore.LongRetries
}

// addRetryFlag makes the requests of a long operation outlast transient errors.
func (s *storeFlags) addRetryFlag(command *cobra.Command, flags *pflag.FlagSet) {
	flags.DurationVar(&s.retries.Timeout, "retry-timeout", 10*time.Minute, "time for which one step is retried after transient errors")
	reports := rate.Sometimes{Interval: 5 * time.Second}
	s.retries.Report = func(err error) {
		reports.Do(func() { command.PrintErrf("Retrying a request to the object store: %v\n", err) })
	}
}

func (s *storeFlags) addFlags(flags *pflag.FlagSet, endpointsUsage string) {
	flags.StringSliceVar(&s.Endpoints, s.flagPrefix+"s3-endpoints", nil, endpointsUsage)
	flags.StringVar(&s.Bucket, s.flagPrefix+"s3-bucket", defaultBucket, "existing bucket")
	flags.StringVar(&s.Region, s.flagPrefix+"s3-region", objectstore.DefaultRegion, "region of the bucket")
	flags.BoolVar(&s.UsesAWSCredentials, s.flagPrefix+"s3-aws-credentials", false, "use the AWS SDK's credential chain (IAM role, AWS_* variables, profile) instead of a static key pair")
	flags.StringVar(&s.Prefix, s.flagPrefix+"s3-prefix", "", "prefix of every key, so that clusters can share a bucket")
	prefix := s.flagPrefix + "s3-"
	markPrerequisite(flags, prefix+"endpoints", prefix+"bucket", prefix+"region", prefix+"aws-credentials", prefix+"prefix")
}

// openStore uses the data directory of `logvec up` unless endpoints are set. The caller closes the result.
func (s *storeFlags) openStore(ctx context.Context, dataDirectory, credentialsDirectory string, needsWrites bool) (*localcluster.Store, error) {
	if len(s.Endpoints) == 0 {
		store, err := localcluster.OpenStore(ctx, dataDirectory, needsWrites)
		if err == nil {
			objectstore.SetLongRetries(store.Store, s.retries)
		}
		return store, err
	}
	store, err := s.connectToS3(credentialsDirectory)
	if err == nil {
		if err = identity.CheckEndpoints(ctx, store); err != nil {
			err = fmt.Errorf("check --%ss3-endpoints: %w", s.flagPrefix, err)
		}
	}
	return &localcluster.Store{Store: store}, err
}

func (s *storeFlags) connectToS3(credentialsDirectory string) (_ objectstore.Store, err error) {
	loadSecret := func(secret credentials.Secret) string {
		value := os.Getenv(credentials.FormatVariableName(s.flagPrefix + string(secret)))
		if value == "" && err == nil {
			value, err = credentials.LoadSecret(credentialsDirectory, secret)
		}
		return value
	}
	if !s.UsesAWSCredentials {
		s.AccessKey, s.SecretKey = loadSecret(credentials.S3AccessKey), loadSecret(credentials.S3SecretKey)
	}
	store, openErr := objectstore.NewS3(s.S3Config)
	objectstore.SetLongRetries(store, s.retries)
	return store, cmp.Or(err, openErr)
}

// dataFlags locates a cluster for a command that reads its log and its object store.
type dataFlags struct {
	connectionFlags
	store storeFlags
	// writesObjects makes runWithCluster refuse a copy of the bucket.
	writesObjects bool
}

func (d *dataFlags) addFlags(flags *pflag.FlagSet) {
	d.connectionFlags.addFlags(flags)
	d.store.addFlags(flags, "URLs of the object store of a multi-host cluster; needed with --seeds")
}

// runWithStore needs no running cluster.
func (d *dataFlags) runWithStore(ctx context.Context, run func(objectstore.Store) error) error {
	if len(d.seeds) > 0 && len(d.store.Endpoints) == 0 {
		return errors.New("--s3-endpoints is required with --seeds")
	}
	store, err := d.store.openStore(ctx, d.dataDirectory, d.credentialsDirectory, d.writesObjects)
	if err != nil {
		return err
	}
	return errors.Join(run(store.Store), store.Close())
}

func (d *dataFlags) runWithCluster(ctx context.Context, run func(backup.Cluster) error) error {
	return d.runWithLog(ctx, func(cluster backup.Cluster, _ *logclient.Client) error { return run(cluster) })
}

// runWithLog also passes backup.Cluster.Log with its concrete type.
func (d *dataFlags) runWithLog(ctx context.Context, run func(backup.Cluster, *logclient.Client) error) error {
	if len(d.seeds) == 0 && len(d.store.Endpoints) > 0 {
		return errors.New("--seeds is required with --s3-endpoints")
	}
	connection := d.connectionFlags
	log, err := connection.connectToLog(ctx)
	if err != nil {
		return err
	}
	defer log.Close()
	return d.runWithStore(ctx, func(store objectstore.Store) error {
		if err := identity.CheckClusterPrefix(ctx, connection.network, connection.seeds, store); err != nil {
			return err
		}
		if d.writesObjects {
			if err := identity.CheckSharedBucket(ctx, connection.network, log.GetLogNodeAddresses(), store); err != nil {
				return err
			}
		}
		return run(backup.Cluster{Log: log, Network: connection.network, Store: store}, log)
	})
}
