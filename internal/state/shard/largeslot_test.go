package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// commandLimitClient refuses a command above maxCommandBytes, as the log's client does above logproto.MaxCommandBytes.
type commandLimitClient struct {
	statemachine.Client
	maxCommandBytes int
}

func (c commandLimitClient) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if len(body) > c.maxCommandBytes {
		return nil, errcode.Errorf(errcode.TooLarge, "command_bytes=%d exceeds max_command_bytes=%d", len(body), c.maxCommandBytes)
	}
	return c.Client.Propose(ctx, address, body)
}

// This asserts the known issue Q14, with a limit of 8 KiB instead of 47 MiB. The copy of a slot is one command.
func TestKnownIssueSlotWithManyDistinctSegmentsCannotMove(t *testing.T) {
	const maxCommandBytes = 8 << 10
	for segmentCount, expectsMove := range map[int]bool{10: true, 200: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newManualMoveFixture(t, version.Binary)
			reference := f.createCollection(1, "tenant")
			source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
			for range segmentCount {
				f.appendRecords(reference, 1)
				time.Sleep(time.Second)
				f.commitJob(f.startJob(source, shardproto.ClassFlush))
			}
			move, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
			limited := &mover{shardID: source, shards: shardclient.NewClient(commandLimitClient{f.cluster, maxCommandBytes}), metrics: newMetrics(nil), limits: newMoveLimits()}
			_, copyErr := limited.installCopy(f.Context(), target, request)
			if !expectsMove {
				f.expectCode(copyErr, errcode.TooLarge)
			}
			_, err := limited.finishMove(f.Context(), move, moveShardCount, copyErr == nil)
			f.expectCode(err, errcode.OK)
			if hasMoved := f.findOwner(reference.ID) == target; hasMoved != expectsMove {
				t.Errorf("segment_count=%d: has_moved=%t copy_error=%v, expected has_moved=%t while Q14 is open", segmentCount, hasMoved, copyErr, expectsMove)
			}
		})
	}
}
