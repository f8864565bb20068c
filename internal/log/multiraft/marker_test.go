package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

func (c *testCluster) readMarker(n *testNode) (stored marker) {
	c.t.Helper()
	data, err := c.store.GetObject(c.t.Context(), markerKeyPrefix+n.Name)
	if err = errors.Join(err, wire.Unmarshal(data, &stored)); err != nil {
		c.t.Fatal(err)
	}
	return stored
}

func TestMarkerIsUploadedOncePerDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		n := c.nodes[0]
		n.interceptUpload.Store(new(func(func()) error {
			t.Error("the marker was uploaded again")
			return nil
		}))
		c.cutPowerOfNodes(n)
		c.startNodes(n)
		c.writeDuring(3 * time.Second)
	})
}

func TestDelayedUploadDoesNotReplaceTheMarkerOfALaterDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		n, delayedUploads := c.nodes[1], make(chan func(), 1)
		n.interceptUpload.Store(new(func(upload func()) error {
			n.interceptUpload.Store(nil)
			delayedUploads <- upload
			return errors.New("injected timeout")
		}))
		for range 2 {
			c.stopNode(n)
			n.disk = waltest.NewDisk()
			c.startNodes(n)
			c.checkRejoined(n)
		}
		expected := c.readMarker(n)
		(<-delayedUploads)()
		if actual := c.readMarker(n); actual != expected || actual.Incarnation>>32 != 3 {
			t.Errorf("marker=%+v, expected %+v of the third disk", actual, expected)
		}
	})
}

func TestRetiredNameCannotStartWithAnEmptyDisk(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[3]
		c.stopNode(n)
		if err := RetireNode(t.Context(), c.store, n.Name); err != nil {
			t.Fatal(err)
		}
		n.disk = waltest.NewDisk()
		for range 2 {
			c.startNodes(n)
			c.waitUntil("the node fails", time.Second, func() bool { return len(n.fatalErrors) > 0 })
			if err := <-n.fatalErrors; errcode.GetCode(err) != errcode.Fenced {
				t.Errorf("fatal error=%v, expected errcode.Fenced", err)
			}
			c.stopNode(n)
		}
	})
}
