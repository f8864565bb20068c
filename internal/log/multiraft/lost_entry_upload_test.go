package multiraft

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// delayedRecordStore delays each GET below delayedKeyPrefix, and fails each upload of a record if rejectsUploads is set.
type delayedRecordStore struct {
	objectstore.Store
	delayedKeyPrefix string
	rejectsUploads   bool
}

func (s delayedRecordStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error) {
	if strings.HasPrefix(key, s.delayedKeyPrefix) {
		time.Sleep(tickInterval * 3 / 2)
	}
	return s.Store.GetObjectWithETag(ctx, key)
}

func (s delayedRecordStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if s.rejectsUploads && strings.HasPrefix(key, rollback.RecordKeyPrefix) {
		return "", errors.New("upload of the commit record is rejected")
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

// Node 1 is unconfirmed when it finds the rollback, and stops as soon as it catches up. It reads its own record before that
// of node 0, so its first update of the record precedes the lost entry.
func TestRollbackFoundBeforeConfirmationIsReported(t *testing.T) {
	for _, rejectsUploads := range []bool{false, true} {
		t.Run(fmt.Sprint("rejectsUploads=", rejectsUploads), func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
				c.rollBackDuringOutage(2)
				lateNode, earlyNodes := c.nodes[1], c.getOtherNodes(c.nodes[1])
				isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, earlyNodes...)
				c.startNodes(c.nodes...)
				c.resumeWithoutRecords(earlyNodes...)
				c.stopNode(lateNode)
				c.writeToAllGroups(1, 64)
				c.isStoreDown.Store(false)
				c.adjustConfig = func(config *Config) {
					config.Store = delayedRecordStore{config.Store, rollback.RecordKeyPrefix + c.nodes[0].Name, rejectsUploads}
				}
				c.startNodes(lateNode)
				c.adjustConfig = nil
				c.waitUntil("node 1 fails", 10*time.Second, func() bool { return len(lateNode.fatalErrors) > 0 })
				if isRecording := lateNode.host.session.Load().guard.Load().recorder.IsRecording(); isRecording == rejectsUploads {
					t.Errorf("node 1 has stopped with isRecording=%t, expected %t", isRecording, !rejectsUploads)
				}
				isUnreadable.Store(false)
				for _, n := range earlyNodes {
					c.waitUntil("node="+n.Name+" fails", 10*time.Second, func() bool { return len(n.fatalErrors) > 0 })
				}
				c.checkLateRollbackReport()
			})
		})
	}
}
