package shard

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/feed"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *Machine) readSegmentPage(after collection.ID, _ *statemachine.Query) (shardproto.SegmentPage, error) {
	page, visitedCount := shardproto.SegmentPage{IsLast: true}, 0
	m.registry.VisitIDsFrom(after, func(id collection.ID) bool {
		if c := m.registry.FindVisible(id); c != nil && id != after && c.Stored.CompactedOffset > 0 && !c.IsHidden() {
			page.Records = feed.AppendSegmentRecord(page.Records, c, c.GetEncodedEntries(), nil)
		}
		visitedCount++
		page.LastID, page.IsLast = id, visitedCount < shardproto.MaxPageLength
		return page.IsLast
	})
	if page.IsLast {
		page.LentBlobs = m.blobs.ListLentBlobs()
	}
	return page, nil
}

// replaceEntries installs entries, and moves the object references and the derived sizes from oldEntries.
// An entry in both lists does not touch its blob.
func (m *Machine) replaceEntries(c *registry.Collection, oldEntries, entries []manifest.Entry, now statemachine.Time) {
	oldChanged, changed := m.replaceReferences(c, oldEntries, entries, now)
	if !m.uncacheHiddenEntries(c, oldChanged, changed) {
		m.feed.PublishChange(c, oldChanged, changed, entries, m.blobs.HasSharedReference)
	}
}

// uncacheHiddenEntries publishes entries as removed if c is in the recycle bin, where no query reads it. It reports whether it did.
func (m *Machine) uncacheHiddenEntries(c *registry.Collection, entries ...[]manifest.Entry) bool {
	if !c.IsHidden() || m.commandVersion < version.ScaleOut {
		return false
	}
	m.feed.PublishChange(c, slices.Concat(entries...), nil, nil, m.blobs.HasSharedReference)
	return true
}

// replaceReferences is replaceEntries without the feed. It returns the result of manifest.TrimEqualPartitions.
func (m *Machine) replaceReferences(
	c *registry.Collection, oldEntries, entries []manifest.Entry, now statemachine.Time,
) (_, changed []manifest.Entry) {
	oldEntries, changed = manifest.TrimEqualPartitions(oldEntries, entries)
	for index := range changed {
		if !manifest.ContainsEntry(oldEntries, &changed[index]) {
			m.blobs.AddReference(c, &changed[index])
		}
	}
	for partition := range manifest.IteratePartitions(oldEntries) {
		deadRowTime, hasDeadRows := manifest.FindDeadRowTime(partition)
		if !hasDeadRows {
			deadRowTime = now
		}
		for index := range partition {
			if !manifest.ContainsEntry(changed, &partition[index]) {
				m.blobs.RemoveReference(c, &partition[index], min(deadRowTime, c.GetDeleteTime(now)), now)
			}
		}
	}
	c.SetEntries(entries)
	return oldEntries, changed
}

// RemoveCollection releases the tail and the segments. Running jobs find the collection missing when they commit.
func (m *Machine) removeCollection(c *registry.Collection, now statemachine.Time) {
	if c.IsHidden() && len(c.GetTasks()) > 0 {
		m.jobs.RecordDeletion(c.ID, c.GetDeleteTime(now))
	}
	m.uploads.RemoveCollection(c.ID)
	m.trackedWrites.RemoveCollection(c.ID)
	m.expiries.RemoveCollection(c)
	m.changeFeeds.RemoveFeed(c.ID)
	m.replaceEntries(c, c.GetEntries(), nil, now)
	m.queues.RemoveCollection(c)
	m.registry.RemoveCollection(c)
}

func (m *Machine) DeleteCollection(id collection.ID, now statemachine.Time) (shardproto.Empty, error) {
	return m.executeDeleteIntent(shardproto.DeleteIntent{ID: id}, now)
}

func (m *Machine) executeDeleteIntent(intent shardproto.DeleteIntent, now statemachine.Time) (shardproto.Empty, error) {
	if err := m.slots.CheckWritable(intent.ID); err != nil {
		return shardproto.Empty{}, err
	}
	if c := m.registry.FindCollection(intent.ID); c != nil {
		m.removeCollection(c, now)
	}
	m.registry.RecordDeletion(intent)
	return shardproto.Empty{}, nil
}

// hideCollection deletes a collection whose creation has not arrived, because that has no records.
func (m *Machine) hideCollection(intent shardproto.DeleteIntent, now statemachine.Time) (shardproto.Empty, error) {
	if err := m.slots.CheckWritable(intent.ID); err != nil {
		return shardproto.Empty{}, err
	}
	c := m.registry.FindVisible(intent.ID)
	if c == nil {
		return m.executeDeleteIntent(intent, now)
	}
	m.registry.HideCollection(c, now)
	m.uncacheHiddenEntries(c, c.GetEntries())
	return shardproto.Empty{}, nil
}
