package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/wire"
)

type (
	member      = raftgroup.Member
	groupConfig = raftgroup.Config
	logPosition = raftgroup.Position
	incarnation = raftgroup.Incarnation
)

// decodeConfigChange returns the change of a configuration change entry, and the resulting configuration.
func (r *Replica) decodeConfigChange(entry *raftpb.Entry) (change *raftpb.ConfChange, config groupConfig) {
	change = &raftpb.ConfChange{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = wire.Unmarshal(change.Context, &config)
	}
	if err != nil {
		panic(storageFailure{fmt.Errorf("decode configuration change: group=%d index=%d: %w", r.group, entry.GetIndex(), err)})
	}
	return change, config
}

// getCommittedConfig returns the configuration as of the commit index, which a replay has not reached yet.
func (r *Replica) getCommittedConfig() groupConfig {
	for index := r.commitIndex; index > r.appliedIndex; index-- {
		if r.log.GetSlots(index)[0].EntryType == raftpb.EntryNormal {
			continue
		}
		entry, err := r.log.ReadEntry(r.session.wal, index)
		if err != nil {
			panic(storageFailure{err})
		}
		_, config := r.decodeConfigChange(entry)
		return config
	}
	return r.config
}
