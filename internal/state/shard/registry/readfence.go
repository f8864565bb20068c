package registry

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ResolveReadable is ResolveReference for a read, which also obeys the deletelock.ReadState of the collection.
// Clients repeat a read that gets errcode.Moved.
func (r *Registry) ResolveReadable(reference *shardproto.EncodedReference, query *statemachine.Query) (*Collection, error) {
	c, err := r.ResolveReference(reference)
	if err != nil || r.Locks.IsEmpty() || query.Version < version.RecoveryEvidence {
		return c, err
	}
	switch r.Locks.GetReadState(c.ID) {
	case deletelock.Readable:
		return c, nil
	case deletelock.Deleted:
		return nil, shardproto.NewNotFoundError(c.ID)
	default:
		return nil, errcode.Errorf(errcode.Moved, "collection_id=%s has a deletion whose outcome is not known yet", c.ID)
	}
}

// changeReadState answers deletelock.ReadChangeState. After its success with IsDeleted, no read finds the collection.
func (r *Registry) changeReadState(change deletelock.ReadStateChange, query *statemachine.Query) (shardproto.Empty, error) {
	if query.Version < version.RecoveryEvidence { // A later leader might ignore the lock.
		return shardproto.Empty{}, errcode.Errorf(errcode.VersionNotActive,
			"a fence of reads needs cluster_version=%d, but version %d is active", version.RecoveryEvidence, query.Version)
	}
	if err := r.slots.CheckWritable(change.ID); err != nil {
		return shardproto.Empty{}, err
	}
	if c := r.FindVisible(change.ID); !r.Locks.ChangeReadState(change) && c != nil && !c.IsHidden() {
		return shardproto.Empty{}, errcode.Errorf(errcode.Fenced, "collection_id=%s has no deletion lock", c.ID)
	}
	return shardproto.Empty{}, nil
}
