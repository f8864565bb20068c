package view

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// followedLog has a follower that repeats its first reply, as if it had applied nothing since.
type followedLog struct {
	*switchedLog
	followerReply    []byte
	leaderBatchBytes int
}

func (l *followedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	reply, err := l.switchedLog.Read(ctx, address, body)
	if tail, err := shardproto.DecodeTail(reply); err == nil {
		l.leaderBatchBytes += len(tail.Batches)
	}
	return reply, err
}

func (l *followedLog) ReadFollower(
	ctx context.Context, address statemachine.Address, body []byte, _ statemachine.FollowerOptions,
) (_ []byte, err error) {
	if l.followerReply == nil {
		l.followerReply, err = l.switchedLog.Read(ctx, address, body)
	}
	return l.followerReply, err
}

func TestViewLoadsFromTheLocalFollowerUnlessThatIsBehind(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		log, config := &followedLog{switchedLog: &f.log}, f.cache.config
		config.Shards, config.HasLocalFollower = shardclient.NewClient(log), func(collection.ID) bool { return true }
		var ids []string
		loadView := func(expectsLeaderBatches bool) State {
			t.Helper()
			f.cache, log.leaderBatchBytes = NewCache(config), 0
			t.Cleanup(f.cache.Close)
			state := f.synchronizeRoot()
			f.requireIDs(table.Group{state.Table}, ids...)
			if (log.leaderBatchBytes > 0) != expectsLeaderBatches {
				t.Errorf("leader_batch_bytes=%d with expects_leader_batches=%t", log.leaderBatchBytes, expectsLeaderBatches)
			}
			return state
		}
		for index, isFollowerBehind := range []bool{false, true} {
			ids = append(ids, fmt.Sprint("id", index))
			f.insertIDs(ids[index])
			loadView(isFollowerBehind)
		}

		log.followerReply = nil
		unflushedVersion := loadView(false).Version
		time.Sleep(5 * time.Second)
		if version := loadView(true).Version; version <= unflushedVersion {
			t.Errorf("version=%d after a flush, expected more than %d", version, unflushedVersion)
		}
	})
}
