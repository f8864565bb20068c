package view

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

var errMarkUnconfirmed = errcode.Errorf(errcode.Unavailable, "the replica cannot confirm the view; a quorum read must decide")

// lineage is what a view has seen of the log. It detects a log that has lost committed entries, as after a
// rollback of all its disks. The View's mutex guards it.
type lineage struct {
	// mark is at or above the table's offset.
	mark    shardproto.LogMark
	version collection.ManifestVersion
	// instanceID is the shardproto.Tail.InstanceID of the last quorum read, which confirmed mark.
	instanceID      uint32
	needsQuorumRead bool
	// instanceTime is when that instance first answered.
	instanceTime time.Time
}

func (l *lineage) extendTo(mark shardproto.LogMark) {
	// A merge changes a fingerprint of segments.
	if mark.Offset > l.mark.Offset || mark.Offset == l.mark.Offset && mark.Fingerprint != 0 {
		l.mark = mark
	}
}

// readTail is shardclient.Client.ReadTail. If a quorum read shows that the view is not a prefix of the log, it
// removes the view and returns errcode.Truncated, so that the caller continues with an empty one.
func (v *View) readTail(ctx context.Context, request shardproto.TailRequest) (shardproto.Tail, error) {
	seen := v.getLineage()
	// A partition answers at the offset of its coordinator's barrier, which has logged any due expiry.
	request.Mark, request.SkipsExpiry = seen.mark, v.key.Hashes.Bits > 0
	tail, err := v.cache.config.Shards.ReadTail(ctx, request)
	if err == nil && !request.IsHint && tail.Version < seen.version {
		err = errcode.Errorf(errcode.Fenced, "manifest version=%d is below the view's version=%d", tail.Version, seen.version)
	}
	if !request.IsHint && errcode.GetCode(err) == errcode.Fenced {
		v.cache.config.Logger.Error("the log has lost committed entries; discarding the view", "collection_id", v.key.Collection.ID, "error", err)
		return shardproto.Tail{}, v.discardForRetry(err.Error())
	}
	if err != nil {
		return shardproto.Tail{}, err
	}
	if !tail.IsMarkConfirmed && seen.mark.Offset > 0 && tail.InstanceID != seen.instanceID {
		if request.IsHint {
			return shardproto.Tail{}, errMarkUnconfirmed
		}
		return shardproto.Tail{}, v.discardForRetry("the replica has changed, and lacks the batches that would confirm the view")
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lineage.extendTo(shardproto.LogMark{Offset: tail.HeadOffset, Fingerprint: tail.HeadFingerprint})
	if v.lineage.version = max(v.lineage.version, tail.Version); !request.IsHint {
		if tail.InstanceID != v.lineage.instanceID {
			v.lineage.instanceTime = time.Now()
		}
		v.lineage.instanceID, v.lineage.needsQuorumRead = tail.InstanceID, false
	}
	return tail, nil
}

func (v *View) discardForRetry(reason string) error {
	v.cache.discardView(v)
	return errcode.Errorf(errcode.Truncated, "read collection %v: %s", v.key.Collection.ID, reason)
}

// matchLineage reports whether snapshot comes from the replica instance that has confirmed the view's mark. An instance
// never loses entries, so both are then prefixes of one log. Otherwise the view's next barrier is a quorum read.
func (v *View) matchLineage(snapshot *Snapshot) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if snapshot.InstanceID != v.lineage.instanceID && snapshot.InstanceID != 0 {
		v.lineage.needsQuorumRead = true
	}
	return !v.lineage.needsQuorumRead
}

func (v *View) getLineage() lineage {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.lineage
}

func (v *View) extendLineage(snapshot *Snapshot) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lineage.extendTo(shardproto.LogMark{Offset: snapshot.HeadOffset, Fingerprint: snapshot.HeadFingerprint})
}
