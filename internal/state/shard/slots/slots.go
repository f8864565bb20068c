// Package slots holds the slots that a data shard owns, and the state of its moves.
//
// A move is a two-phase commit, whose coordinator is the source. Its leader, or a successor, takes these steps:
//
//  1. CommandFreezeSlots in the source. It then refuses the commands of the slots, and still answers their reads.
//  2. CommandInstallSlots in the target stores a copy, which no request sees.
//  3. CommandDecideMove in the source releases the slots, or aborts. This is the commit point.
//  4. CommandAssignSlots in the target activates the copy, or discards it.
//  5. CommandFinishMove in the source.
//
// Each step names the move's sequence, and is harmless when it is repeated or delayed. After a crash before step 3 the
// slots stay frozen, and after one before step 4 they have no owner, until the source's next leader continues.
//
// Invariant (I15): a shard accepts a slot's commands only between its activation and its freeze. Any other shard
// answers errcode.Moved, and never errcode.NotFound. See journal/decisions/slot-moves.md.
package slots

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// returnDelay outlasts every command that was admitted before a release. Its admission is void once another shard
	// has written to the slot.
	returnDelay = statemachine.Time(statemachine.RequestTimeout)
)

// storedState is the value of checkpoint.KeySlots. The key is absent while Table is nil.
type storedState struct {
	Table              slottable.Table
	FoundingShardCount int
	LastSequence       shardproto.MoveSequence `cbor:",omitempty"`
	Move               *shardproto.Move        `cbor:",omitempty"`
	// Releases includes those of the last returnDelay.
	Releases []timedRange `cbor:",omitempty"`
	// Copies and DecidedSequences are keyed by the source.
	Copies           map[statemachine.ShardID]*Copy                   `cbor:",omitempty"`
	DecidedSequences map[statemachine.ShardID]shardproto.MoveSequence `cbor:",omitempty"`
	// RemovalCount is shardproto.TargetStatus.RemovalCount.
	RemovalCount uint64 `cbor:",omitempty"`
	// UsageSequences is shardproto.SlotStatus.UsageSequences.
	UsageSequences map[statemachine.ShardID]shardproto.MoveSequence `cbor:",omitempty"`
}

type timedRange struct {
	Slots slottable.Range
	Time  statemachine.Time
}

// Copy is an installed transfer.
type Copy struct {
	Transfer *shardproto.Transfer
	// Tails locates the batches of Transfer in the target's log.
	Tails     statemachine.PayloadLocation
	TimeShift shardproto.TimeShift
}

// Table is the slot state of one shard. Before its first move a shard stores no table, and has its founding slots.
type Table struct {
	shardID statemachine.ShardID
	state   storedState
	// hostShardCount is 0 without a host. The shard then accepts every collection until it has a table.
	hostShardCount int
	isDirty        bool
	sample         atomic.Pointer[loadSample]
}

// NewTable returns the state of a shard that has taken part in no move.
func NewTable(shardID statemachine.ShardID) *Table { return &Table{shardID: shardID} }

// SetFoundingShardCount implements statemachine.ShardCountUser.
func (t *Table) SetFoundingShardCount(shardCount int) { t.hostShardCount = shardCount }

// GetOwnership returns the table and the frozen slots.
func (t *Table) GetOwnership() shardproto.Ownership {
	ownership := shardproto.Ownership{Table: t.state.Table}
	if move := t.state.Move; move != nil && move.Phase == shardproto.PhaseFrozen {
		ownership.Frozen = move.Run.GetRange()
	}
	return ownership
}

// GetStatus answers shardproto.ReadSlots.
func (t *Table) GetStatus(now statemachine.Time) shardproto.SlotStatus {
	sequences := map[statemachine.ShardID]shardproto.MoveSequence{}
	for source, installed := range t.state.Copies {
		sequences[source] = installed.Transfer.Sequence
	}
	status := shardproto.SlotStatus{Ownership: t.GetOwnership(), Move: t.state.Move, InstalledSequences: sequences}
	status.UsageSequences = t.state.UsageSequences
	return status
}

// GetMovePlan returns the replicated part of the plan.
func (t *Table) GetMovePlan() shardproto.MovePlan {
	state := &t.state
	return shardproto.MovePlan{
		Move: state.Move, LastSequence: state.LastSequence, FoundingShardCount: state.FoundingShardCount,
	}
}

// HasTable reports whether the shard has taken part in a move.
func (t *Table) HasTable() bool { return t.state.Table != nil }

// CheckOwned returns errcode.Moved unless the shard answers the reads of id.
func (t *Table) CheckOwned(id collection.ID) error {
	owner := t.shardID
	if t.HasTable() {
		owner = t.state.Table.FindOwner(id)
	} else if t.hostShardCount > 0 {
		owner = statemachine.ShardID(id.GetHashSlot(t.hostShardCount)) + 1
	}
	if owner != t.shardID {
		return shardproto.NewMovedError(t.shardID, id)
	}
	return nil
}

// IsFrozen reports whether a copy of the slot of id is on its way, so that its state must not change.
func (t *Table) IsFrozen(id collection.ID) bool {
	return t.state.Move != nil && t.GetOwnership().Frozen.ContainsSlot(t.state.Table.GetSlot(id))
}

// CheckWritable returns errcode.Moved unless the shard accepts the commands of id.
func (t *Table) CheckWritable(id collection.ID) error {
	if t.IsFrozen(id) {
		return shardproto.NewMovedError(t.shardID, id)
	}
	return t.CheckOwned(id)
}

// SelectTable returns the shard's table, or the founding one if it has none. It changes nothing.
func (t *Table) SelectTable(foundingShardCount int) (slottable.Table, error) {
	if foundingShardCount < 1 || foundingShardCount > int(statemachine.MaxShardID) ||
		t.HasTable() && foundingShardCount != t.state.FoundingShardCount {
		return nil, errcode.Errorf(errcode.InvalidArgument,
			"founding_shard_count=%d is not that of shard=%d", foundingShardCount, t.shardID)
	}
	if t.HasTable() {
		return t.state.Table, nil
	}
	return slottable.NewFoundingTable(foundingShardCount), nil
}

func (t *Table) storeTable(table slottable.Table, foundingShardCount int) {
	t.state.Table, t.state.FoundingShardCount, t.isDirty = table, foundingShardCount, true
}

// IsUnused reports whether the shard has neither a slot nor a copy.
func (t *Table) IsUnused() bool {
	if !t.HasTable() {
		return t.hostShardCount > 0 && int(t.shardID) > t.hostShardCount
	}
	return t.isUnusedIn(t.state.Table)
}

func (t *Table) isUnusedIn(table slottable.Table) bool {
	return len(t.state.Copies) == 0 && !slices.ContainsFunc(table, func(run slottable.Run) bool { return run.Owner == t.shardID })
}

// GetRemovalCount returns the number of successful calls of CountRemoval.
func (t *Table) GetRemovalCount() uint64 { return t.state.RemovalCount }

// CountRemoval returns errcode.Fenced unless the shard IsUnused. It makes InstallSlots refuse the copies that rely on
// the shard's present databases.
func (t *Table) CountRemoval(foundingShardCount int) error {
	table, err := t.SelectTable(foundingShardCount)
	if err != nil {
		return err
	}
	if !t.isUnusedIn(table) {
		return errcode.Errorf(errcode.Fenced, "shard=%d has slots or their copy, and keeps its databases", t.shardID)
	}
	t.state.RemovalCount++
	t.storeTable(table, foundingShardCount)
	return nil
}

// FreezeSlots is step 1.
func (t *Table) FreezeSlots(order shardproto.MoveOrder, history statemachine.HistoryNumber) (shardproto.Move, error) {
	table, err := t.SelectTable(order.FoundingShardCount)
	if err != nil {
		return shardproto.Move{}, err
	}
	firstNumber, ownedCount := uint64(history)*slottable.NumbersPerHistory, 0
	epoch := slottable.Epoch(firstNumber)
	for run := range table.IterateRuns(order.Slots) {
		if run.Owner == t.shardID {
			epoch, ownedCount = max(epoch, run.Epoch), ownedCount+run.GetRange().GetLength()
		}
	}
	if t.state.Move != nil || ownedCount == 0 || ownedCount != order.Slots.GetLength() ||
		order.Target == t.shardID || !slottable.IsDataShard(order.Target) {
		return shardproto.Move{}, errcode.Errorf(errcode.Fenced, "shard=%d cannot start the move %+v", t.shardID, order)
	}
	t.storeTable(table, order.FoundingShardCount)
	t.state.LastSequence = max(t.state.LastSequence, shardproto.MoveSequence(firstNumber)) + 1
	t.state.Move = &shardproto.Move{
		Sequence: t.state.LastSequence, Phase: shardproto.PhaseFrozen,
		Run: slottable.NewRun(order.Slots, order.Target, epoch+1),
	}
	return *t.state.Move, nil
}

// RequireMove returns errcode.Fenced unless sequence is the unfinished move.
func (t *Table) RequireMove(sequence shardproto.MoveSequence) (shardproto.Move, error) {
	if move := t.state.Move; move != nil && move.Sequence == sequence {
		return *move, nil
	}
	return shardproto.Move{}, errcode.Errorf(errcode.Fenced, "shard=%d has no move with sequence=%d", t.shardID, sequence)
}

// CheckInstallable returns errcode.Overloaded if the shard has released one of slots within returnDelay.
func (t *Table) CheckInstallable(slots slottable.Range, now statemachine.Time) error {
	for _, released := range t.state.Releases {
		if now-released.Time < returnDelay && released.Slots.IntersectRange(slots).GetLength() > 0 {
			return errcode.Errorf(errcode.Overloaded, "shard=%d has just released slots=%+v", t.shardID, released.Slots)
		}
	}
	return nil
}

// CheckForeign returns errcode.Fenced if the shard owns one of the slots of order, or has their copy.
func (t *Table) CheckForeign(order shardproto.MoveOrder) error {
	table, err := t.SelectTable(order.FoundingShardCount)
	runs := table.ListOwnedRuns(t.shardID)
	for _, installed := range t.state.Copies {
		runs = append(runs, installed.Transfer.Run)
	}
	if slices.ContainsFunc(runs, func(run slottable.Run) bool { return run.GetRange().IntersectRange(order.Slots).GetLength() > 0 }) {
		return errcode.Errorf(errcode.Fenced, "shard=%d has one of slots=%+v", t.shardID, order.Slots)
	}
	return err
}

// InstallSlots is step 2. tails locates the batches of transfer.
func (t *Table) InstallSlots(transfer *shardproto.Transfer, tails statemachine.PayloadLocation, now statemachine.Time) error {
	table, err := t.SelectTable(transfer.FoundingShardCount)
	if err = cmp.Or(err, t.CheckInstallable(transfer.Run.GetRange(), now)); err != nil {
		return err
	}
	if t.state.Copies[transfer.Source] != nil || transfer.Sequence <= t.state.DecidedSequences[transfer.Source] ||
		transfer.TargetRemovalCount != t.state.RemovalCount {
		return errcode.Errorf(errcode.Fenced,
			"shard=%d refuses the copy with sequence=%d of shard=%d", t.shardID, transfer.Sequence, transfer.Source)
	}
	if t.state.Copies == nil {
		t.state.Copies = map[statemachine.ShardID]*Copy{}
	}
	t.state.Copies[transfer.Source] = &Copy{Transfer: transfer, Tails: tails, TimeShift: shardproto.TimeShift(now - transfer.Time)}
	t.storeTable(table, transfer.FoundingShardCount)
	return nil
}

// DecideMove is step 3 for a move in shardproto.PhaseFrozen.
func (t *Table) DecideMove(isInstalled bool, now statemachine.Time) shardproto.Move {
	move := t.state.Move
	move.Phase, t.isDirty = shardproto.PhaseAborted, true
	if isInstalled {
		move.Phase = shardproto.PhaseReleased
		isExpired := func(released timedRange) bool { return now-released.Time >= returnDelay }
		t.state.Releases = append(slices.DeleteFunc(t.state.Releases, isExpired), timedRange{move.Run.GetRange(), now})
		t.state.Table = t.state.Table.ReplaceRuns([]slottable.Run{move.Run})
	}
	return *move
}

// AssignSlots is step 4. It returns the copies to import, and the runs that the shard has lost. Only after an accepted
// loss can it lose slots, or gain slots without a copy.
func (t *Table) AssignSlots(
	assignment *shardproto.Assignment, history statemachine.HistoryNumber, now statemachine.Time,
) (activated []*Copy, lost []slottable.Run, _ error) {
	table, err := t.SelectTable(assignment.FoundingShardCount)
	if err != nil {
		return nil, nil, err
	}
	newer := table.ListNewerRuns(assignment.Runs)
	merged := table.ReplaceRuns(newer)
	if err := merged.ValidateRuns(); err != nil {
		return nil, nil, err
	}
	for _, run := range newer {
		if table.FindRun(run.Start).Owner == t.shardID && run.Owner != t.shardID {
			lost = append(lost, run)
		}
		if t.GetOwnership().Frozen.IntersectRange(run.GetRange()).GetLength() > 0 {
			t.state.Move.Phase = shardproto.PhaseAborted
		}
	}
	for source, sequence := range assignment.DecidedSequences {
		t.recordDecision(source, sequence)
	}
	for _, source := range slices.Sorted(maps.Keys(t.state.Copies)) {
		installed := t.state.Copies[source]
		if slices.ContainsFunc(newer, installed.isActivatedBy) {
			activated = append(activated, installed)
			t.recordDecision(source, installed.Transfer.Sequence)
			merged = merged.MergeRuns([]slottable.Run{installed.Transfer.Run})
		}
		if installed.Transfer.Sequence <= t.state.DecidedSequences[source] {
			delete(t.state.Copies, source)
		}
	}
	t.storeTable(merged, assignment.FoundingShardCount)
	t.renewRuns(assignment.Renewals, history)
	return activated, lost, nil
}

// renewRuns gives the first epoch of history to the slots that the shard still owns with the epochs in runs.
func (t *Table) renewRuns(runs []slottable.Run, history statemachine.HistoryNumber) {
	for _, requested := range runs {
		for run := range t.state.Table.IterateRuns(requested.GetRange()) {
			if run.Owner == t.shardID && run.Epoch == requested.Epoch && t.state.Move == nil {
				run.Epoch = slottable.Epoch(history) * slottable.NumbersPerHistory
				t.state.Table = t.state.Table.MergeRuns([]slottable.Run{run})
			}
		}
	}
}

func (c *Copy) isActivatedBy(run slottable.Run) bool {
	moved := c.Transfer.Run
	return run.Owner == moved.Owner && run.Epoch == moved.Epoch &&
		run.GetRange().IntersectRange(moved.GetRange()).GetLength() > 0
}

func (t *Table) recordDecision(source statemachine.ShardID, sequence shardproto.MoveSequence) {
	if t.state.DecidedSequences == nil {
		t.state.DecidedSequences = map[statemachine.ShardID]shardproto.MoveSequence{}
	}
	t.state.DecidedSequences[source] = max(t.state.DecidedSequences[source], sequence)
}

// RecordUsageImport notes that the shard has added the counts of transfer.
func (t *Table) RecordUsageImport(transfer *shardproto.Transfer) {
	if t.state.UsageSequences == nil {
		t.state.UsageSequences = map[statemachine.ShardID]shardproto.MoveSequence{}
	}
	t.state.UsageSequences[transfer.Source], t.isDirty = transfer.Sequence, true
}

// HasLostDecision reports whether the shard has not decided its move with sequence, which a target has activated.
// It is false for a move from before history, which an earlier recovery has covered.
func (t *Table) HasLostDecision(sequence shardproto.MoveSequence, history statemachine.HistoryNumber) bool {
	isFrozen := t.state.Move != nil && t.state.Move.Sequence == sequence && t.state.Move.Phase == shardproto.PhaseFrozen
	return slottable.Epoch(sequence).GetHistory() >= history && (sequence > t.state.LastSequence || isFrozen)
}

// finishMove is step 5.
func (t *Table) finishMove(sequence shardproto.MoveSequence, _ statemachine.Time) (shardproto.Empty, error) {
	if move := t.state.Move; move != nil && move.Sequence == sequence && move.Phase != shardproto.PhaseFrozen {
		t.state.Move, t.isDirty = nil, true
	}
	return shardproto.Empty{}, nil
}

// FindOldestIndex returns the Raft index of the oldest copy with tails, and false if there is none.
func (t *Table) FindOldestIndex() (oldestIndex statemachine.RaftIndex, exists bool) {
	for _, installed := range t.state.Copies {
		if installed.Tails.Length > 0 && (!exists || installed.Tails.Index < oldestIndex) {
			oldestIndex, exists = installed.Tails.Index, true
		}
	}
	return oldestIndex, exists
}

// ResetState is for a restore, which returns all collections to their founding shards.
func (t *Table) ResetState() { t.state, t.isDirty = storedState{}, true }

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandFinishMove, version.SlotMoves, t.finishMove)
	dispatch.AddRead(table, shardproto.ReadSlotLoads, t.sampleLoads)
	table.AddLoader(checkpoint.KeySlots, version.SlotMoves, 0, func(_, value []byte) error {
		if err := wire.Unmarshal(value, &t.state); err != nil {
			return err
		}
		return t.state.Table.ValidateRuns()
	})
}

// MarkAllKeysChanged makes the next WriteChanges write the state.
func (t *Table) MarkAllKeysChanged() { t.isDirty = t.isDirty || t.HasTable() }

// WriteChanges writes the state if it has changed.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	switch {
	case !t.isDirty:
	case t.HasTable():
		writer.SetKey([]byte{checkpoint.KeySlots}, checkpoint.EncodeRecord(&t.state))
	default:
		writer.DeleteKey([]byte{checkpoint.KeySlots})
	}
	t.isDirty = false
}
