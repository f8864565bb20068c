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
	_ // retired, and never logged
	_ // likewise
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
	_ // retired
	_ // retired
	_ // retired
	ReadStoredBytes
	ReadForkAdmission
)

// The commands of idempotency keys.
const (
	// CommandAppendKeyed is the body of another append, followed by AppendKeySuffix.
	CommandAppendKeyed statemachine.Kind = iota + 40
	_                                    // retired, and never logged
	CommandStoreKey
)

// CommandAppendIf is the body of another append, followed by AppendConditionSuffix.
const CommandAppendIf statemachine.Kind = 43

// CommandRequestTextIndex takes a collection.Reference, and makes compactors store its text index from then on.
const CommandRequestTextIndex statemachine.Kind = 60

// CommandRequestCaseFoldedText is CommandRequestTextIndex that also replaces the text indexes in lower case.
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
