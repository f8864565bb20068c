package node_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

// unreliableStore delays each read, and may lose the reply to the first write of a registration.
type unreliableStore struct {
	objectstore.Store
	readDelay  time.Duration
	losesReply atomic.Bool
}

func (s *unreliableStore) GetObject(ctx context.Context, key string) ([]byte, error) {
	data, _, err := s.GetObjectWithETag(ctx, key)
	return data, err
}

func (s *unreliableStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	clock.SleepFor(ctx, s.readDelay)
	return s.Store.GetObjectWithETag(ctx, key)
}

func (s *unreliableStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	tag, err := s.Store.PutObjectIfMatch(ctx, key, data, expected)
	if strings.HasPrefix(key, "identity/processes/") && s.losesReply.Swap(false) {
		return "", errcode.Errorf(errcode.Fenced, "injected failure of a retry")
	}
	return tag, err
}

// requireStartRefusal requires that a log node is refused before it joins Raft.
func requireStartRefusal(t *testing.T, config node.LogConfig, reason string) {
	t.Helper()
	started, err := node.StartLog(t.Context(), config)
	if err == nil {
		requireNoError(t, started.Close())
	}
	requireReason(t, err, reason)
}

// requireEventualRefusal accepts the refusal as startErr, or as the later failure of the named node.
func (c *configurableCluster) requireEventualRefusal(startErr error, name, reason string) {
	c.t.Helper()
	if startErr == nil {
		ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
		defer cancel()
		startErr = c.GetNode(name).WaitForFailure(ctx)
		c.ShutDownNode(name)
	}
	requireReason(c.t, startErr, reason)
}

func TestMovedCopyNeverJoinsRaft(t *testing.T) {
	for _, fault := range []string{"lost reply", "slow store", "outage at the copy", "outage at the original"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := objectstore.NewMemory()
				originalStore, copyStore := &objectstoretest.RevocableStore{Store: bucket}, &objectstoretest.RevocableStore{Store: bucket}
				c, store := startConfigurableCluster(t, originalStore), &unreliableStore{Store: copyStore}
				config := c.createLogConfig("log-0", c.GetDisk("log-0").CrashClone(vfs.CrashCloneCfg{}))
				config.Address, config.Store, config.Network = "copy:7000", store, rpctest.NewNetwork().GetHost("copy")
				switch fault {
				case "lost reply":
					store.losesReply.Store(true)
				case "slow store":
					store.readDelay = 1100 * time.Millisecond
				case "outage at the copy":
					copyStore.IsRevoked.Store(true)
					time.AfterFunc(15*time.Second, func() { copyStore.IsRevoked.Store(false) })
				default:
					originalStore.IsRevoked.Store(true)
					config.Network = c.Network.GetHost("copy")
				}
				requireStartRefusal(t, config, "node=log-0 is already running")
				originalStore.IsRevoked.Store(false)
				c.requireService()
			})
		})
	}
}

// countingStore counts the uploads of segments.
type countingStore struct {
	objectstore.Store
	uploadCount atomic.Int64
}

func (s *countingStore) PutObject(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "segments/") {
		s.uploadCount.Add(1)
	}
	return s.Store.PutObject(ctx, key, data)
}

func TestCopyAtAnEqualLocationWritesNoSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := startConfigurableCluster(t, objectstore.NewMemory())
		original.expectedIDs = append(original.expectedIDs, addRecord(t, original.GetAPI(0), original.collectionPath, len(original.expectedIDs)))
		compactorStore, logStore := &countingStore{Store: original.store}, &objectstoretest.RevocableStore{Store: original.store}
		copied := newConfigurableCluster(t, compactorStore)
		copied.configureLog = func(config *node.LogConfig) { config.Store = logStore }
		for _, name := range logNodeNames {
			copied.disks[name] = original.GetDisk(name).CrashClone(vfs.CrashCloneCfg{})
		}
		logStore.IsRevoked.Store(true)
		copied.StartNodes(logNodeNames...)
		err := copied.TryStartNodes("compactor-0")[0]
		time.Sleep(5 * time.Second)
		if uploadCount := compactorStore.uploadCount.Load(); uploadCount > 0 || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("upload_count=%d and error=%v, expected 0 and a timeout", uploadCount, err)
		}
		logStore.IsRevoked.Store(false)
		for _, name := range logNodeNames {
			copied.requireEventualRefusal(nil, name, "is already running")
		}
		copied.requireRefusal("is already running", logNodeNames...)
		original.requireService()
	})
}

func copyBucket(t *testing.T, source objectstore.Store) objectstore.Store {
	destination := objectstore.NewMemory()
	for _, object := range listObjects(t, source) {
		data, err := source.GetObject(t.Context(), object.Key)
		if errcode.GetCode(err) != errcode.NotFound {
			requireNoError(t, errors.Join(err, destination.PutObject(t.Context(), object.Key, data)))
		}
	}
	return destination
}

func TestWriterWithAReplicaOfTheBucketIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reason = "uses a copy of the bucket"
		stripes := []objectstore.Store{objectstore.NewMemory(), objectstore.NewMemory()}
		c := startConfigurableCluster(t, objectstore.NewStriped(stripes...))
		bucket, replica := c.store, objectstore.NewStriped(stripes[0], copyBucket(t, stripes[1]))
		c.store = replica
		c.requireRefusal(reason, "compactor-0")
		c.ShutDownNode("log-0")
		c.requireEventualRefusal(c.TryStartNodes("log-0")[0], "log-0", reason)

		// After a restart of all nodes, the majority decides.
		c.shutDownNodes(c.Names...)
		startErr := c.TryStartNodes("log-0")[0]
		time.Sleep(10 * time.Second)
		c.store = bucket
		c.StartNodes(c.Names[1:]...)
		c.requireEventualRefusal(startErr, "log-0", reason)
		c.StartNode("log-0")
		c.requireService()

		// The whole cluster may move to a copy.
		c.shutDownNodes(c.Names...)
		c.store = objectstore.NewStriped(copyBucket(t, stripes[0]), copyBucket(t, stripes[1]))
		c.StartNodes(c.Names...)
		c.requireService()
	})
}

func TestCopyWithItsOwnBucketIsRefusedIfItReachesTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.shutDownNodes(c.Names...)
		config := c.createLogConfig("log-0", c.GetDisk("log-0").CrashClone(vfs.CrashCloneCfg{}))
		config.Address, config.Seeds, config.Store, config.Network = "copy:7000", []string{"copy:7000"}, copyBucket(t, c.store), c.Network.GetHost("copy")
		c.StartNodes(c.Names...)
		requireStartRefusal(t, config, "node=log-0 is already running")
		c.requireService()
	})
}

func TestOriginalYieldsToAConfirmedSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := objectstore.NewMemory()
		originalStore := &objectstoretest.RevocableStore{Store: bucket}
		c := startConfigurableCluster(t, originalStore)
		config := c.createLogConfig("log-0", c.GetDisk("log-0").CrashClone(vfs.CrashCloneCfg{}))
		config.Address, config.Store, config.Network = "copy:7000", bucket, rpctest.NewNetwork().GetHost("copy")
		config.Registerer = nil
		originalStore.IsRevoked.Store(true)
		successor, err := node.StartLog(t.Context(), config)
		requireNoError(t, err)
		// The restarted successor is not yet confirmed when the original reads the registration.
		requireNoError(t, successor.Close())
		successor, err = node.StartLog(t.Context(), config)
		requireNoError(t, err)
		defer func() { requireNoError(t, successor.Close()) }()
		originalStore.IsRevoked.Store(false)
		c.requireEventualRefusal(nil, "log-0", "is already running")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := successor.WaitForFailure(ctx); ctx.Err() == nil {
			t.Errorf("the successor failed: error=%v", err)
		}
	})
}

func TestShutdownBeforeTheConfirmationUploadsACommitRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		// Each process uploads to a new key.
		listRecordKeys := func() (keys string) {
			for _, object := range listObjects(t, c.store) {
				if strings.HasPrefix(object.Key, "commits/log-0/") {
					keys += object.Key
				}
			}
			return keys
		}
		c.ShutDownNode("log-0")
		previousKeys := listRecordKeys()
		c.StartNode("log-0")
		addRecord(t, c.GetAPI(0), c.collectionPath, len(c.expectedIDs))
		time.Sleep(500 * time.Millisecond)
		c.ShutDownNode("log-0")
		if keys := listRecordKeys(); keys == previousKeys {
			t.Errorf("record_keys=%q, expected a new key", keys)
		}
	})
}
