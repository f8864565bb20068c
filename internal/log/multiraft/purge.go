package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// maxFirstPurgeDelay keeps a node that restarts more often than Config.PurgeInterval purging.
const maxFirstPurgeDelay = 10 * time.Minute

// runPurges compacts the whole checkpoint store if it has changed, because Pebble keeps a deleted or
// overwritten value until a compaction happens to reach it.
func (c *checkpointer) runPurges() error {
	s := c.session
	s.store.hasChanged.Store(true)
	for delay := min(s.config.PurgeInterval, maxFirstPurgeDelay); clock.SleepFor(s.ctx, delay); delay = s.config.PurgeInterval {
		if !s.store.hasChanged.Swap(false) {
			continue
		}
		err := s.store.compactAllKeys()
		// BackgroundError has recorded any damage, and the rebuild drops the deleted values too.
		if err != nil && s.ctx.Err() == nil && errcode.GetCode(err) != errcode.Corruption {
			return err
		}
	}
	return nil
}

// compactAllKeys is canceled only after the scheduler has stopped, because Pebble panics if it is granted a manual
// compaction that was canceled while it waited.
func (c *checkpointStore) compactAllKeys() error {
	start, end := []byte{applicationKeyTag}, []byte{applicationKeyTag + 1}
	return classifyStoreError(c.db.Compact(c.scheduler.runningContext, start, end, false))
}
