package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

func TestCompactorShutdownDoesNotWaitForAnUnconfirmedCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isCommitting, isIsolated := make(chan struct{}, 1), make(chan struct{})
		cluster := nodetest.Start(t, nodetest.Options{ConfigureCompactor: func(config *node.CompactorConfig) {
			config.Compactor.OnStep = func(step compactor.Step, _ *shardclient.Job) {
				if step == compactor.StepUploaded {
					isCommitting <- struct{}{}
					<-isIsolated
				}
			}
		}})
		api := cluster.GetAPI(0)
		addRecord(t, api, api.GetOrCreateCollection(t, "flushed"), 0)
		<-isCommitting
		cluster.Network.Isolate("compactor-0")
		close(isIsolated)
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		cluster.ShutDownNode("compactor-0")
		if elapsed := time.Since(startTime); elapsed > 4*time.Second {
			t.Errorf("shutdown_duration=%v, expected at most 4s for the revocation and the deregistration", elapsed)
		}
	})
}
