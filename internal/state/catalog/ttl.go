package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// TTLMarker precedes the stored JSON of metadata whose TTLKey has an effect. It is JSON whitespace, which no release
// before version.Expiry stored. So the command that stores a TTL is also the one that activates it.
const TTLMarker = ' '

// HasTTL reports whether a collection's stored metadata starts with TTLMarker.
func HasTTL(metadata []byte) bool { return len(metadata) > 0 && metadata[0] == TTLMarker }

// mayHaveTTL is exact unless the metadata is only on the disk, which it never is in an Image.
func (e *entry) mayHaveTTL() bool {
	if e.largeMetadata == nil {
		return HasTTL(e.metadata)
	}
	data := e.largeMetadata.data.Load()
	return data == nil || HasTTL(*data)
}

func (m *machine) listTTLCandidates() (entries []listedEntry) {
	for handle := range m.entries.IterateValues() {
		if stored := m.getEntry(handle); stored.mayHaveTTL() && !stored.database.isDeleted {
			entries = m.appendListedEntry(entries, stored.id)
		}
	}
	return entries
}

// ttlRepairInterval is the time between two comparisons of the history, and follows a failed repair.
const ttlRepairInterval = 5 * time.Second

// runTTLRepair calls repairTTLFlags once per leadership and history, until ctx ends. A data shard can lack the flag of a
// TTL after a rollback, or after a restore by release 7af6b8b, and then ignores that TTL.
func (c *Client) runTTLRepair(ctx context.Context, shardID statemachine.ShardID) {
	var repairedHistory *statemachine.HistoryNumber
	for delay := time.Duration(0); clock.SleepFor(ctx, delay); delay = clock.GetPollDelay(ttlRepairInterval) {
		status, err := sendRequest(ctx, c.log.ReadHint, shardID, readIntents, &request{})
		if err == nil && status.History != nil && (repairedHistory == nil || *repairedHistory != *status.History) &&
			c.repairTTLFlags(ctx, shardID) == nil {
			repairedHistory = status.History
		}
	}
}

// repairTTLFlags sends one request at a time, and continues after an error, which may concern only one data shard.
func (c *Client) repairTTLFlags(ctx context.Context, shardID statemachine.ShardID) error {
	candidates, err := sendRequest(ctx, c.log.ReadBulkHint, shardID, readTTLCandidates, &request{})
	failedShards := map[statemachine.ShardID]bool{}
	for _, listed := range candidates.Listed {
		if dataShardID := c.data.SelectShard(listed.ID); !failedShards[dataShardID] {
			repairErr := ignoreNotFound(c.repairTTLFlag(ctx, shardID, &listed))
			failedShards[dataShardID], err = repairErr != nil, cmp.Or(err, repairErr)
		}
	}
	return err
}

func (c *Client) repairTTLFlag(ctx context.Context, shardID statemachine.ShardID, listed *listedEntry) error {
	reference := collection.Reference{Tenant: listed.Tenant, Database: listed.Database.Name, ID: listed.ID}
	if isEnabled, err := c.data.IsTTLEnabled(ctx, reference); isEnabled || err != nil {
		return err
	}
	result, err := sendRequest(ctx, c.log.ReadBulkHint, shardID, readEntryAttributes, &request{Collection: Collection{ID: listed.ID}})
	if err != nil || len(result.Collections) == 0 || !HasTTL(result.Collections[0].Metadata) {
		return err
	}
	return c.data.EnableTTL(ctx, reference)
}
