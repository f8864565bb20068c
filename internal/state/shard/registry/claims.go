package registry

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func (c *Collection) GetTasks() []*shardproto.Task {
	if c.Activity == nil {
		return nil
	}
	return c.Activity.tasks
}

func (c *Collection) IsClaimed(entry *manifest.Entry) bool {
	return slices.ContainsFunc(
		c.GetTasks(),
		func(task *shardproto.Task) bool { return task.ClaimsSegment(&entry.Segment) },
	)
}

// GetFlushProgress returns the first offset that no flush has claimed, and the number of running flushes.
// isExtensible is false if another flush cannot start at that offset.
func (c *Collection) GetFlushProgress() (offset collection.Offset, flushCount int, isExtensible bool) {
	offset, isExtensible = c.Stored.CompactedOffset, true
	// Tasks are in the order of acquisition. A flush whose predecessor failed blocks new ones until it ends.
	for _, task := range c.GetTasks() {
		if task.IsFlush() {
			flushCount++
			isExtensible = isExtensible && task.Kind == shardproto.TaskFlushIndexed && task.Offsets.Start == offset
			offset = max(offset, task.Offsets.End)
		}
	}
	return offset, flushCount, isExtensible && flushCount < shardproto.MaxParallelFlushes
}

func (c *Collection) HasRunningPredecessor(task *shardproto.Task) bool {
	return task.IsFlush() && slices.ContainsFunc(c.GetTasks(), func(running *shardproto.Task) bool {
		return running.IsFlush() && running.Offsets.End == task.Offsets.Start
	})
}

// CanStartTask reports whether the task's range is exact, and disjoint from the claims of running tasks.
// The plan may come from a stale leader.
func (c *Collection) CanStartTask(task *shardproto.Task, entries []manifest.Entry) bool {
	if task.Offsets.Start >= task.Offsets.End {
		return false
	}
	if task.IsFlush() {
		offset, flushCount, isExtensible := c.GetFlushProgress()
		_, isBoundary := c.FindBatches(task.Offsets.End)
		if !isExtensible || !isBoundary || task.Offsets.Start != offset || task.Hashes != (collection.HashRange{}) {
			return false
		}
		if flushCount > 0 {
			return task.Kind == shardproto.TaskFlushIndexed
		}
		return !slices.ContainsFunc(
			entries,
			func(entry manifest.Entry) bool { return task.ClaimsSegment(&entry.Segment) && c.IsClaimed(&entry) },
		)
	}
	if task.Kind < shardproto.TaskMerge || task.Kind > shardproto.TaskCopy || task.Hashes.Bits != c.Stored.PartitionBits {
		return false
	}
	offset := task.Offsets.Start
	for index := range entries {
		if entry := &entries[index]; task.ClaimsSegment(&entry.Segment) {
			if entry.Offsets.Start != offset || c.IsClaimed(entry) {
				return false
			}
			offset = entry.Offsets.End
		}
	}
	return offset == task.Offsets.End
}

// AddTask records the claim of a running task.
func (c *Collection) AddTask(task *shardproto.Task) {
	activity := c.ensureActivity()
	activity.tasks = append(activity.tasks, task)
}

// RemoveTask releases the claim that AddTask recorded for the same pointer.
func (c *Collection) RemoveTask(task *shardproto.Task) {
	c.Activity.tasks = slices.DeleteFunc(c.Activity.tasks, func(running *shardproto.Task) bool { return running == task })
}

func (c *Collection) HasClaimedEntry(entries []manifest.Entry) bool {
	for index := range entries {
		if c.IsClaimed(&entries[index]) {
			return true
		}
	}
	return false
}
