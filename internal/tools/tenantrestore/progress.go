package tenantrestore

// The progress is in the catalog and the records are in a data shard, so a rollback or the restore of the cluster can
// remove records and keep their count. The progress therefore names the log that has them.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

var errStagingRolledBack = errors.New("the cluster may have lost records of the staging collection, which was therefore deleted; repeat the command")

// stagingMetadata is the metadata of a staging collection.
type stagingMetadata struct {
	// CopiedCount is the length of a prefix of the source's records, in insertion order, that was acknowledged.
	CopiedCount int64 `json:"copied_records"`
	// EndOffset follows the last acknowledged append.
	EndOffset collection.Offset `json:"end_offset,omitempty"`
	// History is the formatHistory of those appends.
	History string `json:"history,omitempty"`
	// HistoryID is their formatHistoryID, which outlasts a finalization.
	HistoryID string `json:"history_id,omitempty"`
	// PreviousForkCount is nil until a run is about to fork the complete copy.
	PreviousForkCount *int `json:"previous_fork_count,omitempty"`
}

// decodeStagingMetadata returns no progress if a client has replaced the metadata, or if it names no log.
func decodeStagingMetadata(text []byte) (progress stagingMetadata) {
	if json.Unmarshal(text, &progress) != nil || progress.CopiedCount < 0 || (progress.CopiedCount > 0 && progress.EndOffset == 0) {
		return stagingMetadata{}
	}
	return progress
}

func (m stagingMetadata) encodeJSON() []byte {
	text, _ := json.Marshal(m) // It cannot fail.
	return text
}

// recordAppend detects a rollback during a run, because the next append then reuses offsets.
func (m *stagingMetadata) recordAppend(offsets collection.OffsetRange) error {
	if offsets.Start < m.EndOffset {
		return errStagingRolledBack
	}
	m.EndOffset = offsets.End
	return nil
}

// checkProgress returns errStagingRolledBack unless the staging collection's log has every acknowledged append.
func (c *collectionCopy) checkProgress(ctx context.Context) error {
	description, err := c.shards.DescribeCollection(ctx, c.staging)
	if err != nil {
		return err
	}
	if c.progress.EndOffset > 0 && (!c.progress.isInHistory(&description) || description.HeadOffset < c.progress.EndOffset) {
		return errStagingRolledBack
	}
	c.progress.History, c.progress.HistoryID = formatHistory(&description), formatHistoryID(&description)
	return nil
}

// isInHistory reports whether description is from the history of the appends. The progress of a restore that began below
// cluster version 23 has the zero key, so only the IDs can tell an upgrade from an accepted loss.
func (m stagingMetadata) isInHistory(description *shardproto.Description) bool {
	hasSameKey := m.History == formatHistory(description)
	if historyID := formatHistoryID(description); historyID != "" && m.HistoryID != "" {
		return historyID == m.HistoryID && (hasSameKey || m.History == formatHistory(&shardproto.Description{}))
	}
	return hasSameKey
}

// formatHistory identifies the shardproto.HistoryKey, which clients must not learn.
func formatHistory(description *shardproto.Description) string {
	return formatDigest(description.HistoryKey[:])
}

// formatHistoryID is empty without a Description.HistoryID.
func formatHistoryID(description *shardproto.Description) string {
	if description.HistoryID == 0 {
		return ""
	}
	return formatDigest(wire.AppendUint64(nil, description.HistoryID))
}

func formatDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}

func (c *collectionCopy) saveProgress(ctx context.Context) error {
	return c.names.UpdateCollection(ctx, c.owner, c.staging.Database, c.staging.ID, catalog.UpdateRequest{Metadata: c.progress.encodeJSON()})
}
