package multiraft

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSnapshotOmitsFlushedEntriesAndDoesNotWaitForAStalledFlush(t *testing.T) {
	t.Parallel()
	const flushTimeout = 3 * time.Second
	for name, test := range map[string]struct {
		byteCount                int
		isFlushed                bool
		minDuration, maxDuration time.Duration
	}{
		"flush":         {byteCount: 4 * minSnapshotFlushBytes, isFlushed: true, maxDuration: 2 * time.Second},
		"stalled flush": {byteCount: 4 * minSnapshotFlushBytes, minDuration: flushTimeout, maxDuration: 4 * time.Second},
		"few entries":   {byteCount: minSnapshotFlushBytes / 2, maxDuration: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 4, 3, 1)
			c.adjustConfig = func(config *Config) { config.WALBytes, config.SnapshotFlushTimeout = 64<<20, flushTimeout }
			c.startNodes(c.nodes...)
			c.checkConvergence()
			c.writeToAllGroups(16, test.byteCount/16)
			_, leader := c.waitForLeader(0)
			lastIndex, receiver, startTime := leader.replica.GetStatus().AppliedIndex, c.nodes[3], time.Now()
			c.setPlacement(0, c.nodes[0], c.nodes[1], receiver)
			isFlushRequested := func() bool { return leader.replica.GetLogStatus().ReclaimIndex > lastIndex }
			if test.isFlushed {
				c.waitUntil("the leader requests a flush", time.Second, isFlushRequested)
				time.Sleep(time.Second)
				c.releasePayloads()
			}
			c.waitUntil("the snapshot has arrived", time.Minute, func() bool { return receiver.getApplication(0) != nil })
			if duration := time.Since(startTime); duration < test.minDuration || duration > test.maxDuration {
				t.Errorf("%s: duration=%s, expected %s to %s", name, duration, test.minDuration, test.maxDuration)
			}
			time.Sleep(2 * time.Second)
			firstIndex := receiver.getApplication(0).replica.GetLogStatus().FirstIndex
			if (firstIndex > lastIndex) != test.isFlushed || isFlushRequested() {
				t.Errorf("%s: first_index=%d last_index=%d is_flush_requested=%t", name, firstIndex, lastIndex, isFlushRequested())
			}
			c.checkConvergence()
		})
	}
}
