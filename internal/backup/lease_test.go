package backup_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
)

// killableLog blocks each command for a data shard from the second on until killed is closed. It then fails all requests.
type killableLog struct {
	statemachine.Client
	killed       chan struct{}
	commandCount *atomic.Int64
}

var errKilled = errcode.Errorf(errcode.Unavailable, "the process was killed")

func (l killableLog) sendUnlessKilled(send func() ([]byte, error)) ([]byte, error) {
	select {
	case <-l.killed:
		return nil, errKilled
	default:
		return send()
	}
}

func (l killableLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if address.Shard != statemachine.SystemShard && l.commandCount.Add(1) > 1 {
		<-l.killed
	}
	return l.sendUnlessKilled(func() ([]byte, error) { return l.Client.Propose(ctx, address, body) })
}

func (l killableLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.sendUnlessKilled(func() ([]byte, error) { return l.Client.Read(ctx, address, body) })
}

func TestKilledCommandStopsSlotMovesBrieflyAndHoldsBlobsForItsLease(t *testing.T) {
	for name, run := range map[string]func(context.Context, backup.Cluster){
		"backup": func(ctx context.Context, cluster backup.Cluster) { _, _ = cluster.CreateBackup(ctx, time.Hour) },
		"export": func(ctx context.Context, cluster backup.Cluster) {
			release, _ := cluster.HoldShard(ctx, 1, time.Hour, func(backup.Hold) error { return nil })
			release()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) { config.Policy.PurgeAge = 8 * time.Minute })
			requireState := func(stage string, stopsMoves bool, expectedHoldCount int) {
				holdCount := 0
				for shardID := statemachine.ShardID(1); shardID <= 3; shardID++ {
					holds, err := shardclient.NewClient(c.backups.Log).ListHolds(t.Context(), shardID)
					requireNoError(t, err)
					holdCount += len(holds.IDs)
				}
				if isReading := backup.IsReadingShards(t.Context(), c.backups.Log); isReading != stopsMoves || holdCount != expectedHoldCount {
					t.Errorf("%s %s: is_reading=%t and hold_count=%d, expected %t and %d", name, stage, isReading, holdCount, stopsMoves, expectedHoldCount)
				}
			}
			cluster, log := c.backups, killableLog{c.backups.Log, make(chan struct{}), new(atomic.Int64)}
			cluster.Log = log
			go run(t.Context(), cluster)
			time.Sleep(90 * time.Second)
			requireState("while it runs", true, 1)
			close(log.killed)
			time.Sleep(25 * time.Second)
			requireState("within its lease", false, 1)
			time.Sleep(45 * time.Second)
			requireState("after its lease", false, 0)
		})
	}
}
