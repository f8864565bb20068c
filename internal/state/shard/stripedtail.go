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

// isStriped selects the pages of a bulk load into an unpartitioned view.
func (r *TailRequest) isStriped() bool {
	return r.IsBulk && r.IsHint && r.PrefersFollower && r.Hashes.Bits == 0 && r.EndOffset == 0 && r.MinHeadOffset > r.Cursor
}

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
	if complete, totalBytes := reply.Complete, reply.PayloadBytes; complete != nil {
		reply.Complete = func(header []byte, payloads statemachine.PayloadReader) ([]byte, error) {
			return complete(header, &stripeReader{payloads, index * totalBytes / tailStripeCount, (index + 1) * totalBytes / tailStripeCount})
		}
	}
	return reply, err
}

// stripeReader reads only the bytes [start, end) of consecutive payloads. Both are relative to the next payload.
type stripeReader struct {
	payloads   statemachine.PayloadReader
	start, end int
}

// AppendPayload implements statemachine.PayloadReader.
func (r *stripeReader) AppendPayload(destination []byte, location statemachine.PayloadLocation) ([]byte, error) {
	length := int(location.Length)
	start, end := max(r.start, 0), min(r.end, length)
	if r.start, r.end = r.start-length, r.end-length; start >= end {
		return destination, nil
	}
	extended, err := r.payloads.AppendPayload(destination, location)
	if err != nil {
		return nil, err
	}
	return slices.Delete(extended[:len(destination)+end], len(destination), len(destination)+start), nil
}
