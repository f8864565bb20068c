package shard

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// MaxParallelFlushes bounds the flushes of one collection. They run on one compactor.
const MaxParallelFlushes = 4

// claimsEntry reports whether the task's output replaces entry.
func (t *Task) claimsEntry(entry *manifestEntry) bool {
	if t.IsFlush() {
		return t.Kind == TaskFlushIndexed && entry.Kind == collection.SegmentDelta
	}
	return t.Hashes.ContainsRange(entry.Hashes) && t.Offsets.Start <= entry.Offsets.Start && entry.Offsets.End <= t.Offsets.End
}

func (c *collectionState) getTasks() []*Task {
	if c.activity == nil {
		return nil
	}
	return c.activity.tasks
}

func (c *collectionState) isClaimed(entry *manifestEntry) bool {
	return slices.ContainsFunc(c.getTasks(), func(task *Task) bool { return task.claimsEntry(entry) })
}

// getFlushProgress returns the first offset that no flush has claimed, and the number of running flushes.
// isExtensible is false if another flush cannot start at that offset.
func (c *collectionState) getFlushProgress() (offset collection.Offset, flushCount int, isExtensible bool) {
	offset, isExtensible = c.compactedOffset, true
	// Tasks are in the order of acquisition. A flush whose predecessor failed blocks new ones until it ends.
	for _, task := range c.getTasks() {
		if task.IsFlush() {
			flushCount++
			isExtensible = isExtensible && task.Kind == TaskFlushIndexed && task.Offsets.Start == offset
			offset = max(offset, task.Offsets.End)
		}
	}
	return offset, flushCount, isExtensible && flushCount < MaxParallelFlushes
}

func (c *collectionState) hasRunningPredecessor(task *Task) bool {
	return task.IsFlush() && slices.ContainsFunc(c.getTasks(), func(running *Task) bool {
		return running.IsFlush() && running.Offsets.End == task.Offsets.Start
	})
}

// canStartTask reports whether the task's range is exact, and disjoint from the claims of running tasks.
// The plan may come from a stale leader.
func (c *collectionState) canStartTask(task *Task, entries []manifestEntry) bool {
	if task.Offsets.Start >= task.Offsets.End {
		return false
	}
	if task.IsFlush() {
		offset, flushCount, isExtensible := c.getFlushProgress()
		_, isBoundary := c.findBatches(task.Offsets.End)
		if !isExtensible || !isBoundary || task.Offsets.Start != offset || task.Hashes != (collection.HashRange{}) {
			return false
		}
		if flushCount > 0 {
			return task.Kind == TaskFlushIndexed
		}
		return !slices.ContainsFunc(entries, func(entry manifestEntry) bool { return task.claimsEntry(&entry) && c.isClaimed(&entry) })
	}
	if task.Kind < TaskMerge || task.Kind > TaskCopy || task.Hashes.Bits != c.partitionBits {
		return false
	}
	offset := task.Offsets.Start
	for index := range entries {
		if entry := &entries[index]; task.claimsEntry(entry) {
			if entry.Offsets.Start != offset || c.isClaimed(entry) {
				return false
			}
			offset = entry.Offsets.End
		}
	}
	return offset == task.Offsets.End
}
