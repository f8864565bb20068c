package planner

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (q *Queues) requestTextIndex(reference collection.Reference, _ statemachine.Time) (shardproto.Empty, error) {
	return shardproto.Empty{}, q.setTextIndexFlags(reference, false)
}

func (q *Queues) requestCaseFoldedText(reference collection.Reference, _ statemachine.Time) (shardproto.Empty, error) {
	return shardproto.Empty{}, q.setTextIndexFlags(reference, true)
}

func (q *Queues) setTextIndexFlags(reference collection.Reference, needsCaseFolding bool) error {
	c, err := q.registry.RequireCollection(reference)
	if err == nil && (!c.Stored.IndexesText || needsCaseFolding && !c.Stored.NeedsCaseFoldedText) {
		c.Stored.IndexesText, c.Stored.NeedsCaseFoldedText = true, needsCaseFolding
		q.registry.MarkCollection(c)
		q.UpdateMergeQueues(c, c.GetEntries())
	}
	return err
}

// appendTextIndexMerge rewrites the segments of one partition that precede the request for a text index. The merges of a
// partition run one at a time, and the others are preferred, because they add the index too.
func (p mergePolicy) appendTextIndexMerge(merges []plannedMerge, c *registry.Collection, indexed []manifest.Entry) []plannedMerge {
	if !c.Stored.IndexesText || slices.ContainsFunc(indexed, isShared) {
		return merges
	}
	mayLackTextIndex := func(entry manifest.Entry) bool {
		return !entry.IsTextIndexed && entry.Length >= collection.MinTextIndexBytes || hasOutdatedTextIndex(c, &entry)
	}
	if run := p.selectRun(indexed, mayLackTextIndex); len(run) > 0 && !c.HasClaimedEntry(run) {
		merges = append(merges, newMerge(c, shardproto.TaskMerge, run, queueLargeMerge, c.Stored.LastFlushTime))
	}
	return merges
}

// hasOutdatedTextIndex reports whether entry may store a text index that a search has asked to replace.
func hasOutdatedTextIndex(c *registry.Collection, entry *manifest.Entry) bool {
	return c.Stored.NeedsCaseFoldedText && entry.IsTextIndexed && !entry.IsTextCaseFolded && entry.Length >= collection.MinTextIndexBytes
}
