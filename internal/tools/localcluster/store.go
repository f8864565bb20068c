package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/platform/objectstore/server"
)

// Bucket is the bucket of a local cluster, and the default of every role.
const Bucket = "logvec"

// Store is the object store of a data directory.
type Store struct {
	objectstore.Store
	closeFunctions []func() error
}

// Close stops what OpenStore has started.
func (s *Store) Close() (err error) {
	for _, closePart := range slices.Backward(s.closeFunctions) {
		err = errors.Join(err, closePart())
	}
	return err
}

// OpenStore connects to the object store of a running cluster. If the cluster is stopped, it locks the
// directory and serves the stored objects from this process.
func OpenStore(ctx context.Context, dataDirectory string) (_ *Store, err error) {
	store, config := &Store{}, objectstore.S3Config{Bucket: Bucket}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: readinessProbeTimeout}
	// A killed supervisor leaves its description behind.
	if description, readErr := ReadDescription(dataDirectory); readErr == nil && len(description.Nodes) > 0 && probeReadiness(ctx, client, description.Nodes[0]) {
		config.Endpoints = description.ObjectStoreEndpoints
		if config.AccessKey, err = credentials.ReadSecretFile(description.CredentialsDirectory, credentials.S3AccessKey); err == nil {
			config.SecretKey, err = credentials.ReadSecretFile(description.CredentialsDirectory, credentials.S3SecretKey)
		}
	} else {
		err = store.serveObjects(dataDirectory, &config)
	}
	if err == nil {
		store.Store, err = objectstore.NewS3(config)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) serveObjects(dataDirectory string, config *objectstore.S3Config) error {
	var stored layout
	if err := readJSONFile(filepath.Join(dataDirectory, layoutFile), &stored); err != nil {
		return fmt.Errorf("%s is not a data directory of 'logvec up': %w", dataDirectory, err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(dataDirectory, "lock"))
	if err != nil {
		return fmt.Errorf("the cluster in %s is running, but its object store is not ready: %w", dataDirectory, err)
	}
	s.closeFunctions = append(s.closeFunctions, lock.Close)
	config.AccessKey, config.SecretKey = rand.Text(), rand.Text()
	for index := range stored.ObjectStoreCount {
		handler, err := server.Open(server.Config{
			DataDirectory: filepath.Join(dataDirectory, formatNodeName(RoleObjectStore, index)),
			Bucket:        Bucket, AccessKey: config.AccessKey, SecretKey: config.SecretKey,
		})
		if err != nil {
			return err
		}
		s.closeFunctions = append(s.closeFunctions, handler.Close)
		listener, err := net.Listen("tcp", formatAddress(0))
		if err != nil {
			return err
		}
		httpServer := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
		go func() { _ = httpServer.Serve(listener) }() // It ends with Close.
		s.closeFunctions = append(s.closeFunctions, httpServer.Close)
		config.Endpoints = append(config.Endpoints, "http://"+listener.Addr().String())
	}
	return nil
}

// CreateDirectory creates the data directory of a cluster without starting it. The directory must be
// missing or empty.
func CreateDirectory(options Options) error {
	if entries, _ := os.ReadDir(options.DataDirectory); len(entries) > 0 {
		return fmt.Errorf("--data-dir=%s is not empty", options.DataDirectory)
	}
	if err := validateCounts(&options); err != nil {
		return err
	}
	created, err := createLayout(&options)
	if err == nil {
		err = os.MkdirAll(options.DataDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	return writeJSONFile(filepath.Join(options.DataDirectory, layoutFile), created)
}
