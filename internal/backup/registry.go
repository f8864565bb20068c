package backup

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Command kinds are stored: never renumber them.
const (
	commandBegin statemachine.Kind = iota + 1
	commandMark
	commandCommit
	commandDrop
	commandStartHistory

	readRegistry statemachine.Kind = 1
	// readRenewLease takes the ID of an entry. Earlier releases answer it like readRegistry.
	readRenewLease statemachine.Kind = 2
)

// The checkpoint has the one key registryKey. Its value is the format version and the registry as CBOR.
const (
	registryKey           = "r"
	registryFormatVersion = 1
	// maxRegistryEntries bounds the holds of a shard, which every released blob is compared with.
	maxRegistryEntries = 1024
	// reservedRegistryEntries are left by the schedule for exports and other backups.
	reservedRegistryEntries = 24
)

// registryEntry is a backup, or the temporary hold of an export or of the earlier histories.
type registryEntry struct {
	ID ID
	// ExpireTime is when the leader drops the entry. Until the commit it is the creator's deadline.
	ExpireTime  time.Time
	IsScheduled bool
	// Manifest is nil until the commit.
	Manifest *Manifest
}

type registry struct {
	// LastID is the highest ID that was issued.
	LastID  ID
	Entries []registryEntry
}

func (r *registry) findEntry(id ID) int {
	return slices.IndexFunc(r.Entries, func(entry registryEntry) bool { return entry.ID == id })
}

// isDropped is false for an ID that this copy of the registry has not issued.
func (r *registry) isDropped(id ID) bool { return id <= r.LastID && r.findEntry(id) < 0 }

// getNewest returns the newest complete backup, or nil.
func (r *registry) getNewest(mustBeScheduled bool) *Manifest {
	for _, entry := range slices.Backward(r.Entries) {
		if entry.Manifest != nil && (entry.IsScheduled || !mustBeScheduled) {
			return entry.Manifest
		}
	}
	return nil
}

type request struct {
	Entry registryEntry
	// BaseID is the backup whose checkpoints a committed backup may share, or 0.
	BaseID ID
}

type reply struct {
	Registry registry
	// Index is that of the command, and Time is the shard time of a read.
	Index statemachine.RaftIndex
	Time  statemachine.Time
	ID    ID
	// HasRollback is statemachine.LogStatus.HasRollback of a read.
	HasRollback bool `cbor:",omitempty"`
	// History is statemachine.LogStatus.History of a read.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// SilentIDs is leaseState.silentIDs at a read.
	SilentIDs []ID `cbor:",omitempty"`
}

type registryMachine struct {
	statemachine.Registry
	registry
	isDirty bool
	leases  *leaseState
}

func newRegistryMachine(leases *leaseState) *registryMachine {
	m := &registryMachine{leases: leases}
	m.addEntryCommand(commandBegin, version.Base, m.beginEntry)
	m.addEntryCommand(commandMark, version.Base, func(*request) error { return nil })
	m.addEntryCommand(commandCommit, version.Base, m.commitEntry)
	m.addEntryCommand(commandDrop, version.Base, m.dropEntry)
	m.addEntryCommand(commandStartHistory, version.Histories, m.startHistory)
	m.AddKeyType(registryKey[0], version.Base, m.writeRegistry, m.loadRegistry)
	return m
}

// addEntryCommand registers a command whose reply has its index, and the ID that apply leaves in the request.
func (m *registryMachine) addEntryCommand(kind statemachine.Kind, minVersion version.Version, apply func(*request) error) {
	applyRequest := func(arguments request, command *statemachine.Command) (reply, error) {
		if err := apply(&arguments); err != nil {
			return reply{}, err
		}
		m.isDirty = true
		return reply{ID: arguments.Entry.ID, Index: command.Location.Index}, nil
	}
	m.AddCommand(kind, minVersion, statemachine.HandleControl(applyRequest))
}

func (m *registryMachine) beginEntry(arguments *request) error {
	if len(m.Entries) >= maxRegistryEntries {
		return errcode.Errorf(errcode.Overloaded,
			"the cluster has the maximum of %d backups and exports; delete a backup first", maxRegistryEntries)
	}
	if arguments.Entry.IsScheduled {
		// This fences the backup of an earlier leader.
		m.Entries = slices.DeleteFunc(m.Entries, func(other registryEntry) bool {
			return other.IsScheduled && other.Manifest == nil
		})
	}
	m.LastID++
	arguments.Entry.ID = m.LastID
	m.Entries = append(m.Entries, arguments.Entry)
	return nil
}

func (m *registryMachine) commitEntry(arguments *request) error {
	index := m.findEntry(arguments.Entry.ID)
	if index < 0 || (arguments.BaseID != 0 && m.findEntry(arguments.BaseID) < 0) {
		return errcode.Errorf(errcode.Fenced,
			"backup_id=%d or its base_id=%d was dropped", arguments.Entry.ID, arguments.BaseID)
	}
	m.Entries[index] = arguments.Entry
	return nil
}

func (m *registryMachine) dropEntry(arguments *request) error {
	index := m.findEntry(arguments.Entry.ID)
	// A decision about an incomplete backup must not drop it after its commit.
	if index >= 0 && m.Entries[index].ExpireTime.Equal(arguments.Entry.ExpireTime) {
		m.Entries = slices.Delete(m.Entries, index, index+1)
	}
	return nil
}

// Read implements statemachine.Machine.
func (m *registryMachine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	if query.Kind == readRenewLease {
		var arguments request
		err := wire.Unmarshal(query.Body, &arguments)
		m.leases.renewedIDs.Store(arguments.Entry.ID, nil)
		return statemachine.Reply{Body: wire.Marshal(reply{})}, err
	}
	result := reply{Registry: m.registry, Time: query.Time, HasRollback: query.Log.HasRollback, History: query.Log.History}
	if silentIDs := m.leases.silentIDs.Load(); silentIDs != nil {
		result.SilentIDs = *silentIDs
	}
	return statemachine.Reply{Body: wire.Marshal(result)}, nil
}

// MarkAllKeysChanged implements statemachine.Machine.
func (m *registryMachine) MarkAllKeysChanged() { m.isDirty = true }

func (m *registryMachine) writeRegistry(writer statemachine.ChangeWriter) {
	if m.isDirty {
		writer.SetKey([]byte(registryKey), append([]byte{registryFormatVersion}, wire.Marshal(m.registry)...))
		m.isDirty = false
	}
}

func (m *registryMachine) loadRegistry(key, value []byte) error {
	reader := wire.NewReader(value)
	if err := version.CheckFormat("backup registry", reader.ReadUint8(), registryFormatVersion); err != nil {
		return err
	}
	if string(key) != registryKey || wire.Unmarshal(reader.PeekRemaining(), &m.registry) != nil {
		return errcode.Errorf(errcode.Corruption, "backup registry key=%x is malformed", key)
	}
	return nil
}

// FinishLoad implements statemachine.Machine. Every checkpoint has the key, as a rebuilt one does.
func (m *registryMachine) FinishLoad() error {
	m.isDirty = true
	return nil
}

// callRegistry sends a request through one of the methods of statemachine.Client.
func callRegistry(
	ctx context.Context, send func(context.Context, statemachine.Address, []byte) ([]byte, error), kind statemachine.Kind, arguments request,
) (result reply, err error) {
	address := statemachine.Address{Shard: statemachine.SystemShard, Service: statemachine.ServiceBackups, Kind: kind}
	body, err := send(ctx, address, wire.Marshal(arguments))
	if err == nil {
		err = wire.Unmarshal(body, &result)
	}
	return result, err
}
