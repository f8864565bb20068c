package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// The commands of a slot move. Package slots describes the protocol.
const (
	CommandFreezeSlots    statemachine.Kind = iota + 70 // MoveOrder -> Move
	CommandInstallSlots                                 // the reply to ReadSlotTransfer
	CommandDecideMove                                   // Decision -> Move
	CommandAssignSlots                                  // Assignment
	CommandFinishMove                                   // MoveSequence
	CommandMergeDatabases                               // DatabaseMarks
	CommandRetainGrants                                 // GrantUpdate
	CommandWithSlots                                    // WrappedRequest -> WrappedReply
	CommandRestoreGrants                                // BorrowedBlobs
	CommandMergeKeys                                    // KeyPage
)

// CommandRemoveDatabases takes the founding shard count. No deletion reaches a shard
// without slots, so this removes its names of databases and tenants. It has no effect on any other shard.
const CommandRemoveDatabases statemachine.Kind = 80

// The reads of a slot move.
const (
	ReadSlots          statemachine.Kind = iota + 70 // SlotPoll -> SlotStatus
	ReadMovePlan                                     // MovePlanRequest -> MovePlan
	ReadSlotTransfer                                 // TransferRequest -> EncodeTransfer and the tails
	ReadDatabaseMarks                                // DatabaseDigest -> DatabaseMarks
	ReadTargetStatus                                 // MoveOrder -> TargetStatus
	ReadBorrowedBlobs                                // the lender's ShardID -> BorrowedBlobs
	ReadWithSlots                                    // WrappedRequest -> WrappedReply
	ReadSlotLoads                                    // SampleRequest -> the share of the requests of each busy slot
	ReadKeyPage                                      // KeyPageRequest -> KeyPage
	ReadDatabaseDigest                               // Empty -> DatabaseDigest
)

// SampleRequest makes a leader count the requests of each slot for up to Duration.
type SampleRequest struct {
	Duration           time.Duration
	FoundingShardCount int
}

// MoveOrder asks a shard to pass slots to Target.
type MoveOrder struct {
	Slots              slottable.Range
	Target             statemachine.ShardID
	FoundingShardCount int
}

// MoveSequence identifies a move of one source. It is never reused.
type MoveSequence uint64

// MovePhase is the progress of a Move. The values are stored.
type MovePhase uint8

const (
	// PhaseFrozen refuses the commands of the slots, and answers their reads.
	PhaseFrozen MovePhase = iota + 1
	// PhaseReleased is committed. The target may not know that yet.
	PhaseReleased
	// PhaseAborted has resumed the slots. The target may still have their copy.
	PhaseAborted
)

// Move is the unfinished move of a source. It is stored.
type Move struct {
	Sequence MoveSequence
	// Run has the target as its owner, and the epoch that the slots get.
	Run   slottable.Run
	Phase MovePhase
}

// Decision ends PhaseFrozen. The first one for a move counts.
type Decision struct {
	Sequence MoveSequence
	// IsInstalled says that the target has the copy. Otherwise the move is aborted.
	IsInstalled bool
}

// Assignment tells a shard what others have decided.
type Assignment struct {
	// Runs are sorted, and each was released by its previous owner.
	Runs []slottable.Run `cbor:",omitempty"`
	// Renewals are slots of the shard that need an epoch above all of earlier histories.
	Renewals []slottable.Run `cbor:",omitempty"`
	// DecidedSequences says, by source, that no move up to that one is frozen. Runs has those that were released.
	DecidedSequences   map[statemachine.ShardID]MoveSequence `cbor:",omitempty"`
	FoundingShardCount int
	// UsageSequence is another shard's element of SlotStatus.UsageSequences for this one.
	UsageSequence MoveSequence `cbor:",omitempty"`
}

// Ownership is the state of a shard's slots at one point of its log.
type Ownership struct {
	// Table is nil until the shard has taken part in a move.
	Table  slottable.Table `cbor:",omitempty"`
	Frozen slottable.Range `cbor:",omitzero"`
}

// SlotPoll is the request of ReadSlots.
type SlotPoll struct {
	// Order, if not nil, replaces the order of the shard's leader. An order without slots cancels it.
	Order *MoveOrder `cbor:",omitempty"`
}

// SlotStatus is the result of ReadSlots.
type SlotStatus struct {
	Ownership
	Move *Move `cbor:",omitempty"`
	// InstalledSequences has the move of each source whose copy awaits an Assignment.
	InstalledSequences map[statemachine.ShardID]MoveSequence `cbor:",omitempty"`
	// History is the latest that the shard has started.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// NeedsReconciliation is true from an accepted loss until CommandFinishReconciliation.
	NeedsReconciliation bool `cbor:",omitempty"`
	// UsageSequences has each source's last move that has passed its Transfer.RecordsWritten to this shard.
	UsageSequences map[statemachine.ShardID]MoveSequence `cbor:",omitempty"`
}

// HasLostMove reports whether a move of an earlier history is not running in its source. s may be nil.
func (s *SlotStatus) HasLostMove(sequence MoveSequence) bool {
	return s != nil && slottable.Epoch(sequence).GetHistory() < s.History && (s.Move == nil || s.Move.Sequence != sequence)
}

// MovePlanRequest is the request of ReadMovePlan.
type MovePlanRequest struct {
	// MaxBytes limits the copy of a move. One slot may exceed it by its manifests, or by a tail that a flush does not shorten.
	MaxBytes int
}

// MovePlan is the next step of a shard's leader.
type MovePlan struct {
	// Move, if not nil, must be finished first.
	Move *Move `cbor:",omitempty"`
	// Next is the part of the order that one move can take now. HasOrder may be set without it.
	Next     *MoveOrder `cbor:",omitempty"`
	HasOrder bool       `cbor:",omitempty"`
	// ByteCount estimates the copy of Next.
	ByteCount int `cbor:",omitempty"`
	// Borrowers hold grants. LastSequence is for GrantUpdate.
	Borrowers          []statemachine.ShardID `cbor:",omitempty"`
	LastSequence       MoveSequence
	FoundingShardCount int
	// HasUnusedDatabases asks for CommandRemoveDatabases.
	HasUnusedDatabases bool `cbor:",omitempty"`
}

// BorrowedBlobs lists the blobs of Borrower that it has from one lender, or whose keys name that lender.
type BorrowedBlobs struct {
	Borrower statemachine.ShardID
	Blobs    []BorrowedBlob
	// History is the latest that the borrower knows.
	History statemachine.HistoryNumber `cbor:",omitempty"`
}

// BorrowedBlob is an element of BorrowedBlobs.
type BorrowedBlob struct {
	ID   collection.ObjectID
	Size uint64
}

// GrantUpdate ends the borrower's other grants, unless a move has started since LastSequence.
type GrantUpdate struct {
	BorrowedBlobs
	LastSequence MoveSequence
}

// WrappedRequest is a request whose sender must learn which slots it has reached.
type WrappedRequest struct {
	Kind statemachine.Kind
	Body []byte
}

// WrappedReply is the result of a WrappedRequest, and the shard's ownership at the same point of its log.
type WrappedReply struct {
	// HasTable is false if the shard has taken part in no move. It then omits OwnedRuns.
	HasTable  bool            `cbor:",omitempty"`
	OwnedRuns []slottable.Run `cbor:",omitempty"`
	Frozen    slottable.Range `cbor:",omitzero"`
	Body      []byte
}

// NewMovedError returns the error of a shard that does not accept a request for a collection now.
func NewMovedError(shardID statemachine.ShardID, id collection.ID) error {
	return errcode.Errorf(errcode.Moved, "the slot of collection_id=%s is moving or not in shard=%d", id, shardID)
}
