package lognode

import (
	"bytes"
	"errors"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReplayedReplica is a replica without Raft, whose checkpoint store is Keys.
type ReplayedReplica struct {
	Keys    map[string][]byte
	replica *replica
	// deferredWrites has the calls of DeferWrite in the running WriteChanges.
	deferredWrites []func() error
}

// NewReplayedReplica loads no key yet.
func NewReplayedReplica(shard statemachine.ShardID, services []statemachine.Service) *ReplayedReplica {
	r := &replica{node: newNode(Config{}), results: newDeduplicationTable(), versions: statemachine.NewVersionMachine(version.Binary)}
	replayed := &ReplayedReplica{Keys: map[string][]byte{}, replica: r}
	r.machines = make([]statemachine.Machine, statemachine.ServiceVersion+16)
	r.machines[statemachine.ServiceVersion] = r.versions
	for _, service := range services {
		if service.IsSystem == (shard == statemachine.SystemShard) {
			r.machines[service.ID] = service.NewMachine(shard)
			if user, usesKeyStore := r.machines[service.ID].(statemachine.KeyStoreUser); usesKeyStore {
				user.SetKeyStore(serviceKeyStore{replayed, service.ID})
			}
		}
	}
	return replayed
}

func (r *ReplayedReplica) LoadKey(key, value []byte) error {
	r.SetKey(key, value)
	return r.replica.LoadKey(key, value)
}

func (r *ReplayedReplica) FinishLoad() error { return r.replica.FinishLoad() }

// ApplyEntry also updates Keys.
func (r *ReplayedReplica) ApplyEntry(entry multiraft.Entry) error {
	err := r.replica.applyEntryLocked(entry)
	r.replica.WriteChanges(r)
	for _, write := range r.deferredWrites {
		err = errors.Join(err, write())
	}
	r.deferredWrites = nil
	return err
}

func (r *ReplayedReplica) SetKey(key, value []byte)             { r.Keys[string(key)] = bytes.Clone(value) }
func (r *ReplayedReplica) DeleteKey(key []byte)                 { delete(r.Keys, string(key)) }
func (r *ReplayedReplica) ReadValue(key []byte) ([]byte, error) { return r.Keys[string(key)], nil }
func (*ReplayedReplica) RequestCheckpoint()                     {}

func (r *ReplayedReplica) DeferWrite(key []byte, buildValue statemachine.BuildValueFunc, onStored func()) {
	r.deferredWrites = append(r.deferredWrites, func() error {
		value, err := buildValue(func() ([]byte, error) { return r.ReadValue(key) })
		r.SetKey(key, value)
		onStored()
		return err
	})
}
