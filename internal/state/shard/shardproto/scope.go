package shardproto

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// Responsibility says when a compactor takes a job. The values are transmitted.
type Responsibility uint8

const (
	// Primary takes a job when it is due.
	Primary Responsibility = iota
	// Secondary takes a job that no primary has taken within Config.GetTakeoverDelay.
	Secondary
	// Excluded never takes it.
	Excluded
)

// JobScope is the part of a shard's work that one compactor asks for. The zero value is all of it. Scopes only decide
// where jobs run: they may overlap, and change at any time.
type JobScope struct {
	// Large applies to the ClassDrain and ClassLargeMerge jobs of LargeCollections, and Default to all other jobs.
	Default, Large   Responsibility  `cbor:",omitempty"`
	LargeCollections []collection.ID `cbor:",omitempty"`
	// Held is the log that the compactor's running flushes have in memory.
	Held []HeldLog `cbor:",omitempty"`
	// SlowJobs are the compactor's own.
	SlowJobs []SlowJob `cbor:",omitempty"`
}

// HasPrimary reports whether the scope takes any job when it is due.
func (s *JobScope) HasPrimary() bool {
	return s.Default == Primary || s.Large == Primary && len(s.LargeCollections) > 0
}

// GetResponsibility applies to a job that has only the collection id.
func (s *JobScope) GetResponsibility(id collection.ID) Responsibility {
	if slices.Contains(s.LargeCollections, id) {
		return s.Large
	}
	return s.Default
}
