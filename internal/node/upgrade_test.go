package node_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestUpgradeNeedsNoPeerWithTheClusterID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.removeIdentity()
		c.StartNode("log-2")
		c.ShutDownNode("log-2")
		c.StartNodes("log-0", "log-1")
		c.StartNodes(c.Names[2:]...)
		c.requireService()
	})
}

func TestDirectoriesSwappedAtTheUpgradeAreRefusedUntilSwappedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.removeIdentity()
		c.disks["log-0"], c.disks["log-1"] = c.GetDisk("log-1"), c.GetDisk("log-0")
		for _, err := range c.TryStartNodes("log-0", "log-1") {
			if err == nil || !strings.Contains(err.Error(), "belongs to node=") {
				t.Fatalf("error = %v, expected the name of the directory's node", err)
			}
		}
		clear(c.disks)
		c.StartNodes(c.Names...)
		c.requireService()
	})
}

func TestNodeWithoutAClusterIDSendsNoErrorReplyToAProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConfigurableCluster(t, objectstore.NewMemory())
		client, results := rpc.NewClient(c.Network.GetHost("client"), rpc.ClientOptions{}), make(chan error, 1)
		defer client.Close()
		time.AfterFunc(5*time.Second, func() {
			_, err := client.Call(t.Context(), c.GetSeeds()[0], logproto.MethodPropose)
			results <- err
		})
		c.TryStartNodes("log-0")
		if err := <-results; !errors.Is(err, rpc.ErrNoReply) {
			t.Fatalf("error = %v, expected rpc.ErrNoReply, after which a client tries another node", err)
		}
	})
}
