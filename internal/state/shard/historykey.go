package shard

import (
	"crypto/sha256"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// computeHistoryKey returns the key of the history that the shard has started. Read refuses descriptions while a later
// one is pending.
func (m *Machine) computeHistoryKey() (historyKey shardproto.HistoryKey) {
	digest := sha256.Sum256(wire.AppendUint64(wire.AppendUint32([]byte(m.config.ClusterID), uint32(m.blobs.GetHistory())), m.blobs.GetHistorySalt()))
	copy(historyKey[:], digest[:])
	return historyKey
}

func (m *Machine) computeHistoryID() uint64 {
	return shardproto.ComputeHistoryID(m.config.ClusterID, m.blobs.GetHistory())
}
