package shard

import (
	"cmp"
	"math"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/slots"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// This file has the commands and reads of a slot move that span several parts. Package slots describes the protocol.

func (m *Machine) registerMoveHandlers(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandFreezeSlots, version.SlotMoves, m.freezeSlots)
	dispatch.AddCommand(table, shardproto.CommandDecideMove, version.SlotMoves, m.decideMove)
	table.AddCommand(shardproto.CommandAssignSlots, version.SlotMoves, statemachine.HandleControl(m.assignSlots))
	dispatch.AddCommand(table, shardproto.CommandRetainGrants, version.SlotMoves, m.retainGrants)
	table.AddCommand(shardproto.CommandMergeKeys, version.SlotMoves, statemachine.HandleControl(m.mergeKeys))
	dispatch.AddCommand(table, shardproto.CommandRemoveDatabases, version.StateValidation, m.removeDatabases)
	table.AddCommand(shardproto.CommandInstallSlots, version.SlotMoves, m.installSlots)
	dispatch.AddRead(table, shardproto.ReadKeyPage, m.readKeyPage)
	dispatch.AddRead(table, shardproto.ReadSlots, m.readSlots)
	dispatch.AddRead(table, shardproto.ReadMovePlan, m.planMove)
	dispatch.AddRead(table, shardproto.ReadTargetStatus, m.readTargetStatus)
	table.AddRawRead(shardproto.ReadSlotTransfer, m.readTransfer)
}

func (m *Machine) readTargetStatus(order shardproto.MoveOrder, query *statemachine.Query) (shardproto.TargetStatus, error) {
	table, err := m.slots.SelectTable(order.FoundingShardCount)
	status := shardproto.TargetStatus{
		Version:      query.Version,
		RemovalCount: m.slots.GetRemovalCount(),
		Digest:       m.registry.ComputeDatabaseDigest(),
		KeyCursors:   m.writeKeys.ListCursors(func(id collection.ID) bool { return order.Slots.ContainsSlot(table.GetSlot(id)) }),
	}
	return status, cmp.Or(
		err, m.slots.CheckInstallable(order.Slots, query.Time), checkWALSpace(m.shardID, query.Log),
	)
}

// checkWALSpace leaves the end of the WAL budget to the writes of users.
func checkWALSpace(shardID statemachine.ShardID, log statemachine.LogStatus) error {
	if log.DiskUsage >= statemachine.SharedDiskUsage {
		return errcode.Errorf(errcode.Overloaded, "shard=%d has wal_usage=%.2f, and receives no slots", shardID, log.DiskUsage)
	}
	return nil
}

func (m *Machine) freezeSlots(order shardproto.MoveOrder, _ statemachine.Time) (shardproto.Move, error) {
	return m.slots.FreezeSlots(order, m.blobs.GetHistory())
}

// readTransfer replies with the body of shardproto.CommandInstallSlots.
func (m *Machine) readTransfer(query *statemachine.Query) (statemachine.Reply, error) {
	var request shardproto.TransferRequest
	if err := shardproto.DecodeRequest(query.Body, &request); err != nil {
		return statemachine.Reply{}, err
	}
	move, err := m.slots.RequireMove(request.Sequence)
	if err == nil && move.Phase != shardproto.PhaseFrozen {
		err = errcode.Errorf(errcode.Fenced, "the move with sequence=%d of shard=%d is decided", move.Sequence, m.shardID)
	}
	// A target below the source's version would drop the newer fields of the transfer.
	if err = cmp.Or(err, version.CheckActive(request.Target.Version, query.Version, "the target of a slot move")); err != nil {
		return statemachine.Reply{}, err
	}
	foundingShardCount := m.slots.GetMovePlan().FoundingShardCount
	flushedCounts := m.selectFlushedBatches(move.Run.GetRange(), collection.CountHashSlots(foundingShardCount), request.MaxFlushedBytes, query)
	transfer, batches := m.exportSlots(move.Run, foundingShardCount, query.Time, flushedCounts)
	transfer.Sequence, transfer.History = move.Sequence, m.blobs.GetHistory()
	transfer.Databases = m.registry.ExportDatabaseMarks(&request.Target.Digest, query.Time)
	transfer.TargetRemovalCount = request.Target.RemovalCount
	for _, id := range transfer.ListCollectionIDs() {
		m.writeKeys.ExportKeys(&transfer.Keys, id, request.Target.KeyCursors, math.MaxInt, query.Time)
	}
	if m.isBeingEmptied() {
		transfer.RecordsWritten, transfer.IncarnationCounts = m.registry.ExportRecordsWritten()
	}
	uploads := m.uploads.GetSnapshot()
	complete := func(_ []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		if err := transfer.PackManifests(); err != nil {
			return nil, err
		}
		return appendPayloads(shardproto.EncodeTransfer(transfer), batches, uploads.WrapReader(payloads))
	}
	return statemachine.Reply{Complete: complete, PayloadBytes: targetMoveBytes}, nil
}

// isBeingEmptied reports whether a frozen move has the last slots of the shard. No usage is read from a shard without
// slots.
func (m *Machine) isBeingEmptied() bool {
	ownership := m.slots.GetOwnership()
	return ownership.Frozen.GetLength() > 0 && ownership.Table.CountSlotsByOwner()[m.shardID] == ownership.Frozen.GetLength()
}

func newSlotFilter(run slottable.Run, slotCount int) func(collection.ID) bool {
	return func(id collection.ID) bool { return run.GetRange().ContainsSlot(id.GetHashSlot(slotCount)) }
}

// exportSlots returns the state that belongs to the slots of run, and their batches. flushedCounts is a result of
// selectFlushedBatches, or nil.
func (m *Machine) exportSlots(
	run slottable.Run, foundingShardCount int, now statemachine.Time, flushedCounts map[collection.ID]int,
) (_ *shardproto.Transfer, batches []registry.Batch) {
	transfer := &shardproto.Transfer{Source: m.shardID, Run: run, FoundingShardCount: foundingShardCount, Time: now}
	slotCount, isListed := collection.CountHashSlots(foundingShardCount), map[collection.ObjectID]bool{}
	for _, c := range m.registry.ListCollectionsInSlots(run.GetRange(), slotCount) {
		if !c.IsVisible() {
			continue
		}
		moved, tail := c.ExportState(flushedCounts[c.ID])
		moved.ChangeFeed, moved.Origin = m.changeFeeds.ExportFeed(c.ID), m.registry.GetOrigin(c.ID)
		transfer.Collections, batches = append(transfer.Collections, moved), append(batches, tail...)
		for _, entry := range c.GetEntries() {
			if !isListed[entry.Object] {
				isListed[entry.Object], transfer.Blobs = true, append(transfer.Blobs, m.blobs.ExportBlob(entry.Object))
			}
		}
	}
	m.registry.ExportDeletions(transfer, newSlotFilter(run, slotCount))
	return transfer, batches
}

func (m *Machine) installSlots(command *statemachine.Command) ([]byte, error) {
	transfer, tailPosition, err := shardproto.DecodeTransfer(command.Body)
	if err != nil {
		return nil, err
	}
	// The import follows the commit point, so this is the last step that can refuse the copy.
	if err := m.validateTransfer(transfer, getRules(command)); err != nil {
		return nil, err
	}
	tails := command.Location
	tails.Position, tails.Length = tails.Position+uint32(tailPosition), uint32(len(command.Body)-tailPosition)
	return nil, m.slots.InstallSlots(transfer, tails, command.Time)
}

func (m *Machine) decideMove(decision shardproto.Decision, now statemachine.Time) (shardproto.Move, error) {
	move, err := m.slots.RequireMove(decision.Sequence)
	if err != nil || move.Phase != shardproto.PhaseFrozen {
		return move, err
	}
	if decision.IsInstalled {
		if m.isBeingEmptied() {
			m.registry.RetainUsage(nil)
		}
		m.releaseSlots(move.Run, m.slots.GetMovePlan().FoundingShardCount, now)
	}
	return m.slots.DecideMove(decision.IsInstalled, now), nil
}

// releaseSlots removes the state of the slots of run, and grants their blobs to its owner.
func (m *Machine) releaseSlots(run slottable.Run, foundingShardCount int, now statemachine.Time) {
	slotCount := collection.CountHashSlots(foundingShardCount)
	isMoved := newSlotFilter(run, slotCount)
	m.registry.RemoveDeletions(isMoved)
	for _, c := range m.registry.ListCollectionsInSlots(run.GetRange(), slotCount) {
		for _, entry := range c.GetEntries() {
			m.blobs.GrantBlob(entry.Object, run.Owner)
		}
		// The feed omits the removal, because the disk caches of a large collection still need its segments.
		m.replaceReferences(c, c.GetEntries(), nil, now)
		id := c.ID
		m.removeCollection(c, now)
		m.writeKeys.UpdateTenant(id)
	}
	for _, epoch := range m.jobs.CancelTasks(isMoved) {
		_, _ = m.revokeJob(epoch, now) // It cannot fail.
	}
}

func (m *Machine) assignSlots(assignment shardproto.Assignment, command *statemachine.Command) (shardproto.Empty, error) {
	now, wasEmptying := command.Time, m.isBeingEmptied()
	hasPassedUsage := m.slots.HasLostDecision(assignment.UsageSequence, m.blobs.GetHistory())
	previous, _ := m.slots.SelectTable(assignment.FoundingShardCount) // AssignSlots returns the same error.
	activated, lost, err := m.slots.AssignSlots(&assignment, m.blobs.GetHistory(), now)
	if err != nil {
		return shardproto.Empty{}, err
	}
	keptSlotCount := previous.CountSlotsByOwner()[m.shardID]
	for _, run := range lost {
		m.releaseSlots(run, assignment.FoundingShardCount, now)
		keptSlotCount -= run.GetRange().GetLength()
	}
	if getRules(command).movesUsageExactly() {
		// The move of its last slots has passed the counts of a shard, also if a loss has made it forget that move.
		if keptSlotCount == 0 || hasPassedUsage {
			m.registry.RetainUsage(nil)
		}
		// The copy of a frozen move has the counts exactly if decideMove removes them.
		if m.slots.GetOwnership().Frozen.GetLength() > 0 && m.isBeingEmptied() != wasEmptying {
			m.slots.DecideMove(false, now)
		}
	}
	for _, installed := range activated {
		m.importSlots(installed, now, getRules(command))
	}
	return shardproto.Empty{}, nil
}

func (m *Machine) importSlots(installed *slots.Copy, now statemachine.Time, rules applyRules) {
	transfer, tails, shift := installed.Transfer, installed.Tails, installed.TimeShift
	// Such a copy needs the changes that startHistory has made to the other collections.
	precedesHistory := rules.renewsKeyGenerations() && transfer.History < m.blobs.GetHistory()
	// After an accepted loss the shard can have an earlier state of these slots.
	m.releaseSlots(slottable.NewRun(transfer.Run.GetRange(), transfer.Source, 0), transfer.FoundingShardCount, now)
	m.registry.ImportDatabaseMarks(&transfer.Databases, shift)
	m.blobs.ImportBlobs(transfer, shift, now, func() {
		_ = transfer.VisitManifests(func(moved *shardproto.MovedCollection, encoded []byte) error { // They were validated.
			entries, _ := manifest.DecodeEntries(encoded)
			for position := range entries {
				entries[position].WriteTime = shift.ConvertTime(entries[position].WriteTime)
				if entries[position].HasFeedTombstones() {
					entries[position].TombstoneTime = shift.ConvertTime(entries[position].TombstoneTime)
				}
			}
			c := m.registry.ImportCollection(moved, &tails, shift)
			m.replaceEntries(c, nil, entries, now)
			m.queues.UpdateQueues(c, entries)
			m.expiries.AddCollection(c)
			if !precedesHistory {
				m.changeFeeds.ImportFeed(c.ID, moved.ChangeFeed, shift)
			}
			return nil
		})
	})
	m.registry.ImportDeletions(transfer, shift)
	if m.registry.ImportRecordsWritten(transfer.RecordsWritten); len(transfer.RecordsWritten) > 0 && rules.movesUsageExactly() {
		m.registry.ImportIncarnationCounts(transfer.IncarnationCounts)
		m.slots.RecordUsageImport(transfer)
	}
	m.writeKeys.ImportKeys(&transfer.Keys, transfer.ListCollectionIDs(), shift, rules.renewsKeyGenerations())
	if precedesHistory {
		m.writeKeys.RenewGenerations(transfer.ListCollectionIDs(), m.shardID, m.blobs.GetHistory())
	}
}

func (m *Machine) hasUnusedDatabases() bool {
	return m.slots.IsUnused() && m.registry.HasOnlyEmptyTenants()
}

func (m *Machine) removeDatabases(foundingShardCount int, _ statemachine.Time) (shardproto.Empty, error) {
	err := m.slots.CountRemoval(foundingShardCount)
	if err == nil {
		m.registry.RemoveEmptyTenants()
	}
	return shardproto.Empty{}, err
}

// retainGrants ignores a list that the borrower may have made before it activated a later move, or after a loss
// that this shard has not repaired yet.
func (m *Machine) retainGrants(update shardproto.GrantUpdate, now statemachine.Time) (shardproto.Empty, error) {
	if plan := m.slots.GetMovePlan(); plan.Move == nil && plan.LastSequence == update.LastSequence &&
		update.History <= m.blobs.GetHistory() {
		m.blobs.EndGrants(&update, now)
	}
	return shardproto.Empty{}, nil
}

// admitGrantUpdate keeps an update that ends no grant out of the log.
func (m *Machine) admitGrantUpdate(command *statemachine.Command) error {
	var update shardproto.GrantUpdate
	err := shardproto.DecodeRequest(command.Body, &update)
	if err == nil && len(m.blobs.ListEndedGrants(&update)) == 0 {
		return errcode.Errorf(errcode.AlreadyExists, "shard=%d needs all its grants of shard=%d", update.Borrower, m.shardID)
	}
	return err
}
