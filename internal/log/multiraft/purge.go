package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// maxFirstPurgeDelay keeps a node that restarts more often than Config.PurgeInterval purging.
const maxFirstPurgeDelay = 10 * time.Minute

func (c *checkpointer) runPurges() error {
	s := c.session
	for delay := min(s.config.PurgeInterval, maxFirstPurgeDelay); clock.SleepFor(s.ctx, delay); delay = s.config.PurgeInterval {
		if err := s.store.PurgeDeletedValues(); err != nil {
			return err
		}
	}
	return nil
}
