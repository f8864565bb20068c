package multiraft

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func (c *testCluster) checkHasRollback(expected bool, nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		if actual := n.host.GetReplicas()[0].GetLogStatus().HasRollback; actual != expected {
			c.t.Errorf("node=%s has HasRollback=%t, expected %t", n.Name, actual, expected)
		}
	}
}

// failRecordReads fails each GET of the current commit records of nodes, and of no other object.
func (c *testCluster) failRecordReads(nodes ...*testNode) {
	failingKeys := map[string]bool{}
	for _, object := range c.listCommitRecords() {
		failingKeys[object.Key] = slices.ContainsFunc(nodes, func(n *testNode) bool { return strings.Contains(object.Key, n.Name) })
	}
	c.store.(*objectstore.Memory).SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if method == objectstore.MethodGet && failingKeys[key] {
			return errors.New("injected read error")
		}
		return execute()
	})
}

func TestCommitRecordsAreReadAndUploadedOnASlowStore(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		const requestDuration = rollback.ReadTimeout + time.Second
		c.checkConvergence() // A founder that stops before it has its replica needs the store at its next start.
		c.stopAllNodes()
		store, initialKey := c.store.(*objectstore.Memory), c.listCommitRecords()[0].Key
		store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
			if !clock.SleepFor(ctx, requestDuration) {
				return ctx.Err()
			}
			return execute()
		})
		c.startNodesWithoutRecords(c.nodes...)
		c.waitUntil("a write succeeds before the records are read", rollback.ReadTimeout+3*time.Second, func() bool { return c.tryWrite(0, 64) == nil })
		time.Sleep(5 * requestDuration)
		c.checkHasRollback(false, c.nodes...)
		if store.SetInterceptor(nil); c.listCommitRecords()[0].Key == initialKey {
			t.Errorf("no upload has replaced key=%s", initialKey)
		}
	})
}

func TestUnreadableCommitRecordsSuspendDeletionsOnlyIfTheyAreAMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		time.Sleep(2 * rollback.UploadInterval)
		c.stopAllNodes()
		c.failRecordReads(c.nodes[1:]...)
		c.startNodes(c.nodes...)
		time.Sleep(3 * time.Second)
		c.checkHasRollback(true, c.nodes...)
		c.failRecordReads(c.nodes[2])
		time.Sleep(2 * rollback.UploadInterval)
		c.checkHasRollback(false, c.nodes...)
	})
}

func TestRollbackIsDetectedBesideAnUnreadableCommitRecord(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		time.Sleep(2 * rollback.UploadInterval)
		c.stopAllNodes()
		restoreDisks := copyDisks(c.nodes...)
		c.failRecordReads(c.nodes[2])
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.stopAllNodes()
		restoreDisks()
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		c.checkHasRollback(true, c.nodes...)
		c.stopAllNodes()
		c.acceptDataLoss()
		c.startNodes(c.nodes...)
	})
}

// stallRequests blocks the requests with method for the current commit records of nodes.
func (c *testCluster) stallRequests(method objectstore.Method, nodes ...*testNode) {
	stalledKeys := map[string]bool{}
	for _, object := range c.listCommitRecords() {
		stalledKeys[object.Key] = slices.ContainsFunc(nodes, func(n *testNode) bool { return strings.Contains(object.Key, n.Name) })
	}
	c.store.(*objectstore.Memory).SetInterceptor(func(ctx context.Context, actual objectstore.Method, key string, execute func() error) error {
		if actual == method && stalledKeys[key] && !clock.SleepFor(ctx, time.Minute) {
			return ctx.Err()
		}
		return execute()
	})
}

// checkRollbackOfNextWrite requires that all nodes stop after losing a write. beforeStart runs while they are down.
func (c *testCluster) checkRollbackOfNextWrite(beforeStart func()) {
	time.Sleep(2 * rollback.UploadInterval)
	restoreDisks := copyDisks(c.nodes...)
	c.writeToAllGroups(1, 64)
	time.Sleep(2 * rollback.UploadInterval)
	c.stopAllNodes()
	restoreDisks()
	beforeStart()
	c.startNodes(c.nodes...)
	c.checkNoWriteSucceeds()
	c.stopAllNodes()
	c.store.(*objectstore.Memory).SetInterceptor(nil)
	c.acceptDataLoss()
	c.startNodes(c.nodes...)
}

func TestRollbackIsDetectedBesideAStalledRead(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkRollbackOfNextWrite(func() { c.stallRequests(objectstore.MethodGet, c.nodes[2]) })
	})
}

func TestRollbackIsDetectedBesideStalledDeletions(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		time.Sleep(2 * rollback.UploadInterval)
		c.stopAllNodes()
		c.stallRequests(objectstore.MethodDelete, c.nodes...)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.checkRollbackOfNextWrite(func() {})
	})
}

func TestStalledReadOfOneRecordDelaysNoOtherUpload(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		time.Sleep(2 * rollback.UploadInterval)
		c.stopAllNodes()
		c.stallRequests(objectstore.MethodGet, c.nodes[2])
		c.startNodes(c.nodes...)
		c.writeToAllGroups(1, 64)
		c.checkRollbackOfNextWrite(func() {})
	})
}
