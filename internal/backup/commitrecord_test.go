package backup_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// recordRefusingStore fails the uploads of commit records while refusedNodes has nodeName.
type recordRefusingStore struct {
	objectstore.Store
	nodeName     string
	refusedNodes *sync.Map
}

func (s recordRefusingStore) checkUpload(key string) error {
	if _, isRefused := s.refusedNodes.Load(s.nodeName); isRefused && strings.HasPrefix(key, "commits/") {
		return errors.New("the upload of a commit record is refused")
	}
	return nil
}

func (s recordRefusingStore) PutObject(ctx context.Context, key string, data []byte) error {
	if err := s.checkUpload(key); err != nil {
		return err
	}
	return s.Store.PutObject(ctx, key, data)
}

func (s recordRefusingStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if err := s.checkUpload(key); err != nil {
		return "", err
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

// An undetected rollback would reuse the keys of such a backup, or need the deleted segments.
func TestBackupsAndDeletionsWaitForTheCommitRecordOfAnyMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusedNodes sync.Map
		c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
			config.Store = recordRefusingStore{config.Store, config.Name, &refusedNodes}
		})
		c.writeRecords("notes", 0, 10, "first")
		time.Sleep(10 * time.Second)
		initialKeys := c.listKeys(collection.SegmentKeyPrefix)
		isDeleted := func(key string) bool { return !slices.Contains(c.listKeys(collection.SegmentKeyPrefix), key) }
		for _, name := range c.Names[:3] {
			refusedNodes.Store(name, true)
		}
		c.api.SkipsRecycleBin = true
		c.deleteCollection("notes")
		time.Sleep(30 * time.Second)
		if slices.ContainsFunc(initialKeys, isDeleted) {
			t.Errorf("one of keys=%v was deleted, although no commit record covers the deletion", initialKeys)
		}
		if manifest, err := c.backups.CreateBackup(t.Context(), time.Second); err == nil {
			t.Errorf("backup_id=%d was created, although no commit record covers it", manifest.ID)
		}

		refusedNodes.Delete("log-0") // It leads only some of the shards.
		time.Sleep(time.Minute)
		if !slices.ContainsFunc(initialKeys, isDeleted) {
			t.Errorf("none of keys=%v was deleted, although log-0 uploads commit records", initialKeys)
		}
		c.createBackup(time.Hour)
	})
}

func TestDeletionsFreeAStoreThatRefusesAllUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		c.writeRecords("notes", 0, 10, "first")
		time.Sleep(10 * time.Second)
		initialKeys := c.listKeys(collection.SegmentKeyPrefix)
		c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method == objectstore.MethodPut {
				return errors.New("the bucket is at its quota")
			}
			return execute()
		})
		c.api.SkipsRecycleBin = true
		c.deleteCollection("notes")
		time.Sleep(30 * time.Second)
		if keys := c.listKeys(collection.SegmentKeyPrefix); len(initialKeys) == 0 || len(keys) > 0 {
			t.Errorf("keys=%v remain of initial_keys=%v, expected none", keys, initialKeys)
		}
	})
}

func TestHoldOfAnExportNeedsNoCommitRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusedNodes sync.Map
		c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
			config.Store = recordRefusingStore{config.Store, config.Name, &refusedNodes}
		})
		time.Sleep(10 * time.Second)
		for _, name := range c.Names[:3] {
			refusedNodes.Store(name, true)
		}
		release, err := c.backups.HoldShard(t.Context(), 1, time.Minute, func(backup.Hold) error { return nil })
		release()
		requireNoError(t, err)
	})
}

func TestDeletionJobsWithoutACommitRecordLeaveNoUploadProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusedNodes sync.Map
		c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
			config.Store = recordRefusingStore{config.Store, config.Name, &refusedNodes}
		})
		c.writeRecords("notes", 0, 10, "first")
		time.Sleep(10 * time.Second)
		initialKeys := c.listKeys(collection.SegmentKeyPrefix)
		for _, name := range c.Names[:3] {
			refusedNodes.Store(name, true)
		}
		var probeCount atomic.Int64
		c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
			if method == objectstore.MethodPut && strings.HasPrefix(key, collection.SegmentKeyPrefix) {
				probeCount.Add(1)
			}
			return execute()
		})
		c.api.SkipsRecycleBin = true
		c.deleteCollection("notes")
		nodetest.WaitUntil(t, "two jobs have uploaded a probe", func() bool { return probeCount.Load() >= 2 })
		time.Sleep(time.Second)
		if keys := c.listKeys(collection.SegmentKeyPrefix); !slices.Equal(keys, initialKeys) {
			t.Errorf("keys=%v after probe_count=%d, expected %v", keys, probeCount.Load(), initialKeys)
		}
	})
}

// This shows the known issue K12. With its fix, expect a shard that waits, or no damage, and remove the README's row.
func TestKnownIssueUndetectedRollbackRefersToSegmentsDeletedWithoutARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Binary)
		c.writeRecords("notes", 0, 10, "first")
		time.Sleep(10 * time.Second)
		c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if method == objectstore.MethodPut {
				return errors.New("the store refuses all uploads")
			}
			return execute()
		})
		time.Sleep(time.Second)
		earlierDisks := c.disks.cloneDisks()
		c.api.SkipsRecycleBin = true
		c.deleteCollection("notes")
		time.Sleep(30 * time.Second)
		for _, name := range c.Names {
			c.CrashNode(name)
			c.EraseDisk(name) // The receipts are lost.
		}
		c.disks = earlierDisks
		c.Store.SetInterceptor(nil)
		c.StartNodes(c.Names...)
		c.WaitUntilReady()
		log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: c.GetSeeds(), Network: c.backups.Network})
		requireNoError(t, err)
		defer log.Close()
		c.backups.Log = log
		report := c.checkCluster(c.Store)
		if err := report.GetError(); err == nil || !strings.Contains(err.Error(), "does not exist") {
			t.Errorf("verification error=%v, expected the missing segment of the collection whose deletion was lost", err)
		}
	})
}
