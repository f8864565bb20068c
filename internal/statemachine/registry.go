package statemachine

import (
	"fmt"
	"math"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// ApplyFunc executes one kind of command, like Machine.Apply.
type ApplyFunc func(command *Command) ([]byte, error)

// LoadFunc restores one type of key, like Machine.LoadKey. key starts with the byte of its type.
type LoadFunc func(key, value []byte) error

// Registry is the table of a machine's command kinds and key types, each with the version that introduced it. A machine
// embeds it, which provides Apply, WriteChanges and LoadKey, and fills it in its constructor. The zero value is empty.
type Registry struct {
	commands [math.MaxUint8 + 1]registeredCommand
	keyTypes [math.MaxUint8 + 1]registeredKeyType
	writers  []func(ChangeWriter)
}

type registeredCommand struct {
	minVersion version.Version
	apply      ApplyFunc
}

type registeredKeyType struct {
	minVersion version.Version
	load       LoadFunc
}

// AddCommand registers kind. No host applies it in a shard whose version is below minVersion.
func (r *Registry) AddCommand(kind Kind, minVersion version.Version, apply ApplyFunc) {
	if r.commands[kind].apply != nil {
		panic(fmt.Sprintf("command kind=%d is registered twice", kind))
	}
	r.commands[kind] = registeredCommand{minVersion: minVersion, apply: apply}
}

// AddKeyType registers the keys whose first byte is keyType. The host panics if one is set in a shard whose version is
// below minVersion. write is nil if another function writes these keys.
func (r *Registry) AddKeyType(keyType byte, minVersion version.Version, write func(ChangeWriter), load LoadFunc) {
	if r.keyTypes[keyType].load != nil {
		panic(fmt.Sprintf("key_type=%#x is registered twice", keyType))
	}
	r.keyTypes[keyType] = registeredKeyType{minVersion: minVersion, load: load}
	if write != nil {
		r.writers = append(r.writers, write)
	}
}

// Apply implements Machine. It panics on an unknown kind, which the host excludes with CheckCommand.
func (r *Registry) Apply(command *Command) ([]byte, error) {
	apply := r.commands[command.Kind].apply
	if apply == nil {
		panic(fmt.Sprintf("command kind=%d is not registered", command.Kind))
	}
	return apply(command)
}

// WriteChanges implements Machine. It calls the write functions in the order of their registration.
func (r *Registry) WriteChanges(writer ChangeWriter) {
	for _, write := range r.writers {
		write(writer)
	}
}

// LoadKey implements Machine. It returns errcode.NewerFormat for an unknown key type.
func (r *Registry) LoadKey(key, value []byte) error {
	if len(key) == 0 {
		return errcode.Errorf(errcode.Corruption, "checkpoint key is empty")
	}
	if load := r.keyTypes[key[0]].load; load != nil {
		return load(key, value)
	}
	return errcode.Errorf(errcode.NewerFormat, "checkpoint %s is unknown; use a newer release", DescribeKey(key))
}

// DescribeKey returns the type and length of a checkpoint key. Errors omit the rest, which can be a tenant's name.
func DescribeKey(key []byte) string {
	return fmt.Sprintf("key with type=%#x and length=%d", key[:min(len(key), 1)], len(key))
}

func (r *Registry) getRegistry() *Registry { return r }

// CheckCommand returns errcode.NewerFormat if machine lacks kind, and errcode.VersionNotActive if kind is above active.
func CheckCommand(machine Machine, kind Kind, active version.Version) error {
	switch registered := &machine.getRegistry().commands[kind]; {
	case registered.apply == nil:
		return errcode.Errorf(errcode.NewerFormat, "command kind=%d is unknown to this log node; use a newer release", kind)
	case registered.minVersion > active:
		return version.CheckActive(active, registered.minVersion, fmt.Sprintf("this operation (command kind=%d)", kind))
	}
	return nil
}

// WriteCheckedChanges is machine.WriteChanges. It panics on a key whose type is unregistered or above active,
// because a binary that the cluster still accepts could not load that checkpoint.
func WriteCheckedChanges(machine Machine, active version.Version, writer ChangeWriter) {
	machine.WriteChanges(&checkedWriter{ChangeWriter: writer, registry: machine.getRegistry(), active: active})
}

type checkedWriter struct {
	ChangeWriter
	registry *Registry
	active   version.Version
}

func (w *checkedWriter) SetKey(key, value []byte) {
	if registered := &w.registry.keyTypes[key[0]]; registered.load == nil || registered.minVersion > w.active {
		panic(fmt.Sprintf("checkpoint %s is not registered for shard_version=%d", DescribeKey(key), w.active))
	}
	w.ChangeWriter.SetKey(key, value)
}

// HandleControl returns the ApplyFunc of a command whose body and result are encoded by wire.Marshal.
func HandleControl[Request, Result any](apply func(Request, *Command) (Result, error)) ApplyFunc {
	return func(command *Command) ([]byte, error) {
		var request Request
		if err := wire.Unmarshal(command.Body, &request); err != nil {
			return nil, errcode.Errorf(errcode.InvalidArgument, "%v", err)
		}
		result, err := apply(request, command)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(result), nil
	}
}
