package shard

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// Responsibility says when a compactor takes a job. The values are transmitted.
type Responsibility uint8

const (
	// Primary takes a job when it is due.
	Primary Responsibility = iota
	// Secondary takes a job that no primary has taken within Config.getTakeoverDelay.
	Secondary
	// Excluded never takes it.
	Excluded
)

// getTakeoverDelay exceeds the wait for a slot on a busy primary.
func (c *Config) getTakeoverDelay() time.Duration { return 2 * c.LeaseDuration }

// maxSecondaryPollDelay lets a secondary poll during the suspension of a failing primary, whatever LeaseDuration is.
const maxSecondaryPollDelay = 5 * time.Second

func (c *Config) getSecondaryPollDelay() time.Duration {
	return min(c.getTakeoverDelay()/2, maxSecondaryPollDelay)
}

// JobScope is the part of a shard's work that one compactor asks for. The zero value is all of it. Scopes only decide
// where jobs run: they may overlap, and change at any time.
type JobScope struct {
	// Large applies to the ClassDrain and ClassLargeMerge jobs of LargeCollections, and Default to all other jobs.
	Default, Large   Responsibility  `cbor:",omitempty"`
	LargeCollections []collection.ID `cbor:",omitempty"`
	// Held is the log that the compactor's running flushes have in memory.
	Held []HeldLog `cbor:",omitempty"`
}

// HasPrimary reports whether the scope takes any job when it is due.
func (s *JobScope) HasPrimary() bool {
	return s.Default == Primary || s.Large == Primary && len(s.LargeCollections) > 0
}

// getResponsibility applies to a job that has only the collection id.
func (s *JobScope) getResponsibility(id collection.ID) Responsibility {
	if slices.Contains(s.LargeCollections, id) {
		return s.Large
	}
	return s.Default
}

// getCutoffTime returns the latest due time of a job that is taken at now, which is negative if none is.
func (r Responsibility) getCutoffTime(config *Config, now statemachine.Time) statemachine.Time {
	switch r {
	case Primary:
		return now
	case Secondary:
		return max(-1, now-statemachine.Time(config.getTakeoverDelay()))
	default:
		return -1
	}
}

// isHandedOver reports whether secondaries get the next attempt at a merge that keeps failing. The cause may be in
// either compactor, so they alternate.
func (c *collectionState) isHandedOver() bool { return c.failureCount >= 3 && c.failureCount%2 == 1 }

// getHandoverCutoffTime is getCutoffTime for such an attempt: a primary waits until every secondary has polled.
func (r Responsibility) getHandoverCutoffTime(config *Config, now statemachine.Time) statemachine.Time {
	switch r {
	case Primary:
		return max(-1, now-statemachine.Time(config.getSecondaryPollDelay()*3/2))
	case Secondary:
		return now
	default:
		return -1
	}
}
