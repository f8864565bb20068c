package shard

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const smallReadRetryInterval = 2 * time.Second

// readOversizedTail sends bulkBody after the log has refused smallBody as too large. It repeats smallBody meanwhile and
// returns the first reply, because a flush can replace the batch with a manifest long before a slow transfer ends.
func (c *Client) readOversizedTail(ctx context.Context, address statemachine.Address, bulkBody, smallBody []byte, isHint bool) ([]byte, error) {
	readSmall, readBulk := c.log.Read, c.log.ReadBulk
	if isHint {
		readSmall, readBulk = c.log.ReadHint, c.log.ReadBulkHint
	}
	ctx, cancel := context.WithCancel(ctx)
	var smallReply []byte
	var retries sync.WaitGroup
	retries.Go(func() {
		for smallReply == nil && clock.SleepFor(ctx, smallReadRetryInterval) {
			if reply, err := readSmall(ctx, address, smallBody); err == nil {
				smallReply = reply
				cancel()
			}
		}
	})
	reply, err := readBulk(ctx, address, bulkBody)
	cancel()
	if retries.Wait(); err != nil && smallReply != nil {
		return smallReply, nil
	}
	return reply, err
}
