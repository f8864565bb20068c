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
	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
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

// ReadRunningDescription is ReadDescription, but fails unless another process supervises dataDirectory. A copy of a
// directory and a killed supervisor leave a description whose addresses may belong to another cluster. The supervisor
// itself must not call it, because closing the lock file would release its lock.
func ReadRunningDescription(dataDirectory string) (Description, error) {
	return readSupervisedFile(dataDirectory, DescriptionFile)
}

// ReadAddresses is ReadRunningDescription that also succeeds while the nodes are not ready yet. Its PIDs may be missing.
func ReadAddresses(dataDirectory string) (Description, error) {
	if description, err := readSupervisedFile(dataDirectory, addressesFile); err == nil {
		return description, nil
	}
	return ReadRunningDescription(dataDirectory)
}

func readSupervisedFile(dataDirectory, name string) (description Description, _ error) {
	if err := readJSONFile(filepath.Join(dataDirectory, name), &description); err != nil {
		return Description{}, err
	}
	file, err := os.Open(filepath.Join(dataDirectory, "lock"))
	if err != nil {
		return Description{}, err
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := errors.Join(unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock), file.Close()); err != nil {
		return Description{}, err
	}
	// A copy that consists of hard links shares the lock.
	actual, _ := os.Stat(dataDirectory)
	described, err := os.Stat(filepath.Dir(description.CredentialsDirectory))
	if lock.Type == unix.F_UNLCK || (err == nil && !os.SameFile(actual, described)) {
		return Description{}, fmt.Errorf("%s was copied, or its 'logvec up' has ended", name)
	}
	return description, nil
}

// OpenStore connects to the object store of a running cluster. Otherwise it serves the stored objects
// from this process, read-only. With needsWrites, it also connects to a stopped object store, which `up` restarts.
func OpenStore(ctx context.Context, dataDirectory string, needsWrites bool) (*Store, error) {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	description, err := ReadAddresses(dataDirectory)
	probeCtx, cancel := context.WithTimeout(ctx, readinessProbeTimeout)
	defer cancel()
	// A stopped object store refuses the connection, so a probe timeout means that it is running.
	if err != nil || len(description.Nodes) == 0 || (!needsWrites && !probeReadiness(probeCtx, client, description.Nodes[0]) && probeCtx.Err() == nil) {
		return openStoredObjects(dataDirectory, true)
	}
	store, err := connectToStore(description)
	return &Store{Store: store}, err
}

// OpenStoppedStore serves the stored objects from this process, for reads and writes. It fails while `up` runs.
func OpenStoppedStore(dataDirectory string) (*Store, error) {
	lock, err := vfs.Default.Lock(filepath.Join(dataDirectory, "lock"))
	if err != nil {
		return nil, fmt.Errorf("--data-dir=%s is missing, or its 'logvec up' is running: %w", dataDirectory, err)
	}
	store, err := openStoredObjects(dataDirectory, false)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	store.closeFunctions = slices.Insert(store.closeFunctions, 0, lock.Close)
	return store, nil
}

func openStoredObjects(dataDirectory string, isReadOnly bool) (*Store, error) {
	store, config := &Store{}, objectstore.S3Config{Bucket: Bucket}
	err := store.serveObjects(dataDirectory, isReadOnly, &config)
	if err == nil {
		store.Store, err = objectstore.NewS3(config)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) serveObjects(dataDirectory string, isReadOnly bool, config *objectstore.S3Config) error {
	var stored layout
	if err := readJSONFile(filepath.Join(dataDirectory, layoutFile), &stored); err != nil {
		return fmt.Errorf("%s is not a data directory of 'logvec up': %w", dataDirectory, err)
	}
	config.AccessKey, config.SecretKey = rand.Text(), rand.Text()
	for index := range stored.ObjectStoreCount {
		handler, err := server.Open(server.Config{
			DataDirectory: filepath.Join(dataDirectory, formatNodeName(RoleObjectStore, index)),
			Bucket:        Bucket, AccessKey: config.AccessKey, SecretKey: config.SecretKey, IsReadOnly: isReadOnly,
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

// RestoreDirectory creates the data directory of a cluster, which must be missing, empty or that of an
// incomplete restore. The cluster refuses to start unless fillStore has succeeded.
func RestoreDirectory(options Options, fillStore func(objectstore.Store) error) error {
	layoutPath := filepath.Join(options.DataDirectory, layoutFile)
	isResumable := func() bool {
		var stored layout
		return readJSONFile(layoutPath, &stored) == nil && stored.IsRestoring
	}
	entries, _ := os.ReadDir(options.DataDirectory)
	occupiedErr := fmt.Errorf("--data-dir=%s is not empty", options.DataDirectory)
	if len(entries) > 0 && !isResumable() {
		return occupiedErr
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
	if len(entries) == 0 {
		incomplete := created
		incomplete.IsRestoring = true
		if err := writeJSONFile(layoutPath, incomplete); err != nil {
			return err
		}
	}
	lock, err := vfs.Default.Lock(filepath.Join(options.DataDirectory, "lock"))
	if err != nil {
		return fmt.Errorf("another process uses --data-dir=%s: %w", options.DataDirectory, err)
	}
	defer func() { _ = lock.Close() }()
	if !isResumable() { // Another run has finished before this one had the lock.
		return occupiedErr
	}
	store, err := openStoredObjects(options.DataDirectory, false)
	if err != nil {
		return err
	}
	if err := errors.Join(fillStore(store.Store), store.Close()); err != nil {
		return err
	}
	return writeJSONFile(layoutPath, created)
}
