package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// A rollback lowers machine.nextIntent, while data shards refuse a creation with a sequence that they have seen
	// finished, and clients may still finish the lost sequences. So each restart of a majority raises nextIntent to
	// RestartTerm * intentsPerTerm. That term is at least the Unix time in milliseconds, and no catalog records
	// intentsPerTerm intents in one. After a clock was ahead that is too low, which createWithValidPosition corrects.
	intentsPerTerm = 1 << 16
	// skipPollInterval is the interval at which a command that waits for commandSkipIntents asks for admission again.
	skipPollInterval = 10 * time.Millisecond
)

// getSkipTarget returns the StartIntent of the commandSkipIntents that is due, or 0.
func (m *machine) getSkipTarget(log statemachine.LogStatus) intentSequence {
	target := intentSequence(log.RestartTerm * intentsPerTerm)
	if m.nextIntent >= target {
		return 0
	}
	return target
}

// mayReissueSequence reports whether command must wait for commandSkipIntents. Its kind does not matter, because the
// FinishedIntents of any request can record an intent.
func (m *machine) mayReissueSequence(command *statemachine.Command, log statemachine.LogStatus) bool {
	return command.Kind != commandSkipIntents && m.getSkipTarget(log) != 0
}

func (m *machine) skipIntents(arguments *request, _ *reply, command *statemachine.Command) error {
	m.raiseNextIntent(arguments.StartIntent)
	if getRules(command).storesHistory() && arguments.History != nil && *arguments.History > m.history {
		m.history = *arguments.History
		m.markDirty(keyHistory, [identifierLength]byte{})
	}
	return nil
}

func (m *machine) raiseNextIntent(minSequence intentSequence) {
	m.nextIntent = max(m.nextIntent, minSequence)
	m.markDirty(keyHeader, [identifierLength]byte{})
}

// createWithValidPosition calls create, which sends the creations or forks of executed to the data shards of ids.
//
// A data shard refuses a position up to the highest sequence that it has seen finished. For an unfinished intent, only a
// rollback of the catalog causes that. The catalog then skips past that sequence, and create gets the new position.
// So errcode.NotFound means that the target was deleted.
func (c *Client) createWithValidPosition(
	ctx context.Context, executed *intent, ids []collection.ID, create func(position intentSequence) error,
) error {
	catalogID := c.selectShard(executed.Tenant)
	for position := executed.Sequence + 1; ; {
		refusal := create(position)
		if errcode.GetCode(refusal) != errcode.NotFound {
			return refusal
		}
		isSelected := map[statemachine.ShardID]bool{}
		for _, id := range ids {
			isSelected[c.data.SelectShard(id)] = true
		}
		finishedBefore, err := c.readFinishedBefore(ctx, slices.Collect(maps.Keys(isSelected)))
		if err != nil || finishedBefore[catalogID] < position {
			return cmp.Or(err, refusal)
		}
		if position, err = c.renewPosition(ctx, executed, finishedBefore[catalogID]); err != nil || position == 0 {
			return cmp.Or(err, refusal)
		}
	}
}

// readFinishedBefore returns, for each catalog, the highest sequence that any of dataShardIDs refuses.
func (c *Client) readFinishedBefore(
	ctx context.Context, dataShardIDs []statemachine.ShardID,
) (map[statemachine.ShardID]intentSequence, error) {
	results, err := collectEach(dataShardIDs, func(shardID statemachine.ShardID) ([]map[statemachine.ShardID]uint64, error) {
		result, err := c.data.ReadFinishedBefore(ctx, shardID)
		return []map[statemachine.ShardID]uint64{result}, err
	})
	highest := map[statemachine.ShardID]intentSequence{}
	for _, result := range results {
		for catalogID, sequence := range result {
			highest[catalogID] = max(highest[catalogID], intentSequence(sequence))
		}
	}
	return highest, err
}

// renewPosition returns a sequence above finishedBefore that was the catalog's next one while it listed the target of
// executed. It returns 0 if executed is finished, or its target deleted.
func (c *Client) renewPosition(ctx context.Context, executed *intent, finishedBefore intentSequence) (intentSequence, error) {
	catalogID, targetID := c.selectShard(executed.Tenant), cmp.Or(executed.CollectionID, collection.ID(executed.Database.ID))
	selector := &request{StartIntent: executed.Sequence, EndIntent: executed.Sequence + 1, Limit: 1, SelectedIDs: map[[16]byte]bool{targetID: true}}
	unfinished, err := sendRequest(ctx, c.log.Read, catalogID, readIntents, selector)
	if err != nil || len(unfinished.Intents) == 0 {
		return 0, err
	}
	if unfinished.NextIntent <= finishedBefore {
		if err := c.skipSequences(ctx, catalogID, &request{StartIntent: finishedBefore + 1}); err != nil {
			return 0, err
		}
	}
	listed, err := sendRequest(ctx, c.log.Read, catalogID, readListedEntries, selector)
	if err != nil || len(listed.Listed) == 0 {
		return 0, err
	}
	// The target of a restore is also listed after that has finished, when each of its forks can be deleted.
	if unfinished, err = sendRequest(ctx, c.log.Read, catalogID, readIntents, selector); err != nil || len(unfinished.Intents) == 0 {
		return 0, err
	}
	return listed.NextIntent, nil
}

func (c *Client) skipSequences(ctx context.Context, catalogID statemachine.ShardID, arguments *request) error {
	_, err := sendRequest(ctx, c.log.Propose, catalogID, commandSkipIntents, arguments)
	return err
}

// isUndeleteCommand is true for the commands that purge the source of an undelete, or add its target.
func isUndeleteCommand(kind statemachine.Kind) bool {
	return kind == commandRestoreCollection || kind == commandRestoreDatabase || kind == commandImportBinEntry || kind == commandRestorePage
}

// checkHistory returns errcode.Fenced for the command of an undelete that was prepared before history. Its forks may
// lack the sources that the reconciliation recreates, and its purge would delete those.
func (r *request) checkHistory(kind statemachine.Kind, history statemachine.HistoryNumber) error {
	if isUndeleteCommand(kind) && r.History != nil && *r.History < history {
		return errcode.Errorf(errcode.Fenced, "the undelete has history=%d, expected %d", *r.History, history)
	}
	return nil
}

// findLastIncarnation returns the highest incarnation below tenant.MinRandomIncarnation that has any state here.
func (m *machine) findLastIncarnation() (last uint64) {
	incarnations := slices.AppendSeq(slices.Collect(maps.Keys(m.tenants)), maps.Keys(m.deletedTenants))
	incarnations = slices.AppendSeq(slices.AppendSeq(incarnations, maps.Keys(m.deletionEpochs)), maps.Keys(m.quotaCopies))
	for _, incarnation := range incarnations {
		if incarnation < tenant.MinRandomIncarnation {
			last = max(last, incarnation)
		}
	}
	return last
}

// skipLostIncarnations raises the system shard's version to the last incarnation of any catalog. Only a rollback leaves it lower.
func (c *Client) skipLostIncarnations(ctx context.Context, tenants *tenant.Client) error {
	incarnations, err := collectEach(listShardIDs(c.log.GetShardCount()), func(catalogID statemachine.ShardID) ([]uint64, error) {
		result, err := sendRequest(ctx, c.log.Read, catalogID, readIntents, &request{NeedsLastIncarnation: true})
		return []uint64{result.LastIncarnation}, err
	})
	if err != nil {
		return err
	}
	return tenants.RaiseVersion(ctx, slices.Max(incarnations))
}
