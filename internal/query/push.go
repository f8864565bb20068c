package query

import (
	"context"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/rpc"
	"github.com/nerola/logvec/internal/wire"
)

const (
	methodPush rpc.Method = 0x04f0
	// maxPushBytes leaves bulk writes to the barrier, which pages them.
	maxPushBytes = 64 << 10
)

// PushBatch gives an acknowledged batch to the collection's owner, so that its next barrier returns no
// records. A lost or reordered push is harmless: the barrier reads whatever the view lacks.
func (s *Service) PushBatch(ctx context.Context, reference collection.Reference, startOffset collection.Offset, batch []byte) {
	if len(batch) > maxPushBytes {
		return
	}
	s.views.ApplyPushedBatch(ctx, view.Key{Collection: reference}, startOffset, batch)
	if node := s.router.RouteCollection(reference.ID).SelectNode(); !node.IsLocal {
		header := wire.AppendString(wire.AppendString(append(make([]byte, 0, 96), reference.ID[:]...), reference.Tenant), reference.Database)
		_ = s.config.Peers.Send(node.Address, methodPush, wire.AppendUvarint(header, uint64(startOffset)), batch)
	}
}

func (s *Service) handlePush(ctx context.Context, body []byte) ([]byte, error) {
	reader := wire.NewReader(body)
	var key view.Key
	copy(key.Collection.ID[:], reader.ReadFixed(len(key.Collection.ID)))
	key.Collection.Tenant, key.Collection.Database = string(reader.ReadBytes()), string(reader.ReadBytes())
	if startOffset := collection.Offset(reader.ReadUvarint()); reader.Err() == nil {
		s.views.ApplyPushedBatch(ctx, key, startOffset, reader.PeekRemaining())
	}
	return nil, nil
}
