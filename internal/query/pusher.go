package query

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/push"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

// maxPushedBatchBytes is far below the buffer of a receiver.
const maxPushedBatchBytes = 16 << 20

// pushTimeout is how long a large write waits until the receivers have its records.
const pushTimeout = 500 * time.Millisecond

// PendingWrite is a batch between Service.BeginWrite and Service.FinishWrite.
type PendingWrite struct {
	reference collection.Reference
	byteCount int
	token     uint64
	receivers []routing.Receiver
}

// BeginWrite precedes the append of batch, which it does not retain. During a bulk load it sends the records to the nodes
// that search them. A large batch waits for their receipt, so that no query waits for its transfer.
func (s *Service) BeginWrite(reference collection.Reference, batch []byte) PendingWrite {
	write := PendingWrite{reference: reference, byteCount: len(batch)}
	if len(batch) <= maxPushedBatchBytes {
		write.token, write.receivers = rand.Uint64(), s.router.ListReceivers(reference)
	}
	if len(write.receivers) > 0 {
		s.pushBatch(reference, write.token, write.receivers, batch)
	}
	return write
}

func (s *Service) pushBatch(reference collection.Reference, token uint64, receivers []routing.Receiver, batch []byte) {
	var transfers sync.WaitGroup
	for _, receiver := range receivers {
		transfers.Go(func() {
			if selected, err := record.FilterBatches(make([]byte, 0, len(batch)*9/8>>receiver.Hashes.Bits), batch, receiver.Hashes); err == nil {
				message := push.Message{Collection: reference, Hashes: receiver.Hashes, Token: token, Batch: selected}
				s.pushMessage(s.forwarder.bulkPeers, receiver.Node, message, len(batch) >= rpc.MinLargeMessageBytes)
			}
		})
	}
	transfers.Wait()
}

// FinishWrite is NotifyWrite for an append that was acknowledged with offsets.
func (s *Service) FinishWrite(write PendingWrite, offsets collection.OffsetRange) {
	for _, receiver := range write.receivers {
		s.pushMessage(s.config.Peers, receiver.Node, push.Message{Collection: write.reference, Hashes: receiver.Hashes, Token: write.token, Offsets: offsets}, false)
	}
	s.NotifyWrite(write.reference, write.byteCount)
}

// pushMessage sends: the view key, uint64 token, uvarint start and end offset, the batch.
func (s *Service) pushMessage(peers *rpc.Client, node *routing.Node, message push.Message, awaitsReceipt bool) {
	key := view.Key{Collection: message.Collection, Hashes: message.Hashes}
	if node.IsLocal {
		message.Collection = key.Clone().Collection
		s.views.AddPushedMessage(message)
		return
	}
	header := wire.AppendUint64(view.AppendKey(nil, &key), message.Token)
	header = wire.AppendUvarint(wire.AppendUvarint(header, uint64(message.Offsets.Start)), uint64(message.Offsets.End))
	// The receiver reads a lost batch from the log.
	if !awaitsReceipt || !peers.IsReachable(node.Address) {
		_ = peers.Send(node.Address, methodPush, header, message.Batch)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), pushTimeout)
	defer cancel()
	_, _ = peers.Call(ctx, node.Address, methodPush, header, message.Batch)
}

func (s *Service) handlePush(call *rpc.ServerCall) { call.Reply(s.addPushedMessage(call.Body)) }

func (s *Service) addPushedMessage(body []byte) (err error) {
	defer panics.Recover(&err)
	reader := wire.NewReader(body)
	key := view.ReadKey(&reader)
	message := push.Message{
		Collection: key.Collection, Hashes: key.Hashes, Token: reader.ReadUint64(),
		Offsets: collection.OffsetRange{Start: readOffset(&reader), End: readOffset(&reader)}, Batch: reader.PeekRemaining(),
	}
	if reader.Err() == nil {
		s.views.AddPushedMessage(message)
	}
	return reader.Err()
}
