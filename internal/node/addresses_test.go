package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/objectstore"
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
