package backup

// After an accepted loss, the registry and the shards may lack backups that the object store has. The new history
// therefore skips to its own range of IDs, whose first one is an entry without a manifest. Until that entry expires,
// the sweep deletes no file of a lower ID, and each shard's hold of the same ID keeps the blobs of earlier histories.

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func getFirstID(history statemachine.HistoryNumber) ID {
	return ID(shardproto.GetHistoryHoldID(history))
}

func (r *registry) getHistory() statemachine.HistoryNumber {
	return statemachine.HistoryNumber(r.LastID / shardproto.HoldIDsPerHistory)
}

// isHeldByHistory reports whether id belongs to an earlier history whose files are still kept.
func (r *registry) isHeldByHistory(id ID) bool {
	firstID := getFirstID(r.getHistory())
	return id < firstID && r.findEntry(firstID) >= 0
}

// mayDeleteFiles is false for the dropped backups of a held history, because a lost one may share their checkpoints.
func (r *registry) mayDeleteFiles(id ID) bool { return r.isDropped(id) && !r.isHeldByHistory(id) }

func (m *registryMachine) startHistory(arguments *request) error {
	if arguments.Entry.ID > m.LastID {
		m.LastID, m.Entries = arguments.Entry.ID, append(m.Entries, arguments.Entry)
	}
	return nil
}

// Admit implements statemachine.Admitter. It delays a new ID until the registry has started the latest history.
func (m *registryMachine) Admit(
	command *statemachine.Command, log statemachine.LogStatus,
) (statemachine.Admission, error) {
	if command.Kind != commandBegin || log.History <= m.getHistory() {
		return statemachine.Admission{}, nil
	}
	return statemachine.Admission{Retry: true, Delay: pollInterval / 4}, nil
}

// startHistory is idempotent.
func (c Cluster) startHistory(ctx context.Context, history statemachine.HistoryNumber) (retention time.Duration, _ error) {
	manifests, err := ListManifests(ctx, c.Store)
	if err != nil && errcode.GetCode(err) != errcode.Corruption { // A backup with a damaged manifest is unusable.
		return 0, err
	}
	if err := c.dropUnpublishedBackups(ctx, history); err != nil {
		return 0, err
	}
	retention = computeHistoryRetention(manifests)
	entry := registryEntry{ID: getFirstID(history), ExpireTime: encodeDeadline(retention)}
	_, err = callRegistry(ctx, c.Log.Propose, commandStartHistory, request{Entry: entry})
	return retention, err
}

// dropUnpublishedBackups repeats the deletions and expiries that the histories before history have lost.
func (c Cluster) dropUnpublishedBackups(ctx context.Context, history statemachine.HistoryNumber) error {
	state, err := callRegistry(ctx, c.Log.Read, readRegistry, request{})
	if err != nil {
		return err
	}
	keys, err := listKeys(ctx, c.Store, manifestPrefix)
	for _, entry := range state.Registry.Entries {
		if err == nil && entry.Manifest != nil && entry.ID < getFirstID(history) && !slices.Contains(keys, formatManifestKey(entry.ID)) {
			err = c.dropEntry(ctx, entry)
		}
	}
	return err
}

// computeHistoryRetention counts from the end of the newest backup, so it needs no clock. The newest one then gets a
// whole retention even after a long outage, in which no successor has replaced it.
func computeHistoryRetention(manifests []Manifest) (retention time.Duration) {
	for _, manifest := range manifests {
		retention = max(retention, manifest.ExpireTime.Sub(manifests[len(manifests)-1].EndTime))
	}
	return retention
}
