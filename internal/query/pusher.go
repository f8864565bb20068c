package query

import (
	"math/rand/v2"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/push"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

// maxPushedBatchBytes is far below the buffer of a receiver.
const maxPushedBatchBytes = 16 << 20

// PendingWrite is a batch between Service.BeginWrite and Service.FinishWrite.
type PendingWrite struct {
	reference collection.Reference
	byteCount int
	token     uint64
	receivers []routing.Receiver
}

// BeginWrite precedes the append of batch, which it does not retain. During a bulk load it sends the records to the nodes
// that search them. It never blocks.
func (s *Service) BeginWrite(reference collection.Reference, batch []byte) PendingWrite {
	write := PendingWrite{reference: reference, byteCount: len(batch)}
	if len(batch) <= maxPushedBatchBytes {
		write.token, write.receivers = rand.Uint64(), s.router.ListReceivers(reference)
	}
	for _, receiver := range write.receivers {
		if selected, err := record.FilterBatches(make([]byte, 0, len(batch)*9/8>>receiver.Hashes.Bits), batch, receiver.Hashes); err == nil {
			s.pushMessage(s.forwarder.bulkPeers, receiver.Node, push.Message{Collection: reference, Hashes: receiver.Hashes, Token: write.token, Batch: selected})
		}
	}
	return write
}

// FinishWrite is NotifyWrite for an append that was acknowledged with offsets.
func (s *Service) FinishWrite(write PendingWrite, offsets collection.OffsetRange) {
	for _, receiver := range write.receivers {
		s.pushMessage(s.config.Peers, receiver.Node, push.Message{Collection: write.reference, Hashes: receiver.Hashes, Token: write.token, Offsets: offsets})
	}
	s.NotifyWrite(write.reference, write.byteCount)
}

// pushMessage sends: the view key, uint64 token, uvarint start and end offset, the batch.
func (s *Service) pushMessage(peers *rpc.Client, node *routing.Node, message push.Message) {
	key := view.Key{Collection: message.Collection, Hashes: message.Hashes}
	if node.IsLocal {
		message.Collection = key.Clone().Collection
		s.views.AddPushedMessage(message)
		return
	}
	header := wire.AppendUint64(view.AppendKey(nil, &key), message.Token)
	header = wire.AppendUvarint(wire.AppendUvarint(header, uint64(message.Offsets.Start)), uint64(message.Offsets.End))
	_ = peers.Send(node.Address, methodPush, header, message.Batch) // The receiver reads a lost batch from the log.
}

func (s *Service) handlePush(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	key := view.ReadKey(&reader)
	message := push.Message{
		Collection: key.Collection, Hashes: key.Hashes, Token: reader.ReadUint64(),
		Offsets: collection.OffsetRange{Start: readOffset(&reader), End: readOffset(&reader)}, Batch: reader.PeekRemaining(),
	}
	if reader.Err() == nil {
		s.views.AddPushedMessage(message)
	}
}
