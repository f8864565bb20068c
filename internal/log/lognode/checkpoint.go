package lognode

import (
	"context"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadCheckpoint is multiraft.Replica.ReadCheckpoint for this node's replica of shard.
func (n *Node) ReadCheckpoint(
	ctx context.Context, shard statemachine.ShardID, minIndex statemachine.RaftIndex, read func(context.Context, *multiraft.CheckpointReader) error,
) error {
	replica := n.getReplicas()[shard]
	if replica == nil {
		return errcode.Errorf(errcode.Unavailable, "node=%s has no replica of shard=%d", n.config.Name, shard)
	}
	// The reader retains the WAL, as a snapshot does.
	return replica.handle.ReadCheckpoint(n.config.Controller.GetFlow(overload.ClassShardCopy).AttachTo(ctx), minIndex, read)
}

// HeaderKey is the checkpoint key of the shard's time and the shard count. It sorts first. Every key of
// a machine is its statemachine.ServiceID followed by the machine's own key.
const HeaderKey = string(rune(keyPrefixHeader))

// VersionKey is the checkpoint key of the shard's version. It sorts before the machines' keys, so a binary below that
// version stops at it. Release 52382ff would discard its state at an unknown key of a machine.
const VersionKey = HeaderKey + statemachine.VersionKey

// RestoreIDKey is the checkpoint key of logproto.Stamp.RestoreID, as a uint64. Only a restore sets it.
const RestoreIDKey = "\xfe"

// ReadHeaderTime returns the shard time in the value of HeaderKey.
func ReadHeaderTime(value []byte) (statemachine.Time, error) {
	reader := wire.NewReader(value)
	header, err := readShardHeader(&reader)
	return header.time, err
}
