package node_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestMovedFoundersReturnFromAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.configureLog = func(config *node.LogConfig) {
			if config.Name != "log-0" {
				config.Address = config.Name + ":7100"
			}
		}
		for _, name := range logNodeNames[1:] {
			c.ShutDownNode(name)
			c.StartNode(name)
			c.requireService()
		}
		time.Sleep(6 * time.Second)
		for _, name := range logNodeNames {
			c.CrashNode(name)
		}
		c.StartNodes(logNodeNames...)
		c.requireService()
	})
}

func TestRestartedNodesFindEachOtherThroughSeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.shutDownNodes(c.Names...)
		c.configureLog = func(config *node.LogConfig) {
			config.Address, config.Seeds = config.Name+":7100", []string{"log-0:7100", "log-1:7100", "log-2:7100"}
		}
		c.StartNodes(logNodeNames...)
		c.WaitUntilReady()
		c.shutDownNodes(logNodeNames...)
		c.configureLog = nil
		c.StartNodes(c.Names...)
		c.requireService()
	})
}

func TestClientsReportAnotherClusterAtTheirSeeds(t *testing.T) {
	var output bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Logger: slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))})
		for _, name := range logNodeNames {
			c.CrashNode(name)
			c.EraseDisk(name)
		}
		c.Store = objectstore.NewMemory()
		c.StartNodes(logNodeNames...)
		time.Sleep(11 * time.Second)
	})
	for _, name := range []string{"query-0", "compactor-0"} {
		if !strings.Contains(output.String(), "node="+name+" cluster_id=") {
			t.Errorf("node=%s has logged no error with its cluster ID:\n%s", name, output.String())
		}
	}
}
