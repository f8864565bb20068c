package lognode

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// The first byte of a checkpoint key is a statemachine.ServiceID, followed by that machine's key, or one of these.
const (
	// keyPrefixHeader is the whole key of the shardHeader, whose version also covers the deduplication table.
	keyPrefixHeader = 0
	// keyPrefixDeduplication precedes the keys of the deduplicationTable.
	keyPrefixDeduplication = 0xff
)

// replica is the state of one shard on this node. It implements multiraft.Application.
type replica struct {
	node   *Node
	handle *multiraft.Replica
	// machines is indexed by ServiceID, and has nil for a service that the shard does not host.
	machines []statemachine.Machine
	// versions is the machine of statemachine.ServiceVersion.
	versions *statemachine.VersionMachine
	// lostVersion is a version.Version that restoreLostVersions must activate, or 0.
	lostVersion atomic.Uint32
	// restoreID is the value of RestoreIDKey. It never changes after the load.
	restoreID uint64
	// leadership is nil unless this replica leads.
	leadership atomic.Pointer[leadership]
	// floorRaise is nil unless this replica leads below version.Floor. Only the Raft loop uses the field.
	floorRaise *floorRaise
	// command and applied are buffers of Apply.
	command statemachine.Command
	applied []appliedCommand

	stateMutex sync.RWMutex // guards the machines and the fields below; precedes leadership.mutex
	header     shardHeader
	results    *deduplicationTable
	// lastTerm and lastIndex belong to the last entry that was applied since the start.
	lastTerm  uint64
	lastIndex statemachine.RaftIndex
	// onInvariantViolation is that of Config.
	onInvariantViolation func(error)
}

type appliedCommand struct {
	id     logproto.RequestID
	result result
}

func newReplica(node *Node, handle *multiraft.Replica) *replica {
	created := &replica{node: node, handle: handle, results: newDeduplicationTable(), onInvariantViolation: node.config.OnInvariantViolation}
	created.versions = statemachine.NewVersionMachine(node.config.Build.BinaryVersion)
	created.machines = []statemachine.Machine{statemachine.ServiceVersion: created.versions}
	for _, service := range created.listServices() {
		for len(created.machines) <= int(service.ID) {
			created.machines = append(created.machines, nil)
		}
		created.machines[service.ID] = service.NewMachine(handle.GetGroup())
		if user, usesKeyStore := created.machines[service.ID].(statemachine.KeyStoreUser); usesKeyStore {
			user.SetKeyStore(serviceKeyStore{handle.GetKeyStore(), service.ID})
		}
	}
	return created
}

func (r *replica) listServices() []statemachine.Service {
	var services []statemachine.Service
	for _, service := range r.node.config.Services {
		if service.IsSystem == (r.handle.GetGroup() == statemachine.SystemShard) {
			services = append(services, service)
		}
	}
	return services
}

func (r *replica) getMachine(service statemachine.ServiceID) statemachine.Machine {
	if int(service) >= len(r.machines) {
		return nil
	}
	return r.machines[service]
}

func (r *replica) Start() { r.node.setReplica(r.handle.GetGroup(), r) }

func (r *replica) Stop() {
	r.SetLeadership(multiraft.Leadership{})
	r.node.setReplica(r.handle.GetGroup(), nil)
}

func (r *replica) SetLeadership(state multiraft.Leadership) {
	current := r.leadership.Load()
	if current != nil && state.IsLeader && state.Term == current.term {
		return
	}
	if current != nil {
		r.leadership.Store(nil)
		current.endLeadership()
	}
	r.stopFloorRaise()
	if state.IsLeader && r.versions.GetVersion() < version.Floor {
		r.startFloorRaise(state.Term)
	} else if state.IsLeader {
		r.startServing(state.Term)
	}
}

func (r *replica) startServing(term uint64) {
	r.resetLeaderTimes()
	r.leadership.Store(startLeadership(r, term, r.header.time))
	r.node.requestReport()
}

func (r *replica) resetLeaderTimes() {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for _, machine := range r.machines {
		if keeper, keepsTimes := machine.(statemachine.LeaderTimeKeeper); keepsTimes {
			keeper.ResetLeaderTimes()
		}
	}
}

func (r *replica) BuildProposal(term uint64, _ statemachine.RaftIndex) []byte {
	if leadership := r.leadership.Load(); leadership != nil && leadership.term == term {
		return leadership.buildEntry()
	}
	return r.buildFloorEntry(term)
}

// Apply stops the node at an entry that it cannot execute, because skipping it would make the replicas diverge.
func (r *replica) Apply(entry multiraft.Entry) {
	if len(entry.Data) == 0 {
		// The first entry of a term gives a receipt to the repeated commands of earlier terms.
		r.stateMutex.Lock()
		r.lastTerm, r.lastIndex = entry.Term, entry.Index
		r.stateMutex.Unlock()
		return
	}
	r.stateMutex.Lock()
	err := r.applyEntryLocked(entry)
	r.lastTerm, r.lastIndex = entry.Term, entry.Index
	r.stateMutex.Unlock()
	if errcode.GetCode(err) == errcode.NewerFormat {
		r.handle.AbortApply(fmt.Errorf("apply index=%d of shard=%d: %w", entry.Index, r.handle.GetGroup(), err))
	}
	if err != nil {
		panic(fmt.Sprintf("apply index=%d of shard=%d: %v", entry.Index, r.handle.GetGroup(), err))
	}
	if leadership := r.leadership.Load(); leadership != nil {
		leadership.completeProposals(r.applied, r.getReceiptLocked(leadership))
	}
	r.finishFloorRaise()
	clear(r.applied)
	r.applied, r.command = r.applied[:0], statemachine.Command{}
}

// getReceiptLocked returns a receipt that covers all applied commands, or zero if the last one has another term than
// leadership. The Raft loop needs no lock for it.
func (r *replica) getReceiptLocked(leadership *leadership) logproto.Receipt {
	if r.lastTerm != leadership.term {
		return logproto.Receipt{}
	}
	return leadership.createReceipt(r.lastIndex)
}

func (r *replica) applyEntryLocked(entry multiraft.Entry) error {
	reader := wire.NewReader(entry.Data)
	header, err := readShardHeader(&reader)
	if err != nil {
		return err
	}
	r.advanceHeaderLocked(header)
	for reader.Len() > 0 {
		logged := readLoggedCommand(&reader)
		if err := reader.Err(); err != nil {
			return err
		}
		machine := r.getMachine(logged.service)
		if machine == nil {
			return errcode.Errorf(errcode.NewerFormat, "service=%d is unknown; use a newer release", logged.service)
		}
		recorded, isDuplicate := r.results.findResult(logged.bucket, logged.id)
		switch {
		case isDuplicate:
		case logged.bucket < r.results.firstLiveBucket:
			recorded.status = logproto.StatusStaleEnvelope
		default:
			r.command = statemachine.Command{Kind: logged.kind, Body: logged.body, Time: r.header.time, Location: statemachine.PayloadLocation{
				Index: entry.Index, Position: uint32(len(entry.Data) - reader.Len() - len(logged.body)), Length: uint32(len(logged.body)),
			}}
			payload, err := r.applyCommandLocked(machine)
			r.checkInvariantsLocked(machine, logged.service)
			if errcode.GetCode(err) == errcode.NewerFormat {
				return fmt.Errorf("service=%d: %w", logged.service, err)
			}
			recorded = r.results.recordResult(logged.bucket, logged.id, payload, err)
		}
		r.applied = append(r.applied, appliedCommand{id: logged.id, result: recorded})
	}
	return nil
}

// applyCommandLocked passes r.command to machine, unless it is unknown or above the shard's version (I14).
func (r *replica) applyCommandLocked(machine statemachine.Machine) ([]byte, error) {
	r.command.Version = r.versions.GetVersion()
	err := statemachine.CheckCommand(machine, r.command.Kind, r.command.Version)
	switch {
	case err == nil:
		return machine.Apply(&r.command)
	case r.command.Version == version.Base && errcode.GetCode(err) == errcode.NewerFormat:
		// A leader of release 52382ff logs any kind, and no replica of any release applies it at this version.
		return nil, errcode.Errorf(errcode.InvalidArgument, "%v", err)
	}
	return nil, err
}

func (r *replica) advanceHeaderLocked(header shardHeader) {
	r.header.time = max(r.header.time, header.time)
	r.results.expireBuckets(r.header.time)
	if r.header.shardCount == 0 {
		r.header.shardCount = header.shardCount
		for _, machine := range r.machines {
			if user, usesShardCount := machine.(statemachine.ShardCountUser); usesShardCount {
				user.SetFoundingShardCount(header.shardCount)
			}
		}
		// A mismatch is reported through Node.Failed. The entry itself is valid.
		_ = r.node.recordShardCount(header.shardCount)
	}
}

// prefixWriter prepends one byte to each key.
type prefixWriter struct {
	writer statemachine.ChangeWriter
	key    []byte
}

func (w *prefixWriter) SetKey(key, value []byte) {
	w.key = append(w.key[:1], key...)
	w.writer.SetKey(w.key, value)
}

func (w *prefixWriter) DeleteKey(key []byte) {
	w.key = append(w.key[:1], key...)
	w.writer.DeleteKey(w.key)
}

func (r *replica) WriteChanges(writer statemachine.ChangeWriter) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	writer.SetKey([]byte{keyPrefixHeader}, appendShardHeader(nil, r.header))
	if r.restoreID != 0 {
		writer.SetKey([]byte(RestoreIDKey), wire.AppendUint64(nil, r.restoreID))
	}
	r.results.writeChanges(&prefixWriter{writer: writer, key: []byte{keyPrefixDeduplication}})
	for service, machine := range r.machines {
		prefix := byte(service)
		if statemachine.ServiceID(service) == statemachine.ServiceVersion {
			prefix = VersionKey[0]
		}
		if machine != nil {
			statemachine.WriteCheckedChanges(machine, r.versions.GetVersion(), &prefixWriter{writer: writer, key: []byte{prefix}})
		}
	}
}

func (r *replica) GetRetainedIndex() (statemachine.RaftIndex, bool) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	var oldestIndex statemachine.RaftIndex
	isAnyRetained := false
	for _, machine := range r.machines {
		if retainer, isRetainer := machine.(statemachine.Retainer); isRetainer {
			if index, isRetained := retainer.GetRetainedIndex(); isRetained && (!isAnyRetained || index < oldestIndex) {
				oldestIndex, isAnyRetained = index, true
			}
		}
	}
	return oldestIndex, isAnyRetained
}

func (r *replica) LoadKey(key, value []byte) error {
	switch {
	case len(key) == 1 && key[0] == keyPrefixHeader:
		reader := wire.NewReader(value)
		header, err := readShardHeader(&reader)
		if err == nil {
			r.advanceHeaderLocked(header)
		}
		return err
	case string(key) == VersionKey:
		return r.versions.LoadKey(key[1:], value)
	case string(key) == RestoreIDKey:
		reader := wire.NewReader(value)
		r.restoreID = reader.ReadUint64()
		return reader.Err()
	case len(key) > 0 && key[0] == keyPrefixDeduplication:
		return r.results.loadChunk(key[1:], value)
	case len(key) > 0 && r.getMachine(statemachine.ServiceID(key[0])) != nil:
		return r.machines[key[0]].LoadKey(key[1:], value)
	}
	return errcode.Errorf(errcode.NewerFormat, "checkpoint %s of shard=%d has no known service; use a newer release",
		statemachine.DescribeKey(key), r.handle.GetGroup())
}

func (r *replica) FinishLoad() error {
	for service, machine := range r.machines {
		if machine == nil {
			continue
		}
		if err := machine.FinishLoad(); err != nil {
			return fmt.Errorf("load service=%d of shard=%d: %w", service, r.handle.GetGroup(), err)
		}
	}
	return nil
}
