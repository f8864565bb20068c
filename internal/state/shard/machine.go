// Package shard is the collections service of a data shard: per-collection logs, manifests, compaction
// jobs, the deletion queue and admission control, and the typed Client for all of them.
//
// Invariants:
//
//  1. compactedOffset <= headOffset, both only grow, and the tail index covers the range between them.
//  2. Every manifest entry has the hash range of exactly one partition. The entries of a partition cover
//     [0, compactedOffset) without gap or overlap, indexed segments first.
//  3. A manifest changes only when a running job commits. The first commit or revocation ends a job.
//  4. A key enters the deletion queue only when no manifest or hold refers to it and its job has ended.
//  5. Config never decides replicated state. Planning and admission are reads on the leader; a command
//     carries the decision, and Apply validates it. The work queues are derived, so replicas may differ in them.
//  6. Only loading visits every collection.
package shard

import (
	"math/rand/v2"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// Command kinds are stored: never renumber them.
const (
	commandCreateCollection statemachine.Kind = iota + 1
	commandDeleteCollection
	commandDeleteDatabase
	commandAppend
	commandAcquireJob
	commandRenewJob
	commandCommitJob
	commandRevokeJob
	commandMaintain
	commandQueueOrphans
	commandNoOperation
	commandExecuteDeleteIntent
	commandRequestIndexing
	commandOpenHold
	commandSealHold
	commandReleaseHolds
	commandAppendChecked
	commandAppendChunk
	commandPrepareAppend
	// Admit turns these two into commandAppend and commandAppendChunk, so they are never logged.
	commandAppendConditional
	commandAppendConditionalChunk
	commandRequestPurge
	commandResetUsage
)

const (
	readTail statemachine.Kind = iota + 1
	readDescriptions
	readUsage
	readCollectionPage
	readDueClasses
	readPlan
	readJob
	readLogRanges
	readMaintenance
	readFeed
	readSegmentPage
	readHolds
	readDueClassesInScope
	readPurgeCandidates
	// readResetSupport does nothing. Release 52382ff requires its success before it proposes commandResetUsage.
	readResetSupport
	_ // reserved: release 52382ff sends it, and tolerates errcode.InvalidArgument
	_ // reserved likewise
	readStoredBytes
)

// NewService returns the collections service of one log node.
func NewService(config Config) statemachine.Service {
	config.applyDefaults()
	metrics := newMetrics(config.Registerer)
	return statemachine.Service{
		ID: statemachine.ServiceCollections,
		NewMachine: func(shardID statemachine.ShardID) statemachine.Machine {
			return newMachine(shardID, &config, metrics)
		},
		RunLeader: (&maintainer{config: &config, metrics: metrics}).runLeader,
	}
}

// machine implements statemachine.Machine, Retainer and Admitter. Its own methods are the commands and reads that
// span several of its parts: appends, jobs, maintenance and checkpoints.
type machine struct {
	*registry
	*jobTable
	*objectTable
	*uploadTable
	*workQueues
	*admitter

	shardID      statemachine.ShardID
	config       *Config
	changes      *changeSet
	history      compactedHistory
	splitBatches splitCache
	// instanceID is Tail.InstanceID.
	instanceID uint32
}

func newMachine(shardID statemachine.ShardID, config *Config, metrics *metrics) *machine {
	changes := &changeSet{}
	m := &machine{
		registry: newRegistry(changes), jobTable: &jobTable{nextEpoch: 1, jobs: map[collection.FencingEpoch]*jobState{}},
		uploadTable: &uploadTable{changes: changes}, shardID: shardID, config: config, changes: changes, instanceID: rand.Uint32() | 1,
	}
	m.objectTable = &objectTable{
		jobTable: m.jobTable, shardID: shardID, config: config, feed: &segmentFeed{changes: changes}, changes: changes,
		objects: map[collection.ObjectID]*objectState{}, heldObjects: map[collection.ObjectID]*objectState{},
		rewriteQueue: btree.NewG(btreeDegree, isRewrittenBefore),
	}
	m.workQueues = newWorkQueues(config, &m.collections)
	m.admitter = &admitter{
		registry: m.registry, config: config, metrics: metrics, writers: map[collection.ID]writerState{}, reservations: reservationTable{},
	}
	return m
}

// Apply implements statemachine.Machine.
func (m *machine) Apply(command *statemachine.Command) ([]byte, error) {
	if isAppend(command.Kind) {
		return m.applyAppend(command)
	}
	switch command.Kind {
	case commandCreateCollection:
		return applyControl(command, m.createCollection)
	case commandDeleteCollection:
		return applyControl(command, m.deleteCollection)
	case commandExecuteDeleteIntent:
		return applyControl(command, m.executeDeleteIntent)
	case commandPrepareAppend:
		return applyControl(command, m.prepareAppend)
	case commandRequestIndexing:
		return applyControl(command, m.requestIndexing)
	case commandRequestPurge:
		return applyControl(command, m.requestPurge)
	case commandResetUsage:
		return applyControl(command, m.resetUsage)
	case commandDeleteDatabase:
		return applyControl(command, m.deleteDatabase)
	case commandAcquireJob:
		return applyControl(command, m.acquireJob)
	case commandRenewJob:
		return applyControl(command, m.renewJob)
	case commandCommitJob:
		return applyControl(command, m.commitJob)
	case commandRevokeJob:
		return applyControl(command, m.revokeJob)
	case commandMaintain:
		return applyControl(command, m.applyMaintenance)
	case commandQueueOrphans:
		return applyControl(command, m.queueOrphans)
	case commandOpenHold:
		return applyControl(command, func(id HoldID, _ statemachine.Time) (statemachine.RaftIndex, error) {
			return m.openHold(id, command), nil
		})
	case commandSealHold:
		return applyControl(command, m.sealHold)
	case commandReleaseHolds:
		return applyControl(command, m.releaseHolds)
	case deletelock.CommandUnlock:
		return nil, m.applyUnlock(command)
	case deletelock.CommandLock:
		return nil, m.locks.ApplyCommand(command)
	case commandNoOperation:
		return nil, nil
	default:
		return nil, errcode.Errorf(errcode.InvalidArgument, "unknown collections command: kind=%d", command.Kind)
	}
}

// Read implements statemachine.Machine.
func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	switch query.Kind {
	case readTail:
		return m.readTail(query)
	case readLogRanges:
		return m.readLogRanges(query)
	case readDescriptions:
		return readControl(query, m.describeCollections)
	case readPurgeCandidates:
		return readControl(query, m.listPurgeCandidates)
	case readResetSupport:
		return statemachine.Reply{}, nil
	case readUsage:
		return readControl(query, m.getUsage)
	case readStoredBytes:
		return readControl(query, m.getStoredBytes)
	case readCollectionPage:
		return readControl(query, m.scanCollections)
	case readDueClasses:
		return readControl(query, func(held []HeldLog, query *statemachine.Query) (DueClasses, error) {
			return m.getDueClasses(JobScope{Held: held}, query)
		})
	case readDueClassesInScope:
		return readControl(query, m.getDueClasses)
	case readPlan:
		return readControl(query, m.planJob)
	case readJob:
		return readControl(query, m.getJob)
	case readFeed:
		return readControl(query, m.readFeed)
	case readSegmentPage:
		return readControl(query, m.readSegmentPage)
	case readMaintenance:
		return readControl(query, m.planMaintenance)
	case readHolds:
		return readControl(query, m.listHolds)
	case deletelock.ReadExpired:
		return m.locks.ReadExpiredLocks(query.Time), nil
	default:
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "unknown collections read: kind=%d", query.Kind)
	}
}

// empty is the request or result of an operation that has none.
type empty struct{}

func decodeRequest(body []byte, request any) error {
	if err := wire.Unmarshal(body, request); err != nil {
		return errcode.Errorf(errcode.InvalidArgument, "%v", err)
	}
	return nil
}

func applyControl[Request, Result any](
	command *statemachine.Command, apply func(Request, statemachine.Time) (Result, error),
) ([]byte, error) {
	var request Request
	if err := decodeRequest(command.Body, &request); err != nil {
		return nil, err
	}
	result, err := apply(request, command.Time)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(result), nil
}

func readControl[Request, Result any](
	query *statemachine.Query, read func(Request, *statemachine.Query) (Result, error),
) (statemachine.Reply, error) {
	var request Request
	if err := decodeRequest(query.Body, &request); err != nil {
		return statemachine.Reply{}, err
	}
	result, err := read(request, query)
	if err != nil {
		return statemachine.Reply{}, err
	}
	return statemachine.Reply{Body: wire.Marshal(result)}, nil
}
