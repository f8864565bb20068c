package shardproto

import "github.com/nerola/logvec/internal/model/collection"

// TransferKind is a path on which a job moves bytes.
type TransferKind uint8

// The kinds of transfers.
const (
	TransferLogRead TransferKind = iota
	TransferDownload
	TransferUpload
	TransferKindCount
)

// SlowJob is a compactor's report that one of its jobs waits for transfers. It is a hint, which the leader passes to
// the other compactors without replicating it.
type SlowJob struct {
	Epoch collection.FencingEpoch
	Kind  TransferKind
	// MaxBytesPerSecond is an upper bound on the rate of all of that compactor's transfers of Kind together.
	MaxBytesPerSecond uint32
}
