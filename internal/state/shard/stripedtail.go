package shard

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// tailStripeCount followers each send a part of the batches of one reply. The view of an unpartitioned collection
// receives a whole bulk load, which is more than one link carries (journal/bulk-load-links.md).
const tailStripeCount = 2

// readStripedTail reports false if the caller must read the whole reply from one replica.
func (c *Client) readStripedTail(ctx context.Context, request TailRequest) (Tail, bool) {
	// The followers may have different heads.
	request.EndOffset = request.MinHeadOffset
	body, address := encodeTailRequest(&request), getAddress(c.SelectShard(request.Reference.ID), readTailStripe)
	var tails [tailStripeCount]*Tail
	var reads sync.WaitGroup
	for index := range tails {
		reads.Go(func() {
			if reply, isRead := c.readFollower(ctx, address, slices.Concat([]byte{byte(index)}, body), index); isRead {
				if tail, err := decodeTail(reply); err == nil {
					tails[index] = &tail
				}
			}
		})
	}
	reads.Wait()
	var parts [tailStripeCount][]byte
	for index, tail := range tails {
		if tail == nil || tail.Offsets != tails[0].Offsets {
			return Tail{}, false
		}
		parts[index] = tail.Batches
	}
	tails[0].Batches = bytes.Join(parts[:], nil)
	return *tails[0], true
}

// readTailStripe answers a stripe index followed by the request of readTail, with that part of the batches.
func (m *machine) readTailStripe(query *statemachine.Query) (statemachine.Reply, error) {
	if len(query.Body) == 0 || query.Body[0] >= tailStripeCount {
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "read tail stripe: malformed request of %d bytes", len(query.Body))
	}
	index, whole := int(query.Body[0]), *query
	whole.Body = query.Body[1:]
	reply, err := m.readTail(&whole)
	if complete := reply.Complete; complete != nil {
		reply.Complete = func(header []byte, payloads statemachine.PayloadReader) ([]byte, error) {
			body, err := complete(header, payloads)
			if err != nil {
				return nil, err
			}
			batches := body[len(header):]
			return append(body[:len(header)], batches[index*len(batches)/tailStripeCount:(index+1)*len(batches)/tailStripeCount]...), nil
		}
	}
	return reply, err
}
