package planner

import (
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// getCutoffTime returns the latest due time of a job that is taken at now, which is negative if none is.
func getCutoffTime(r shardproto.Responsibility, config *policy.Config, now statemachine.Time) statemachine.Time {
	switch r {
	case shardproto.Primary:
		return now
	case shardproto.Secondary:
		return max(-1, now-statemachine.Time(config.GetTakeoverDelay()))
	default:
		return -1
	}
}

// isHandedOver reports whether secondaries get the next attempt at a merge that keeps failing. The cause may be in
// either compactor, so they alternate.
func isHandedOver(c *registry.Collection) bool {
	return c.GetSchedule().FailureCount >= 3 && c.GetSchedule().FailureCount%2 == 1
}

// getHandoverCutoffTime is getCutoffTime for such an attempt: a primary waits until every secondary has polled.
// The wait starts at the end of the backoff of c. A merge's due time cannot start it, because each flush may postpone that.
func getHandoverCutoffTime(
	c *registry.Collection,
	r shardproto.Responsibility,
	config *policy.Config,
	now statemachine.Time,
) statemachine.Time {
	switch r {
	case shardproto.Primary:
		if now < c.GetSchedule().RetryTime+statemachine.Time(config.GetSecondaryPollDelay()*3/2) {
			return -1
		}
		return now
	case shardproto.Secondary:
		return now
	default:
		return -1
	}
}
