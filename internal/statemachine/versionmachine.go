package statemachine

import (
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Bodies and results are encoded by wire.Marshal.
const (
	CommandRaiseVersion Kind = 1 // version.Version -> version.Version
	readVersion         Kind = 1 // nothing -> version.Version
)

// VersionKey is the only key of a VersionMachine. It is absent at version.Base.
const VersionKey = "version"

// VersionMachine is the Machine of ServiceVersion, which every host adds to every shard. It holds the shard's version.
// An entry of the shard's own log raises it, so all replicas change their behavior at one index, also in a replay.
type VersionMachine struct {
	Registry
	active        atomic.Uint32
	binaryVersion version.Version
	isDirty       bool
}

// NewVersionMachine returns a machine at version.Base, which returns errcode.NewerFormat above binaryVersion.
func NewVersionMachine(binaryVersion version.Version) *VersionMachine {
	m := &VersionMachine{binaryVersion: binaryVersion}
	m.AddCommand(CommandRaiseVersion, version.Base, HandleControl(m.raiseVersion))
	m.AddKeyType(VersionKey[0], version.Base, m.writeVersion, m.loadVersion)
	return m
}

// GetVersion returns the shard's version. It needs no lock.
func (m *VersionMachine) GetVersion() version.Version { return version.Version(m.active.Load()) }

func (m *VersionMachine) checkSupported(target version.Version) error {
	if target <= m.binaryVersion {
		return nil
	}
	return errcode.Errorf(errcode.NewerFormat,
		"cluster_version=%d is above this node's binary_version=%d; use a newer release", target, m.binaryVersion)
}

// Admit implements Admitter, so that a leader logs no version that would stop itself.
func (m *VersionMachine) Admit(command *Command, _ LogStatus) (Admission, error) {
	target, err := DecodeVersion(command.Body)
	if err != nil {
		return Admission{}, errcode.Errorf(errcode.InvalidArgument, "%v", err)
	}
	return Admission{}, m.checkSupported(target)
}

func (m *VersionMachine) raiseVersion(target version.Version, _ *Command) (version.Version, error) {
	err := m.checkSupported(target)
	if err == nil && target > m.GetVersion() {
		m.active.Store(uint32(target))
		m.isDirty = true
	}
	return m.GetVersion(), err
}

// Read implements Machine.
func (m *VersionMachine) Read(*Query) (Reply, error) {
	return Reply{Body: wire.Marshal(m.GetVersion())}, nil
}

func (m *VersionMachine) writeVersion(writer ChangeWriter) {
	if m.isDirty {
		writer.SetKey([]byte(VersionKey), wire.Marshal(m.GetVersion()))
		m.isDirty = false
	}
}

func (m *VersionMachine) loadVersion(_, value []byte) error {
	stored, err := DecodeVersion(value)
	if err != nil {
		return err
	}
	m.active.Store(uint32(stored))
	return m.checkSupported(stored)
}

// MarkAllKeysChanged implements Machine.
func (m *VersionMachine) MarkAllKeysChanged() { m.isDirty = m.GetVersion() > version.Base }

// FinishLoad implements Machine.
func (*VersionMachine) FinishLoad() error { return nil }

// DecodeVersion decodes the value of VersionKey.
func DecodeVersion(value []byte) (version.Version, error) {
	var decoded version.Version
	if err := wire.Unmarshal(value, &decoded); err != nil {
		return 0, errcode.Errorf(errcode.Corruption, "shard version=%x: %v", value, err)
	}
	return decoded, nil
}
