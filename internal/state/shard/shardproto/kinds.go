// Package shardproto defines the commands, reads and messages between package shardclient and the collections
// service.
package shardproto

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func GetAddress(shardID statemachine.ShardID, kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: shardID, Service: statemachine.ServiceCollections, Kind: kind}
}

// CallControl sends a control message through one of the methods of statemachine.Client.
func CallControl[Result any](
	ctx context.Context, send func(context.Context, statemachine.Address, []byte) ([]byte, error),
	shardID statemachine.ShardID, kind statemachine.Kind, request any,
) (result Result, err error) {
	reply, err := send(ctx, GetAddress(shardID, kind), wire.Marshal(request))
	if err == nil {
		err = wire.Unmarshal(reply, &result)
	}
	return result, err
}

// Command kinds are stored: never renumber them.
const (
	CommandCreateCollection statemachine.Kind = iota + 1
	CommandDeleteCollection
	CommandDeleteDatabase
	CommandAppend
	CommandAcquireJob
	CommandRenewJob
	CommandCommitJob
	CommandRevokeJob
	CommandMaintain
	CommandQueueOrphans
	CommandNoOperation
	CommandExecuteDeleteIntent
	CommandRequestIndexing
	CommandOpenHold
	CommandSealHold
	CommandReleaseHolds
	CommandAppendChecked
	CommandAppendChunk
	CommandPrepareAppend
	// Admit turns these two into CommandAppend and CommandAppendChunk, so they are never logged.
	CommandAppendAtHead
	CommandAppendChunkAtHead
	CommandRequestPurge
	CommandResetUsage
	CommandForkCollections
	CommandHideCollection
	CommandHideDatabase
)

const (
	ReadTail statemachine.Kind = iota + 1
	ReadDescriptions
	ReadUsage
	ReadCollectionPage
	ReadDueClasses
	ReadPlan
	ReadJob
	ReadLogRanges
	ReadMaintenance
	ReadFeed
	ReadSegmentPage
	ReadHolds
	ReadDueClassesInScope
	ReadPurgeCandidates
	// ReadResetSupport does nothing. Release 52382ff requires its success before it proposes CommandResetUsage.
	ReadResetSupport
	_ // reserved: release 52382ff sends it, and tolerates errcode.InvalidArgument
	_ // reserved likewise
	ReadStoredBytes
	ReadForkAdmission
)

// The commands of idempotency keys.
const (
	// CommandAppendKeyed is the body of another append, followed by AppendKeySuffix.
	CommandAppendKeyed statemachine.Kind = iota + 40
	// CommandAppendKeyedAtHead also ends with an AppendCondition. Admit turns it into CommandAppendKeyed.
	CommandAppendKeyedAtHead
	CommandStoreKey
)

// CommandAppendIf is the body of another append, followed by AppendConditionSuffix.
const CommandAppendIf statemachine.Kind = 43

// CommandRequestTextIndex takes a collection.Reference, and makes compactors store its text index from then on.
const CommandRequestTextIndex statemachine.Kind = 60

// CommandRequestCaseFoldedText is CommandRequestTextIndex that also replaces the text indexes from before version.StateValidation.
const CommandRequestCaseFoldedText statemachine.Kind = 61

// ReadKeyStatus looks up an idempotency key.
const ReadKeyStatus statemachine.Kind = 40

// Empty is the request or result of an operation that has none.
type Empty struct{}

func DecodeRequest(body []byte, request any) error {
	if err := wire.Unmarshal(body, request); err != nil {
		return errcode.Errorf(errcode.InvalidArgument, "%v", err)
	}
	return nil
}

func IsAppend(kind statemachine.Kind) bool {
	return kind == CommandAppend || kind == CommandAppendChecked || kind == CommandAppendChunk || kind == CommandAppendKeyed
}
